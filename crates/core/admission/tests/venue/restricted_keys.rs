//! The keys of a holder that the operator has restricted to 100 a second.

use std::ops::Range;

use tidewater_admission::Offer;
use tidewater_types::{Class, HolderId, ReplicaId, SenderId, Shard};

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;

const OWNER: u32 = 2;

fn restricted(loads: &[Load]) -> Cluster {
    let mut cluster = Cluster::new(CONTINENTAL, 1_000_000, loads);
    cluster.workers.values_mut().for_each(|worker| worker.set_restrictions(&[(HolderId(OWNER), 100)]));
    cluster
}

fn runs(cluster: &mut Cluster, replica: u64, sender: u32, cost: u32) -> bool {
    let offer = Offer::new(HolderId(OWNER), SenderId(sender), Class::Take, cost);
    cluster.admit((ReplicaId((replica % 7) as u8), Shard(0)), offer)
}

#[test]
fn a_flooding_agent_starves_neither_its_owner_nor_another_agent() {
    for (floods, cost) in [(1, 1), (3, 1), (1, 1_024), (3, 64)] {
        let mut cluster = restricted(&[]);
        for ms in 0..12_000 {
            cluster.run_until(ms);
            runs(&mut cluster, 0, MINTED + 1 + ms as u32 % floods, cost);
            for (sender, _) in
                [(OWNER, 22), (MINTED, 200)].into_iter().filter(|it| ms > 500 && ms % it.1 == 0)
            {
                assert!(runs(&mut cluster, ms, sender, 1), "{sender} at {ms} ms, beside {floods} of {cost}");
            }
        }
    }
}

#[test]
fn all_its_keys_together_keep_to_the_rate_and_the_owner_has_half() {
    for (keys, route) in [1, 5_000].into_iter().flat_map(|it| [(it, Route::Home), (it, Route::Everywhere)]) {
        let agents = Load::new([OWNER], 3_000.0, TAKES).keys(MINTED..MINTED + keys).route(route);
        let mut cluster = restricted(&[agents, Load::new([OWNER], 300.0, TAKES).route(route)]);
        cluster.run_until(11_000);
        let ran = |senders: Range<u32>| {
            let copies = cluster.record.copies(OWNER..OWNER + 1, Class::Take, 1_000..11_000);
            copies.filter(|copy| copy.admitted && senders.contains(&copy.sender)).count()
        };
        let (own, all) = (ran(0..MINTED), ran(0..u32::MAX));
        assert!(own > 480 && (970..1_030).contains(&all), "{own} of {all} in 10 s, with {keys} keys");
    }
}
