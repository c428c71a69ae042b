//! The launcher's faults do what they say, and the venue comes through each.

use std::path::Path;
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use procfs::process::all_processes;
use serde_json::Value;
use tidewater_cluster::{Direction, Disk, Harm, LocalCluster, Options, Target};
use tidewater_config::{NodeName, Topology};
use tidewater_types::{NodeId, ReplicaId};

use crate::support::{
    BINARY, PATIENCE, all_agree, await_status, command, eventually, fail, room_for_a_venue, succeed,
};

type Undo = Box<dyn FnOnce(&LocalCluster)>;

#[test]
fn the_leader_is_killed_paused_and_cut_off() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let options = Options {
        topology: Topology::Continental,
        followers: 1,
        executable: Some(BINARY.into()),
        ..Options::default()
    };
    let (venue, dir) = (LocalCluster::start(dir.path(), &options).unwrap(), dir.path());
    venue.wait_ready(PATIENCE).unwrap();
    venue.save_disks(Target::All).unwrap();

    let strike = |state: &str, harm: &dyn Fn(Target) -> Undo| {
        let leader = venue.leader().unwrap();
        let undo = harm(Target::Replica(leader));
        await_status(dir, |status| {
            let replicas = status["replicas"].as_array().unwrap();
            replicas[leader.index()]["state"] == state
                && replicas.iter().any(|it: &Value| it["state"] == "leader")
        });
        succeed(dir, "operator capacity 500000");
        undo(&venue);
        await_status(dir, all_agree);
    };
    for disk in [Disk::Kept, Disk::Empty, Disk::Old] {
        strike("down", &|target| {
            venue.kill(target).unwrap();
            Box::new(move |venue| venue.restart(target, disk).unwrap())
        });
    }
    strike("down", &|target| {
        venue.pause(target).unwrap();
        Box::new(move |venue| venue.resume(target).unwrap())
    });
    strike("waiting", &|target| {
        let fault = venue.harm(target, Harm::Isolate(Direction::Both)).unwrap();
        Box::new(move |venue| venue.heal(fault))
    });
    assert_eq!(venue.exited(), []);
    assert!(venue.usage().iter().all(|usage| usage.cpu_s > 0.0 && usage.peak_rss_bytes > 0));
}

#[test]
fn on_sigterm_a_leader_hands_over_and_every_role_exits_cleanly() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let options = Options { followers: 1, executable: Some(BINARY.into()), ..Options::default() };
    let venue = LocalCluster::start(dir.path(), &options).unwrap();
    venue.wait_ready(PATIENCE).unwrap();

    // On a busy machine the lead may move by itself, just before the signal.
    eventually("a leader that is signalled", || {
        let leader = venue.leader().unwrap();
        venue.stop(Target::Replica(leader), PATIENCE).unwrap();
        let log = std::fs::read_to_string(venue.file().folder.log(NodeId::Primary(leader))).unwrap();
        venue.restart(Target::Replica(leader), Disk::Kept).unwrap();
        venue.wait_ready(PATIENCE).unwrap();
        log.rsplit_once("draining").unwrap().1.contains("handing over")
    });
    // Now nobody is left to take over.
    venue.stop(Target::All, PATIENCE).unwrap();
}

#[test]
fn a_node_may_be_stopped_while_four_other_replicas_serve_whatever_becomes_of_a_gateway() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let options = Options { executable: Some(BINARY.into()), ..Options::default() };
    let (venue, dir) = (LocalCluster::start(dir.path(), &options).unwrap(), dir.path());
    venue.wait_ready(PATIENCE).unwrap();
    let kill = |name: &str| venue.kill(Target::Node(name.parse::<NodeName>().unwrap().0)).unwrap();
    let ask = |nodes: &str| {
        let output = command(dir, &format!("status --ok-to-stop {nodes}")).output().unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    };
    assert!(fail(dir, "status --ok-to-stop gateway-99").contains("has no gateway-99"));
    kill("gateway-6");
    eventually("leave to stop a region", || ask("primary-0 primary-1 primary-2 gateway-0").0);
    assert!(!ask("primary-0 primary-1 primary-2 worker-3-0").0);
    eventually("the last gateways to be kept", || {
        ask("gateway-0 gateway-1 gateway-2 gateway-3 gateway-4 gateway-5").1.contains("NOT safe")
    });

    ["primary-4", "worker-5-0"].into_iter().for_each(kill);
    eventually(
        "leave to stop the fifth",
        || matches!(ask("primary-0"), (true, said) if said.contains("Just 4")),
    );
    kill("primary-6");
    let (is_ok, said) = ask("worker-0-0");
    assert!(!is_ok && said.contains("primary-6 does not answer"), "{said}");
    eventually("leave to stop what does not count", || ask("primary-5 gateway-1").0);
}

#[test]
fn a_harm_is_not_in_force_while_a_node_has_yet_to_read_it() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let options = Options { executable: Some(BINARY.into()), ..Options::default() };
    let venue = LocalCluster::start(dir.path(), &options).unwrap();
    venue.wait_ready(PATIENCE).unwrap();
    let is_it = |words: Vec<String>| {
        words.iter().any(|it| it == "primary-3") && words.iter().any(|it| Path::new(it) == dir.path())
    };
    let slow = all_processes().unwrap().flatten().find(|it| it.cmdline().is_ok_and(is_it)).unwrap();
    // The launcher does not know of this stop, so to it the process is only slow.
    let pid = Pid::from_raw(slow.pid);
    kill(pid, Signal::SIGSTOP).unwrap();
    waitid(Id::Pid(pid), WaitPidFlag::WSTOPPED | WaitPidFlag::WNOWAIT).unwrap();
    thread::scope(|scope| {
        let harming = scope.spawn(|| venue.harm(Target::Replica(ReplicaId(3)), Harm::Partition));
        thread::sleep(Duration::from_secs(1));
        let has_returned = harming.is_finished();
        kill(pid, Signal::SIGCONT).unwrap();
        harming.join().unwrap().unwrap();
        assert!(!has_returned, "the harm returned before primary-3 could obey it");
    });
}
