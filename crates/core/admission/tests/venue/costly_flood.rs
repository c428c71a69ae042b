//! The costly holders of `workloads/costly.toml`: four flood takes whose cost shows only as they run, beside four
//! that flood ones with a high list price.

use std::collections::VecDeque;
use std::{array, iter};

use tidewater_admission::{Admitted, Offer};
use tidewater_types::{Class, HolderId, ReplicaId, SenderId};

use crate::cluster::{CONTINENTAL, Cluster};
use crate::engine::Engine;
use crate::load::*;

const CAPACITY: u32 = 1_500_000;
const BLOCK_MS: usize = 25;

#[derive(Clone, Copy, Debug)]
struct Flood {
    /// One take in so many has this cost.
    cost: u32,
    one_in: u32,
    /// The least time from a take to its seal.
    run_ms: usize,
    /// How long blocks are from 2.4 s to 4.2 s.
    slow_block_ms: usize,
    /// Each holder sends to every replica in turn.
    is_spread: bool,
}

/// It begins in a second. Returns what each holder got in 2 s from every tenth of a second on, by when it sent them.
fn windows(
    cluster: &mut Cluster,
    Flood { cost, one_in, run_ms, slow_block_ms, is_spread }: Flood,
) -> Vec<[u32; 8]> {
    let (mut queues, mut got) = (<[(VecDeque<usize>, u32); 4]>::default(), vec![[0; 8]; 6_000]);
    let start_ms = cluster.now_ms + 1_000;
    for (ms, who) in (0..got.len()).flat_map(|ms| (0..8).map(move |who| (ms, who))) {
        cluster.run_until(start_ms + ms as u64);
        let is_seal = ms % if (2_400..4_200).contains(&ms) { slow_block_ms } else { BLOCK_MS } == 0;
        if is_seal && who == 0 {
            cluster.engine.seal();
        }
        let (holder, sender, class) = (HolderId(20 + who as u32), SenderId(20 + who as u32), Class::Take);
        let to = (ReplicaId(((who + ms * usize::from(is_spread)) % 7) as u8), holder.shard(2));
        let offer = Offer::new(holder, sender, class, if who < 4 { 1 } else { 1_000 });
        let admitted = (0..2).filter(|_| cluster.admit(to, offer)).count();
        let Some((queue, runs)) = queues.get_mut(who) else {
            got[ms][who] = offer.cost * admitted as u32;
            continue;
        };
        queue.extend(iter::repeat_n(ms, admitted));
        while is_seal && let Some(sent_ms) = queue.pop_front_if(|sent_ms| *sent_ms + run_ms <= ms) {
            *runs += 1;
            let extra = if *runs % one_in == 0 { cost - 1 } else { 0 };
            got[sent_ms][who] += 1 + cluster.engine.run_take(start_ms + sent_ms as u64, offer, extra);
        }
    }
    let sums = |window: &[[u32; 8]]| array::from_fn(|who| window.iter().map(|it| it[who]).sum());
    got[..5_500].windows(2_000).step_by(100).map(sums).collect()
}

fn assert_fair(flood: Flood) {
    let mut cluster = Cluster::new(CONTINENTAL, CAPACITY, &[Load::new(100..3_000, 2_000.0, TAKES)]);
    for got in windows(&mut cluster, flood).split_off(20) {
        let total = f64::from(got.iter().sum::<u32>());
        let (used, parts) = (total / f64::from(2 * CAPACITY), got.map(|it| 8.0 * f64::from(it) / total));
        let is_fair = parts.iter().chain([&used]).all(|part| (0.9..=1.1).contains(part));
        assert!(is_fair, "{used:.2} of the capacity in parts of {parts:.2?}, for {flood:?}");
    }
}

const PROBES: Flood =
    Flood { cost: 16_000, one_in: 1, run_ms: 70, slow_block_ms: BLOCK_MS, is_spread: false };

#[test]
fn two_seconds_into_a_flood_each_holder_gets_its_part_whatever_its_takes_cost() {
    for (cost, one_in) in [(16_000, 1), (4_000, 1), (300, 1), (4_000, 10)] {
        assert_fair(Flood { cost, one_in, ..PROBES });
    }
}

#[test]
fn also_if_its_seals_are_slow_or_it_sends_to_every_replica() {
    assert_fair(Flood { run_ms: 400, ..PROBES });
    assert_fair(Flood { cost: 4_000, is_spread: true, ..PROBES });
}

#[test]
fn also_if_blocks_become_long_for_a_while() {
    for slow_block_ms in [100, 150, 200] {
        assert_fair(Flood { slow_block_ms, run_ms: 30, ..PROBES });
    }
}

#[test]
fn the_first_takes_of_a_flood_throttle_no_maker_that_is_within_its_share() {
    // Its share is over 23,000.
    let maker = Load::new(40..41, 18_000.0, QUOTES).served();
    let quiet = Load::new(100..3_000, 20_000.0, [0.0, 0.0, 9.0, 1.0]);
    let loads = [maker, quiet, Load::new(30..34, 160_000.0, QUOTES), Load::new(50..54, 180_000.0, CANCELS)];
    for cost in [16_000, 4_000] {
        let mut cluster = Cluster::new(CONTINENTAL, 450_000, &loads);
        windows(&mut cluster, Flood { cost, ..PROBES });
        cluster.record.assert_none_wrongly_throttled(Class::Make);
    }
}

#[test]
fn a_flood_that_begins_in_an_overload_gets_only_its_part() {
    let mut cluster = Cluster::new(CONTINENTAL, 450_000, &[Load::new(30..31, 600_000.0, TAKES)]);
    cluster.run_until(2_000);
    let (got, part) = (windows(&mut cluster, PROBES)[0][0], 2 * 450_000 / 9);
    assert!(got <= part * 11 / 10, "it got {got}, where its part is {part}");
}

#[test]
fn a_share_of_a_dozen_takes_a_second_is_even_over_many_replicas() {
    assert_fair(Flood { is_spread: true, ..PROBES });
}

/// An owner's cancel that searches its agents, or a sweep of a part of many orders, shows its cost only as it runs.
#[test]
fn cancels_and_exits_that_cost_hundreds_get_the_same_share_as_plain_ones() {
    for (class, cost) in [(Class::Cancel, 200), (Class::Cancel, 700), (Class::Exit, 400)] {
        let (mut engine, mut got) = (Engine::new(24), [0; 4]);
        engine.policy.capacity = 40_000;
        for ms in 0..4_000 {
            engine.advance(ms);
            let mut run = |who: u32, cost: u32| {
                let offer = Offer::new(HolderId(20 + who), SenderId(20 + who), class, 1);
                let entry = engine.entry(ms, offer, Admitted::Light);
                engine.judge(entry).map(|()| engine.charge(entry, cost - 1)).is_ok()
            };
            for (who, cost) in iter::repeat_n((0..).zip([cost, cost, 1, 1]), 20).flatten() {
                got[who as usize] += u32::from(run(who, cost) && ms >= 2_000) * cost;
            }
            assert!(ms % 50 > 0 || run(4, 1), "a quiet holder was throttled at {ms} ms");
        }
        assert!(got.iter().all(|it| (18_000..=22_000).contains(it)), "{class:?} at {cost}: {got:?}");
    }
}

/// `workloads/cheat-orders.toml`. Its flooders' takes meet their own quotes, so a few cost tens. What is left of the flood after the
/// workers is then little more than the capacity, and the ledger must not conclude that there is room.
#[test]
fn a_flood_of_quotes_and_of_takes_that_are_seldom_costly_keeps_to_the_capacity() {
    const CAPACITY: u32 = 60_000;
    for (block_ms, run_ms) in [(12, 15), (50, 30)] {
        let quiet = Load::new(100..10_100, 12_000.0, [0.0, 46.0, 50.0, 4.0]).skew(0.5);
        let mut cluster = Cluster::new(CONTINENTAL, CAPACITY, &[quiet, Load::new(20..40, 360_000.0, QUOTES)]);
        let (mut queue, mut got, mut runs) = (VecDeque::new(), vec![0; 6_000], 0_u32);
        for ms in 0..got.len() {
            cluster.run_until(ms as u64);
            for holder in (20..40).chain(20..40).map(HolderId) {
                let offer = Offer::new(holder, SenderId(holder.0), Class::Take, 1);
                let to = (ReplicaId((holder.0 % 7) as u8), holder.shard(2));
                queue.extend(cluster.admit(to, offer).then_some((ms, offer)));
            }
            if ms % block_ms == 0 {
                cluster.engine.seal();
                while let Some((sent_ms, offer)) = queue.pop_front_if(|(sent_ms, _)| *sent_ms + run_ms <= ms)
                {
                    runs += 1;
                    let draw = runs.wrapping_mul(0x9e37_79b9) >> 16;
                    let extra = if draw % 16 == 0 { 8 << (draw / 16 % 4) } else { 0 };
                    got[sent_ms] += 1 + cluster.engine.run_take(sent_ms as u64, offer, extra);
                }
            }
        }
        for from_ms in (2_000..3_900).step_by(100) {
            let others_per_s = cluster.record.venue_admitted_per_s(from_ms..from_ms + 2_000);
            let takes: u32 = got[from_ms as usize..][..2_000].iter().sum();
            let used = (others_per_s + f64::from(takes) / 2.0) / f64::from(CAPACITY);
            assert!((0.97..=1.03).contains(&used), "{used:.3} of the capacity, with blocks of {block_ms} ms");
        }
    }
}
