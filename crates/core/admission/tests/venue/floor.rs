//! Whatever a holder did before, a copy that passes the promise's first test is admitted.

use std::collections::VecDeque;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_admission::{Offer, Shedder};
use tidewater_types::peer::{Bill, Ration, Throttle};
use tidewater_types::venue::{Budgets, Policy};
use tidewater_types::{Class, HolderId, Key, ReplicaId, SenderId};

use crate::cluster::{CONTINENTAL, Cluster, GLOBAL, METRO, Topology};
use crate::load::*;

const HOLDER: HolderId = HolderId(20);
const SENDER: SenderId = SenderId(20);
const FLOODERS: u32 = 3;

/// A holder that sends takes beside a few flooders, from 3 s into their overload.
struct Taker {
    cluster: Cluster,
    floor_per_ms: f64,
    bill_ms: u64,
    /// By the time at which they arrive.
    bills: VecDeque<(u64, Bill)>,
    /// When each copy was sent, and what the promise counts it as.
    sent: Vec<(u64, u32)>,
    wrongly_throttled: usize,
}

impl Taker {
    /// Takes are guaranteed `percent` of the capacity, and borrow the rest.
    fn new(topology: Topology, capacity: u32, percent: u8, bill_ms: u64) -> Self {
        let flood = Load::new(2..2 + FLOODERS, 2.0 * f64::from(capacity), TAKES);
        let mut cluster = Cluster::new(topology, capacity, &[flood]);
        cluster.set_policy(Policy {
            capacity,
            budgets: Budgets([1, 98 - percent, 1, percent]),
            weights: Vec::new(),
        });
        cluster.run_until(3_000);
        let floor_per_ms = f64::from(capacity * u32::from(percent)) / 1e5 / f64::from(FLOODERS + 1);
        Self {
            cluster,
            floor_per_ms,
            bill_ms,
            bills: VecDeque::new(),
            sent: Vec::new(),
            wrongly_throttled: 0,
        }
    }

    fn run_until(&mut self, end_ms: u64) {
        while let Some((at_ms, bill)) = self.bills.pop_front_if(|(at_ms, _)| *at_ms <= end_ms) {
            self.cluster.run_until(at_ms);
            for worker in ReplicaId::all().map(|replica| (replica, HOLDER.shard(2))) {
                let now_us = self.cluster.clock_us(worker);
                self.cluster.workers.get_mut(&worker).unwrap().pay(now_us, bill);
            }
        }
        self.cluster.run_until(end_ms);
    }

    fn is_within(&self, sent_ms: u64, cost: u32) -> bool {
        let mut total = 0;
        let newest_first = [(sent_ms, cost)].into_iter().chain(self.sent.iter().rev().copied());
        newest_first.take_while(|&(from_ms, _)| from_ms + 1_000 >= sent_ms).all(|(from_ms, cost)| {
            total += cost;
            f64::from(total) <= 1.0 + self.floor_per_ms * (sent_ms - from_ms + 100) as f64
        })
    }

    /// A take that was sent at `sent_ms` arrives. If it runs, it costs `extra` more than is `listed`.
    fn offer(&mut self, sent_ms: u64, replica: u8, listed: u32, extra: u32) {
        let to = (ReplicaId(replica), HOLDER.shard(2));
        let is_admitted = self.cluster.admit(to, Offer::new(HOLDER, SENDER, Class::Take, listed));
        self.wrongly_throttled += usize::from(!is_admitted && self.is_within(sent_ms, listed));
        self.sent.push((sent_ms, listed + extra * u32::from(is_admitted)));
        if is_admitted && extra > 0 {
            let bill = Bill { holder: HOLDER, sender: SENDER, class: Class::Take, listed, extra };
            self.bills.push_back((self.cluster.now_ms + self.bill_ms, bill));
        }
    }

    /// Sends as many cheap takes as are within its floor.
    fn use_up_floor(&mut self, sent_ms: u64) {
        while self.is_within(sent_ms, 1) {
            self.offer(sent_ms, 0, 1, 0);
        }
    }
}

/// One take costs `extra`, and the holder then sends all that its floor allows.
fn throttled_after_a_costly_take(topology: Topology, capacity: u32, bill_ms: u64, extra: u32) -> usize {
    let throttled_from = |start_ms| {
        let mut taker = Taker::new(topology, capacity, 97, bill_ms);
        taker.run_until(start_ms);
        taker.offer(start_ms, 0, 1, extra);
        for ms in start_ms..start_ms + 2_000 {
            taker.run_until(ms);
            taker.use_up_floor(ms);
        }
        taker.wrongly_throttled
    };
    // The workers' windows open every 400 ms.
    [3_000, 3_130, 3_260].into_iter().map(throttled_from).sum()
}

#[test]
fn cheap_takes_are_not_throttled_for_what_the_last_one_cost() {
    let mut taker = Taker::new(METRO, 4_000, 97, 20);
    taker.offer(3_000, 0, 1, 400);
    taker.run_until(3_450);
    taker.use_up_floor(3_450);
    assert_eq!(taker.wrongly_throttled, 0);
}

#[test]
fn a_bill_counts_against_the_floor_no_longer_than_its_message_does() {
    for (topology, capacity, bill_ms, extra) in [
        (CONTINENTAL, 4_000, 70, 300),
        (GLOBAL, 4_000, 550, 300),
        (GLOBAL, 4_000, 550, 16_000),
        (GLOBAL, 8, 550, 60),
    ] {
        let throttled = throttled_after_a_costly_take(topology, capacity, bill_ms, extra);
        assert_eq!(throttled, 0, "{topology:?}, at a capacity of {capacity}, after a bill for {extra}");
    }
}

#[test]
#[should_panic(expected = "known issue: a bill that is held up")]
fn known_issue_a_bill_that_is_held_up_throttles_nothing_within_the_floor() {
    let throttled = throttled_after_a_costly_take(CONTINENTAL, 4_000, 700, 16_000);
    assert_eq!(throttled, 0, "known issue: a bill that is held up");
}

/// Until their bills come, they cannot be told from cheap takes within the floor.
#[test]
#[should_panic(expected = "known issue: costly takes in flight")]
fn known_issue_costly_takes_in_flight_get_one_share() {
    let mut taker = Taker::new(GLOBAL, 2_000, 97, 550);
    for ms in (3_000..9_000).step_by(5) {
        taker.run_until(ms);
        taker.offer(ms, 0, 1, 9);
    }
    let got: u32 = taker.sent.iter().filter(|&&(ms, cost)| ms >= 5_000 && cost > 1).map(|it| it.1).sum();
    assert!(got <= 2_200, "known issue: costly takes in flight got {got}, where a share is 2,000");
}

/// Spells of flooding, of large or costly takes and of silence, at one replica or all, between spells within the floor.
#[test]
fn no_past_keeps_out_a_copy_within_the_floor() {
    for seed in 0..6 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (topology, bill_ms) = [(METRO, 30), (CONTINENTAL, 70), (GLOBAL, 550)][seed as usize % 3];
        let capacity = *[20, 200, 1_400, 4_000].choose(random).unwrap();
        let mut taker = Taker::new(topology, capacity, *[25, 97].choose(random).unwrap(), bill_ms);
        while taker.cluster.now_ms < 15_000 {
            let (start_ms, is_careful) = (taker.cluster.now_ms, random.random_bool(0.6));
            let [listed, extra, every_ms, at_once, replicas] = [
                &[1, 1, 1, 8, 200][..],
                &[0, 0, 0, 5, 60, 700, 16_000],
                &[1, 10, 100, 700],
                &[1, 7, 100],
                &[1, 7],
            ]
            .map(|choices| *choices.choose(random).unwrap());
            let end_ms = start_ms + random.random_range(1..if is_careful { 2_500 } else { 700 });
            for ms in (start_ms..end_ms).step_by(every_ms as usize) {
                taker.run_until(ms);
                for _ in 0..at_once {
                    if !is_careful || taker.is_within(ms, listed + extra) {
                        taker.offer(ms, random.random_range(0..replicas as u8), listed, extra);
                    }
                }
            }
            taker.run_until(end_ms);
        }
        assert_eq!(taker.wrongly_throttled, 0, "seed {seed}");
    }
}

#[test]
fn a_gateway_holds_no_large_message_against_its_sender_for_a_second() {
    let (class, mut shedder) = (Class::Cancel, Shedder::default());
    let cancels = |cost| Offer::new(HOLDER, SENDER, class, cost);
    shedder.throttled(
        0,
        cancels(200),
        Key::new(0, 0),
        Throttle { rate_per_s: 350, retry_after_ms: 1, ration_per_s: 80 },
    );
    assert!(shedder.judge(100_000, cancels(200), Key::new(100, 0)).is_ok());
    for ms in (200..3_000).step_by(100) {
        let is_passed = shedder.judge(1_000 * ms, cancels(1), Key::new(ms, 0)).is_ok();
        assert!(is_passed || ms <= 1_100, "refused at {ms} ms");
        shedder.renew(1_000 * ms, Ration { sender: SENDER, class, share_per_s: 350, per_s: 80 });
    }
}

/// The holder sends at 95% of its floor, and what it sends for `stall_ms` arrives together. If it `bursts`, that is all
/// that its floor allows.
fn throttled_after_its_link_stalls(stall_ms: u64, bursts: bool) -> usize {
    let (mut taker, stall) = (Taker::new(CONTINENTAL, 4_000, 97, 0), 5_000..5_000 + stall_ms);
    for ms in (3_000..5_500).filter(|ms| ms % 13 > 0) {
        taker.run_until(if stall.contains(&ms) { stall.end } else { ms });
        if bursts && stall.contains(&ms) {
            taker.use_up_floor(ms);
        } else {
            taker.offer(ms, 0, 1, 0);
        }
    }
    taker.wrongly_throttled
}

#[test]
fn a_holders_own_link_may_stall_briefly() {
    assert_eq!(
        [throttled_after_its_link_stalls(150, false), throttled_after_its_link_stalls(50, true)],
        [0, 0]
    );
}

/// The venue sees only a burst that is over the floor.
#[test]
#[should_panic(expected = "known issue: a stall of its own link")]
fn known_issue_a_stall_of_its_own_link_throttles_no_burst_within_the_floor() {
    assert_eq!(throttled_after_its_link_stalls(80, true), 0, "known issue: a stall of its own link");
}
