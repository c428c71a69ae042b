//! Messages that cost more than one.

use std::collections::VecDeque;

use tidewater_admission::{Admitted, Offer, Shedder};
use tidewater_types::peer::{Ration, Throttle};
use tidewater_types::{Class, HolderId, Key, ReplicaId, SenderId, Shard};

use crate::cluster::{CONTINENTAL, Cluster, Worker};
use crate::load::*;

const HOME: Worker = (ReplicaId(0), Shard(0));
/// From a take to its seal.
const RUN_MS: u64 = 70;

/// Beside ten flooders, one holder offers `each_ms` messages a millisecond. Returns what they cost in each
/// millisecond from 2 s to `end_ms`.
fn spend(capacity: u32, each_ms: u32, listed: u32, extra: u32, end_ms: u64) -> Vec<f64> {
    let flood = Load::new(2..12, 10.0 * f64::from(capacity), TAKES);
    let (mut cluster, mut admitted, mut spent) =
        (Cluster::new(CONTINENTAL, capacity, &[flood]), VecDeque::new(), Vec::new());
    let offer = Offer::new(HolderId(20), SenderId(20), Class::Take, listed);
    for ms in 1_000..end_ms {
        cluster.run_until(ms);
        admitted.extend((0..each_ms).filter_map(|_| cluster.admit(HOME, offer).then_some(ms)));
        let due = std::iter::from_fn(|| admitted.pop_front_if(|sent_ms| *sent_ms + RUN_MS <= ms));
        spent.push(
            due.map(|sent_ms| f64::from(listed + cluster.engine.run_take(sent_ms, offer, extra))).sum(),
        );
    }
    spent.split_off(1_000)
}

fn assert_gets_a_share(spent: &[f64], capacity: u32, tolerance: f64) {
    let shares = spent.iter().sum::<f64>() * 1e3 / spent.len() as f64 / (f64::from(capacity) / 11.0);
    assert!((shares - 1.0).abs() < tolerance, "it got {shares} shares");
}

#[test]
fn a_message_of_many_parts_uses_as_much_share_as_that_many_messages() {
    for cost in [1, 20] {
        assert_gets_a_share(&spend(20_000, 20 / cost, cost, 0, 3_000), 20_000, 0.05);
    }
}

#[test]
fn a_tiny_share_pays_for_a_large_message_in_full() {
    assert_gets_a_share(&spend(440, 1, 200, 0, 62_000), 440, 0.1);
}

#[test]
fn a_holder_whose_takes_run_late_gets_its_share_and_no_lumps() {
    let spent = spend(110_000, 2, 1, 499, 8_000).split_off(2_000);
    assert_gets_a_share(&spent, 110_000, 0.1);
    let most = spent.chunks(100).map(|tenth| tenth.iter().sum::<f64>()).fold(0.0, f64::max);
    assert!(most <= 4_000.0, "it spent {most} in 100 ms, with a share of 1,000");
}

#[test]
fn a_holder_is_heavy_by_its_rate_but_never_in_exits() {
    let mut cluster = Cluster::new(CONTINENTAL, 2_000_000, &[Load::new(100..5_000, 40_000.0, [1.0; 4])]);
    cluster.run_until(1_000);
    let now_us = cluster.clock_us(HOME);
    let worker = cluster.workers.get_mut(&HOME).unwrap();
    let mut light = |holder, class| {
        let verdicts =
            (0..200).map(|_| worker.admit(now_us, Offer::new(HolderId(holder), SenderId(holder), class, 1)));
        verdicts.take_while(|verdict| *verdict == Ok(Admitted::Light)).count()
    };
    assert_eq!(Class::ALL.map(|class| light(2, class)), [200, 50, 50, 50]);
}

#[test]
fn in_an_overload_only_a_holder_that_is_throttled_is_heavy() {
    let loads = [Load::new(2..4, 800_000.0, CANCELS), Load::new(100..5_000, 40_000.0, CANCELS)];
    let mut cluster = Cluster::new(CONTINENTAL, 200_000, &loads);
    cluster.run_until(1_000);
    let now_us = cluster.clock_us(HOME);
    let worker = cluster.workers.get_mut(&HOME).unwrap();
    let mut cancel = |at_us| worker.admit(at_us, Offer::new(HolderId(20), SenderId(20), Class::Cancel, 1));
    let within_share: Vec<_> = (0..100_000).map_while(|_| cancel(now_us).ok()).collect();
    assert!(within_share.len() > 1_000 && !within_share.contains(&Admitted::Heavy));
    assert_eq!(cancel(now_us + 4_000), Ok(Admitted::Heavy));
}

#[test]
fn a_large_message_at_a_ration_that_was_briefly_small_is_paid_off_at_the_next() {
    let (sender, class, mut shedder) = (SenderId(20), Class::Take, Shedder::default());
    let offer = Offer::new(HolderId(20), sender, class, 1_000);
    let throttle = Throttle { rate_per_s: 400, retry_after_ms: 1, ration_per_s: 80 };
    shedder.throttled(0, offer, (Key::new(0, 0), 0), throttle);
    let passes = |&ms: &u64| {
        if ms >= 100 {
            shedder.renew(1_000 * ms, Ration { sender, class, share_per_s: 80_000, per_s: 100_000 });
        }
        shedder.judge(1_000 * ms, offer, Key::new(ms, 0)).is_ok()
    };
    let passed = (1..1_100).filter(passes).count();
    assert!((99..=102).contains(&passed), "{passed} passed in a second, at a ration of 100");
}

const TAKE_COST: u32 = 32_000;
const TAKES_CAPACITY: u32 = 400_000;

/// From 1 s on, one holder floods takes that prove costly, and another ones with a high list price. Returns what each
/// has spent in every 2 s from 3 s on.
fn flood_with_costly_takes() -> Vec<[u32; 2]> {
    let (holder, sender, class) = (HolderId(20), SenderId(20), Class::Take);
    let mut cluster = Cluster::new(CONTINENTAL, TAKES_CAPACITY, &[Load::new(100..3_000, 2_000.0, TAKES)]);
    let (costly, mut queued_ms, mut spent) =
        (Offer::new(holder, sender, class, 1), VecDeque::new(), Vec::new());
    for ms in 1_000..20_000 {
        cluster.run_until(ms);
        let listed = cluster.admit(HOME, Offer::new(HolderId(22), SenderId(22), class, 1_000));
        queued_ms.extend(cluster.admit(HOME, costly).then_some(ms));
        let due =
            std::iter::from_fn(|| queued_ms.pop_front_if(|at_ms| *at_ms + RUN_MS <= ms && ms % 32 == 0));
        let ran = due.map(|sent_ms| 1 + cluster.engine.run_take(sent_ms, costly, TAKE_COST - 1)).sum();
        spent.push([ran, 1_000 * u32::from(listed)]);
    }
    let sums = |window: &[[u32; 2]]| [0, 1].map(|who| window.iter().map(|it| it[who]).sum());
    spent[2_000..].windows(2_000).step_by(100).map(sums).collect()
}

#[test]
fn a_flood_of_costly_takes_that_wait_their_turn_does_not_come_back_in_surges() {
    // Its share is 12.5 in 2 s.
    let counts: Vec<_> =
        flood_with_costly_takes().iter().step_by(5).map(|[costly, _]| costly / TAKE_COST).collect();
    assert!(counts.iter().all(|count| (10..=15).contains(count)), "{counts:?}");
}

/// Its first takes are admitted before any bill, and leave it in debt.
#[test]
fn the_start_of_a_flood_of_costly_takes_leaves_the_venue_at_its_capacity() {
    let used =
        |[costly, listed]: [u32; 2]| f64::from(costly + listed + 4_000) / f64::from(2 * TAKES_CAPACITY);
    let used: Vec<_> = flood_with_costly_takes().into_iter().map(used).collect();
    let is_fair = used.iter().all(|part| (0.9..=1.1).contains(part));
    assert!(is_fair, "after a flood of costly takes begins, the capacity's use is {used:.2?}");
}

#[test]
fn a_mix_of_ladders_single_orders_and_large_cancels_fills_the_capacity() {
    for (holders, times, route) in
        [(1, 3.0, Route::Home), (12, 1.5, Route::Home), (40, 3.0, Route::Everywhere)]
    {
        let loads = [(100, QUOTES, 64), (200, QUOTES, 1), (300, CANCELS, 200)].map(|(first, mix, cost)| {
            let per_s = times * 40_000.0 / 3.0 / f64::from(cost);
            Load::new(first..first + holders, per_s, mix).cost(cost).route(route)
        });
        let mut cluster = Cluster::new(CONTINENTAL, 40_000, &loads);
        cluster.run_until(6_000);
        for from_ms in (2_000..=4_000).step_by(100) {
            let per_s = cluster.record.venue_admitted_per_s(from_ms..from_ms + 2_000);
            assert!(
                (36_000.0..=44_000.0).contains(&per_s),
                "{per_s} from {from_ms} ms, with {holders} of each"
            );
        }
    }
}

/// The flood of `workloads/tenfold.toml`, on machines that carry it.
#[test]
fn a_crowd_of_mass_quotes_splits_the_capacity_evenly() {
    let loads =
        [Load::new(100..300, 70_000.0, QUOTES).cost(64), Load::new(MAKERS, 20_000.0, MAKING).skew(0.8)];
    let mut cluster = Cluster::new(CONTINENTAL, 450_000, &loads);
    cluster.run_until(4_000);
    let (record, span_ms) = (&cluster.record, 2_000..4_000);
    let used = record.venue_admitted_per_s(span_ms.clone()) / 450_000.0;
    let got = |holders| record.admitted_per_s(holders, Class::Make, span_ms.clone());
    let mean = got(100..300) / 200.0;
    for part in (100..300).map(|holder| got(holder..holder + 1) / mean).chain([used]) {
        assert!((0.9..=1.1).contains(&part), "{part}, with {used} of the capacity used");
    }
}
