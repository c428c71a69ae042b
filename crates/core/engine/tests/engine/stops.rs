//! What stops promise. The reference model has their details.

use tidewater_engine::limits::{
    MAX_STOPS_PER_POSITION, STEPS_PER_STOP, STOP_STEPS_PER_SEAL, STOPS_PER_WEIGHT, TIMER_STEPS_PER_BLOCK,
};
use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::block::Record;
use tidewater_types::orders::{LimitedGrant, Limits, Protection};
use tidewater_types::query::{Answer, Query};
use tidewater_types::risk::Control;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::{A, Trader};
use crate::script::Script;
use crate::venue::{DOLLAR, Venue, bytes, fills, order, post_only};

const RICH: i128 = 1_000_000_000 * DOLLAR;
const FIRED_PER_SEAL: usize = (STOP_STEPS_PER_SEAL / STEPS_PER_STOP) as usize;

/// Ann has 1,000, and is long 90 at 100 against Bob.
fn long() -> (Venue, Trader, Trader) {
    let mut venue = Venue::new();
    let (ann, bob) = (venue.open(1_000 * DOLLAR), venue.open(RICH));
    venue.seal();
    venue.trade(A, ann, bob, 90);
    (venue, ann, bob)
}

fn stop_loss((_, account): Trader, lots: u32, cents: u32) -> Stop {
    let order =
        Order { time_in_force: TimeInForce::Market, reduce_only: true, ..order(account, Sell, lots, 1_000) };
    Stop::new(order, Trigger::stop(Price(cents)))
}

fn opening(trader: Trader, market: u16, cents: u32) -> Stop {
    let stop = stop_loss(trader, 1, cents);
    Stop { order: Order { reduce_only: false, market: MarketId(market), ..stop.order }, ..stop }
}

fn waiting(venue: &Venue, (owner, account): Trader) -> Vec<Key> {
    let Some(Answer::Stops { stops, .. }) = venue.engine.query(owner, &Query::Stops { account, after: None })
    else {
        panic!()
    };
    stops.iter().map(|stop| stop.name.key).collect()
}

fn fired(records: &[Record]) -> Vec<SenderId> {
    records
        .iter()
        .filter_map(|it| if let Record::Fired(it) = it { Some(it.0.name.sender) } else { None })
        .collect()
}

#[test]
fn after_a_reopening_a_halt_or_a_stop_of_trading_a_stop_goes_before_liquidation() {
    let pauses = [
        [Control::Reopen { in_ms: 60_000 }, Control::Reopen { in_ms: 0 }].map(Operation::Control),
        [Operation::Halt { market: A }, Operation::Resume { market: A }],
        [Control::StopTrading, Control::StartTrading].map(Operation::Control),
    ];
    for [pause, resume] in pauses {
        let (mut venue, ann, bob) = long();
        venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 90, 9_150)));
        let key = venue.send(ann.0, stop_loss(ann, 90, 9_900).into());
        venue.operate(pause);
        assert_eq!(fills(&venue.move_marks(&[(A, 9_150)])), []);
        assert!(venue.account(ann).equity < venue.account(ann).maintenance_margin);
        venue.operate(resume);
        let mut takers = Vec::new();
        for _ in 0..3 {
            takers.extend(fills(&venue.seal()).iter().map(|fill| fill.taker.order.map(|it| it.key)));
            venue.wait(1_000);
        }
        assert_eq!((takers, venue.lots(ann, A)), (vec![Some(key)], 0));
    }
}

#[test]
fn a_stop_that_is_rejected_names_its_cause_and_leaves_the_one_it_was_to_replace() {
    let (mut venue, ann, _) = long();
    let old = venue.send(ann.0, stop_loss(ann, 90, 9_900).into());
    let ask = venue.send(ann.0, Action::Place(post_only(ann.1, Sell, 1, 10_500)));
    type Change<'a> = &'a dyn Fn(&mut Stop);
    let changes: [(Rejection, Change); 8] = [
        (Rejection::TriggerReached, &|it| it.trigger.price = Price(10_000)),
        (Rejection::TriggerReached, &|it| it.trigger = Trigger::take_profit(Price(9_999))),
        (Rejection::OutOfRange, &|it| it.trigger.price = Price(0)),
        (Rejection::OutOfRange, &|it| it.order.time_in_force = TimeInForce::FillOrKill),
        (Rejection::WouldNotReduce, &|it| (it.order.side, it.trigger.price) = (Buy, Price(10_100))),
        (Rejection::NotLinkable, &|it| it.trigger.entry = Some(ask)),
        (Rejection::NotLinkable, &|it| it.trigger.pair = Some(Key::new(1, 1))),
        (Rejection::UnknownMarket, &|it| it.order.market = MarketId(7)),
    ];
    for (rejection, change) in changes {
        let mut stop = Stop { replaces: Some(old), ..stop_loss(ann, 90, 9_950) };
        change(&mut stop);
        assert_eq!(
            (venue.run(ann.0, stop.into()), waiting(&venue, ann)),
            (Effect::Rejected(rejection), vec![old])
        );
    }
}

#[test]
fn what_ends_authority_ends_all_stops_and_what_cuts_risk_leaves_those_that_protect() {
    for (ending, protects) in [
        ("dead-man", true),
        ("protection", true),
        ("cancel-all", false),
        ("label", false),
        ("revocation", false),
        ("expiry", false),
    ] {
        let (mut venue, ann, bob) = long();
        let (agent, account, label) = (venue.onboard(), ann.1, "exit".parse().ok());
        let expires = (ending == "expiry").then_some(venue.now + 10);
        venue.run(ann.0, Action::Grant { account, agent, markets: Vec::new(), expires });
        let keys = [stop_loss(ann, 90, 9_900), opening(ann, 0, 9_800)]
            .map(|it| venue.send(agent, Stop { label, ..it }.into()));
        assert_eq!(waiting(&venue, ann), keys);
        match ending {
            "dead-man" => venue.send(agent, Action::DeadMan { at: Some(venue.now + 10) }),
            "protection" => {
                venue.send(
                    agent,
                    Action::Protect(Some(Protection { limit: Money(1), window_ms: 100 }.into())),
                );
                venue.send(agent, Action::Place(post_only(account, Sell, 1, 10_000)));
                venue.send(bob.0, Action::Place(order(bob.1, Buy, 1, 10_000)))
            }
            "cancel-all" => {
                venue.send(ann.0, Action::CancelAll { account: Some(account), market: None, agent: None })
            }
            "label" => venue.send(agent, Action::CancelLabelled(label.unwrap().into())),
            "revocation" => venue.send(ann.0, Action::Revoke { account, agent }),
            _ => Key::default(),
        };
        venue.wait(20);
        venue.seal();
        assert_eq!(waiting(&venue, ann), keys[..protects.into()], "{ending}");
    }
}

#[test]
fn a_grants_limits_bind_a_stop_when_it_is_placed_and_when_it_fires() {
    let (mut venue, ann, bob) = long();
    let agent = venue.onboard();
    let limits = Limits {
        max_order_value: Some(Money(5_000 * DOLLAR)),
        max_distance_bps: Some(100),
        ..Limits::default()
    };
    venue.run(
        ann.0,
        Action::GrantWithin(
            LimitedGrant { account: ann.1, agent, markets: Vec::new(), expires: None, limits }.into(),
        ),
    );
    assert_eq!(venue.run(agent, stop_loss(ann, 51, 9_900).into()), Effect::Rejected(Rejection::GrantLimit));
    assert_eq!(venue.run(agent, stop_loss(ann, 50, 9_900).into()), Effect::Done);
    [9_801, 9_800]
        .into_iter()
        .for_each(|cents| _ = venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 10, cents))));
    venue.move_marks(&[(A, 9_900)]);
    assert_eq!(venue.lots(ann, A), 80);
}

#[test]
fn a_stop_that_has_outgrown_its_grants_largest_order_closes_in_pieces() {
    for (time_in_force, price) in [(TimeInForce::Market, 1_000), (TimeInForce::GoodTillCancelled, 10_000)] {
        let (mut venue, ann, bob) = long();
        let agent = venue.onboard();
        let limits = Limits { max_order_value: Some(Money(9_000 * DOLLAR)), ..Limits::default() };
        let grant = LimitedGrant { account: ann.1, agent, markets: Vec::new(), expires: None, limits };
        venue.run(ann.0, Action::GrantWithin(grant.into()));
        let order = Order { time_in_force, price: Price(price), ..stop_loss(ann, 90, 0).order };
        venue.run(agent, Stop::new(order, Trigger::take_profit(Price(10_100))).into());
        venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 90, 10_000)));
        venue.move_marks(&[(A, 10_100)]);
        venue.wait(100);
        venue.seal();
        assert_eq!(venue.lots(ann, A), 0);
    }
}

#[test]
fn a_stop_outlives_its_position_while_its_entry_is_being_replaced() {
    let mut venue = Venue::new();
    let (ann, bob) = (venue.open(RICH), venue.open(RICH));
    let old = venue.send(ann.0, Action::Place(post_only(ann.1, Buy, 5, 10_000)));
    venue.run(bob.0, Action::Place(order(bob.1, Sell, 1, 10_000)));
    let mut stop = stop_loss(ann, 5, 9_900);
    stop.trigger.entry = Some(old);
    let key = venue.send(ann.0, stop.into());
    venue.run(ann.0, Action::Place(post_only(ann.1, Sell, 1, 10_100)));
    venue.send(bob.0, Action::Place(order(bob.1, Buy, 1, 10_100)));
    venue.wait(20);
    venue.run(ann.0, Action::Replace { old, order: order(ann.1, Buy, 4, 9_990) });
    assert_eq!((venue.lots(ann, A), waiting(&venue, ann)), (0, vec![key]));
}

#[test]
fn a_pair_that_closes_the_position_leaves_the_stop_to_the_rest_of_its_entry() {
    let mut venue = Venue::new();
    let (ann, bob) = (venue.open(RICH), venue.open(RICH));
    let entry = venue.send(ann.0, Action::Place(post_only(ann.1, Buy, 5, 10_000)));
    venue.run(bob.0, Action::Place(order(bob.1, Sell, 1, 10_000)));
    let exit = Order { reduce_only: true, ..post_only(ann.1, Sell, 5, 10_100) };
    let mut stop = stop_loss(ann, 5, 9_900);
    (stop.trigger.entry, stop.trigger.pair) = (Some(entry), Some(venue.send(ann.0, Action::Place(exit))));
    let key = venue.send(ann.0, stop.into());
    venue.run(bob.0, Action::Place(order(bob.1, Buy, 1, 10_100)));
    venue.run(bob.0, Action::Place(order(bob.1, Sell, 4, 10_000)));
    assert_eq!((venue.lots(ann, A), waiting(&venue, ann)), (4, vec![key]));
}

/// The index of names holds one position for each, so a restored engine would differ.
#[test]
fn a_stop_that_one_of_another_market_has_named_is_rejected() {
    let (mut venue, ann, _) = long();
    venue.list("M1");
    venue.seal();
    let paired = |mut stop: Stop, key| {
        stop.trigger.pair = Some(key);
        Action::from(stop)
    };
    let first = venue.send(ann.0, opening(ann, 0, 9_000).into());
    let named = venue.entry(ann.0, paired(opening(ann, 0, 8_000), first));
    assert_eq!(venue.run(ann.0, paired(opening(ann, 1, 9_000), named.key)), Effect::Done);
    let key = venue.commit(named);
    assert_eq!(venue.effect(ann.0, key), Effect::Rejected(Rejection::NotLinkable));
}

#[test]
fn a_stop_whose_entry_came_to_nothing_does_not_close_an_older_position() {
    let (mut venue, ann, _) = long();
    let bid = |lots| post_only(ann.1, Buy, lots, 9_000);
    let rejected = venue.send(ann.0, Action::Place(bid(1_000)));
    let lapsed =
        venue.send(ann.0, Action::Place(Order { time_in_force: TimeInForce::ImmediateOrCancel, ..bid(1) }));
    let cancelled = venue.send(ann.0, Action::Place(bid(1)));
    venue.run(ann.0, Action::Cancel { order: cancelled });
    for entry in [rejected, lapsed, cancelled] {
        let mut stop = stop_loss(ann, 1, 8_900);
        stop.trigger.entry = Some(entry);
        assert_eq!(venue.run(ann.0, stop.into()), Effect::Rejected(Rejection::NotLinkable));
    }
}

#[test]
fn an_agent_that_may_place_no_order_may_place_no_stop() {
    let (mut venue, ann, _) = long();
    let agent = venue.onboard();
    let limits = Limits { max_order_value: Some(Money(0)), ..Limits::default() };
    let grant = LimitedGrant { account: ann.1, agent, markets: Vec::new(), expires: None, limits };
    venue.run(ann.0, Action::GrantWithin(grant.into()));
    let mut stop = stop_loss(ann, 0, 9_900);
    (stop.trigger.whole_position, stop.trigger.entry) = (true, Some(Key::new(venue.now, u128::MAX)));
    assert_eq!(venue.run(agent, stop.into()), Effect::Rejected(Rejection::GrantLimit));
}

#[test]
fn a_stop_keeps_nothing_of_the_place_of_an_order_that_it_replaces() {
    let [same_price, another] = [10_500, 10_600].map(|cents| {
        let (mut venue, ann, _) = long();
        let replaces = Some(venue.send(ann.0, Action::Place(post_only(ann.1, Sell, 2, 10_500))));
        let stop = Stop::new(order(ann.1, Sell, 1, cents), Trigger::stop(Price(9_900)));
        venue.run(ann.0, Stop { replaces, ..stop }.into());
        bytes(&venue.engine.snapshot()).len()
    });
    assert_eq!(same_price, another);
}

#[test]
fn a_stop_whose_entry_turns_out_to_be_a_cancel_is_removed() {
    let (mut venue, ann, _) = long();
    let order = venue.send(ann.0, Action::Place(post_only(ann.1, Sell, 1, 10_500)));
    let (cancel, mut stop) = (venue.entry(ann.0, Action::Cancel { order }), stop_loss(ann, 1, 9_900));
    stop.trigger.entry = Some(cancel.key);
    assert_eq!(venue.run(ann.0, stop.into()), Effect::Done);
    venue.commit(cancel);
    venue.seal();
    assert_eq!(waiting(&venue, ann), []);
}

#[test]
fn a_stop_of_a_whole_position_shows_what_its_last_fill_left() {
    let (mut venue, ann, bob) = long();
    let mut stop = stop_loss(ann, 0, 9_900);
    stop.trigger.whole_position = true;
    venue.run(ann.0, stop.into());
    venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 20, 9_900)));
    venue.move_marks(&[(A, 9_900)]);
    let query = Query::Stops { account: ann.1, after: None };
    let Some(Answer::Stops { stops, .. }) = venue.engine.query(ann.0, &query) else { panic!() };
    assert_eq!((stops[0].filled, stops[0].order.size), (Size(20), Size(70)));
    venue.trade(A, ann, bob, 5);
    let Some(Answer::Stops { stops, .. }) = venue.engine.query(ann.0, &query) else { panic!() };
    assert_eq!(stops[0].order.size, Size(75), "it follows the position");
}

#[test]
fn a_position_and_a_holder_have_only_so_many_stops() {
    let (mut venue, ann, _) = long();
    (1..64).for_each(|market| venue.list(&format!("M{market}")));
    let minted = venue.mint(ann.0);
    venue.seal();
    venue.run(ann.0, Action::Grant { account: ann.1, agent: minted, markets: Vec::new(), expires: None });
    let accepted = |venue: &mut Venue, sender, markets: u16| {
        let keys = Vec::from_iter(
            (0..markets * 40).map(|at| venue.send(sender, opening(ann, at % markets, 9_000).into())),
        );
        assert_eq!(venue.effect(sender, keys[keys.len() - 1]), Effect::Rejected(Rejection::TooManyStops));
        keys.iter().filter(|&&key| venue.effect(sender, key) == Effect::Done).count()
    };
    assert_eq!(accepted(&mut venue, ann.0, 1), MAX_STOPS_PER_POSITION);
    assert_eq!(accepted(&mut venue, minted, 64), STOPS_PER_WEIGHT as usize - MAX_STOPS_PER_POSITION);
    let replaces = Some(waiting(&venue, ann)[0]);
    assert_eq!(venue.run(ann.0, Stop { replaces, ..opening(ann, 0, 8_000) }.into()), Effect::Done);
    venue.operate(Operation::SetWeight { holder: HolderId(ann.0.0), weight: 2 });
    assert_eq!(accepted(&mut venue, minted, 64), STOPS_PER_WEIGHT as usize);
}

#[test]
fn stops_that_others_have_saved_up_delay_no_holders_first() {
    let (mut venue, ann, bob) = long();
    (1..32).for_each(|market| venue.list(&format!("M{market}")));
    let hoarders = [(); 3].map(|()| venue.open(RICH));
    venue.seal();
    for (hoarder, at) in hoarders.into_iter().flat_map(|it| (0..1_000).map(move |at| (it, at))) {
        venue.send(hoarder.0, opening(hoarder, at % 32, 9_990).into());
    }
    venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 1_000, 9_800)));
    venue.send(ann.0, stop_loss(ann, 90, 9_900).into());
    venue.seal();
    let prices = |cents| Action::Prices((0..32).map(|market| (MarketId(market), Price(cents))).collect());
    venue.send(SenderId::ORACLE, prices(9_900));
    let first = fired(&venue.seal());
    assert_eq!((first.len(), first[hoarders.len()]), (FIRED_PER_SEAL, ann.0));
    // The mark has reached the rest, so they fire although it goes back.
    venue.send(SenderId::ORACLE, prices(10_000));
    assert_eq!((0..5).map(|_| fired(&venue.seal()).len()).sum::<usize>(), 3_001 - FIRED_PER_SEAL);
}

#[test]
fn nobody_is_liquidated_while_its_stop_waits_for_its_turn() {
    let mut venue = Venue::new();
    let bob = venue.open(RICH);
    let longs = Vec::from_iter(
        (0..4 * FIRED_PER_SEAL).map(|at| venue.open((1_200 - at as i128 / 100) * DOLLAR / 10)),
    );
    venue.seal();
    longs.iter().for_each(|&long| venue.cross(A, long, bob, 10));
    venue.seal();
    // Those that are nearest to liquidation come last.
    longs.iter().for_each(|&long| _ = venue.send(long.0, stop_loss(long, 10, 9_900).into()));
    venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 1_000_000, 9_100)));
    let mut all = fills(&venue.move_marks(&[(A, 9_100)]));
    assert!((FIRED_PER_SEAL + 1..=2 * FIRED_PER_SEAL).contains(&all.len()), "{}", all.len());
    (0..3).for_each(|_| all.extend(fills(&venue.seal())));
    assert_eq!(all.iter().filter(|fill| fill.taker.order.is_some()).count(), longs.len());
}

#[test]
fn a_stop_ends_with_its_grant_however_many_others_expire_first() {
    let (mut venue, ann, _) = long();
    let agents = Vec::from_iter((0..TIMER_STEPS_PER_BLOCK + 1).map(|_| venue.onboard()));
    let (last, label, expires) =
        (agents[TIMER_STEPS_PER_BLOCK], "exit".parse().unwrap(), Some(venue.now + 10));
    for agent in agents {
        venue.send(ann.0, Action::Grant { account: ann.1, agent, markets: Vec::new(), expires });
    }
    venue.seal();
    assert_eq!(
        venue.run(last, Stop { label: Some(label), ..stop_loss(ann, 90, 9_900) }.into()),
        Effect::Done
    );
    venue.wait(20);
    venue.seal();
    assert_eq!(waiting(&venue, ann), []);
    assert_eq!(venue.run(last, Action::CancelLabelled(label.into())), Effect::Swept { orders: 0 });
}

/// Ann's stop has fired under rules 4 and found no bid. The mark has come back, and then the rules have changed.
fn fired_before_an_upgrade(stop: &str) -> Script {
    let mut script = Script::after("");
    script.venue = Venue::beside_rules_4();
    script.play("open ann 1000; open bob 9000; bob sell 10 at 100; ann buy 10 at 100; seal");
    script.play(&format!(
        "s: ann sell 10 {stop} reduce-only stop 99; seal; mark 98.9; mark 99.1; wait 2s; seal"
    ));
    script.venue.leave_rules_4();
    script
}

#[test]
fn a_market_stop_that_fired_under_rules_4_is_finished_under_rules_5() {
    let mut script = fired_before_an_upgrade("within 5%");
    script.play("wait 2s; bob buy 10 at 99.05 post-only; seal");
    script.assert_lots("ann", 0);
}

/// In one past `a` was a stop, which a switch must spare. In the other it was a plain order, which a switch must remove.
#[test]
fn rules_4_keep_nothing_that_tells_a_stop_at_rest_from_a_plain_order() {
    let sell = "ann sell 5 at 98.5 reduce-only";
    let pasts = [
        format!("a: {sell} stop 99; delay b: {sell}; seal; wait 1s; oracle 98.9; seal; wait 1s; deliver"),
        format!("delay a: {sell}; b: {sell} stop 98.8; seal; wait 1s; deliver; oracle 98.9; seal; wait 1s"),
    ];
    let [one, other] = pasts.map(|past| {
        let mut script = Script::after("");
        script.venue = Venue::beside_rules_4();
        script.play("open ann 1000; open bob 9000; bob sell 10 at 100; ann buy 10 at 100; seal");
        script.play(&past);
        script.play("oracle 98.7; seal; c: ann cancel b; seal");
        script.assert_printed("c: cancelled 5");
        script.play(&"wait 10s; oracle 99.1; seal;".repeat(30));
        script.venue.leave_rules_4();
        assert_eq!(script.venue.engine.resting_orders(), 1);
        script.venue.engine.header().state
    });
    assert_eq!(one, other);
}

#[test]
fn a_stop_that_came_to_rest_under_rules_4_outlives_a_switch() {
    let mut script = fired_before_an_upgrade("at 98.5");
    let order = block::OrderRef { sender: script.trader("ann").0, key: script.key("s") };
    let recall =
        Action::Operate(action::Operation::Admin(admin::Admin::RecallStop(later::Delimited(order))).into());
    assert_eq!(script.venue.run(SenderId::OPERATOR, recall.clone()), Effect::Done);
    script.play("ann dead-man 1s; seal; wait 2s; seal; bob buy 10 at 98.5; seal");
    script.assert_lots("ann", 0);
    assert_eq!(script.venue.run(SenderId::OPERATOR, recall), Effect::Rejected(Rejection::OrderGone));
}
