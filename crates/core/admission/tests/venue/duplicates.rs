//! Keys that are sent to several gateways at once.

use tidewater_admission::Offer;
use tidewater_types::{Class, HolderId, ReplicaId, SenderId, Shard};

use crate::cluster::{Cluster, TOPOLOGIES, Worker};
use crate::load::*;

fn offer(holder: u32, class: Class, cost: u32) -> Offer {
    Offer::new(HolderId(holder), SenderId(holder), class, cost)
}

/// So many, in all regions.
fn workers(number: u64, first: u64) -> Vec<Worker> {
    (0..number).map(|place| (ReplicaId(((first + 3 * place) % 7) as u8), Shard(0))).collect()
}

/// At a capacity of 2,000, a third holder's floor and share of `cancel` are both 300 a second.
fn floods() -> [Load; 2] {
    [Load::new(2..4, 3_000.0, CANCELS), Load::new([4], 3_000.0, [1.0, 0.0, 1.0, 1.0])]
}

#[test]
fn no_copy_of_a_key_within_its_share_is_throttled() {
    for (topology, number) in TOPOLOGIES.into_iter().flat_map(|it| [2, 3, 7].map(|number| (it, number))) {
        for (every_ms, keys, cost, moves) in [(4, 1, 1, 0), (4, 1, 1, 1), (100, 28, 1, 0), (100, 1, 28, 1)] {
            let mut cluster = Cluster::new(topology, 2_000, &floods());
            for ms in (2_000..4_000).step_by(every_ms) {
                cluster.run_until(ms);
                for _ in 0..keys {
                    assert_eq!(
                        cluster.admit_at_each(&workers(number, moves * ms), offer(20, Class::Cancel, cost)),
                        (number as usize, true),
                        "{keys} of {cost} at {ms} ms on {topology:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn a_flood_of_such_keys_gets_one_share() {
    for (topology, number) in TOPOLOGIES.into_iter().flat_map(|it| [3, 7].map(|number| (it, number))) {
        let (mut cluster, mut ran) = (Cluster::new(topology, 2_000, &floods()), 0);
        for ms in (0..6_000).step_by(20) {
            cluster.run_until(ms);
            for _ in 0..30 {
                let (_, runs) = cluster.admit_at_each(&workers(number, 0), offer(20, Class::Cancel, 1));
                ran += u32::from(runs && ms >= 2_000);
            }
        }
        assert!((1_140..1_260).contains(&ran), "{ran} of 1,200 through {number} on {topology:?}");
    }
}

/// Their keys come to 37% of the capacity, and their copies to 130%.
#[test]
fn a_storm_of_them_is_no_overload() {
    for topology in TOPOLOGIES {
        let mut cluster = Cluster::new(topology, 70_000, &[Load::new([2], 15_000.0, QUOTES)]);
        let mut holders = (100..4_000).step_by(2).cycle();
        for ms in 0..2_000 {
            cluster.run_until(ms);
            for holder in holders.by_ref().take(11) {
                assert_eq!(cluster.admit_at_each(&workers(7, 0), offer(holder, Class::Make, 1)), (7, true));
            }
        }
        assert_eq!(cluster.record.throttled(), 0);
    }
}

#[test]
fn a_restriction_counts_each_key_once() {
    for topology in TOPOLOGIES {
        let mut cluster = Cluster::new(topology, 1_000_000, &[]);
        cluster.workers.values_mut().for_each(|worker| worker.set_restrictions(&[(HolderId(20), 100)]));
        for ms in (0..3_000).step_by(12) {
            cluster.run_until(ms);
            assert_eq!(
                cluster.admit_at_each(&workers(3, 0), offer(20, Class::Take, 1)),
                (3, true),
                "at {ms} ms"
            );
        }
    }
}
