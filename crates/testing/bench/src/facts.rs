//! What the checker must be told about a run.

use std::collections::BTreeSet;

use tidewater_check::history::{self, Facts};
use tidewater_types::venue::Policy;
use tidewater_types::{GatewayId, Micros, NodeId, QUORUM, ReplicaId};
use tidewater_workload::{Direction, Disk, Expect, Fault, Happening, Harm, Population, Target, Workload};

use crate::{Roster, Site};

/// A node that lags by less than the longest allowed gap between blocks still counts as healthy.
const CRIPPLING_LAG_US: Micros = 250_000;

/// All but the faults and the resources.
pub(crate) fn of_run(
    site: &Site,
    population: &Population,
    roster: &Roster,
    policy: &Policy,
    start_us: Micros,
) -> Facts {
    let workload = &population.workload;
    let groups = workload.groups.iter().map(|group| history::Group {
        name: group.name.clone(),
        expect: match group.expect {
            Expect::Any => history::Expect::Any,
            Expect::Served => history::Expect::Served,
            Expect::Throttled => history::Expect::Throttled,
        },
        reads: group.reads,
        failover: group.failover,
    });
    let bursts = workload.bursts().map(|(at_us, burst)| history::Burst {
        start_us: start_us + at_us,
        end_us: start_us + at_us + burst.over_us,
        cancels: burst.mix.has_cancels(),
    });
    Facts {
        name: workload.name.clone(),
        seed: workload.seed,
        start_us,
        end_us: start_us + workload.duration_us,
        capacity: policy.capacity,
        capacity_floor: workload.venue.capacity_floor,
        budgets: policy.budgets.0,
        topology: workload.venue.topology.to_string(),
        longest_round_trip_us: site.file.layout().longest_round_trip_us(),
        groups: groups.collect(),
        senders: senders(population, roster),
        weights: policy.weights.clone(),
        gateways: site.gateways().map(|id| history::Gateway { id, region: site.region(id) }).collect(),
        bursts: bursts.collect(),
        group_edges_us: group_edges_us(workload).map(|at_us| start_us + at_us).collect(),
        ..Facts::default()
    }
}

/// A group with no steady rate starts and stops with each of its bursts. Any other sends throughout.
fn group_edges_us(workload: &Workload) -> impl Iterator<Item = Micros> {
    let lone_bursts = workload.bursts().filter(|(_, burst)| workload.groups[burst.group].rate_per_s == 0.0);
    lone_bursts.flat_map(|(at_us, burst)| [at_us, at_us + burst.over_us])
}

fn senders(population: &Population, roster: &Roster) -> Vec<history::Sender> {
    let revoked = |index| {
        let revokes =
            |happening: &Happening| matches!(*happening, Happening::Revoke { group, .. } if group == index);
        population.workload.events.iter().any(|event| revokes(&event.happening))
    };
    let revoked: Vec<bool> = (0..population.workload.groups.len()).map(revoked).collect();
    let mut senders = Vec::new();
    for (member, signers) in population.members().zip(&roster.senders) {
        let traders = signers.iter().map(|signer| (signer.identity, Some(member.group as u16)));
        let owners = population.accounts(member).map(|place| roster.accounts[place as usize].1.identity);
        let revokers = owners.filter(|&owner| revoked[member.group] && owner != signers[0].identity);
        let listed = traders.chain(revokers.map(|owner| (owner, None)));
        senders.extend(listed.map(|(it, group)| history::Sender { id: it.sender, holder: it.holder, group }));
    }
    senders
}

/// The file's faults, for a venue where something else inflicts them on time. Which replica led is not
/// known here, so replica 0 stands in for it.
pub(crate) fn scheduled_faults(site: &Site, workload: &Workload, start_us: Micros) -> Vec<history::Fault> {
    let describe = |(at_us, spec): (Micros, Fault)| {
        let struck = if spec.target == Target::Leader { Target::Replica(ReplicaId(0)) } else { spec.target };
        let end_us = end_of(workload, at_us, spec).map(|end_us| start_us + end_us);
        history::Fault { end_us, ..fault(site, spec, struck, start_us + at_us) }
    };
    workload.faults().map(describe).collect()
}

/// A fault that ends at all ends by the end of the measured time, so that the drain has a quorum.
pub(crate) fn end_of(workload: &Workload, at_us: Micros, fault: Fault) -> Option<Micros> {
    fault.lasts_us.map(|lasts_us| workload.duration_us.min(at_us + lasts_us))
}

/// A fault that has not ended. `struck` is its target, with a leader named.
pub(crate) fn fault(site: &Site, spec: Fault, struck: Target, start_us: Micros) -> history::Fault {
    let mut fault = history::Fault {
        label: label(spec, struck),
        start_us,
        killed: matches!(spec.harm, Harm::Kill(_) | Harm::Restart),
        holds_clients: spec.harm == Harm::Deafen,
        planned: spec.harm == Harm::Restart,
        ..history::Fault::default()
    };
    let file = &site.file;
    // The smaller side of a partition is the one that is out.
    let struck = match struck {
        Target::Replicas(side) if side.iter().filter(|&&it| it).count() >= QUORUM => {
            Target::Replicas(side.map(|it| !it))
        }
        struck => struck,
    };
    let nodes = || file.nodes().filter(|&node| struck.covers(file, node));
    let replicas: BTreeSet<ReplicaId> = nodes().filter_map(NodeId::replica).collect();
    let near = |&id: &GatewayId| {
        struck.covers(file, NodeId::Gateway(id)) || replicas.contains(&file.gateway(id).home)
    };
    fault.affected = site.gateways().filter(near).collect();
    fault.added_round_trip_us = match spec.harm {
        Harm::Lag { delay_us } => 2 * delay_us,
        Harm::SlowDisk { delay_us } => delay_us,
        _ => 0,
    };
    fault.slowed = replicas.into_iter().filter(|_| fault.added_round_trip_us > 0).collect();
    for node in nodes().filter(|&node| takes_out(spec.harm, node)) {
        match node {
            NodeId::Primary(replica) => fault.primaries.push(replica),
            NodeId::Worker(replica, shard) => fault.workers.push((replica, shard)),
            NodeId::Gateway(gateway) => fault.gateways.push(gateway),
            NodeId::Executor(_) | NodeId::Follower(_) | NodeId::Relay(_) => {}
        }
    }
    fault
}

/// Whether a node that is struck no longer counts as reachable.
fn takes_out(harm: Harm, node: NodeId) -> bool {
    match harm {
        Harm::Kill(_) | Harm::Restart | Harm::Pause | Harm::Isolate(_) | Harm::Partition => true,
        Harm::Lag { delay_us } => delay_us >= CRIPPLING_LAG_US,
        Harm::Deafen => matches!(node, NodeId::Gateway(_)),
        Harm::Limp(limp) => matches!(node, NodeId::Gateway(_)) && is_slow(limp.run_us, limp.stop_us),
        Harm::SlowDisk { .. } => false,
    }
}

/// The contract excuses a gateway that keeps trailing by over 8 ms: in each quarter of a second, and for 4% of the time. A
/// stop for longer than a gap between blocks is a pause, and excuses the second on either side.
fn is_slow(run_us: Micros, stop_us: Micros) -> bool {
    run_us < 250_000 && 25 * stop_us.saturating_sub(8_000) > run_us + stop_us
        || stop_us >= CRIPPLING_LAG_US && run_us <= 2_000_000
}

fn label(spec: Fault, struck: Target) -> String {
    let target =
        if spec.target == struck { struck.to_string() } else { format!("{} ({struck})", spec.target) };
    match spec.harm {
        Harm::Kill(Disk::Kept) => format!("kill {target}"),
        Harm::Kill(Disk::Empty) => format!("kill {target}, disk wiped"),
        Harm::Kill(Disk::Old) => format!("kill {target}, disk rolled back"),
        Harm::Restart => format!("restart {target}"),
        Harm::Pause => format!("pause {target}"),
        Harm::Isolate(Direction::Both) => format!("isolate {target}"),
        Harm::Isolate(Direction::Out) => format!("isolate {target}, outbound"),
        Harm::Isolate(Direction::In) => format!("isolate {target}, inbound"),
        Harm::Lag { delay_us } => format!("lag {target} by {} ms", delay_us / 1000),
        Harm::Partition => format!("partition {target}"),
        Harm::Limp(limp) => {
            format!("limp {target}, {} ms in {}", limp.run_us / 1000, (limp.run_us + limp.stop_us) / 1000)
        }
        Harm::SlowDisk { delay_us } => format!("slow disk {target} by {} ms", delay_us / 1000),
        Harm::Deafen => format!("deafen {target}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mild_limp_excuses_nothing_at_a_gateway() {
        let is_out = |(run_ms, stop_ms): (u64, u64)| {
            let limp = tidewater_cluster::Limp { run_us: 1_000 * run_ms, stop_us: 1_000 * stop_ms };
            takes_out(Harm::Limp(limp), NodeId::Gateway(GatewayId(0)))
        };
        assert_eq!([(10, 45), (100, 800), (10, 5), (900, 45)].map(is_out), [true, true, false, false]);
    }
}
