//! Nearly full disks set a strict policy, and nothing else limits cancels then.

use tidewater_admission::Offer;
use tidewater_types::venue::{Budgets, Policy};
use tidewater_types::{Class, HolderId, ReplicaId, SenderId};

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;

fn after_5_s(loads: &[Load]) -> Cluster {
    let mut cluster = Cluster::new(CONTINENTAL, 1_000, loads);
    cluster.set_policy(Policy { capacity: 1_000, budgets: Budgets([8, 90, 1, 1]), weights: Vec::new() });
    cluster.workers.values_mut().for_each(|worker| worker.set_strict(true));
    cluster.run_until(5_000);
    cluster
}

/// How many of so many cancels, all sent at once to the first replica, pass its worker.
fn passed(cluster: &mut Cluster, holder: u32, count: usize) -> usize {
    let offer = Offer::new(HolderId(holder), SenderId(holder), Class::Cancel, 1);
    let to = (ReplicaId(0), offer.holder.shard(2));
    let now_us = cluster.clock_us(to);
    (0..count).filter(|_| cluster.workers.get_mut(&to).unwrap().admit(now_us, offer).is_ok()).count()
}

#[test]
fn any_number_of_holders_keep_to_the_capacity_of_nearly_full_disks() {
    for (holders, per_s) in [(20, 15_000.0), (1_000, 15_000.0), (30_000, 15_000.0), (90_000, 150_000.0)] {
        for route in [Route::Home, Route::Only(0), Route::Everywhere] {
            let cluster = after_5_s(&[Load { route, ..Load::new(2..2 + holders, per_s, CANCELS) }]);
            let ran = cluster.record.venue_admitted_per_s(3_000..5_000);
            assert!((700.0..1_500.0).contains(&ran), "{holders} holders ran {ran} cancels a second");
        }
    }
}

#[test]
fn a_holder_that_has_had_nothing_goes_ahead_of_those_that_have() {
    let cluster = &mut after_5_s(&[Load::new(2..3_000, 15_000.0, CANCELS)]);
    assert!((5_000..5_020).all(|holder| passed(cluster, holder, 1) == 1));
}

#[test]
fn a_few_that_flood_leave_room_for_another_holders_burst() {
    let cluster = &mut after_5_s(&[Load::new(2..22, 15_000.0, CANCELS)]);
    assert_eq!(passed(cluster, 5_000, 5), 5);
}

#[test]
fn a_crowds_orders_leave_room_for_cancels() {
    let cluster =
        after_5_s(&[Load::new(2..30_000, 15_000.0, QUOTES), Load::new(40_000..41_000, 700.0, CANCELS)]);
    assert!(cluster.record.admitted_per_s(40_000..41_000, Class::Cancel, 3_000..5_000) > 630.0);
    assert!(cluster.record.venue_admitted_per_s(3_000..5_000) < 1_500.0);
}

#[test]
fn neither_an_agent_nor_a_switch_uses_up_the_turn_of_its_owners_revocation() {
    let own = Offer::new(HolderId(5_000), SenderId(5_000), Class::Exit, 1);
    for before in [Offer { sender: SenderId(5_001), ..own }, Offer { is_switch: true, ..own }] {
        let cluster = &mut after_5_s(&[
            Load::new(2..1_500, 750.0, [1.0, 0.0, 0.0, 0.0]),
            Load::new(2..1_500, 3_000.0, CANCELS),
        ]);
        let mut passes = |offer: Offer, at_ms| {
            cluster.run_until(at_ms);
            let to = (ReplicaId(0), offer.holder.shard(2));
            let now_us = cluster.clock_us(to);
            cluster.workers.get_mut(&to).unwrap().admit(now_us, offer).is_ok()
        };
        let passed = (0..10).filter(|turn| passes(before, 15_000 + 2_000 * turn)).count();
        assert!((1..10).contains(&passed), "{passed} of ten passed");
        assert!(passes(own, 35_000), "after a switch: {}", before.is_switch);
    }
}
