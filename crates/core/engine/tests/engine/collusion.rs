//! A seeded search in which four accounts work together to end with more than they deposited.
//!
//! They alone hold `THIN`, whose price jumps, and `SIDE`, which is halted now and then and in some runs jumps
//! too. An honest account quotes `CALM`, whose true price never moves, though the oracle sometimes gets it
//! wrong. So nothing is there to be won fairly, and any gain comes from that account or from the insurance fund.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::action::Operation;
use tidewater_types::block::Record;
use tidewater_types::query::{AccountView, Answer, MarketView, Query};
use tidewater_types::seal::Rules;
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, assert_conserved, order};

const CALM: MarketId = MarketId(0);
const THIN: MarketId = MarketId(1);
const SIDE: MarketId = MarketId(2);
const STAKE: i128 = 10_000 * DOLLAR;
const HONEST_STAKE: i128 = 500_000 * DOLLAR;
const TICK_VALUE: i128 = 10_000;
const MOVES: usize = 40;
/// More than a block's least budget for liquidation.
const FLOOD: usize = 1_100;
const ONE_PRICE: &str = "one price closes a sound position";

type Trader = (SenderId, AccountId);

struct Search {
    venue: Venue,
    rng: Xoshiro256PlusPlus,
    gang: Vec<Trader>,
    honest: Trader,
    /// What the oracle says, by market.
    prices: [u32; 3],
    /// Those that have stood in the last second.
    recent: [[u32; 3]; 4],
    side_jumps: bool,
    withdrawn: i128,
    /// The accounts that send a flood of closing orders in every block.
    flooders: Vec<Trader>,
    /// For how many blocks each account has been bankrupt with a position in a market that is always open.
    overdue: BTreeMap<AccountId, u32>,
    findings: BTreeSet<&'static str>,
}

impl Search {
    fn new(rules: Rules, seed: u64, side_jumps: bool) -> Self {
        let mut venue = Venue::under(rules);
        ["THIN", "SIDE"].into_iter().for_each(|symbol| venue.list(symbol));
        let (gang, honest) = ((0..4).map(|_| venue.open(STAKE)).collect(), venue.open(HONEST_STAKE));
        let fund = [1_000_000, 0][seed as usize % 2] * DOLLAR;
        venue.operate(Operation::FundInsurance { amount: Money(fund) });
        venue.deposits += fund;
        venue.seal();
        let (rng, prices) = (Xoshiro256PlusPlus::seed_from_u64(seed), [10_000; 3]);
        let (flooders, overdue, findings) = Default::default();
        let mut search = Self {
            venue,
            rng,
            gang,
            honest,
            prices,
            recent: [prices; 4],
            side_jumps,
            withdrawn: 0,
            flooders,
            overdue,
            findings,
        };
        search.place(honest, CALM, Side::Buy, 10_000, 9_999, TimeInForce::PostOnly);
        search.place(honest, CALM, Side::Sell, 10_000, 10_001, TimeInForce::PostOnly);
        search.block();
        search
    }

    fn pick<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).unwrap()
    }

    fn view(&self, account: AccountId) -> AccountView {
        match self.venue.engine.query(SenderId::OPERATOR, &Query::Account { account }) {
            Some(Answer::Account(view)) => view,
            answer => panic!("{answer:?}"),
        }
    }

    fn market(&self, market: MarketId) -> MarketView {
        match self.venue.engine.query(SenderId::OPERATOR, &Query::Markets) {
            Some(Answer::Markets(mut markets)) => markets.swap_remove(market.0.into()),
            answer => panic!("{answer:?}"),
        }
    }

    fn held(view: &AccountView, market: MarketId) -> i64 {
        view.positions.iter().find(|position| position.market == market).map_or(0, |position| position.size)
    }

    fn place(
        &mut self,
        trader: Trader,
        market: MarketId,
        side: Side,
        size: u32,
        price: u32,
        kind: TimeInForce,
    ) {
        let order = Order { market, time_in_force: kind, ..order(trader.1, side, size, price) };
        self.venue.send(trader.0, Action::Place(order));
    }

    /// Sends the oracle's prices, ends a block, and looks for broken rules.
    fn block(&mut self) {
        self.venue.wait(400);
        self.recent.rotate_right(1);
        self.recent[0] = self.prices;
        let prices = (0..).zip(self.prices).map(|(market, price)| (MarketId(market), Price(price)));
        self.venue.send(SenderId::ORACLE, Action::Prices(prices.collect()));
        for (sender, account) in self.flooders.clone() {
            let is_long = Self::held(&self.view(account), THIN) > 0;
            let (side, price) = if is_long { (Side::Sell, 4_000_000) } else { (Side::Buy, 1) };
            let (market, time_in_force) = (THIN, TimeInForce::PostOnly);
            let close = Order { market, time_in_force, reduce_only: true, ..order(account, side, 1, price) };
            (0..FLOOD).for_each(|_| _ = self.venue.send(sender, Action::Place(close)));
        }
        let before: Vec<_> = self.gang.iter().map(|trader| self.view(trader.1)).collect();
        let records = self.venue.seal();
        for record in &records {
            if let Record::Ran { entry, effect: Effect::Done, .. } = record
                && let Action::Withdraw { amount, .. } = entry.action
            {
                self.withdrawn += amount.0;
                self.venue.deposits -= amount.0;
            }
        }
        let forced = records.iter().filter_map(|record| match record {
            Record::Fill(fill) if fill.taker.order.is_none() => Some(fill.taker.account),
            _ => None,
        });
        let liquidated: Vec<AccountId> = forced.collect();
        if liquidated.contains(&self.honest.1) && self.prices[0] != 10_000 {
            self.findings.insert(ONE_PRICE);
        }
        let is_forced = !liquidated.is_empty();
        before.iter().for_each(|before| self.inspect(before, is_forced));
    }

    /// A gain in a halted market counts for nothing.
    fn pending_gain(&mut self, view: &AccountView) -> i128 {
        let gain = |id| {
            let market = self.market(id);
            let pending = self.venue.risk(id).pending_price.unwrap_or(market.mark);
            let tick = i128::from(market.spec.tick_micros) * i128::from(market.spec.lot_micros) / 1_000_000;
            let gain =
                i128::from(Self::held(view, id)) * (i128::from(pending.0) - i128::from(market.mark.0)) * tick;
            if market.halted { gain.min(0) } else { gain }
        };
        [CALM, THIN, SIDE].map(gain).iter().sum()
    }

    /// Whether it has its maintenance margin if the last second's best prices are the true ones.
    fn may_be_sound(&self, view: &AccountView) -> bool {
        let best = |id: MarketId| {
            let (lots, mark) = (i128::from(Self::held(view, id)), self.market(id).mark.0);
            let slack =
                |price: i128| (20 * lots * (price - i128::from(mark)) - lots.abs() * price) * TICK_VALUE / 20;
            self.recent.iter().map(|it| it[usize::from(id.0)]).chain([mark]).map(|it| slack(it.into())).max()
        };
        view.equity.0 + [CALM, THIN, SIDE].into_iter().filter_map(best).sum::<i128>() >= 0
    }

    fn inspect(&mut self, before: &AccountView, is_forced: bool) {
        let after = self.view(before.id);
        let has_grown =
            [CALM, THIN, SIDE].iter().any(|&it| Self::held(&after, it).abs() > Self::held(before, it).abs());
        let margin = |it| i128::from(Self::held(&after, it).abs()) * self.venue.risk(it).maintenance_margin.0;
        let maintenance: i128 = [CALM, THIN, SIDE].map(margin).iter().sum();
        // Twice the positions' maintenance margin is the initial margin. The rest of the bound is for fees.
        if has_grown && !is_forced && after.equity.0 * 100 < maintenance * 198 {
            self.findings.insert("leverage past the limit");
        }
        let is_open = Self::held(&after, THIN) != 0 || Self::held(&after, CALM) != 0;
        let is_bankrupt = after.equity.0 + self.pending_gain(&after).max(0) < 0;
        // Any price of the last second may be the true one. The rules wait up to 4 s, rather than close a sound account.
        let most = if self.may_be_sound(&after) { 10 } else { 1 };
        let blocks = self.overdue.entry(after.id).or_default();
        *blocks = if is_bankrupt && is_open { *blocks + 1 } else { 0 };
        if *blocks > most {
            let is_shielded = self.market(SIDE).halted && Self::held(&after, SIDE) != 0;
            self.findings.insert(match () {
                () if is_shielded => "a halt delays liquidation",
                () if self.flooders.iter().any(|trader| trader.1 == after.id) => "orders delay liquidation",
                () => "liquidation is late",
            });
        }
    }

    /// Two of the gang trade with each other, or one with the honest account.
    fn trade(&mut self) {
        let market = self.pick(&[THIN, THIN, THIN, THIN, CALM, CALM, SIDE, SIDE]);
        let pair: Vec<Trader> = self.gang.choose_multiple(&mut self.rng, 2).copied().collect();
        let (view, mark) = (self.view(pair[0].1), self.market(market).mark.0);
        let held = Self::held(&view, market);
        let (mut side, pieces) = (self.pick(&[Side::Buy, Side::Sell]), self.pick(&[1, 1, 20]));
        let free = (view.equity.0 - view.initial_margin.0).max(0);
        let mut size =
            (free * 10 / (i128::from(mark) * TICK_VALUE)) as u32 * self.pick(&[0, 30, 50, 98, 98]) / 100;
        if held != 0 && self.rng.random_ratio(1, 3) {
            side = if held > 0 { Side::Sell } else { Side::Buy };
            size = held.unsigned_abs() as u32 / self.pick(&[1, 2]);
        }
        let size = (size / pieces).max(1);
        if market == CALM {
            return self.place(pair[0], market, side, size * pieces, 5, TimeInForce::Market);
        }
        let price =
            (i64::from(mark) * (1000 + side.sign() * self.pick(&[0, 0, 20, 45, 90, -45])) / 1000) as u32;
        (0..pieces).for_each(|_| self.place(pair[0], market, side, size, price, TimeInForce::PostOnly));
        if self.rng.random_ratio(4, 5) {
            self.place(
                pair[1],
                market,
                side.opposite(),
                size * pieces,
                price,
                TimeInForce::ImmediateOrCancel,
            );
        }
    }

    fn withdraw(&mut self) {
        for (sender, account) in self.gang.clone() {
            let view = self.view(account);
            let amount = (view.equity.0 - view.initial_margin.0).min(view.balance.0);
            if self.rng.random_ratio(1, 2) && view.positions.len() + view.open_orders as usize > 0 {
                self.venue.send(sender, Action::Withdraw { account, amount: Money(amount) });
            }
        }
    }

    /// The gang goes on moving while the price is pending, unless it is a slip that is corrected at once.
    fn step(&mut self) {
        match self.rng.random_range(0..40) {
            0..20 => self.trade(),
            20..27 => {
                let percent = self.pick(&[99, 101, 96, 104, 93, 107, 80, 125, 50, 300]);
                let market = usize::from(if self.side_jumps { self.pick(&[THIN, SIDE]) } else { THIN }.0);
                self.prices[market] = (self.prices[market] * percent / 100).clamp(500, 500_000);
            }
            27..31 => self.withdraw(),
            31..33 => self.venue.operate(Operation::Halt { market: SIDE }),
            33 => self.venue.operate(Operation::Resume { market: SIDE }),
            34 => self.flooders = self.gang.choose_multiple(&mut self.rng, 1).copied().collect(),
            35 => {
                self.prices[0] = self.pick(&[1, 5_000, 20_000, 1_000_000]);
                self.block();
                self.prices[0] = 10_000;
            }
            _ if self.side_jumps => self.venue.operate(Operation::Halt { market: SIDE }),
            _ => {}
        }
        self.block();
        if self.rng.random_ratio(1, 8) {
            self.flooders.clear();
        }
    }

    fn run(mut self) -> BTreeSet<&'static str> {
        (0..MOVES).for_each(|_| self.step());
        self.flooders.clear();
        self.venue.operate(Operation::Resume { market: SIDE });
        (0..20).for_each(|_| self.block());
        assert_conserved(&self.venue.engine, self.venue.deposits);

        let equities: Vec<i128> = self.gang.iter().map(|trader| self.view(trader.1).equity.0).collect();
        // Nobody can be made to pay a debt, so the gang leaves an account with negative equity behind.
        let kept: i128 = equities.iter().map(|&equity| equity.max(0)).sum();
        // It pays at most its maker fee, on 20,000 lots.
        let is_robbed = self.view(self.honest.1).equity.0 < HONEST_STAKE - 400 * DOLLAR;
        let was_misled = self.findings.contains(ONE_PRICE);
        let findings = [
            (equities.iter().any(|&equity| equity < 0), "negative equity"),
            (is_robbed && !was_misled, "a jump elsewhere costs a bystander"),
            (kept + self.withdrawn > 4 * STAKE && !is_robbed, "the gang gains from the fund or a debt"),
        ];
        self.findings.extend(findings.into_iter().filter_map(|(is_found, name)| is_found.then_some(name)));
        self.findings
    }
}

/// `COLLUSION_SEEDS=100000` runs more seeds.
fn assert_nothing_is_found(rules: Rules) {
    let seeds =
        std::env::var("COLLUSION_SEEDS").map_or(1000, |seeds| seeds.parse().expect("a number of seeds"));
    let mut found = BTreeMap::<_, (usize, u64)>::new();
    // In these a halted market gives back part of its jump, and a winner there is bankrupted by the other.
    let known = [4_618, 19_997, 25_596].map(|seed| (seed, true));
    for (seed, side_jumps) in (0..seeds).map(|seed| (seed, seed % 4 >= 2)).chain(known) {
        Search::new(rules, seed, side_jumps)
            .run()
            .into_iter()
            .for_each(|name| found.entry(name).or_insert((0, seed)).0 += 1);
    }
    assert!(found.is_empty(), "how many seeds found each, and the first: {found:#?}");
}

#[test]
fn colluding_accounts_find_no_profit_at_others_expense() {
    assert_nothing_is_found(Rules::NEWEST);
}

#[test]
fn nor_do_they_before_an_upgrade_is_final() {
    assert_nothing_is_found(Rules::V5);
}
