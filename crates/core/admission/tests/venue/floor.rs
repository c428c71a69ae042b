//! Whatever a holder did before, a copy that passes the promise's first test is admitted.

use std::collections::VecDeque;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_admission::{Offer, Shedder};
use tidewater_types::peer::{Ration, Throttle};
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
    /// How long a take waits for its seal.
    run_ms: u64,
    /// Those that wait: each one's place in `sent`, and its steps.
    waiting: VecDeque<(usize, u32)>,
    /// When each copy was sent, and what the promise counts it as. Until it has run, that is all that it may cost.
    sent: Vec<(u64, u32)>,
    /// The places of those that were throttled, and whether each was only cut.
    throttled: Vec<(usize, bool)>,
}

impl Taker {
    /// Takes are guaranteed `percent` of the capacity, and borrow the rest.
    fn new(topology: Topology, capacity: u32, percent: u8, run_ms: u64) -> Self {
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
            run_ms,
            waiting: VecDeque::new(),
            sent: Vec::new(),
            throttled: Vec::new(),
        }
    }

    fn run_until(&mut self, end_ms: u64) {
        while let Some((place, extra)) =
            self.waiting.pop_front_if(|it| self.sent[it.0].0 + self.run_ms <= end_ms)
        {
            let (sent_ms, cost) = &mut self.sent[place];
            self.cluster.run_until(*sent_ms + self.run_ms);
            let offer = Offer::new(HOLDER, SENDER, Class::Take, *cost - extra);
            let cut = extra - self.cluster.engine.run_take(*sent_ms, offer, extra);
            *cost -= cut;
            self.throttled.extend((cut > 0).then_some((place, true)));
        }
        self.cluster.run_until(end_ms);
    }

    fn is_within(&self, sent_ms: u64, cost: u32) -> bool {
        self.is_within_after(&self.sent, sent_ms, cost)
    }

    fn is_within_after(&self, earlier: &[(u64, u32)], sent_ms: u64, cost: u32) -> bool {
        let mut total = 0;
        let newest_first = [(sent_ms, cost)].into_iter().chain(earlier.iter().rev().copied());
        newest_first.take_while(|&(from_ms, _)| from_ms + 1_000 >= sent_ms).all(|(from_ms, cost)| {
            total += cost;
            f64::from(total) <= 1.0 + self.floor_per_ms * (sent_ms - from_ms + 100) as f64
        })
    }

    /// The places of the copies that were throttled within the floor. A cut counts at one more than it cost.
    fn wrongly_throttled(&mut self) -> Vec<usize> {
        self.run_until(self.cluster.now_ms + self.run_ms);
        let is_wrong = |&&(place, is_cut): &&(usize, bool)| {
            let (sent_ms, cost) = self.sent[place];
            self.is_within_after(&self.sent[..place], sent_ms, cost + u32::from(is_cut))
        };
        // As much cost over the floor that was admitted within 100 ms excuses one, once.
        let is_refused = |place| self.throttled.contains(&(place, false));
        let mut used = Vec::new();
        let mut is_excused = |place: usize| {
            let ((sent_ms, cost), mut excusing) = (self.sent[place], 0);
            for (other, &(its_ms, its_cost)) in self.sent.iter().enumerate() {
                if excusing < cost
                    && its_ms.abs_diff(sent_ms) <= 100
                    && !used.contains(&other)
                    && !self.is_within_after(&self.sent[..other], its_ms, its_cost)
                    && !is_refused(other)
                {
                    used.push(other);
                    excusing += its_cost;
                }
            }
            excusing >= cost
        };
        self.throttled.iter().filter(is_wrong).map(|it| it.0).filter(|&place| !is_excused(place)).collect()
    }

    /// A take that was sent at `sent_ms` arrives. If it runs whole, it costs `extra` more than is `listed`.
    fn offer(&mut self, sent_ms: u64, replica: u8, listed: u32, extra: u32) {
        let to = (ReplicaId(replica), HOLDER.shard(2));
        let is_admitted = self.cluster.admit(to, Offer::new(HOLDER, SENDER, Class::Take, listed));
        self.throttled.extend((!is_admitted).then_some((self.sent.len(), false)));
        self.waiting.extend((is_admitted && extra > 0).then_some((self.sent.len(), extra)));
        self.sent.push((sent_ms, listed + extra * u32::from(is_admitted)));
    }

    /// Sends as many cheap takes as are within its floor.
    fn use_up_floor(&mut self, sent_ms: u64) {
        while self.is_within(sent_ms, 1) {
            self.offer(sent_ms, 0, 1, 0);
        }
    }
}

/// One take costs `extra`, and the holder then sends all that its floor allows.
fn throttled_after_a_costly_take(topology: Topology, capacity: u32, run_ms: u64, extra: u32) -> usize {
    let throttled_from = |start_ms| {
        let mut taker = Taker::new(topology, capacity, 97, run_ms);
        taker.run_until(start_ms);
        taker.offer(start_ms, 0, 1, extra);
        for ms in start_ms..start_ms + 2_000 {
            taker.run_until(ms);
            taker.use_up_floor(ms);
        }
        taker.wrongly_throttled().len()
    };
    [3_000, 3_130, 3_260].into_iter().map(throttled_from).sum()
}

#[test]
fn cheap_takes_are_not_throttled_for_what_the_last_one_cost() {
    let mut taker = Taker::new(METRO, 4_000, 97, 20);
    taker.offer(3_000, 0, 1, 400);
    taker.run_until(3_450);
    taker.use_up_floor(3_450);
    assert_eq!(taker.wrongly_throttled().len(), 0);
}

#[test]
fn steps_count_against_the_floor_no_longer_than_their_take_does() {
    for (topology, capacity, run_ms, extra) in [
        (CONTINENTAL, 4_000, 70, 300),
        (GLOBAL, 4_000, 550, 300),
        (GLOBAL, 4_000, 550, 16_000),
        (GLOBAL, 8, 550, 60),
    ] {
        let throttled = throttled_after_a_costly_take(topology, capacity, run_ms, extra);
        assert_eq!(throttled, 0, "{topology:?}, at a capacity of {capacity}, after {extra} steps");
    }
}

#[test]
fn a_take_that_is_held_up_throttles_nothing_within_the_floor() {
    let throttled = throttled_after_a_costly_take(CONTINENTAL, 4_000, 700, 16_000);
    assert_eq!(throttled, 0);
}

/// The floor is 97% of the share here. No venue may cut a holder below 1.15 floors, since one whose link stalls by 50 ms
/// sends as much within the promise. The promise therefore allows 1.17.
#[test]
fn costly_takes_in_flight_get_one_share() {
    let mut taker = Taker::new(GLOBAL, 2_000, 97, 550);
    for ms in (3_000..9_000).step_by(5) {
        taker.run_until(ms);
        taker.offer(ms, 0, 1, 9);
    }
    assert_eq!(taker.wrongly_throttled(), []);
    let has_run = |place| !taker.throttled.contains(&(place, false));
    let steady = taker.sent.iter().enumerate().filter(|&(place, it)| it.0 >= 5_000 && has_run(place));
    let got: u32 = steady.map(|(_, it)| it.1).sum();
    assert!((1_800..=4 * 485 * 117 / 100).contains(&got), "they got {got}, where a share is 2,000");
}

/// Spells of flooding, of large or costly takes and of silence, at one replica or all, between spells within the floor.
#[test]
fn no_past_keeps_out_a_copy_within_the_floor() {
    for seed in 0..6 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (topology, run_ms) = [(METRO, 30), (CONTINENTAL, 70), (GLOBAL, 550)][seed as usize % 3];
        let capacity = *[20, 200, 1_400, 4_000].choose(random).unwrap();
        let mut taker = Taker::new(topology, capacity, *[25, 97].choose(random).unwrap(), run_ms);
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
        let wrong = Vec::from_iter(taker.wrongly_throttled().into_iter().map(|place| taker.sent[place]));
        assert_eq!(wrong, [], "seed {seed}");
    }
}

#[test]
fn a_gateway_holds_no_large_message_against_its_sender_for_a_second() {
    let (class, mut shedder) = (Class::Cancel, Shedder::default());
    let cancels = |cost| Offer::new(HOLDER, SENDER, class, cost);
    shedder.throttled(
        0,
        cancels(200),
        (Key::new(0, 0), 0),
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
/// that its floor allows. Returns how many were throttled within the floor, and how many of those the promise does not excuse.
fn throttled_after_its_link_stalls(stall_ms: u64, bursts: bool) -> [usize; 2] {
    let (mut taker, stall) = (Taker::new(CONTINENTAL, 4_000, 97, 0), 5_000..5_000 + stall_ms);
    let released_ms = |ms| if stall.contains(&ms) { stall.end } else { ms };
    for ms in (3_000..5_500).filter(|ms| ms % 13 > 0) {
        taker.run_until(released_ms(ms));
        if bursts && stall.contains(&ms) {
            taker.use_up_floor(ms);
        } else {
            taker.offer(ms, 0, 1, 0);
        }
    }
    let throttled = taker.wrongly_throttled();
    let is_within_as_released = |&&last: &&usize| {
        let spans_ms =
            taker.sent[..=last].iter().rev().map(|it| released_ms(taker.sent[last].0) - released_ms(it.0));
        (spans_ms.take_while(|&span_ms| span_ms <= 1_000).enumerate())
            .all(|(others, span_ms)| others as f64 <= taker.floor_per_ms * (span_ms + 150) as f64)
    };
    [throttled.len(), throttled.iter().filter(is_within_as_released).count()]
}

#[test]
fn a_holders_own_link_may_stall_briefly() {
    assert_eq!(
        [throttled_after_its_link_stalls(150, false), throttled_after_its_link_stalls(50, true)],
        [[0; 2]; 2]
    );
}

/// The venue sees only a burst that is over the floor.
#[test]
fn a_longer_stall_of_its_own_link_throttles_only_what_then_arrives_over_the_floor() {
    for (stall_ms, bursts) in [(80, true), (300, true), (300, false)] {
        assert_eq!(throttled_after_its_link_stalls(stall_ms, bursts)[1], 0, "{stall_ms} ms");
    }
}
