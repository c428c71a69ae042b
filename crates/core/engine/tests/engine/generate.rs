//! Seeded traffic for a tiny, thinly funded venue: mostly sensible, and often late, repeated or absurd.

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::balance::Transfer;
use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::chain_cancel::DIVIDER;
use tidewater_types::grants::{Budget, Closure, Delegation, Dismissal, Lift, LossLimit, OnBreach};
use tidewater_types::label::{Fence, Label};
use tidewater_types::margin::{LeverageChoice, MarginMove, MarketTiers, Tier};
use tidewater_types::orders::{Ladder, LimitedGrant, Limits, Placement, Predecessor, Protection};
use tidewater_types::risk::{Control, Terms};
use tidewater_types::seal::Seal;
use tidewater_types::stamp::Stamp;
use tidewater_types::stops::{Stop, Trigger, TriggerKind};
use tidewater_types::venue::{Budgets, MarketSpec};
use tidewater_types::*;

use crate::venue::{START, public_key};

const MARKETS: u16 = 3;
/// Account `n` belongs to sender `2 + n % OWNERS`.
const ACCOUNTS: u32 = 8;
const OWNERS: u32 = 4;
const SENDERS: u32 = 9;

pub struct Traffic {
    pub rng: Xoshiro256PlusPlus,
    pub now: u64,
    /// It sends only what these know.
    pub rules: seal::Rules,
    /// Prices, sizes and money are all near their limits.
    huge: bool,
    /// Accounts have leverage, fees and supervisors of their own, and markets have tiers.
    has_own_terms: bool,
    has_named_operators: bool,
    /// Most grants have budgets, if the rules know them. Otherwise every grant lets its agent set leverage.
    has_budgets: bool,
    /// Chains of replaces are cancelled and labels are fenced, if the rules know that.
    has_chains: bool,
    marks: Vec<u32>,
    /// The first, and up to three that follow the traders.
    oracles: Vec<SenderId>,
    pub made: Vec<Entry>,
    /// Made, but overtaken by what follows.
    delayed: Vec<Entry>,
}

/// Makes a batch one that the engine may refuse. Each entry's serial is its place.
pub fn add_attempts(batch: &mut [Routed]) {
    for (serial, routed) in (0..).zip(batch) {
        let bits = routed.entry.key.0[15];
        let (waited_ms, is_repeat, is_heavy) =
            (u16::from(bits.saturating_sub(200)), bits % 8 == 0, bits % 3 == 0);
        routed.attempt = Some(attempt::Attempt { serial, waited_ms, is_repeat, is_heavy, is_trial: false });
    }
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        let huge = seed % 4 == 3;
        let marks = vec![if huge { u32::MAX / 4 * 3 } else { 1000 }; MARKETS.into()];
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            now: START,
            rules: seal::Rules::NEWEST,
            huge,
            has_own_terms: !seed.is_multiple_of(3),
            has_named_operators: seed % 5 == 4,
            has_budgets: seed % 11 >= 8,
            has_chains: seed % 13 >= 11,
            marks,
            oracles: [1]
                .into_iter()
                .chain((SENDERS..).take((seed % 9).saturating_sub(5) as usize))
                .map(SenderId)
                .collect(),
            made: vec![],
            delayed: vec![],
        }
    }

    pub fn one_in(&mut self, n: u32) -> bool {
        self.rng.random_ratio(1, n)
    }

    fn pick<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.rng).unwrap().clone()
    }

    /// `usual`, but now and then one of `odd`.
    fn mostly<T: Clone>(&mut self, usual: T, odd: &[T]) -> T {
        if self.one_in(25) { self.pick(odd) } else { usual }
    }

    fn number(&mut self, below: u32) -> u32 {
        let usual = self.rng.random_range(0..below);
        self.mostly(usual, &[0, below, below + 1, u32::MAX])
    }

    fn maybe<T>(&mut self, make: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.one_in(2).then(|| make(self))
    }

    /// Client 3 and later ones send the plain message, as all do under rules that know no other.
    pub fn switch(&self, client: u32, at: Option<UnixMillis>) -> Action {
        let own = Action::from(orders::ClientSwitch { client, at });
        if client < 3 && own.is_known_under(self.rules) { own } else { Action::DeadMan { at } }
    }

    pub fn tick(&mut self) -> u64 {
        let step = self.rng.random_range(0..200);
        let longest =
            if self.has_named_operators || self.draws_budgets() { 13 * 3_600_000 } else { 3_600_000 };
        let step = self.mostly(step, &[3_000, 3_000, 9_990, 12_000, 31_000, longest]);
        self.now += step;
        self.mostly(self.now, &[0])
    }

    pub fn set_up(&mut self) -> Vec<Routed> {
        let mut operations: Vec<_> =
            (0..MARKETS).map(|market| Operation::ListMarket(self.spec(market))).collect();
        operations.extend(
            (2..SENDERS).map(|sender| Operation::Onboard { public_key: public_key(sender), weight: 1 }),
        );
        let add =
            |it: &SenderId| Operation::Admin(admin::Admin::AddOracle(later::Delimited(public_key(it.0))));
        operations.extend(self.oracles[1..].iter().map(add));
        let terms = Terms { max_open_interest: Some(Money(1 << 90)), ..Terms::default() };
        operations.extend(
            (1..MARKETS).map(|id| Operation::Control(Control::SetTerms { market: MarketId(id), terms })),
        );
        for account in 0..ACCOUNTS {
            operations.push(Operation::OpenAccount {
                owner: SenderId(2 + account % OWNERS),
                deposit: self.money(),
            });
        }
        let entries = (0..).zip(operations).map(|(n, operation)| Entry {
            sender: SenderId::OPERATOR,
            key: Key::new(self.now, n),
            action: Action::Operate(operation.into()),
        });
        // The last market awaits the usual traffic's prices.
        let prices = (0..MARKETS - 1).map(MarketId).zip(self.marks.iter().map(|&it| Price(it))).collect();
        let opening =
            Entry { sender: SenderId::ORACLE, key: Key::new(self.now, 0), action: Action::Prices(prices) };
        let entries = entries.chain(self.rules.has(fixes::Fix::NewMarketIsStale).then_some(opening));
        entries.map(|entry| Routed::new(GatewayId(0), Default::default(), entry)).collect()
    }

    /// Now and then: a tiny capacity, and copies of a recent order with one from the other side that meets them all.
    pub fn overload(&mut self) -> Vec<Routed> {
        let recent = self.made.iter().rev().find_map(|entry| Some((entry.sender, *entry.action.order()?)));
        let Some((maker, order)) = recent.filter(|_| self.one_in(6)) else { return Vec::new() };
        let small = Order { time_in_force: TimeInForce::PostOnly, size: Size(2), ..order };
        let take = Order {
            account: AccountId(self.number(ACCOUNTS)),
            side: order.side.opposite(),
            time_in_force: self.pick(&[TimeInForce::FillOrKill, TimeInForce::GoodTillCancelled]),
            reduce_only: self.one_in(4),
            size: Size(22),
            ..order
        };
        let limit = Action::Operate(Operation::SetCapacity { per_second: self.pick(&[10, 100]) }.into());
        let mut actions = vec![(SenderId::OPERATOR, limit)];
        actions.extend(vec![(maker, Action::Place(small)); 24]);
        actions.extend(vec![(SenderId(2 + take.account.0 % OWNERS), Action::Place(take)); 2]);
        let route = |(sender, action)| {
            let entry = Entry { sender, key: Key::new(self.now, self.rng.random()), action };
            Routed::new(GatewayId(0), Stamp::at(self.now), entry)
        };
        actions.into_iter().map(route).collect()
    }

    pub fn batch(&mut self) -> Vec<Routed> {
        let mut batch = Vec::new();
        for _ in 0..self.rng.random_range(0..12) {
            let entry = match self.rng.random_range(0..20) {
                0..=1 if !self.delayed.is_empty() => {
                    self.delayed.swap_remove(self.rng.random_range(0..self.delayed.len()))
                }
                2 if !self.made.is_empty() => {
                    let again = self.recent();
                    if self.one_in(4) { Entry { action: self.entry().action, ..again } } else { again }
                }
                roll => {
                    let entry = self.entry();
                    self.made.push(entry.clone());
                    if roll >= 18 {
                        self.delayed.push(entry);
                        continue;
                    }
                    entry
                }
            };
            batch.push(Routed {
                gateway: GatewayId(self.rng.random_range(0..3)),
                stamp: Stamp::at(self.now + 4 - self.pick(&[0, 4, 4, 4, 6, 8, 30, 300])),
                entry,
                attempt: None,
                signatory: None,
            });
        }
        batch
    }

    /// Its lanes are often behind.
    pub fn seal(&mut self) -> Seal {
        let complete = self.pick(&[u64::MAX, self.now, self.now - 1, self.now - 3, self.now - 400]);
        let (trading, disks_full) = (!self.one_in(50), self.one_in(150));
        let outage_ms = self.mostly(u32::MAX, &[0, 1_000, 5_000]);
        let draw: u64 = self.rng.random();
        let blocked_ms = [1, 3_000].get(draw as usize % 400).copied().unwrap_or(0);
        let clock = if draw % 200 == 2 { clock::ClockState::Unconfirmed } else { clock::ClockState::Steady };
        Seal { complete, draw, trading, outage_ms, disks_full, capacity: None, blocked_ms, clock, tag: 0 }
    }

    fn recent(&mut self) -> Entry {
        let span = self.pick(&[3, 20, 200]).min(self.made.len());
        self.made[self.made.len() - 1 - self.rng.random_range(0..span)].clone()
    }

    fn key(&mut self) -> Key {
        let usual = self.now - self.rng.random_range(0..3);
        let created =
            self.mostly(usual, &[0, self.now - 10_001, self.now - 10_000, self.now - 9_950, self.now + 900]);
        let created = if self.one_in(2000) { (1 << 48) - 1 } else { created };
        Key::new(created, self.rng.random::<u128>() >> self.pick(&[0, 125]))
    }

    fn market(&mut self) -> MarketId {
        MarketId(self.number(MARKETS.into()) as u16)
    }

    fn money(&mut self) -> Money {
        Money(self.rng.random_range(1..=1i128 << if self.huge { 82 } else { 14 }))
    }

    fn time(&mut self) -> u64 {
        let usual = self.now + self.rng.random_range(0..3000);
        self.mostly(usual, &[0, self.now - 1, u64::MAX])
    }

    fn spec(&mut self, number: u16) -> MarketSpec {
        let taker_fee_ppm = self.pick(&[0, 500, 50_000]);
        MarketSpec {
            symbol: format!("M{number}"),
            tick_micros: if self.huge { 65_536 } else { self.pick(&[1, 7]) },
            lot_micros: 1_000_000,
            min_size: Size(self.pick(&[1, 2])),
            band_bps: self.pick(&[500, 2000, 10_000]),
            max_leverage: self.pick(&[1, 10, 20, 50, 200]),
            maker_fee_ppm: self.pick(&[-taker_fee_ppm, 0, 200]),
            taker_fee_ppm,
            price: Price(self.marks[0]),
        }
    }

    fn order(&mut self, account: AccountId) -> Order {
        use TimeInForce::*;
        let (market, side) = (self.market(), self.pick(&[Side::Buy, Side::Sell]));
        let time_in_force = self.pick(&[
            GoodTillCancelled,
            GoodTillCancelled,
            PostOnly,
            PostOnly,
            ImmediateOrCancel,
            FillOrKill,
            Market,
        ]);
        let mark = u64::from(self.marks[usize::from(market.0 % MARKETS)]);
        let near = (mark * (1000 + 5 * self.rng.random_range(0..=8) - 20) / 1000).min(u32::MAX.into()) as u32;
        let price = if time_in_force == Market { self.rng.random_range(0..400) } else { near };
        let size = self.rng.random_range(1..=if self.huge { u32::MAX } else { 30 });
        Order {
            account,
            market,
            side,
            time_in_force,
            reduce_only: self.one_in(7),
            self_trade: self.pick(&[
                SelfTrade::CancelResting,
                SelfTrade::CancelIncoming,
                SelfTrade::CancelBoth,
            ]),
            price: Price(self.mostly(price, &[0, 1, near / 2, near.saturating_add(near / 9), u32::MAX])),
            size: Size(self.mostly(size, &[0, 1, u32::MAX])),
        }
    }

    fn oracles_message(&mut self) -> (SenderId, Action) {
        let oracle = self.oracles[self.made.len() % self.oracles.len()];
        if self.oracles.len() > 1 && self.one_in(60) {
            let remove = Operation::Admin(admin::Admin::RemoveOracle(later::Delimited(oracle)));
            return (SenderId::OPERATOR, Action::Operate(remove.into()));
        }
        (oracle, self.prices())
    }

    fn prices(&mut self) -> Action {
        let mut prices = Vec::new();
        for market in 0..MARKETS {
            let swing = self.pick(&[2, 5, 20, 20, 60, 300]);
            let mark = &mut self.marks[usize::from(market)];
            let moved = u64::from(*mark) * self.rng.random_range(1000 - swing..=1000 + swing) / 1000;
            *mark = moved.clamp(20, u32::MAX.into()) as u32;
            prices.push((MarketId(market), Price(*mark)));
        }
        prices.retain(|_| self.rng.random_ratio(9, 10));
        if self.one_in(30) {
            prices.push((self.market(), Price(self.pick(&[0, 1, u32::MAX]))));
        }
        Action::Prices(prices)
    }

    fn control(&mut self, amount: Money) -> Control {
        let (market, spec) = (self.market(), self.spec(0));
        match self.rng.random_range(0..24) {
            0 => Control::StopTrading,
            1..12 => Control::StartTrading,
            12..16 => Control::Reopen { in_ms: self.pick(&[0, 0, 500]) },
            16 => {
                let mark = self.marks[usize::from(market.0 % MARKETS)];
                Control::Delist { market, price: self.maybe(|it| Price(it.pick(&[0, mark, mark / 10 * 9]))) }
            }
            _ => {
                let terms = Terms {
                    min_size: self.maybe(|_| spec.min_size),
                    band_bps: self.maybe(|it| it.mostly(spec.band_bps, &[0])),
                    max_leverage: self.maybe(|it| it.mostly(spec.max_leverage, &[0, 201])),
                    maker_fee_ppm: self.maybe(|_| spec.maker_fee_ppm),
                    taker_fee_ppm: self.maybe(|_| spec.taker_fee_ppm),
                    max_open_interest: self.maybe(|_| Money(amount.0.saturating_mul(16))),
                    cover: self.maybe(|_| amount),
                };
                Control::SetTerms { market, terms }
            }
        }
    }

    fn operation(&mut self) -> Operation {
        let usual = self.money();
        let amount = self.mostly(usual, &[0, -1, i128::MIN, i128::MAX, 1 << 90].map(Money));
        match self.rng.random_range(0..32) {
            24.. => Operation::Control(self.control(amount)),
            0 => Operation::Onboard { public_key: public_key(self.number(20)), weight: self.number(3) },
            1 => Operation::OpenAccount { owner: SenderId(self.number(SENDERS)), deposit: amount },
            2 => Operation::FundInsurance { amount: Money(amount.0 / 16) },
            3 => Operation::Halt { market: self.market() },
            4..=8 => Operation::Resume { market: self.market() },
            9 => Operation::SetWeight { holder: HolderId(self.number(SENDERS + 2)), weight: self.number(3) },
            10 => Operation::SetCapacity { per_second: self.number(3) },
            11 => Operation::SetBudgets(Budgets(self.pick(&[
                [25; 4],
                [255; 4],
                [0, 50, 25, 25],
                [100, 100, 100, 56],
            ]))),
            12 => {
                let number = self.rng.random_range(0..6);
                let mut spec = self.spec(number);
                match self.rng.random_range(0..12) {
                    0 => spec.symbol = self.pick(&["", "two words", "\u{202e}", &"X".repeat(33)]).into(),
                    1 => spec.tick_micros = self.pick(&[0, 1 << 39, u64::MAX]),
                    2 => spec.lot_micros = self.pick(&[0, 3, u64::MAX]),
                    3 => spec.min_size = Size(self.pick(&[0, u32::MAX])),
                    4 => spec.band_bps = self.pick(&[0, u16::MAX]),
                    5 => spec.max_leverage = self.pick(&[0, u16::MAX]),
                    6 => spec.maker_fee_ppm = self.pick(&[i32::MIN, i32::MAX]),
                    7 => spec.taker_fee_ppm = self.pick(&[i32::MIN, i32::MAX]),
                    8 => spec.price = Price(self.pick(&[0, u32::MAX])),
                    _ => {}
                }
                Operation::ListMarket(spec)
            }
            _ => Operation::Deposit { account: AccountId(self.number(ACCOUNTS)), amount },
        }
    }

    /// Few payments, so that they meet their proposals.
    fn named_operators_message(&mut self) -> (SenderId, Action) {
        use operators::Role::*;
        let named = SenderId(operators::NUMBERS.start + self.pick(&[0, 0, 1, 1, 2, 3]));
        let payment =
            Operation::Deposit { account: AccountId(0), amount: self::Money(self.pick(&[300, 2000])) };
        let (sender, operation) = match self.rng.random_range(0..40) {
            0..8 => {
                let number = self.rng.random_range(0..4);
                let terms = operators::OperatorKey {
                    name: (number % 3).to_string().parse().unwrap(),
                    public_key: public_key(self.mostly(18 + number, &[0, 2])),
                    roles: (0..4).map(|_| self.pick(&[Halts, Markets, Customers, Money, Money])).collect(),
                    daily_limit: self::Money(self.pick(&[-1, 0, 900, 900, 900, 10_000, i128::MAX])),
                };
                (self.mostly(SenderId::OPERATOR, &[named]), terms.into())
            }
            8 if self.one_in(2) => (
                SenderId::OPERATOR,
                Operation::Admin(admin::Admin::RemoveOperatorKey(later::Delimited(named))),
            ),
            9..11 => {
                let id = later::Delimited(operators::Proposal::id_of(&payment));
                (named, Operation::Admin(admin::Admin::DropProposal(id)))
            }
            11..28 => (self.mostly(named, &[SenderId::OPERATOR]), payment),
            _ => (named, self.operation()),
        };
        (sender, Action::Operate(operation.into()))
    }

    fn label(&mut self) -> Label {
        self.pick(&["a", "b", "é"]).parse().unwrap()
    }

    /// About that of an order.
    fn value(&mut self) -> Money {
        let usual = self.rng.random_range(1..=1i128 << if self.huge { 80 } else { 16 });
        Money(self.mostly(usual, &[0, -1, i128::MAX]))
    }

    /// Often of the same order but for its size, and sometimes by its account's owner.
    fn amendment(&mut self, account: AccountId) -> (SenderId, Action) {
        let (old, fresh) = (self.recent(), self.order(account));
        let same = old.action.order().map(|&order| Order { size: fresh.size, ..order });
        let order = same.filter(|_| !self.one_in(3)).unwrap_or(fresh);
        let (amend, replace) = (Some(Predecessor::Amend(old.key)), Some(Predecessor::Replace(old.key)));
        let after = self.pick(&[amend, amend, replace, None]);
        let (soon, far) = (self.now + self.rng.random_range(0..200), self.time());
        let placement = Placement { order, after, deadline: self.pick(&[None, None, Some(soon), Some(far)]) };
        (
            self.pick(&[old.sender, old.sender, old.sender, SenderId(2 + order.account.0 % OWNERS)]),
            placement.labelled(self.one_in(4).then(|| self.label())),
        )
    }

    /// Mostly an exit from a recent order, or a change or a pair of a recent stop.
    fn stop(&mut self, trader: SenderId, account: AccountId) -> (SenderId, Action) {
        use TimeInForce::*;
        let mut order = self.order(account);
        let terms = |it: &Entry| it.action.order().or(it.action.stop().map(|stop| &stop.order)).copied();
        let like =
            (0..4).map(|_| self.recent()).find_map(|it| Some((terms(&it)?, it))).filter(|_| !self.one_in(8));
        let (sender, key) = like.as_ref().map_or((trader, None), |(_, it)| (it.sender, Some(it.key)));
        let [mut entry, mut pair, mut replaces] =
            [(); 3].map(|()| self.one_in(25).then(|| self.recent().key));
        if self.one_in(10) {
            pair = self.delayed.iter().rev().find(|it| it.sender == sender).map(|it| it.key);
        }
        if let Some((its, like)) = like {
            let side =
                if like.action.stop().is_some() || self.one_in(6) { its.side } else { its.side.opposite() };
            order = Order { account: its.account, market: its.market, side, ..order };
            match (side == its.side, self.rng.random_range(0..3)) {
                (false, 1..) => entry = key,
                (true, 1) => replaces = key,
                (true, 2) => (pair, entry) = (key, like.action.stop().and_then(|it| it.trigger.entry)),
                _ => {}
            }
        }
        let kind = self.pick(&[TriggerKind::Stop, TriggerKind::Stop, TriggerKind::TakeProfit]);
        let mut trigger = Trigger { kind, price: Price(0), entry, pair, whole_position: self.one_in(4) };
        let mark = i64::from(self.marks[usize::from(order.market.0 % MARKETS)]);
        let off = |thousandths: i64| Price((mark + mark * thousandths / 1000).min(u32::MAX.into()) as u32);
        trigger.price =
            off(self.pick(&[-2, 1, 3, 10, 30]) * if trigger.awaits_rise(order.side) { 1 } else { -1 });
        if !self.one_in(20) {
            let limit = off(order.side.sign() * self.pick(&[-20, 0, 30, 400]));
            (order.time_in_force, order.price) = self.pick(&[
                (Market, Price(100)),
                (Market, Price(5000)),
                (GoodTillCancelled, limit),
                (ImmediateOrCancel, limit),
            ]);
            order.reduce_only = entry.is_some() || trigger.whole_position || self.one_in(2);
            order.size.0 *= u32::from(!trigger.whole_position);
        }
        let (label, deadline) = (self.one_in(5).then(|| self.label()), self.one_in(10).then(|| self.time()));
        let expires = self.one_in(6).then(|| self.time());
        (sender, Stop { order, trigger, replaces, deadline, label, expires }.into())
    }

    /// Its quotes are of few kinds, so that many stay as they were.
    fn ladder(&mut self, account: AccountId) -> Ladder {
        let market = self.market();
        let mark = self.marks[usize::from(market.0 % MARKETS)];
        let [bids, asks] = [-1, 1].map(|away| {
            let slots = self.rng.random_range(0..4);
            let slots = 0..self.mostly(slots, &[1, 32, 33]);
            let quote =
                |slot: i32| (Price(mark.saturating_add_signed(away * slot)), Size(self.pick(&[0, 2, 3, 3])));
            slots.map(quote).collect()
        });
        Ladder { account, market, bids, asks, cancels_only: self.one_in(8) }
    }

    fn own_terms(&mut self, trader: SenderId, account: AccountId) -> (SenderId, Action) {
        let market = self.market();
        let operation = match self.rng.random_range(0..40) {
            32..34 => {
                return (
                    trader,
                    orders::Supervisor { account, agent: SenderId(self.pick(&[6, 7, 8, 8])) }.into(),
                );
            }
            34..36 => {
                return (
                    SenderId(8),
                    Action::CancelAll { account: Some(account), market: None, agent: self.maybe(|_| trader) },
                );
            }
            36 => return (SenderId(8), Action::Revoke { account, agent: trader }),
            37.. => {
                let [maker_fee_ppm, taker_fee_ppm] = [[-50_000, -300, 100], [0, 100, 400]].map(|it| {
                    let usual = self.pick(&it);
                    self.mostly(usual, &[-1, 50_001, i32::MIN])
                });
                let rates = (!self.one_in(4)).then_some(fees::FeeRates { maker_fee_ppm, taker_fee_ppm });
                fees::HolderFees { holder: HolderId(trader.0), rates }.into()
            }
            0..18 => {
                let usual = self.pick(&[None, None, Some(1), Some(5), Some(10), Some(40)]);
                let (leverage, isolated) =
                    (self.mostly(usual, &[0, 201, 255, 256].map(Some)), !self.one_in(3));
                return (trader, LeverageChoice { account, market, leverage, isolated }.into());
            }
            18..27 => {
                let usual = Money(self.money().0 / self.pick(&[1, 16, -16, -256]));
                let amount = self.mostly(usual, &[0, i128::MIN, i128::MAX].map(Money));
                return (trader, MarginMove { account, market, amount }.into());
            }
            27 if self.one_in(3) => Operation::ReduceOnly(later::Delimited(market)),
            _ => {
                let usual = self.rng.random_range(1..if self.huge { 1 << 32 } else { 30 });
                let step = self.mostly(usual, &[0, 10u64.pow(12)]);
                let leverages: &[u16] =
                    self.pick(&[&[][..], &[9], &[9, 4, 1], &[30, 15, 2], &[5, 5], &[3, 0]]);
                let tiers = (1..)
                    .zip(leverages)
                    .map(|(place, &max_leverage)| Tier { above: place * step, max_leverage });
                MarketTiers { market, tiers: tiers.collect() }.into()
            }
        };
        (SenderId::OPERATOR, Action::Operate(operation.into()))
    }

    fn draws_budgets(&self) -> bool {
        self.has_budgets && self.rules.has(fixes::Fix::GrantsHaveBudgets)
    }

    fn budget(&mut self) -> Budget {
        let most = |it: &mut Self, parts: &[i128]| Money(it.value().0 / it.pick(parts));
        let loss = (!self.one_in(4)).then(|| LossLimit {
            max_loss: most(self, &[4, 32, 256, 2048]),
            on_breach: self.pick(&[OnBreach::Close, OnBreach::Close, OnBreach::Freeze]),
            max_slippage_bps: self.slippage(),
        });
        let total = most(self, &[1, 1, 4]);
        Budget { max_total_value: self.pick(&[None, Some(total), Some(total), Some(Money(1 << 100))]), loss }
    }

    fn slippage(&mut self) -> u16 {
        self.pick(&[0, 50, 100, 100, 101, 300, u16::MAX])
    }

    fn message_on_budgets(
        &mut self,
        owner: SenderId,
        account: AccountId,
        agent: SenderId,
    ) -> (SenderId, Action) {
        let markets = (0..self.pick(&[0, 0, 0, 1, 3])).map(|_| self.market()).collect();
        let (closer, max_slippage_bps) = (self.pick(&[owner, owner, SenderId(8)]), self.slippage());
        match self.rng.random_range(0..16) {
            0..4 => (owner, Lift { account, agent }.into()),
            4 => (closer, Dismissal { account, agent, max_slippage_bps }.into()),
            5 => (closer, Closure { account, markets, max_slippage_bps }.into()),
            _ => {
                let limits =
                    Limits { max_order_value: self.one_in(8).then(|| self.value()), ..Limits::default() };
                let (expires, budget, may_set_leverage) =
                    (self.one_in(8).then(|| self.time()), self.budget(), self.one_in(2));
                (
                    owner,
                    Delegation { account, agent, markets, expires, limits, budget, may_set_leverage }.into(),
                )
            }
        }
    }

    /// Mostly of a recent replace and the order before it, by its sender or by its account's owner.
    fn chain_cancel(&mut self, trader: SenderId) -> (SenderId, Action) {
        let link = (0..6).map(|_| self.recent()).find(|it| it.action.predecessor().is_some());
        let link = link.unwrap_or_else(|| self.recent());
        let owner = link.action.order().map_or(trader, |order| SenderId(2 + order.account.0 % OWNERS));
        let sender = self.pick(&[link.sender, link.sender, owner, trader]);
        let root = link.action.predecessor().map_or_else(|| self.recent().key, Predecessor::key);
        let last = OrderRef { sender: link.sender, key: link.key };
        let is_plain = !self.one_in(3);
        let divider = if is_plain { OrderRef { key: last.key, ..DIVIDER } } else { DIVIDER };
        let mut names =
            vec![OrderRef { sender: self.pick(&[link.sender, sender]), key: root }, divider, last];
        for _ in 0..self.pick(&[0, 0, 0, 1, 3]) {
            let (Entry { sender, key, .. }, place) = (self.recent(), self.rng.random_range(0..=names.len()));
            names.insert(place, OrderRef { sender, key });
        }
        let mut action = Action::CancelMany { orders: names };
        action.resolve_chains(self.rules);
        (sender, action)
    }

    /// Mostly of the label of a recent order.
    fn fence(&mut self, trader: SenderId, account: AccountId) -> (SenderId, Action) {
        let labelled = |it: Entry| Some((it.sender, it.action.order()?.account, it.action.label()?));
        let like = (0..12).find_map(|_| labelled(self.recent()));
        let (sender, account, label) = like.unwrap_or_else(|| (trader, account, self.label()));
        (sender, Fence { account, label }.into())
    }

    fn draws_chains(&self) -> bool {
        self.has_chains && self.rules.has(fixes::Fix::ChainsCancelIsPlain) && !self.made.is_empty()
    }

    fn entry(&mut self) -> Entry {
        let account = AccountId(self.number(ACCOUNTS));
        let owner = SenderId(2 + account.0 % OWNERS);
        let usual = SenderId(2 + OWNERS + account.0 % 2);
        let agent = self.mostly(usual, &[0, 3, 8, 9, 10, u32::MAX].map(SenderId));
        let trader = self.pick(&[owner, if self.draws_budgets() { agent } else { owner }, agent]);
        let (sender, mut action) = match self.rng.random_range(0..133) {
            _ if self.draws_budgets() && self.one_in(8) => self.message_on_budgets(owner, account, agent),
            _ if self.draws_chains() && self.one_in(14) => self.chain_cancel(trader),
            _ if self.draws_chains() && self.one_in(25) => self.fence(trader, account),
            // Early on, few positions or orders keep a market from being isolated.
            _ if self.has_own_terms && self.one_in(if self.made.len() < 40 { 2 } else { 14 }) => {
                self.own_terms(trader, account)
            }
            _ if self.has_named_operators && self.one_in(12) => self.named_operators_message(),
            _ if !self.made.is_empty() && self.one_in(6) => self.stop(trader, account),
            _ if self.one_in(150) => (trader, Action::PreventSelfTrades(later::Delimited(self.one_in(2)))),
            45..52 => {
                let after = (self.one_in(4) && !self.made.is_empty())
                    .then(|| Predecessor::Replace(self.recent().key));
                let placement = Placement { order: self.order(account), after, deadline: None };
                (
                    trader,
                    orders::Expiring { placement, label: self.maybe(Self::label), expires: self.time() }
                        .into(),
                )
            }
            125..128 => {
                let placement = Placement { order: self.order(account), after: None, deadline: None };
                (trader, placement.labelled(Some(self.label())))
            }
            128..130 => (trader, Action::CancelLabelled(self.label().into())),
            130 if self.one_in(4) => (trader, Action::AddAccount),
            131 => {
                let (to, usual) = (
                    self.mostly(account.0.wrapping_add(OWNERS) % ACCOUNTS, &[0, ACCOUNTS, 999]),
                    self.money(),
                );
                let amount = self.mostly(usual, &[0, i128::MIN, i128::MAX].map(Money));
                (trader, Action::Transfer(Transfer { from: account, to: AccountId(to), amount }.into()))
            }
            100..110 if !self.made.is_empty() => self.amendment(account),
            110..116 => (trader, Action::Quote(self.ladder(account).into())),
            0..12 if !self.made.is_empty() => {
                let target = self.recent();
                (target.sender, Action::Cancel { order: target.key })
            }
            12..22 if !self.made.is_empty() => {
                let target = self.recent();
                let account = if let Action::Place(order) = target.action { order.account } else { account };
                (target.sender, Action::Replace { old: target.key, order: self.order(account) })
            }
            116..118 if !self.made.is_empty() => {
                let target = self.recent();
                let account = target.action.order().map_or(account, |order| order.account);
                (SenderId(2 + account.0 % OWNERS), Action::Cancel { order: target.key })
            }
            118..120 if !self.made.is_empty() => {
                let name = |Entry { sender, key, .. }| OrderRef { sender, key };
                let orders = (0..self.rng.random_range(0..6)).map(|_| name(self.recent())).collect();
                (trader, Action::CancelMany { orders })
            }
            120 => {
                let window_ms = self.pick(&[0, 1, 100, 5_000, 60_000, 60_001]);
                (trader, Action::Protect(self.maybe(|it| Protection { limit: it.value(), window_ms }.into())))
            }
            121..123 => {
                let limits = Limits {
                    max_order_value: self.maybe(Self::value),
                    max_position_value: self.maybe(Self::value),
                    max_distance_bps: self.maybe(|it| it.number(200) as u16),
                };
                let grant = LimitedGrant { account, agent, markets: Vec::new(), expires: None, limits };
                (owner, Action::GrantWithin(grant.into()))
            }
            22 => (trader, Action::Cancel { order: self.key() }),
            23..25 => {
                let (account, agent) = (self.maybe(|_| account), self.one_in(4).then_some(agent));
                (trader, Action::CancelAll { account, market: self.maybe(Self::market), agent })
            }
            25 => {
                let at = self.maybe(Self::time);
                (trader, self.switch(self.made.len() as u32 % 5, at))
            }
            26..31 => {
                let markets = (0..self.pick(&[0, 0, 1, 3])).map(|_| self.market()).collect();
                (owner, Action::Grant { account, agent, markets, expires: self.maybe(Self::time) })
            }
            31 => (owner, Action::Revoke { account, agent }),
            32 => (
                trader,
                Action::MintAgent { public_key: public_key(self.number(20)), proof: Box::new([0; 64]) },
            ),
            33..35 => {
                let usual = self.money();
                (
                    trader,
                    Action::Withdraw {
                        account,
                        amount: self.mostly(usual, &[0, i128::MIN, i128::MAX].map(Money)),
                    },
                )
            }
            35..41 => self.oracles_message(),
            41..45 => (SenderId::OPERATOR, Action::Operate(self.operation().into())),
            _ => (trader, Action::Place(self.order(account))),
        };
        if let Some(grant) = action
            .delegation()
            .filter(|_| !self.has_budgets && self.rules.has(fixes::Fix::LeverageNeedsGrant))
        {
            action = Delegation { may_set_leverage: true, ..grant }.into();
        }
        Entry { sender: self.mostly(sender, &[agent, owner]), key: self.key(), action }
    }
}
