//! Makers cancel in a burst, and send each cancel again through another gateway. The burst fits the capacity, and its copies
//! would not. It is `workloads/burst-retry-storm.toml` at a fifteenth.

use std::collections::VecDeque;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use tidewater_check::Report;
use tidewater_check::history::Sender;
use tidewater_types::action::Operation;
use tidewater_types::{Action, Entry, GatewayId, HolderId, REPLICAS, SenderId};

use super::Story;
use super::recovery::{one_gateway_each, trade};
use crate::Random;
use crate::clients::{Traders, public_key};
use crate::scenario::Scenario;

const MAKERS: Range<u32> = 11..15;
const CANCELS_PER_MS: u64 = 100;
const BURST_MS: u64 = 300;
const CANCELS: u64 = CANCELS_PER_MS * BURST_MS;

#[derive(Clone, Copy)]
struct Storm {
    seed: u64,
    capacity: u32,
    retry_after_ms: u64,
    /// A region, a replica or a worker fails during the burst.
    has_fault: bool,
}

const STORM: Storm = Storm { seed: 0, capacity: 160_000, retry_after_ms: 30, has_fault: false };

/// Holds the venue to every promise.
fn play(storm: Storm) -> Report {
    let mut random = Random::seed_from_u64(storm.seed);
    let scenario = Scenario { capacity: storm.capacity, ..one_gateway_each(&mut random) };
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    let makers = MAKERS.map(|place| Operation::Onboard { public_key: public_key(place), weight: 1 });
    story.operate("the makers", makers.collect()).unwrap();
    story.world.clients.register(MAKERS.len() as u32);
    story.wait_until_ready().unwrap();

    let world = &mut story.world;
    let traders = &mut Traders::new(0, &scenario, &mut world.random);
    story.measured.start = world.now_us();
    trade(world, traders, 1, 300);
    let (fault_ms, mut retries) = (world.random.random_range(0..BURST_MS), VecDeque::new());
    // Each maker's second gateway is in another region than its first.
    let gateway = |sender: SenderId, nth: u32| GatewayId(((2 * sender.0 + 3 * nth) % REPLICAS as u32) as u16);
    for ms in 0..BURST_MS + storm.retry_after_ms {
        let now_us = world.now_us();
        if storm.has_fault && ms == fault_ms {
            story.faults.push(story.nemesis.begin_mild(world));
        }
        for _ in (0..CANCELS_PER_MS).filter(|_| ms < BURST_MS) {
            let (sender, clients) = (SenderId(world.random.random_range(MAKERS)), &mut world.clients);
            let (key, order) = (clients.key(now_us, 0), clients.key(now_us, 1));
            let entry = Entry { sender, key, action: Action::Cancel { order } };
            let ticket = clients.submit(now_us, entry, Some(gateway(sender, 0)), 0);
            retries.push_back((ms + storm.retry_after_ms, ticket));
        }
        while let Some((_, ticket)) = retries.pop_front_if(|(due_ms, _)| *due_ms <= ms) {
            let intent = &mut world.clients.intents[ticket];
            intent.through = Some(gateway(intent.entry.sender, 1));
            world.clients.send(now_us, ticket);
        }
        trade(world, traders, 1, 1);
    }
    trade(world, traders, 1, if storm.has_fault { 3_000 } else { 300 });
    story.stop_trading();
    let failure = story.demand_progress().and_then(|()| story.close_books()).err();

    let (mut facts, is_served) = (story.facts(), u64::from(storm.capacity) > 1_000 * CANCELS_PER_MS);
    let group = Some((!is_served).into());
    facts.senders.extend(MAKERS.map(|id| Sender { id: SenderId(id), holder: HolderId(id), group }));
    let outcome = story.judge_by(facts, failure);
    assert!(outcome.failure.is_none(), "{outcome}");
    outcome.report.unwrap()
}

#[test]
fn no_retry_enters_a_block() {
    assert_eq!(play(STORM).duplicates_in_blocks, 0);
}

/// No worker can know of the other copy, so both enter blocks. Every worker must then count the two as one.
#[test]
fn copies_that_are_sent_at_once_use_one_share() {
    let report = play(Storm { retry_after_ms: 0, ..STORM });
    assert!(report.duplicates_in_blocks > CANCELS / 2, "few were sent at once: {report}");
}

/// A retry of a key that has run must get its outcome, though its sender is being throttled. Those that enter blocks are the
/// second attempts of makers that the engine has refused.
#[test]
fn in_an_overload_few_retries_enter_a_block() {
    let report = play(Storm { capacity: 40_000, ..STORM });
    assert!(report.per_second.iter().any(|it| it.refused > CANCELS / 10), "that was no overload: {report}");
    assert!(report.duplicates_in_blocks < CANCELS / 50, "{report}");
}

#[test]
fn while_a_part_fails_every_promise_holds() {
    for seed in 0..6 {
        play(Storm { seed, has_fault: true, ..STORM });
    }
}
