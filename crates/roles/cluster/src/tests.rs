//! Which links each fault of a workload file touches, and that venues keep out of each other's ports.

use std::collections::BTreeSet;

use tidewater_config::{ClusterFile, Folder, NodeName};
use tidewater_types::{GatewayId, NodeId, ReplicaId, Shard};

use crate::faults::{ActiveFaults, Harm};
use crate::ports::Ports;
use crate::{Direction, Options, Target, setup};

fn venue() -> ClusterFile {
    let dir = tempfile::tempdir().unwrap();
    setup::prepare(&Folder::new(dir.path()), &Options::default(), &mut Ports::new(false, None)).unwrap()
}

/// What becomes of traffic from one node to another, which both ends must agree on.
fn fate(cluster: &ClusterFile, active_faults: &ActiveFaults, from: &str, to: &str) -> String {
    let [from, to] = [from, to].map(|name| name.parse::<NodeName>().unwrap().0);
    let (sender, receiver) = (active_faults.faults_of(cluster, from), active_faults.faults_of(cluster, to));
    assert_eq!(sender.unheard_by.contains(&to), receiver.deaf_to.contains(&from));
    match sender.lag_us.get(&to) {
        _ if receiver.deaf_to.contains(&from) => "cut".to_owned(),
        Some(lag_us) => format!("+{lag_us}"),
        None => "ok".to_owned(),
    }
}

#[test]
fn each_fault_touches_the_links_that_it_should() {
    let cluster = venue();
    let [both, out, inward] = [Direction::Both, Direction::Out, Direction::In].map(Harm::Isolate);
    for (target, harm, a, b, there_and_back) in [
        ("replica:0", both, "primary-0", "primary-1", ["cut", "cut"]),
        ("replica:0", both, "executor-0", "gateway-3", ["cut", "cut"]),
        ("replica:0", both, "executor-0", "gateway-0", ["ok", "ok"]),
        ("replica:0", both, "primary-0", "worker-0-1", ["ok", "ok"]),
        ("replica:0", both, "gateway-0", "worker-3-1", ["ok", "ok"]),
        ("replica:0", out, "worker-0-1", "worker-5-1", ["cut", "ok"]),
        ("replica:0", inward, "worker-0-1", "worker-5-1", ["ok", "cut"]),
        ("worker:1.0", both, "worker-1-0", "executor-2", ["cut", "cut"]),
        ("worker:1.0", both, "worker-1-1", "worker-2-1", ["ok", "ok"]),
        ("gateway:3", both, "gateway-3", "worker-4-0", ["cut", "cut"]),
        ("gateway:3", both, "gateway-3", "worker-3-0", ["ok", "ok"]),
        ("region:1", both, "gateway-3", "executor-0", ["cut", "cut"]),
        ("region:1", both, "primary-3", "primary-4", ["ok", "ok"]),
        ("all", out, "primary-3", "primary-4", ["cut", "cut"]),
        ("all", both, "gateway-3", "executor-3", ["ok", "ok"]),
        ("worker:1.0", Harm::Lag(7), "worker-1-0", "worker-2-0", ["+7", "ok"]),
        ("worker:1.0", Harm::Lag(7), "worker-1-0", "primary-1", ["ok", "ok"]),
        ("worker:1.0", Harm::Lag(7), "worker-1-0", "gateway-5", ["ok", "ok"]),
        ("region:2", Harm::Lag(7), "primary-5", "primary-0", ["+7", "ok"]),
        ("all", Harm::Lag(7), "primary-5", "primary-6", ["+7", "+7"]),
        ("region:1", Harm::Partition, "worker-3-0", "worker-0-0", ["cut", "cut"]),
        ("region:1", Harm::Partition, "primary-3", "primary-4", ["ok", "ok"]),
        ("region:1", Harm::Partition, "gateway-0", "executor-3", ["ok", "ok"]),
        ("region:1", Harm::Partition, "gateway-3", "worker-0-0", ["ok", "ok"]),
    ] {
        let mut active_faults = ActiveFaults::default();
        active_faults.add(target.parse().unwrap(), harm);
        assert_eq!(
            [fate(&cluster, &active_faults, a, b), fate(&cluster, &active_faults, b, a)],
            there_and_back,
            "{target}: {a} and {b}"
        );
    }
}

#[test]
fn a_limp_strikes_one_node_of_a_process_and_a_slow_disk_the_whole() {
    let (cluster, mut active_faults) = (venue(), ActiveFaults::default());
    let (primary, executor) = (NodeId::Primary(ReplicaId(2)), NodeId::Executor(ReplicaId(2)));
    let limp = crate::Limp { run_us: 1, stop_us: 2 };
    active_faults.add(Target::Node(executor), Harm::Limp(limp));
    active_faults.add(Target::Replica(ReplicaId(2)), Harm::SlowDisk(9));
    assert_eq!(
        [primary, executor].map(|node| active_faults.faults_of(&cluster, node).limp),
        [None, Some(limp)]
    );
    let other = NodeId::Primary(ReplicaId(3));
    assert_eq!([primary, other].map(|process| active_faults.disk_delay_us(&cluster, process)), [9, 0]);
}

#[test]
fn faults_add_up_and_heal_one_by_one() {
    let (cluster, mut active_faults) = (venue(), ActiveFaults::default());
    let faults = [Harm::Isolate(Direction::Out), Harm::Lag(5), Harm::Lag(20)]
        .map(|harm| active_faults.add(Target::All, harm));
    for (fault, before) in faults.into_iter().zip(["cut", "+25", "+20"]) {
        assert_eq!(fate(&cluster, &active_faults, "primary-0", "primary-6"), before);
        active_faults.heal(fault);
    }
    assert_eq!(fate(&cluster, &active_faults, "primary-0", "primary-6"), "ok");
}

#[test]
fn two_venues_never_share_a_port_even_while_nothing_listens() {
    let mut venues = [Ports::new(true, None), Ports::new(true, None)];
    let taken: BTreeSet<u16> = (0..500).map(|turn| venues[turn % 2].take().unwrap()).collect();
    assert_eq!(taken.len(), 500);
    assert!(taken.iter().all(|&port| port < 32_768));
}

#[test]
fn only_a_core_that_takes_most_device_interrupts_is_avoided() {
    let table = |disk| {
        format!(
            "  CPU0  CPU2  CPU3\n 24:  5  5  5  PCI net\n 25:  0  {disk}  0  PCI disk\nLOC:  900  1  1  timer\n"
        )
    };
    assert_eq!(crate::cores::swamped_core(&table(100)), Some(2));
    assert_eq!(crate::cores::swamped_core(&table(1)), None);
}

#[test]
fn each_role_gets_cores_only_if_all_of_it_fits_and_only_a_large_machine_sets_any_apart() {
    let plan = |cores: usize| {
        let gateways = (0..8).map(|number| NodeId::Gateway(GatewayId(number)));
        let replicas = ReplicaId::all().flat_map(|it| [NodeId::Primary(it), NodeId::Worker(it, Shard(0))]);
        let plan = crate::cores::Cores::deal(gateways.chain(replicas).collect(), (0..cores).collect(), cores);
        (plan.reserved.len(), plan.shared.len(), plan.others.len())
    };
    assert_eq!([16, 28, 32].map(plan), [(7, 0, 9), (14, 21, 14), (22, 17, 10)]);
}

#[test]
fn a_venue_that_once_had_to_take_later_ports_keeps_them() {
    let first = Ports::new(false, None).take().unwrap();
    assert_eq!(Ports::new(true, Some(first)).take(), Ok(first));
}
