//! A calm venue is offered far more than its executors run, and is held to every promise from the first millisecond.
//!
//! The engine makes short work of the flood's messages, while each executor is held for their whole list price, even for those
//! that it refuses. So the rates can be those of real machines.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use tidewater_check::history::Sender;
use tidewater_check::{Promise, Report};
use tidewater_types::action::Operation;
use tidewater_types::block::OrderRef;
use tidewater_types::orders::Ladder;
use tidewater_types::{
    AccountId, Action, Entry, GatewayId, HolderId, Key, MarketId, Micros, NodeId, Price, REPLICAS, SenderId,
    Size,
};

use super::Story;
use super::recovery::{one_gateway_each, p99_us, set_entry_us, trade};
use crate::Random;
use crate::clients::{Traders, public_key};
use crate::outcome::Outcome;
use crate::scenario::Scenario;

const CROWD: Range<u32> = 11..211;
const QUIET: [HolderId; 2] = [HolderId(3), HolderId(4)];
const QUIET_PER_MS: u32 = 2;
/// The crowd goes on for this long, at a hundredth of its rate.
const AFTERMATH_MS: u64 = 500;
const SLUMP_AT_MS: u64 = 3_500;

/// Rates are of cost.
#[derive(Clone, Copy)]
struct Flood {
    seed: u64,
    ceiling_per_s: u32,
    speed_per_s: u32,
    workers_bytes_per_s: f64,
    offered_per_s: u64,
    span_ms: u64,
    action: fn(SenderId, Key) -> Action,
    /// The two quiet holders stand for the thousands of a real venue, which keep the floors low.
    quiet_weight: u32,
    /// None of it may be throttled or late.
    is_served: bool,
    /// From `SLUMP_AT_MS` on and for so many ms, the executors take so many times as long.
    slump: (u64, f64),
}

const TENFOLD: Flood = Flood {
    seed: 0,
    ceiling_per_s: 2_000_000,
    speed_per_s: 500_000,
    workers_bytes_per_s: f64::INFINITY,
    offered_per_s: 5_000_000,
    span_ms: 1_000,
    action: cancel_many,
    quiet_weight: 5_000,
    is_served: false,
    slump: (0, 1.0),
};

/// Returns the p99 of the quiet holders' cancels: in a calm second, and then in each second of the flood.
fn play(flood: Flood) -> Vec<Micros> {
    let (p99s_us, outcome) = record(flood);
    assert!(outcome.failure.is_none(), "{outcome}");
    p99s_us
}

/// The same for a flood that breaks service promises. The venue must stay safe, and trade again after it.
fn survive(flood: Flood) -> (Vec<Micros>, Report) {
    let (p99s_us, outcome) = record(flood);
    assert!(outcome.report.as_ref().is_some_and(|it| it.is_safe()), "{outcome}");
    (p99s_us, outcome.report.unwrap())
}

fn record(flood: Flood) -> (Vec<Micros>, Outcome) {
    let mut random = Random::seed_from_u64(flood.seed);
    let scenario =
        Scenario { seed: flood.seed, capacity: flood.ceiling_per_s, ..one_gateway_each(&mut random) };
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    let crowd = CROWD.map(|place| Operation::Onboard { public_key: public_key(place), weight: 1 });
    let weights = QUIET.map(|holder| Operation::SetWeight { holder, weight: flood.quiet_weight });
    story.operate("a crowd", crowd.chain(weights).collect()).unwrap();
    story.world.clients.register(CROWD.len() as u32);
    story.wait_until_ready().unwrap();

    let world = &mut story.world;
    let traders = &mut Traders::new(0, &scenario, &mut world.random);
    set_entry_us(world, REPLICAS, 1e6 / f64::from(flood.speed_per_s));
    for (node, effort) in world.nodes.iter().zip(&mut world.efforts) {
        if matches!(node.id, NodeId::Worker(..)) {
            effort.byte_us = 1e6 / flood.workers_bytes_per_s;
        }
    }
    story.measured.start = world.now_us();
    let (mut cancels, mut due) = (vec![trade(world, traders, QUIET_PER_MS, 1_000)], 0);
    cancels.resize(1 + flood.span_ms.div_ceil(1_000) as usize, Vec::new());
    for ms in 0..flood.span_ms + AFTERMATH_MS {
        let (slump_ms, slower) = flood.slump;
        let slower = if (SLUMP_AT_MS..SLUMP_AT_MS + slump_ms).contains(&ms) { slower } else { 1.0 };
        set_entry_us(world, REPLICAS, slower * 1e6 / f64::from(flood.speed_per_s));
        due += flood.offered_per_s as i64 / if ms < flood.span_ms { 1_000 } else { 100_000 };
        while due > 0 {
            let (now_us, sender) = (world.now_us(), SenderId(world.random.random_range(CROWD)));
            let (key, home) = (world.clients.key(now_us, 0), GatewayId((sender.0 % REPLICAS as u32) as u16));
            let entry = Entry { sender, key, action: (flood.action)(sender, world.clients.key(now_us, 1)) };
            due -= i64::from(entry.action.cost());
            world.clients.submit(now_us, entry, Some(home), 0);
        }
        cancels[1 + ms.min(flood.span_ms - 1) as usize / 1_000].extend(trade(
            world,
            traders,
            QUIET_PER_MS,
            1,
        ));
    }
    story.stop_trading();
    let failure = story.demand_progress().and_then(|()| story.close_books()).err();
    let p99s_us = Vec::from_iter(cancels.iter().map(|it| p99_us(&story.world, it)));

    let (mut facts, group) = (story.facts(), Some((!flood.is_served).into()));
    facts.senders.extend(CROWD.map(|id| Sender { id: SenderId(id), holder: HolderId(id), group }));
    facts.weights.extend(QUIET.map(|holder| (holder, flood.quiet_weight)));
    // The venue admits nine tenths of the speed, and a floor may be four fifths of that.
    facts.capacity_floor = Some(flood.speed_per_s / 100 * 72);
    let has_recovered = failure.is_none();
    let outcome = story.judge_by(facts, failure);
    assert!(has_recovered, "{outcome}");
    (p99s_us, outcome)
}

fn cancel_many(sender: SenderId, key: Key) -> Action {
    Action::CancelMany { orders: vec![OrderRef { sender, key }; 100] }
}

fn cancel_few(sender: SenderId, key: Key) -> Action {
    Action::CancelMany { orders: vec![OrderRef { sender, key }; 10] }
}

fn mass_quote(_: SenderId, _: Key) -> Action {
    let [bids, asks] = [900, 1_100].map(|price| vec![(Price(price), Size(1)); 32]);
    Action::Quote(Box::new(Ladder {
        account: AccountId(0),
        market: MarketId(0),
        bids,
        asks,
        cancels_only: false,
    }))
}

fn grant(agent: SenderId, _: Key) -> Action {
    Action::Grant { account: AccountId(0), agent, markets: vec![MarketId(0); 1_000], expires: None }
}

#[track_caller]
fn assert_within(times: u64, p99s_us: &[Micros]) {
    assert!(p99s_us.iter().all(|&it| it <= times * p99s_us[0]), "quiet cancels were slow: {p99s_us:?}");
}

#[test]
fn of_cancels_is_shared_fairly_after_two_seconds() {
    assert_within(3, &play(Flood { span_ms: 4_000, ..TENFOLD }));
}

/// Each that is throttled is sent on as a pull, which is as long and far less work.
#[test]
fn of_mass_quotes_makes_nobody_late() {
    assert_within(3, &play(Flood { action: mass_quote, ..TENFOLD }));
}

#[test]
fn of_grants_makes_nobody_late() {
    assert_within(3, &play(Flood { action: grant, ..TENFOLD }));
}

/// Its floors add up to more than the executors run, and what keeps to a floor is light.
#[test]
fn of_a_crowd_that_is_nearly_alone_makes_nobody_late() {
    play(Flood { quiet_weight: 1, ..TENFOLD });
}

#[test]
fn quiet_cancels_take_at_most_twice_as_long_in_an_overloads_first_second() {
    let runs = [0, 1, 2].map(|seed| play(Flood { seed, ..TENFOLD }));
    runs.iter().for_each(|p99s_us| assert_within(2, p99s_us));
}

/// `workloads/big-burst.toml`, on executors that need half a second for it.
#[test]
fn a_burst_that_has_ended_before_its_backlog_throttles_nobody() {
    let (ceiling_per_s, speed_per_s) = (10_000_000, 2_000_000);
    for seed in 0..2 {
        let p99s_us =
            play(Flood { seed, ceiling_per_s, speed_per_s, span_ms: 200, is_served: true, ..TENFOLD });
        assert!(p99s_us[1] < 60_000, "quiet cancels were slow: {p99s_us:?}");
    }
}

/// It takes all of three blocks, so the first must not be short.
#[test]
fn a_burst_of_three_long_blocks_makes_nobody_late() {
    let (ceiling_per_s, speed_per_s) = (10_000_000, 1_650_000);
    play(Flood { ceiling_per_s, speed_per_s, span_ms: 200, is_served: true, ..TENFOLD });
}

/// Nobody is throttled until a seal commits a figure, and until then seals wait for all that was sent.
#[test]
fn a_flood_under_the_ceiling_makes_nobody_late() {
    play(Flood { speed_per_s: 150_000, offered_per_s: 600_000, ..TENFOLD });
}

/// `workloads/peak-hour.toml`, at half of its rate.
const PEAK: Flood = Flood { offered_per_s: 400_000, span_ms: 6_000, ..TENFOLD };

#[test]
fn a_passing_slump_under_a_load_that_was_being_carried_throttles_nobody() {
    play(Flood { slump: (600, 2.0), is_served: true, ..PEAK });
}

#[test]
fn the_full_rate_is_back_within_two_seconds_of_a_deep_slump() {
    let (_, report) = survive(Flood { slump: (1_500, 10.0), span_ms: 7_200, ..PEAK });
    let last_s = report.timeline.iter().rfind(|it| it.refused > 0).expect("it was an overload").start_s;
    // The flood begins after one second, so the slump ends after six.
    assert!(last_s < 7.9, "copies were refused until {last_s} s");
}

/// Such a flood is not paced, and the capacity stays at 100,000 until half a second's work has queued.
#[test]
#[should_panic(expected = "quiet cancels were slow")]
fn known_issue_executors_that_carry_less_than_a_normal_day_serve_quiet_cancels() {
    let (speed_per_s, offered_per_s) = (60_000, 150_000);
    let (p99s_us, _) =
        survive(Flood { speed_per_s, offered_per_s, span_ms: 5_000, action: cancel_few, ..TENFOLD });
    assert!(p99s_us[1] < 1_500_000 && p99s_us[5] < 250_000, "it has got worse: {p99s_us:?}");
    assert_within(5, &p99s_us);
}

/// Gateways send a full worker all that they get, and send it again to each that they move to.
#[test]
#[should_panic(expected = "quiet cancels were slow")]
fn known_issue_workers_that_cannot_read_a_flood_serve_quiet_cancels() {
    let (speed_per_s, workers_bytes_per_s, offered_per_s) = (2_000_000, 2e6, 700_000);
    let (p99s_us, report) =
        survive(Flood { speed_per_s, workers_bytes_per_s, offered_per_s, span_ms: 3_000, ..TENFOLD });
    // Of 25,500 cancels within their share, four seeds refused up to 7,000 and delayed up to 15,000.
    let is_bounded = report.violations[&Promise::WronglyThrottled] < 10_000
        && report.violations[&Promise::Late] < 20_000
        && report.cancels.cancel_ms.is_some_and(|it| it.p99 < 2_500.0)
        && report.block_gap_ms.is_some_and(|it| it.max < 1_000.0);
    assert!(is_bounded, "it has got worse: {report}");
    assert_within(5, &p99s_us);
}
