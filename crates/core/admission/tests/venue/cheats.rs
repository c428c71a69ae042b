//! Ways to try for more than a share, or to hurt those within theirs.

use std::ops::Range;

use tidewater_admission::{Admission, Offer};
use tidewater_types::venue::{Budgets, Layout, Policy};
use tidewater_types::{Class, HolderId, ReplicaId, SenderId, Shard};

use crate::cluster::{CONTINENTAL, Cluster, GLOBAL, TOPOLOGIES, Topology, check_everywhere};
use crate::load::*;
use crate::record::Record;

const CAPACITY: u32 = 60_000;
const RUN_MS: u64 = 4_600;
/// A whole number of periods of every pulse.
const STEADY_MS: Range<u32> = 1_600..4_600;
const HONEST: Range<u32> = 2..12;
const CHEATS: Range<u32> = 12..22;

fn honest() -> Load {
    Load::new(HONEST, 100_000.0, CANCELS)
}

fn gain(record: &Record, cheats: Range<u32>) -> f64 {
    let each_per_s = |holders: Range<u32>| {
        record.admitted_per_s(holders.clone(), Class::Cancel, STEADY_MS) / holders.len() as f64
    };
    each_per_s(cheats) / each_per_s(HONEST)
}

/// Sets `cheat` beside ten holders that simply send too much, and demands that it does no better.
fn assert_gains_nothing(cheat: Load) {
    let cheats = cheat.holders[0]..cheat.holders[0] + cheat.holders.len() as u32;
    check_everywhere(CAPACITY, &with_bystanders([honest(), cheat]), RUN_MS, |record| {
        assert!(!record.steady_overload(Class::Cancel).is_empty());
        let gain = gain(record, cheats.clone());
        assert!(gain < 1.05, "the cheat got {gain} times the honest share");
    });
}

#[test]
fn minting_keys_gains_nothing() {
    let keys = MINTED..MINTED + 5_000;
    assert_gains_nothing(Load::new([12], 100_000.0, CANCELS).keys(keys).route(Route::Everywhere));
}

#[test]
fn spreading_over_regions_gains_nothing() {
    assert_gains_nothing(Load::new(CHEATS, 200_000.0, CANCELS).route(Route::Everywhere));
}

#[test]
fn hopping_between_regions_gains_nothing() {
    for stay_ms in [30, 700] {
        assert_gains_nothing(Load::new(CHEATS, 100_000.0, CANCELS).route(Route::Hopping(stay_ms)));
    }
}

#[test]
fn fast_pulsing_gains_nothing() {
    assert_gains_nothing(Load::new(CHEATS, 1_000_000.0, CANCELS).pulsing(5, 50).route(Route::Everywhere));
}

/// A share cannot be banked, so slow pulses get less than an equal part of any two seconds.
#[test]
fn slow_pulsing_loses() {
    for (on_ms, every_ms) in [(30, 300), (100, 1_000)] {
        let pulses =
            Load::new(CHEATS, 1_000_000.0, CANCELS).pulsing(on_ms, every_ms).route(Route::Everywhere);
        let mut cluster = Cluster::new(GLOBAL, CAPACITY, &with_bystanders([honest(), pulses]));
        cluster.run_until(RUN_MS);
        cluster.record.assert_none_wrongly_throttled(Class::Cancel);
        let gain = gain(&cluster.record, CHEATS);
        assert!(gain < 1.0, "the cheat got {gain} times the honest share");
    }
}

#[test]
fn pulsing_all_together_neither_wastes_nor_exceeds_capacity() {
    let pulses = Load::new(MAKERS, 1_000_000.0, CANCELS).pulsing(20, 100);
    check_everywhere(CAPACITY, &with_bystanders([pulses]), RUN_MS, |record| {
        assert!(!record.steady_overload(Class::Cancel).is_empty());
    });
}

#[test]
fn crowding_one_gateway_and_one_shard_changes_no_share() {
    let crowded = Load::new((12..42).step_by(2), 150_000.0, CANCELS).route(Route::Only(6));
    check_everywhere(CAPACITY, &with_bystanders([honest(), crowded]), RUN_MS, |record| {
        assert!((0.95..1.05).contains(&gain(record, 12..13)));
    });
}

#[test]
fn a_crowd_that_wakes_at_once_is_held_to_capacity() {
    for (capacity, crowd_per_s) in [(150_000, 450_000.0), (40_000, 135_000.0)] {
        let crowd = Load::new(100..45_100, crowd_per_s, CANCELS).during(500..RUN_MS);
        let quiet = Load::new(50_000..55_000, 1_000.0, [0.0, 1.0, 1.0, 0.0]);
        check_everywhere(capacity, &[crowd, quiet], RUN_MS, |record| {
            assert!(!record.steady_overload(Class::Cancel).is_empty());
        });
    }
}

#[test]
fn a_flood_in_three_classes_leaves_the_fourth_its_guarantee_at_once() {
    for spared in 0..4 {
        let (mut flooded, mut only) = ([1.0; 4], [0.0; 4]);
        (flooded[spared], only[spared]) = (0.0, 1.0);
        let guarantee_per_s = f64::from(CAPACITY) * [0.05, 0.45, 0.25, 0.25][spared];
        let flood = Load::new(MAKERS, 300_000.0, flooded);
        let sudden = Load::new([2], 0.95 * guarantee_per_s, only).during(1_000..1_500).served();
        check_everywhere(CAPACITY, &[flood, sudden], 1_500, |record| assert!(record.throttled() > 0));
    }
}

#[test]
fn cancel_all_spam_blocks_nobody_elses_exit() {
    let spam = Load::new(MAKERS, 200_000.0, [1.0, 1.0, 0.0, 0.0]);
    let exits = Load::new(OWNERS, 500.0, EXITS).served();
    check_everywhere(CAPACITY, &with_bystanders([spam, exits]), RUN_MS, |record| {
        assert!(!record.steady_overload(Class::Exit).is_empty());
    });
}

#[test]
fn runaway_agents_do_not_starve_their_owner() {
    let agents = Load::new([12], 100_000.0, EXITS).keys(MINTED..MINTED + 3_000).route(Route::Everywhere);
    let owner = Load::new([12], 100.0, EXITS).served();
    let others = Load::new(HONEST, 100_000.0, EXITS);
    check_everywhere(CAPACITY, &with_bystanders([agents, owner, others]), RUN_MS, |_| {});
}

#[test]
fn a_runaway_agent_does_not_starve_its_siblings() {
    let runaway = Load::new([12], 100_000.0, CANCELS).keys(MINTED..MINTED + 1);
    let sibling = Load::new([12], 400.0, CANCELS).keys(MINTED + 1..MINTED + 2).route(Route::Only(0));
    check_everywhere(CAPACITY, &with_bystanders([honest(), runaway, sibling]), RUN_MS, |record| {
        let copies = record.copies(12..13, Class::Cancel, STEADY_MS);
        assert_eq!(copies.filter(|copy| copy.sender == MINTED + 1 && !copy.admitted).count(), 0);
    });
}

#[test]
fn short_pulses_through_every_replica_get_an_equal_share() {
    let steady = Load::new(HONEST, 150_000.0, MAKING);
    let pulsers = Load::new(CHEATS, 1e6, MAKING).route(Route::Everywhere).pulsing(20, 100);
    check_everywhere(60_000, &with_bystanders([steady, pulsers]), 6_000, |record| {
        assert!(!record.steady_overload(Class::Make).is_empty());
    });
}

/// A holder's part of what the venue admitted, in shares, when it pauses for 1 s and then sends a burst to every replica.
fn shares_after_a_burst(topology: Topology, span_ms: Range<u32>) -> f64 {
    let spread = Load::new(2..3, 800.0, CANCELS).route(Route::Everywhere);
    let burst = Load { per_s: 800_000.0, ..spread.clone() }.during(4_000..4_001);
    let others = Load::new(10..13, 2_400.0, CANCELS);
    let loads = [spread.clone().during(0..3_000), burst, spread.during(4_000..span_ms.end.into()), others];
    let mut cluster = Cluster::new(topology, 1_000, &loads);
    cluster.run_until(span_ms.end.into());
    cluster.record.admitted_per_s(2..3, Class::Cancel, span_ms.clone())
        / (cluster.record.venue_admitted_per_s(span_ms) / 4.0)
}

#[test]
fn a_burst_at_every_replica_after_a_pause_gets_one_share() {
    for topology in TOPOLOGIES {
        let shares = shares_after_a_burst(topology, 4_000..6_000);
        assert!(
            (0.9..=1.1).contains(&shares),
            "a burst at every replica got {shares} shares on {topology:?}"
        );
    }
}

#[test]
fn paying_back_a_burst_leaves_a_holder_its_share() {
    let shares = shares_after_a_burst(CONTINENTAL, 4_100..6_100);
    assert!(shares >= 0.9, "paying back a burst left {shares} shares");
}

/// The burst is admitted at a level of about 900 a second, and the crowd lowers that to 25.
#[test]
fn a_debt_shrinks_with_the_level() {
    for (first_ends_ms, crowd_ms) in [(4_200, 4_100), (4_150, 6_000)] {
        let holder = Load::new(2..3, 50.0, CANCELS);
        let burst = Load { per_s: 1_400_000.0, ..holder.clone() }.route(Route::Everywhere);
        let loads = [
            Load::new(3..4, 1_600.0, CANCELS).during(0..first_ends_ms),
            holder.clone().during(0..3_000),
            burst.during(4_000..4_001),
            holder.during(crowd_ms.into()..u64::MAX),
            Load::new(10..49, 1_950.0, CANCELS).during(crowd_ms.into()..u64::MAX),
        ];
        let mut cluster = Cluster::new(CONTINENTAL, 1_000, &loads);
        let span_ms: Range<u32> = crowd_ms + 2_000..crowd_ms + 4_000;
        cluster.run_until(span_ms.end.into());
        cluster.record.assert_none_wrongly_throttled(Class::Cancel);
        let shares = cluster.record.admitted_per_s(2..3, Class::Cancel, span_ms.clone())
            / (cluster.record.venue_admitted_per_s(span_ms) / 40.0);
        assert!(shares >= 0.9, "{shares} shares, with a crowd from {crowd_ms} ms");
    }
}

/// A worker that has just restarted limits nothing, and one that has woken lets a backlog in.
#[test]
fn what_a_sick_worker_passed_is_not_paid_back() {
    for has_restarted in [true, false] {
        let mut cluster = Cluster::new(CONTINENTAL, 1_000, &[Load::new([2, 4, 6, 8], 3_200.0, CANCELS)]);
        let (sick, offer) =
            ((ReplicaId(0), Shard(0)), Offer::new(HolderId(2), SenderId(2), Class::Cancel, 1));
        cluster.pause = Some((sick, 2_400..3_000));
        cluster.run_until(3_000);
        if has_restarted {
            let layout = Layout { shards: 2, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
            cluster.workers.insert(sick, Admission::new(&layout, sick.1));
            cluster.set_policy(cluster.record.policy.clone());
        }
        let waited_us = if has_restarted { 0 } else { 3_000_000 };
        let ordered = cluster.ordered;
        (0..700).for_each(|_| _ = cluster.admit(sick, Offer { waited_us, ..offer }));
        assert!(cluster.ordered > ordered + 250, "it passed {}", cluster.ordered - ordered);
        cluster.run_until(6_000);
        let per_s = cluster.record.admitted_per_s(2..3, Class::Cancel, 4_000..6_000);
        assert!(per_s > 225.0, "{per_s} a second, restarted: {has_restarted}");
    }
}

/// The same over time, for one of twelve holders that sends such a burst `every_ms`, and a trickle in between.
fn shares_by_bursts(topology: Topology, budgets: [u8; 4], every_ms: u32, trickle_per_s: f64) -> f64 {
    let trickle = Load::new(2..3, trickle_per_s, CANCELS).route(Route::Everywhere);
    let bursts = Load { per_s: 800_000.0, ..trickle.clone() }.pulsing(1, every_ms.into());
    let mut cluster = Cluster::new(topology, 3_000, &[trickle, bursts, Load::new(10..21, 8_800.0, CANCELS)]);
    cluster.set_policy(Policy { capacity: 3_000, budgets: Budgets(budgets), weights: Vec::new() });
    let span_ms = 3 * every_ms..11 * every_ms;
    cluster.run_until(span_ms.end.into());
    cluster.record.assert_none_wrongly_throttled(Class::Cancel);
    cluster.record.admitted_per_s(2..3, Class::Cancel, span_ms.clone())
        / (cluster.record.venue_admitted_per_s(span_ms) / 12.0)
}

/// With this, the floor is nearly the share, as it is when every class is busy.
const ALL_FOR_CANCELS: [u8; 4] = [1, 97, 1, 1];

#[test]
fn repeated_bursts_at_every_replica_gain_nothing() {
    let usual = Policy::default().budgets.0;
    for (topology, budgets) in [(CONTINENTAL, usual), (CONTINENTAL, ALL_FOR_CANCELS), (GLOBAL, usual)] {
        for (every_ms, trickle_per_s) in [(800, 0.01), (900, 0.01), (900, 100.0)] {
            let shares = shares_by_bursts(topology, budgets, every_ms, trickle_per_s);
            assert!(
                shares <= 1.1,
                "repeated bursts got {shares} shares on {topology:?}, {budgets:?}, {every_ms}, {trickle_per_s}"
            );
        }
    }
}

#[test]
fn bursts_between_continents_gain_nothing_where_the_floor_is_the_share() {
    let shares = shares_by_bursts(GLOBAL, ALL_FOR_CANCELS, 900, 100.0);
    assert!(shares <= 1.1, "bursts between continents got {shares} shares");
}

/// As `a_debt_shrinks_with_the_level`, but the burst is one message of 100 cancels at each replica.
#[test]
fn a_debt_of_batches_shrinks_with_the_level() {
    for (offered_per_s, route) in [(50.0, Route::Home), (200.0, Route::Everywhere)] {
        let loads = [
            Load::new(3..4, 1_600.0, CANCELS).during(0..4_200),
            Load::new(2..3, 50.0, CANCELS).during(0..3_000),
            Load::new(2..3, offered_per_s, CANCELS).route(route).during(4_100..u64::MAX),
            Load::new(10..49, 1_950.0, CANCELS).during(4_100..u64::MAX),
        ];
        let mut cluster = Cluster::new(CONTINENTAL, 1_000, &loads);
        cluster.run_until(4_000);
        let batch = Offer::new(HolderId(2), SenderId(2), Class::Cancel, 100);
        assert!(ReplicaId::all().all(|replica| cluster.pass((replica, Shard(0)), batch).is_some()));
        cluster.run_until(8_100);
        let per_s = cluster.record.admitted_per_s(2..3, Class::Cancel, 6_100..8_100);
        let shares = per_s / (cluster.record.venue_admitted_per_s(6_100..8_100) / 40.0);
        assert!(shares >= 0.9, "a debt of batches leaves {shares} shares, at {offered_per_s} a second");
    }
}

#[test]
fn a_debt_from_one_overload_is_not_owed_in_the_next() {
    let flood = Load::new(3..7, 400.0, CANCELS);
    let holder = Load::new(2..3, 100.0, CANCELS).during(12_000..u64::MAX);
    let loads = [flood.clone().during(0..3_100), flood.during(12_000..u64::MAX), holder];
    let mut cluster = Cluster::new(CONTINENTAL, 200, &loads);
    cluster.run_until(3_000);
    assert!(
        cluster.admit((ReplicaId(2), Shard(0)), Offer::new(HolderId(2), SenderId(2), Class::Cancel, 200))
    );
    cluster.run_until(14_000);
    let per_s = cluster.record.admitted_per_s(2..3, Class::Cancel, 12_500..14_000);
    assert!(per_s >= 36.0, "{per_s} a second, where a share is 40");
}

/// The share falls from about 120 a second to 21 just after the first message. Only that one is paid for at the old level.
#[test]
fn a_lapsing_debt_gains_at_most_one_message_when_the_level_falls() {
    let loads =
        [Load::new(3..7, 1_600.0, CANCELS), Load::new(10..30, 2_000.0, CANCELS).during(3_100..u64::MAX)];
    let mut cluster = Cluster::new(CONTINENTAL, 500, &loads);
    let batch = Offer::new(HolderId(2), SenderId(2), Class::Cancel, 200);
    let mut admitted_ms = Vec::new();
    for ms in (3_000..28_000).step_by(250) {
        cluster.run_until(ms);
        admitted_ms.extend(cluster.admit((ReplicaId(0), Shard(0)), batch).then_some(ms));
    }
    let gaps_ms: Vec<_> = admitted_ms.windows(2).map(|it| it[1] - it[0]).collect();
    assert!(
        gaps_ms.len() >= 2 && gaps_ms[0] >= 1_500 && gaps_ms[1..].iter().all(|&gap_ms| gap_ms >= 8_500),
        "admitted at {admitted_ms:?} ms"
    );
}
