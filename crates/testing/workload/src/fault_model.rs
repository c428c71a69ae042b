//! Finds faults that the venue does not claim to survive, so that a run never blames it for them.

use std::collections::BTreeSet;

use tidewater_config::Topology;
use tidewater_types::{Micros, QUORUM, REPLICAS, ReplicaId, Shard};

use crate::{Disk, Event, Fault, Happening, Harm, Target};

const TOLERATED: usize = REPLICAS - QUORUM;

pub(crate) struct Breach {
    pub event: usize,
    pub key: &'static str,
    pub problem: String,
}

#[derive(Clone, Copy)]
struct Kill {
    target: Target,
    bad_disk: bool,
    restart_us: Option<Micros>,
}

/// `events` are in order of time. Things only get worse as a kill begins, so those moments are checked.
pub(crate) fn first_breach(events: &[Event], workers: u8) -> Option<Breach> {
    let mut down: Vec<Kill> = Vec::new();
    for (event, Event { at_us, happening }) in events.iter().enumerate() {
        let Happening::Fault(Fault { harm: Harm::Kill(disk), target, lasts_us, .. }) = *happening else {
            continue;
        };
        down.retain(|kill| kill.restart_us.is_none_or(|restart_us| restart_us > *at_us));
        let bad_disk = disk != Disk::Kept;
        down.push(Kill { target, bad_disk, restart_us: lasts_us.map(|lasts_us| at_us + lasts_us) });

        let breach = |key, problem| Some(Breach { event, key, problem });
        let disk_key = if bad_disk { "disk" } else { "target" };
        let for_good = || down.iter().filter(|kill| kill.restart_us.is_none());
        if ReplicaId::all().all(|beside| for_good().any(|kill| hits_gateway(kill.target, beside))) {
            return breach("target", "no gateway would ever come back; add `for_ms`".into());
        }
        // Each shard has its own seven copies of its batches.
        for shard in (0..workers).map(Shard) {
            let gone = replicas_hit(for_good(), shard);
            let bad = replicas_hit(down.iter().filter(|kill| kill.bad_disk), shard);
            let running = REPLICAS - replicas_hit(down.iter(), shard);
            if gone > TOLERATED {
                return breach(
                    "target",
                    format!("{gone} replicas would never come back, which leaves no quorum"),
                );
            } else if bad > TOLERATED {
                return breach(
                    disk_key,
                    format!("{bad} replicas would have bad disks at once; the most is 3"),
                );
            } else if bad == TOLERATED && running < QUORUM {
                let problem =
                    format!("3 replicas would have bad disks while {running} run; the most then is 2");
                return breach(disk_key, problem);
            }
        }
    }
    None
}

fn replicas_hit<'a>(kills: impl Iterator<Item = &'a Kill>, shard: Shard) -> usize {
    let mut named = BTreeSet::new();
    // A leader is alive when it is chosen, so each may be one more replica.
    let mut leaders = 0;
    for kill in kills {
        match kill.target {
            Target::Leader => leaders += 1,
            Target::Replica(replica) => named.extend([replica]),
            Target::Worker(replica, own) if own == shard => named.extend([replica]),
            wide => named.extend(ReplicaId::all().filter(|&replica| covers(wide, replica))),
        }
    }
    REPLICAS.min(named.len() + leaders)
}

fn hits_gateway(target: Target, beside: ReplicaId) -> bool {
    target == Target::Gateway(beside) || covers(target, beside)
}

/// Whether `target` takes in both the replica and the gateways beside it.
fn covers(target: Target, replica: ReplicaId) -> bool {
    target == Target::All || target == Target::Region(Topology::REGIONS[replica.index()])
}
