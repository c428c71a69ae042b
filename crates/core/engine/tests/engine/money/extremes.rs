//! No values that the engine accepts make it panic, or leave an account negative: on its own, or after taking over from rules 3.
//!
//! Unlike `generate`, it sizes orders by the engine's own margins, and lets a mark go from one end of its range to the other.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_engine::Engine;
use tidewater_engine::limits::{MAX_DEPOSITS, MAX_FEE_PPM, MAX_LOT_VALUE, MAX_TICK_VALUE};
use tidewater_rules_v3 as v3;
use tidewater_types::TimeInForce::*;
use tidewater_types::action::Operation;
use tidewater_types::balance::Transfer;
use tidewater_types::batch::Routed;
use tidewater_types::margin::{LeverageChoice, MarginMove, MarketTiers, Tier};
use tidewater_types::orders::{Expiring, Ladder, LimitedGrant, Limits, Placement, Predecessor, Protection};
use tidewater_types::query::Query;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::seal::Seal;
use tidewater_types::stamp::Stamp;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use super::terms;
use crate::seeds::seeds;
use crate::venue::{START, Venue, audit, genesis, order, public_key, restored, spec};

const MARKETS: u16 = 3;
const ACCOUNTS: u32 = 6;
const OWNERS: u32 = 4;

fn transcode<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    T::try_from_slice(&codec::encode(value)).unwrap()
}

fn owner(account: AccountId) -> SenderId {
    SenderId(2 + account.0 % OWNERS)
}

struct Trial {
    rng: Xoshiro256PlusPlus,
    now: UnixMillis,
    keys: u128,
    /// Until the upgrade this runs the blocks, and `engine` is its import.
    old: Option<v3::Engine>,
    engine: Engine,
    /// The oracle's price, and the highest that is in range.
    prices: Vec<(u32, u32)>,
    has_leverage: bool,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let old = (seed % 2 == 1).then(|| v3::Engine::new(&transcode(&genesis())));
        let (rng, engine) = (Xoshiro256PlusPlus::seed_from_u64(seed), Engine::new(&genesis()));
        let mut it = Self {
            rng,
            now: START,
            keys: 0,
            old,
            engine,
            prices: Vec::new(),
            has_leverage: seed.is_multiple_of(4),
        };
        for market in 0..MARKETS {
            let tick_micros = it.pick(&[1, 1_000, 1 << 16, MAX_TICK_VALUE]);
            let highest = (MAX_LOT_VALUE / i128::from(tick_micros)).min(u32::MAX.into()) as u32;
            let price = it.pick(&[1, 100, highest / 2, highest]);
            it.prices.push((price, highest));
            let spec = MarketSpec { tick_micros, price: Price(price), ..spec(&format!("M{market}")) };
            it.operate(Operation::ListMarket(spec));
            it.set_terms(MarketId(market));
        }
        for sender in 2..2 + OWNERS {
            it.operate(Operation::Onboard { public_key: public_key(sender), weight: 1 });
        }
        for account in (0..ACCOUNTS).map(AccountId) {
            let deposit = it.money();
            it.operate(Operation::OpenAccount { owner: owner(account), deposit });
        }
        it.block(20);
        it
    }

    fn pick<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).unwrap()
    }

    fn money(&mut self) -> Money {
        Money(MAX_DEPOSITS >> self.pick(&[3, 3, 3, 9, 9, 25, 50, 70, 90]))
    }

    fn send(&mut self, sender: SenderId, action: Action) {
        self.keys += 1;
        let entry = Entry { sender, key: Key::new(self.now, self.keys), action };
        let routed = Routed::new(GatewayId(0), Stamp::at(self.now), entry);
        if let Some(old) = &mut self.old {
            old.advance(self.now);
            old.apply(&[transcode(&routed)], &mut |_, _| {});
        } else {
            self.engine.advance(self.now);
            self.engine.apply(&[routed], &mut |_, _| {});
        }
    }

    fn operate(&mut self, operation: Operation) {
        self.send(SenderId::OPERATOR, Action::Operate(operation.into()));
    }

    fn set_terms(&mut self, market: MarketId) {
        let fee = self.pick(&[0, 0, 1, MAX_FEE_PPM]);
        let new = Terms {
            min_size: None,
            band_bps: Some(self.pick(&[1, 10_000, 10_000])),
            max_leverage: Some(self.pick(&[1, 200, 200])),
            maker_fee_ppm: Some(self.pick(&[-fee, 0, fee])),
            taker_fee_ppm: Some(fee),
            max_open_interest: Some(Money(MAX_DEPOSITS)),
            cover: self.pick(&[None, Some(Money(MAX_DEPOSITS))]),
        };
        self.operate(terms(market, new));
    }

    fn block(&mut self, after_ms: u64) {
        self.now += after_ms;
        let prices = (0..).zip(&self.prices).map(|(market, it)| (MarketId(market), Price(it.0)));
        self.send(SenderId::ORACLE, Action::Prices(prices.collect()));
        let seal = Seal { draw: self.rng.random(), ..Venue::SEAL };
        if let Some(old) = &mut self.old {
            old.seal(transcode(&seal), &mut |_, _| {});
            self.engine = crate::venue::imported(old, self.now);
        } else {
            self.engine.seal(seal, &mut |_, _| {});
        }
        let views = (0..ACCOUNTS)
            .map(AccountId)
            .flat_map(|account| [Query::Account { account }, Query::Margin { account }]);
        for query in views.chain([Query::Markets, Query::Risk]) {
            assert!(self.engine.query(SenderId::OPERATOR, &query).is_some());
        }
    }

    fn free(&self, account: AccountId) -> i128 {
        let Some(query::Answer::Account(view)) =
            self.engine.query(owner(account), &Query::Account { account })
        else {
            panic!("no view")
        };
        view.equity.0 - view.initial_margin.0
    }

    /// In as many orders of the greatest size as it takes.
    fn trade(&mut self, market: MarketId, [maker, taker]: [AccountId; 2]) {
        let Some(query::Answer::Risk(risks)) = self.engine.query(SenderId::OPERATOR, &Query::Risk) else {
            panic!("no risks")
        };
        let mark = audit(&self.engine).markets[usize::from(market.0)].mark.0;
        let most = self.free(maker).min(self.free(taker)) / risks[usize::from(market.0)].initial_margin.0;
        let lots = (most / self.pick(&[1, 1, 2, 30])).max(self.pick(&[1, 1, 1, u32::MAX.into()]));
        let size = lots.min(u32::MAX.into()) as u32;
        let pieces = (lots / i128::from(size)).min(self.pick(&[1, 3, 3, 240]));
        let price = self.pick(&[mark, mark, mark, mark, 1, mark / 2 + 1, mark.saturating_mul(2), u32::MAX]);
        let (side, reduce_only) = (self.pick(&[Side::Buy, Side::Sell]), self.rng.random_ratio(1, 8));
        let take = self.pick(&[ImmediateOrCancel, ImmediateOrCancel, GoodTillCancelled, FillOrKill, Market]);
        let parties = [(maker, side, PostOnly), (taker, side.opposite(), take)];
        for (account, side, time_in_force) in parties.into_iter().take(self.pick(&[1, 2, 2, 2])) {
            let order = Order { market, time_in_force, reduce_only, ..order(account, side, size, price) };
            (0..pieces).for_each(|_| self.send(owner(account), Action::Place(order)));
        }
    }

    fn use_leverage(&mut self) {
        let (account, market) =
            (AccountId(self.rng.random_range(0..ACCOUNTS)), MarketId(self.rng.random_range(0..MARKETS)));
        let (leverage, isolated) =
            (self.pick(&[None, None, Some(1), Some(200)]), self.pick(&[true, true, false]));
        self.send(owner(account), LeverageChoice { account, market, leverage, isolated }.into());
        let amount = Money(self.money().0 * self.pick(&[1, -1, -1]));
        self.send(owner(account), MarginMove { account, market, amount }.into());
        if self.rng.random_ratio(1, 8) {
            let tier = Tier { above: self.pick(&[1, 1 << 32, 1 << 39]), max_leverage: self.pick(&[1, 199]) };
            self.operate(MarketTiers { market, tiers: vec![tier] }.into());
        }
    }

    /// An owner or its agent sends orders of the other kinds, with every number at one end of its range.
    fn send_odd_orders(&mut self) {
        let (account, market) =
            (AccountId(self.rng.random_range(0..ACCOUNTS)), MarketId(self.rng.random_range(0..MARKETS)));
        let (agent, mark) = (owner(AccountId(account.0 + 1)), self.prices[usize::from(market.0)].0);
        let prices = [0, 1, mark - 1, mark, mark, mark.saturating_add(1), u32::MAX].map(Price);
        let (sizes, times) = ([0, 1, 1, u32::MAX, u32::MAX].map(Size), [None, None, Some(0), Some(u64::MAX)]);
        let amounts = [i128::MIN, 0, 1, MAX_DEPOSITS, i128::MAX, i128::MAX].map(Money);
        let [max_order_value, max_position_value] = [(); 2].map(|()| Some(self.pick(&amounts)));
        let limits =
            Limits { max_order_value, max_position_value, max_distance_bps: Some(self.pick(&[0, u16::MAX])) };
        let grant = LimitedGrant { account, agent, markets: Vec::new(), expires: self.pick(&times), limits };
        self.send(owner(account), Action::GrantWithin(grant.into()));
        let sender = self.pick(&[owner(account), agent]);
        for _ in 0..8 {
            let order = Order {
                market,
                time_in_force: self.pick(&[
                    GoodTillCancelled,
                    PostOnly,
                    ImmediateOrCancel,
                    FillOrKill,
                    Market,
                ]),
                reduce_only: self.rng.random(),
                ..order(
                    account,
                    self.pick(&[Side::Buy, Side::Sell]),
                    self.pick(&sizes).0,
                    self.pick(&prices).0,
                )
            };
            let near = [0, 0, 1, 2].map(|ahead| Some(Key::new(self.now, self.keys + ahead)));
            let [old, entry, pair] = [(); 3].map(|()| self.pick(&[near, [None; 4]].concat()));
            let (deadline, expires, label) = (self.pick(&times), self.pick(&times), None);
            let placement = Placement { order, after: old.map(Predecessor::Amend), deadline };
            let action = match self.rng.random_range(0..9) {
                0..4 => {
                    let trigger = self.pick(&[Trigger::stop, Trigger::take_profit])(self.pick(&prices));
                    let trigger = Trigger { entry, pair, whole_position: order.size.0 == 0, ..trigger };
                    Stop { order, trigger, replaces: old, deadline, label, expires }.into()
                }
                4 => placement.into(),
                5 => Expiring { placement, label, expires: expires.unwrap_or(self.now) }.into(),
                6 => {
                    let [bids, asks] = [(); 2].map(|()| vec![(self.pick(&prices), self.pick(&sizes)); 32]);
                    Action::Quote(Ladder { account, market, bids, asks, cancels_only: false }.into())
                }
                7 => MarginMove { account, market, amount: self.pick(&amounts) }.into(),
                _ => Action::Protect(Some(
                    Protection {
                        limit: self.pick(&amounts),
                        window_ms: self.pick(&[0, 1, 60_000, u32::MAX]),
                    }
                    .into(),
                )),
            };
            self.send(sender, action);
        }
        assert!(self.engine.query(owner(account), &Query::FullOpenOrders { account, after: None }).is_some());
    }

    fn step(&mut self) {
        if self.has_leverage {
            self.use_leverage();
        }
        let market = MarketId(self.rng.random_range(0..MARKETS));
        let pair = rand::seq::index::sample_array(&mut self.rng, ACCOUNTS as usize).unwrap();
        let pair @ [account, _] = pair.map(|it| AccountId(it as u32));
        let amount = Money(self.free(account).min(audit(&self.engine).accounts[account.0 as usize].0.0));
        match self.rng.random_range(0..100) {
            0..45 => self.trade(market, pair),
            45..65 => {
                let (old, highest) = self.prices[usize::from(market.0)];
                let new = self.pick(&[1, highest, old / 2, old.saturating_mul(2), old - old / 190 - 1]);
                self.prices[usize::from(market.0)].0 = new.clamp(1, highest);
            }
            65..72 => self.send(owner(account), Action::Withdraw { account, amount }),
            72..76 => {
                let transfer = Transfer { from: account, to: AccountId(account.0 ^ OWNERS), amount };
                self.send(owner(account), Action::Transfer(transfer.into()));
            }
            76..84 => {
                let amount = self.money();
                self.operate(Operation::Deposit { account, amount });
            }
            84..86 => {
                let amount = self.money();
                self.operate(Operation::FundInsurance { amount });
            }
            86..90 => self.operate(Operation::Halt { market }),
            90..95 => self.operate(Operation::Resume { market }),
            95..99 => self.set_terms(market),
            _ => self.operate(Operation::Control(Control::Delist { market, price: None })),
        }
        let to_the_hour = 3_600_000 - self.now % 3_600_000;
        let ms = self.pick(&[1, 20, 20, 600, 1_100, 1_100, 5_000, 5_000, 5_000, 5_000, to_the_hour]);
        self.block(ms);
    }

    fn run(mut self) {
        (0..self.rng.random_range(0..60)).for_each(|_| self.step());
        self.old = None;
        self.block(20);
        self.engine = restored(&self.engine.snapshot());
        (0..60).for_each(|_| self.step());
        for _ in 0..30 {
            self.send_odd_orders();
            self.step();
        }
        (0..MARKETS).for_each(|market| self.operate(Operation::Resume { market: MarketId(market) }));
        [1_100; 5].into_iter().chain([20; 20]).for_each(|ms| self.block(ms));
        assert_eq!(self.engine.status().negative_equity, 0, "an account stays negative");
        assert_eq!(self.engine.pledges().count(), 0, "a pledge is never final");
    }
}

/// `MONEY_SEEDS=100000` runs more seeds.
#[test]
fn no_extreme_stops_the_engine_or_leaves_an_account_negative() {
    let fails = |&seed: &u64| std::panic::catch_unwind(|| Trial::new(seed).run()).is_err();
    assert_eq!(Vec::from_iter(seeds("MONEY_SEEDS", 4000, 10).filter(fails)), [], "these seeds fail");
}

/// Funding has taken the settled value below the lowest price or above the highest, where an order rests.
#[test]
fn a_bankrupt_position_that_needs_a_better_price_than_there_is_stays_off_the_book() {
    [3_151, 4_265, 4_585, 13_542].into_iter().for_each(|seed| Trial::new(seed).run());
}
