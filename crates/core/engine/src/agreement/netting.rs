//! Makers whose quotes use up their margin, on an engine that leaves quotes unnetted and on one that nets them all.
//!
//! Other traffic seldom has an account that is near a limit while much of its margin is gross.

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::action::Operation;
use tidewater_types::block::{Record, Removal};
use tidewater_types::later::Delimited;
use tidewater_types::margin::{LeverageChoice, MarketTiers, Tier};
use tidewater_types::orders::{LimitedGrant, Limits};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use super::{account_views, assert_same, for_each_seed};
use crate::Shortcuts;
use crate::limits::FUNDING_INTERVAL_MS;
use crate::venue::{DOLLAR, Venue, fills, order, post_only};

const MARKETS: usize = 3;
const ACCOUNTS: usize = 4;

struct Makers {
    rng: Xoshiro256PlusPlus,
    venues: [Venue; 2],
    /// Each with its owner and its agent.
    accounts: Vec<(AccountId, [SenderId; 2])>,
    marks: [u32; MARKETS],
    sent: Vec<(SenderId, Key)>,
}

impl Makers {
    fn new(seed: u64) -> Self {
        let (mut rng, mut venues) = (Xoshiro256PlusPlus::seed_from_u64(seed), [Venue::new(), Venue::new()]);
        venues[1].engine.set_shortcuts(Shortcuts::NONE);
        let (deposits, mut accounts) =
            ([(); ACCOUNTS].map(|()| rng.random_range(100..900) * DOLLAR), Vec::new());
        for venue in &mut venues {
            (1..MARKETS).for_each(|number| venue.list(&format!("M{number}")));
            let opened = deposits.map(|deposit| (venue.open(deposit), venue.onboard()));
            accounts = opened.map(|((owner, account), agent)| (account, [owner, agent])).into();
            venue.seal();
        }
        Self { rng, venues, accounts, marks: [10_000; MARKETS], sent: Vec::new() }
    }

    fn send(&mut self, sender: SenderId, action: Action) {
        let [key, _] = self.venues.each_mut().map(|venue| venue.send(sender, action.clone()));
        self.sent.extend(action.order().map(|_| (sender, key)));
    }

    fn act(&mut self) {
        let Self { rng, accounts, marks, sent, .. } = self;
        let (account, senders @ [owner, agent]) = *accounts.choose(rng).unwrap();
        let sender = senders[(usize::from(rng.random_ratio(1, 8)) + account.0 as usize) % 2];
        let (market, side) =
            (MarketId(rng.random_range(0..MARKETS as u16)), *[Side::Buy, Side::Sell].choose(rng).unwrap());
        let mark = marks[usize::from(market.0)];
        let worse_by = |cents: i64| (i64::from(mark) + side.sign() * cents) as u32;
        let most_lots = *[3, 8, 30].choose(rng).unwrap();
        let size = rng.random_range(1..most_lots);
        let order = |time_in_force, cents| Order {
            market,
            time_in_force,
            ..order(account, side, size, worse_by(cents))
        };
        let (sender, action) = match rng.random_range(0..100) {
            0..50 => (sender, Action::Place(order(TimeInForce::PostOnly, rng.random_range(-200..20)))),
            50..65 => {
                (sender, Action::Place(order(TimeInForce::ImmediateOrCancel, rng.random_range(0..300))))
            }
            65..80 if let Some(&(sender, order)) = sent.iter().rev().take(20).choose(rng) => {
                (sender, Action::Cancel { order })
            }
            80..83 => {
                let stop =
                    Order { price: Price(500), reduce_only: rng.random(), ..order(TimeInForce::Market, 0) };
                (sender, Stop::new(stop, Trigger::stop(Price(worse_by(30)))).into())
            }
            83..86 => (owner, Action::Withdraw { account, amount: Money(rng.random_range(1..300) * DOLLAR) }),
            86..88 => {
                let (leverage, isolated) = (Some(rng.random_range(1..=10)), rng.random_ratio(1, 8));
                let choice = LeverageChoice { account, market, leverage, isolated };
                (
                    if account.0 < 2 { owner } else { SenderId::ORACLE },
                    Action::SetLeverage(Delimited(choice).into()),
                )
            }
            88..90 => {
                let tiers =
                    rng.random_ratio(2, 3).then(|| Tier { above: rng.random_range(3..25), max_leverage: 2 });
                (
                    SenderId::OPERATOR,
                    Action::Operate(
                        Operation::from(MarketTiers { market, tiers: tiers.into_iter().collect() }).into(),
                    ),
                )
            }
            90..94 => {
                let max_position_value =
                    rng.random::<bool>().then(|| Money(rng.random_range(500..3_000) * DOLLAR));
                let (limits, markets) = (
                    Limits { max_position_value, ..Limits::default() },
                    vec![market; rng.random_ratio(1, 4).into()],
                );
                (
                    owner,
                    Action::GrantWithin(
                        LimitedGrant { account, agent, markets, expires: None, limits }.into(),
                    ),
                )
            }
            94..97 => (
                sender,
                Action::CancelAll {
                    account: None,
                    market: rng.random::<bool>().then_some(market),
                    agent: None,
                },
            ),
            _ => {
                let amount = Money(rng.random_range(1..300) * DOLLAR);
                (SenderId::OPERATOR, Action::Operate(Operation::Deposit { account, amount }.into()))
            }
        };
        self.send(sender, action);
    }

    /// The marks drift upwards, so that margins outgrow their bounds. Now and then one is left to go stale.
    fn move_on(&mut self, is_feeding_all: bool) {
        let wait_ms = if self.rng.random_ratio(1, 25) { FUNDING_INTERVAL_MS } else { 3_000 };
        self.venues.iter_mut().for_each(|venue| venue.wait(wait_ms));
        for mark in &mut self.marks {
            *mark = *mark * self.rng.random_range(985..1_030) / 1_000;
        }
        let prices = (0..).map(MarketId).zip(self.marks.map(Price));
        self.send(SenderId::ORACLE, Action::Prices(prices.skip((!is_feeding_all).into()).collect()));
    }
}

#[test]
fn unnetted_orders_change_no_block_and_no_answer() {
    let unnetted = std::cell::Cell::new(0);
    for_each_seed(300, |seed| {
        let mut makers = Makers::new(seed);
        for block in 0..80 {
            (0..makers.rng.random_range(0..16)).for_each(|_| makers.act());
            makers.move_on(seed % 4 > 0 || block < 40);
            let [records, all_netted] = makers.venues.each_mut().map(Venue::seal);
            assert_same(records, all_netted);
            let [quick, full] = makers.venues.each_ref().map(|venue| &venue.engine);
            assert_eq!(quick.header(), full.header());
            assert_same(account_views(quick), account_views(full));
            assert_eq!(full.books.unnetted(), 0);
            unnetted.set(unnetted.get() + quick.books.unnetted());
        }
    });
    assert!(unnetted.get() > 20_000, "the blocks ended with only {} unnetted orders in all", unnetted.get());
}

/// The fill would leave $90 of equity, against $96 of initial margin.
#[test]
fn an_unnetted_order_does_not_fill_once_its_account_cannot_afford_it() {
    let mut venue = Venue::new();
    let [(maker, thin), (taker, rich)] = [130, 100_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.send(maker, Action::Place(post_only(thin, Side::Buy, 10, 10_000)));
    venue.send(SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(9_600))]));
    venue.seal();
    assert_eq!(venue.engine.books.unnetted(), 1);
    venue.send(taker, Action::Place(order(rich, Side::Sell, 10, 10_000)));
    let records = venue.seal();
    assert_eq!(fills(&records), []);
    assert!(records.iter().any(|it| matches!(it, Record::Removed { cause: Removal::Margin, .. })));
}

/// The basket's bound still counts the ask that was cancelled, which would take the stop beyond its grant's limit.
#[test]
fn a_stop_that_fires_is_checked_against_exactly_the_orders_that_rest() {
    let mut venue = Venue::new();
    let [(owner, account), (maker, other)] = [(); 2].map(|()| venue.open(100_000 * DOLLAR));
    let agent = venue.onboard();
    let limits = Limits { max_position_value: Some(Money(2_000 * DOLLAR)), ..Limits::default() };
    let grant = LimitedGrant { account, agent, markets: Vec::new(), expires: None, limits };
    venue.send(owner, Action::GrantWithin(grant.into()));
    venue.seal();
    venue.send(maker, Action::Place(post_only(other, Side::Sell, 10, 10_000)));
    venue.send(maker, Action::Place(post_only(other, Side::Buy, 10, 9_900)));
    venue.send(agent, Action::Place(order(account, Side::Buy, 10, 10_000)));
    venue.seal();
    let exit = Order {
        time_in_force: TimeInForce::Market,
        reduce_only: true,
        ..order(account, Side::Sell, 10, 500)
    };
    venue.send(agent, Stop::new(exit, Trigger::stop(Price(9_990))).into());
    let ask = venue.send(agent, Action::Place(post_only(account, Side::Sell, 25, 10_100)));
    venue.send(agent, Action::Place(post_only(account, Side::Buy, 1, 9_500)));
    venue.send(agent, Action::Cancel { order: ask });
    venue.send(SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(9_980))]));
    assert_eq!(
        Vec::from_iter(fills(&venue.seal()).iter().map(|it| (it.price, it.size))),
        [(Price(9_900), Size(10))]
    );
}
