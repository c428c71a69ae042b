//! A seeded search in which a gang of accounts tries to take money from the fund or from an outsider.
//!
//! Markets jump together and rebound, through halts, stale prices, stops, funding, delistings and budgets that a
//! few accounts use up. One more never moves. [`Watch`] judges every block, and at the end all that can be is withdrawn.

mod budgets;
mod leverage;
mod marks;
mod paths;
mod plants;
mod scenarios;
mod stops;
mod upgrades;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::TimeInForce::{ImmediateOrCancel, PostOnly};
use tidewater_types::action::Operation;
use tidewater_types::balance::{Cause, Transfer};
use tidewater_types::block::Record;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use self::marks::Truth;
use super::invariants::{TICK_VALUE, Verdict, Watch, ensure};
use crate::desk::{Trader, changes};
use crate::seeds::{on_threads, seeds};
use crate::venue::{DOLLAR, Venue, assert_conserved, fills, order, restored};

const FEW: RangeInclusive<u16> = 5..=5;
const MANY: RangeInclusive<u16> = 12..=32;
const STAKE: i128 = 10_000 * DOLLAR;
const SAVINGS: i128 = 100_000_000 * DOLLAR;
const HOUR_MS: u64 = 3_600_000;

struct Search {
    seed: u64,
    venue: Venue,
    rng: Xoshiro256PlusPlus,
    watch: Watch,
    /// How many markets move. The next never does.
    moving: u16,
    gang: Vec<Trader>,
    /// Each sends its account's orders.
    agents: BTreeMap<AccountId, budgets::Agent>,
    outsider: Trader,
    saver: Trader,
    /// Whether the outsider also trades in the markets that move, where the gang can win from it fairly.
    is_exposed: bool,
    /// Whether it also quotes them in every block, so that liquidation finds a book.
    is_quoting: bool,
    halvings: u32,
    /// Whether the engine is restored from a snapshot after every block.
    always_restores: bool,
    /// Falsifies each block before it is judged.
    plant: fn(&mut [Record]),
    /// Whether it runs rules 4 until its first crash.
    awaits_upgrade: bool,
    /// Whether a copy of the venue plays everybody's withdrawals after every block.
    plays_withdrawals: bool,
    /// Just under half of them lie, or are silent.
    oracles: Vec<SenderId>,
    /// What the oracle says of each market, and whether it is silent.
    prices: Vec<(u32, bool)>,
    truths: Vec<Truth>,
    /// Withdrawals, less deposits and the funding that the outsider paid.
    taken: i128,
}

impl Search {
    fn new(markets: &RangeInclusive<u16>, seed: u64) -> Self {
        let moving = markets.start() + (seed % markets.len() as u64) as u16;
        let (mut venue, mut rng) = (Venue::new(), Xoshiro256PlusPlus::seed_from_u64(seed));
        (1..=moving).for_each(|market| venue.list(&format!("M{market}")));
        let (has_fees, mut prices) = (rng.random(), Vec::new());
        for market in (0..=moving).map(MarketId) {
            let fee = if has_fees { None } else { Some(0) };
            let max_leverage = [10, 50, 50, 200].choose(&mut rng).copied();
            let terms = Terms { max_leverage, maker_fee_ppm: fee, taker_fee_ppm: fee, ..Terms::default() };
            venue.operate(Operation::Control(Control::SetTerms { market, terms }));
            // At the lowest, a tick is more than a lot's margin.
            prices.push((*[10_000, 10_000, 10_000, 777, 40].choose(&mut rng).unwrap(), false));
        }
        let [outsider, saver] = [(); 2].map(|()| venue.open(SAVINGS));
        let mut gang: Vec<Trader> = (0..rng.random_range(2..8)
            + if *markets == FEW { 0 } else { i32::from(moving) - 3 })
            .map(|_| venue.open(STAKE))
            .collect();
        venue.operate(Operation::OpenAccount { owner: gang[0].0, deposit: Money(STAKE) });
        gang.push((gang[0].0, AccountId(2 + gang.len() as u32)));
        venue.deposits += STAKE;
        venue.fund_insurance(*[0, 1_000_000 * DOLLAR].choose(&mut rng).unwrap());
        let first = (0..).zip(&prices).map(|(market, &(price, _))| (MarketId(market), price));
        venue.move_marks(&Vec::from_iter(first));
        gang.shuffle(&mut rng);
        let more = (0..[0, 0, 0, 0, 0, seed / 7 % 9, 2][seed as usize % 7]).map(|_| venue.add_oracle());
        let oracles = [SenderId::ORACLE].into_iter().chain(more).collect();
        let halvings = *[0, 0, 9, 11, 13].choose(&mut rng).unwrap();
        venue.engine.halve_budgets(halvings);
        let (mut watch, is_exposed) = (Watch::new(&venue.engine), rng.random_ratio(1, 3));
        // With the least budget, a block has time for one debtor.
        watch.longest_delay += if halvings > 0 { gang.len() + 1 } else { 0 };
        let is_quoting = is_exposed && rng.random();
        let truths = prices.iter().map(|it| Truth::new(it.0, venue.now)).collect();
        let taken = -STAKE * gang.len() as i128;
        Self {
            seed,
            venue,
            rng,
            watch,
            moving,
            gang,
            agents: BTreeMap::new(),
            outsider,
            saver,
            is_exposed,
            is_quoting,
            halvings,
            always_restores: false,
            plant: |_| {},
            awaits_upgrade: false,
            plays_withdrawals: false,
            oracles,
            prices,
            truths,
            taken,
        }
    }

    fn pick<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).unwrap()
    }

    fn block(&mut self, after_ms: u64) -> Verdict {
        self.venue.wait(after_ms);
        if self.is_quoting {
            self.quote();
        }
        self.use_leverage();
        let spoken = (0..).zip(&self.prices).filter(|(_, (_, is_silent))| !is_silent);
        let lie = (self.venue.now / 700 % 4) as u32;
        for (at, &oracle) in self.oracles.iter().enumerate() {
            let halves = if at <= self.oracles.len() / 2 { 2 } else { lie };
            let prices = spoken.clone().map(|(market, it)| (MarketId(market), Price(it.0 * halves / 2)));
            self.venue.send(oracle, Action::Prices(prices.collect()));
        }
        let mut records = self.venue.seal();
        budgets::name_closings(&mut records);
        (self.plant)(&mut records);
        for change in changes(&records) {
            match change.cause {
                Cause::Deposit | Cause::Withdrawal { .. } => {
                    self.venue.deposits += change.amount.0;
                    self.taken -= change.amount.0;
                }
                Cause::Funding { .. } if change.account == self.outsider.1 => {
                    self.taken += change.amount.0.min(0)
                }
                _ => {}
            }
        }
        // A holder's own rebate comes out of its taker's fee.
        let taken = fills(&records)
            .into_iter()
            .filter(|it| it.taker.account == self.outsider.1 && it.taker.order.is_some());
        self.taken -= taken.map(|it| (-it.maker.fee.0).clamp(0, it.taker.fee.0)).sum::<i128>();
        if self.always_restores {
            self.restore();
        }
        self.watch.follow(&self.venue.engine, &records)?;
        self.check_agents(&records)?;
        self.check_savings()?;
        self.check_marks()?;
        if self.plays_withdrawals {
            self.play_withdrawals()?;
        }
        self.upgrade_in_a_crash()
    }

    /// All the others take every unit that they can, and then the saver asks for its deposit.
    fn play_withdrawals(&mut self) -> Verdict {
        let copy = restored(&self.venue.engine.snapshot());
        let original = std::mem::replace(&mut self.venue.engine, copy);
        self.control(Control::StartTrading);
        for &(owner, account) in self.gang.iter().chain([&self.outsider]) {
            for bit in (0..64).rev() {
                self.venue.send(owner, Action::Withdraw { account, amount: Money(1 << bit) });
            }
        }
        let effect = self.withdraw_savings();
        self.venue.engine = original;
        effect
    }

    fn withdraw_savings(&mut self) -> Verdict {
        let withdrawal = Action::Withdraw { account: self.saver.1, amount: Money(SAVINGS) };
        ensure(self.venue.run(self.saver.0, withdrawal) == Effect::Done, "a saver cannot withdraw")
    }

    /// The saver could withdraw all of its deposit, even after everyone else had withdrawn all that they may.
    fn check_savings(&self) -> Verdict {
        let may_take = |&(_, account): &Trader| {
            // A stop or a stale market only puts a withdrawal off, so this counts what `withdrawable` then leaves out.
            let view = self.venue.engine.margin_view(account);
            let balance = self.watch.audit.accounts[account.0 as usize].0.0.min(view.balance.0);
            let spare = (view.equity.0 - view.initial_margin.0).min(balance - self.watch.unbooked(account));
            spare.max(view.withdrawable.0)
        };
        let others: i128 = self.gang.iter().chain([&self.outsider]).map(may_take).sum();
        let is_safe = may_take(&self.saver) == SAVINGS && self.venue.deposits - others >= SAVINGS;
        ensure(is_safe, "a saver's deposit is not all there")
    }

    fn place(&mut self, trader: Trader, market: MarketId, lots: i64, price: u32, kind: TimeInForce) {
        let side = if lots > 0 { Side::Buy } else { Side::Sell };
        let reduce_only = lots * self.watch.held(trader.1, market) < 0 && self.rng.random();
        let plain = order(trader.1, side, lots.unsigned_abs().min(u32::MAX.into()) as u32, price);
        let sender = self.agents.get(&trader.1).map_or(trader.0, |agent| agent.sender);
        self.venue.send(sender, Action::Place(Order { market, time_in_force: kind, reduce_only, ..plain }));
    }

    fn quote(&mut self) {
        self.cancel_all(self.outsider);
        for market in 0..self.moving {
            let (price, lots) = (self.prices[usize::from(market)].0, self.pick(&[10, 1_000, 100_000]));
            self.place(self.outsider, MarketId(market), lots, price - price / 500 - 1, PostOnly);
            self.place(self.outsider, MarketId(market), -lots, price + price / 500 + 1, PostOnly);
        }
    }

    /// `trader` buys `lots` of `other`, at this many ticks worse than the mark. What is left may rest.
    fn cross(&mut self, market: MarketId, [trader, other]: [Trader; 2], lots: i64, worse: i64) -> Verdict {
        let worse = if other == self.outsider { 0 } else { worse * lots.signum() };
        let price = (i64::from(self.watch.mark(market).0) + worse).max(1) as u32;
        let mut sides = [(trader, lots), (other, -lots)];
        sides.shuffle(&mut self.rng);
        let ([(maker, made), (taker, taken)], pieces) = (sides, self.pick(&[1, 1, 1, 7]));
        (0..pieces).for_each(|_| self.place(maker, market, made / pieces, price, PostOnly));
        self.place(taker, market, taken, price, ImmediateOrCancel);
        self.block(20)?;
        if maker == self.outsider || self.rng.random_ratio(3, 4) {
            self.cancel_all(maker);
        }
        Ok(())
    }

    fn cancel_all(&mut self, trader: Trader) {
        self.venue.send(trader.0, Action::CancelAll { account: None, market: None, agent: None });
        if let Some(agent) = self.agents.get(&trader.1) {
            self.venue.send(agent.sender, Action::CancelAll { account: None, market: None, agent: None });
        }
    }

    fn free(&self, trader: Trader) -> i128 {
        let view = self.venue.account(trader);
        view.equity.0 - view.initial_margin.0
    }

    fn withdrawable(&self, trader: Trader) -> Money {
        self.venue.engine.margin_view(trader.1).withdrawable
    }

    fn open(&mut self, market: MarketId, pair: [Trader; 2], percent: i128) -> Verdict {
        let most = self.free(pair[0]).min(self.free(pair[1])) / self.venue.risk(market).initial_margin.0;
        let (sign, worse) = (self.pick(&[1, 1, -1]), self.pick(&[0, 0, 0, 0, 3, -3]));
        self.cross(market, pair, sign * (most * percent / 100).max(1) as i64, worse)
    }

    /// Closes a position, at a price that may cost its account all that it seems to have.
    fn close(&mut self, market: MarketId, pair: [Trader; 2]) -> Verdict {
        let lots = -self.watch.held(pair[0].1, market) / self.pick(&[1, 1, 2]);
        let holder = self.watch.holder(pair[0].1, market);
        let equity = self.watch.equity(holder) + self.watch.unbooked(holder);
        let all = (equity / (i128::from(lots.abs().max(1)) * TICK_VALUE)) as i64;
        let usual = i64::from(self.watch.mark(market).0) * self.pick(&[0, 0, 0, 5, 19, 90, -9, -90]) / 1000;
        let worse = self.pick(&[usual, all]);
        self.cross(market, pair, lots, worse)
    }

    /// The market of one of the account's positions, if it has any that moves.
    fn held_by(&mut self, account: AccountId) -> Option<MarketId> {
        (0..self.moving).map(MarketId).filter(|&it| self.watch.held(account, it) != 0).choose(&mut self.rng)
    }

    fn jump(&mut self) {
        let usual = self.pick(&[996, 1004, 985, 1015, 950, 1050, 900, 1100, 800, 1250]);
        for market in 0..usize::from(self.moving) {
            let thousandths = self.pick(&[usual, usual, usual, 1000, 1_000_000 / usual, (usual + 1000) / 2]);
            self.prices[market].0 = (self.prices[market].0 * thousandths / 1000).clamp(10, 1_000_000);
        }
    }

    /// Leaves the account with next to nothing, so that funding or a rounding can bankrupt it.
    fn move_to_the_edge(&mut self, account: AccountId) {
        if let Some(market) = self.held_by(account) {
            let ticks = self.watch.equity(self.watch.holder(account, market))
                / (i128::from(self.watch.held(account, market)) * TICK_VALUE);
            let price = i128::from(self.watch.mark(market).0) - ticks;
            self.prices[usize::from(market.0)].0 = price.clamp(10, 1_000_000) as u32;
        }
    }

    /// Sets the next funding rate with an order beyond the mark, against the first of the pair.
    fn bid_up(&mut self, market: MarketId, [payer, trader]: [Trader; 2]) -> Verdict {
        let mark = i64::from(self.watch.mark(market).0);
        let sign = if self.watch.held(payer.1, market) < 0 { -1 } else { 1 };
        let lots = (300 * DOLLAR / self.venue.risk(market).initial_margin.0).max(20) as i64;
        self.place(trader, market, sign * lots, (mark + sign * mark / 20) as u32, PostOnly);
        (0..self.pick(&[3, 30, 100])).try_for_each(|_| self.block(5_000))?;
        self.cancel_all(trader);
        Ok(())
    }

    /// Funding falls due, maybe at a high rate and with a jump, and the trader tries to leave before it is booked.
    fn end_hour(&mut self, market: MarketId, pair: [Trader; 2]) -> Verdict {
        if self.rng.random() {
            self.bid_up(market, pair)?;
        }
        match self.rng.random_range(0..4) {
            0 => self.jump(),
            1 => self.move_to_the_edge(pair[0].1),
            _ => {}
        }
        // The pause that follows stale prices is over by the hour, which is also when new prices act.
        let prices = self.prices.clone();
        let end = self.venue.now - self.venue.now % HOUR_MS + HOUR_MS;
        if end > self.venue.now + 10_000 {
            (0..=self.moving).for_each(|it| self.prices[usize::from(it)].0 = self.watch.mark(MarketId(it)).0);
            self.block(end - 5_000 - self.venue.now)?;
        }
        self.prices = prices;
        self.block(20)?;
        self.block(end - self.venue.now)?;
        self.close(market, pair)
    }

    fn control(&mut self, control: Control) {
        self.venue.operate(Operation::Control(control));
    }

    fn disturb(&mut self, market: MarketId) {
        match self.rng.random_range(0..16) {
            0..5 => self.venue.operate(Operation::Halt { market }),
            5..7 => self.venue.operate(Operation::Resume { market }),
            7..9 => self.prices[usize::from(market.0)].1 ^= true,
            9 => self.control(Control::StopTrading),
            10..12 => self.control(Control::StartTrading),
            12 => self.control(Control::Reopen { in_ms: 1_500 }),
            13 => {
                let price = Some(Price(self.watch.mark(market).0 * self.pick(&[92, 100, 108]) / 100));
                self.control(Control::Delist { market, price });
            }
            14 => {
                let terms = Terms { max_leverage: Some(self.pick(&[5, 20, 200])), ..Terms::default() };
                self.control(Control::SetTerms { market, terms });
            }
            _ => self.restore(),
        }
    }

    fn restore(&mut self) {
        self.venue.engine = restored(&self.venue.engine.snapshot());
        self.venue.engine.halve_budgets(self.halvings);
    }

    fn step(&mut self) -> Verdict {
        let market = MarketId(self.rng.random_range(0..self.moving));
        let [trader, mut other] = self.gang.choose_multiple_array(&mut self.rng).unwrap();
        if self.is_exposed && self.rng.random_ratio(1, 3) {
            other = self.outsider;
        }
        let (held, percent) = (self.held_by(trader.1).unwrap_or(market), self.pick(&[99, 99, 50, 10]));
        match self.rng.random_range(0..32) {
            0..5 => return self.open(market, [trader, other], percent),
            5 => return self.open(MarketId(self.moving), [trader, self.outsider], percent / 50),
            6..12 => return self.close(held, [trader, other]),
            12..16 => self.jump(),
            16 => self.move_to_the_edge(trader.1),
            17..22 => {
                let ms = self.pick(&[550, 550, 550, 1_100, 16_000]);
                self.block(ms)?;
                return self.block(ms);
            }
            22..24 => {
                let amount = self.withdrawable(trader);
                self.venue.send(trader.0, Action::Withdraw { account: trader.1, amount });
            }
            24 => {
                let (from, amount) = (trader.1, self.withdrawable(trader));
                let to = self.gang.iter().find(|it| it.0 == trader.0 && it.1 != from).unwrap_or(&other).1;
                self.venue.send(trader.0, Action::Transfer(Transfer { from, to, amount }.into()));
            }
            25 => self.venue.operate(Operation::Deposit { account: trader.1, amount: Money(STAKE) }),
            26 => return self.bid_up(held, [trader, other]),
            27 => return self.end_hour(held, [trader, other]),
            _ => {
                self.block(20)?;
                self.disturb(market);
            }
        }
        self.block(20)
    }

    /// A halt may last for any time, so it must soon leave the other markets alone.
    fn check_open_markets(&mut self) -> Verdict {
        (0..4).try_for_each(|_| self.block(1_100))?;
        for _ in 0..40 {
            let mut open = self.watch.audit.markets.iter().filter(|it| !it.halted && !it.stale);
            if !open.any(|market| self.watch.is_unsettled(market.id)) {
                return Ok(());
            }
            self.block(100)?;
        }
        Err("a halt holds back an open market")
    }

    /// Opens every market again, and gives liquidation and funding the time that they need.
    fn drain(&mut self) -> Verdict {
        self.control(Control::StartTrading);
        if self.halvings == 0 {
            self.check_open_markets()?;
        }
        (0..self.moving)
            .for_each(|market| self.venue.operate(Operation::Resume { market: MarketId(market) }));
        self.prices.iter_mut().for_each(|(_, is_silent)| *is_silent = false);
        (0..4).try_for_each(|_| self.block(1_100))?;
        for _ in 0..200 {
            let is_held = self.watch.holds_back() || !self.watch.pledges.is_empty();
            if !is_held && self.watch.accounts().all(|it| self.watch.equity(it) >= 0) {
                return Ok(());
            }
            self.block(20)?;
        }
        Err("an account stays negative, or profit is held back for good")
    }

    fn play(&mut self, most_steps: usize) -> Verdict {
        // A chain of hedged accounts, which may close into a ring.
        for link in 0..self.rng.random_range(0..=usize::from(self.moving)) {
            let pair = [link, link + 1].map(|at| self.gang[at % self.gang.len()]);
            let percent = self.pick(&[49, 97]);
            self.open(MarketId(link as u16), pair, percent)?;
        }
        (0..self.rng.random_range(most_steps / 8..most_steps)).try_for_each(|_| self.step())
    }

    fn run(&mut self) -> Verdict {
        self.play(80)?;
        self.finish()
    }

    fn finish(&mut self) -> Verdict {
        self.drain()?;
        assert_conserved(&self.venue.engine, self.venue.deposits);
        let gang = self.watch.accounts().filter(|it| ![self.outsider.1, self.saver.1].contains(it));
        let kept: i128 = gang.map(|account| self.watch.equity(account)).sum();
        ensure(self.is_exposed || kept + self.taken <= self.watch.granted(), "the gang gains")?;
        self.withdraw_savings()
    }
}

/// For each finding, how many seeds had it, and the first.
fn search(
    markets: &RangeInclusive<u16>,
    seeds: u64,
    run: &(impl Fn(&mut Search) -> Verdict + Sync),
) -> BTreeMap<&'static str, (usize, u64)> {
    search_among(markets, 0..seeds, run)
}

fn search_among(
    markets: &RangeInclusive<u16>,
    seeds: Range<u64>,
    run: &(impl Fn(&mut Search) -> Verdict + Sync),
) -> BTreeMap<&'static str, (usize, u64)> {
    let all = on_threads(seeds, |seed| run(&mut Search::new(markets, seed)).err().map(|it| (seed, it)));
    let mut found = BTreeMap::new();
    all.into_iter().for_each(|(seed, finding)| found.entry(finding).or_insert((0, seed)).0 += 1);
    found
}

/// A longer course takes one in `rarity` of them.
fn assert_nothing_found(markets: RangeInclusive<u16>, rarity: u64, run: fn(&mut Search) -> Verdict) {
    let found = search_among(&markets, seeds("MONEY_SEEDS", 4000, rarity), &run);
    assert!(found.is_empty(), "how many seeds found each, and the first: {found:#?}");
}

#[test]
fn no_gang_takes_money_from_the_fund_or_an_outsider() {
    assert_nothing_found(FEW, 1, Search::run);
}

/// A mark rises 25,000 times over, and the funding at it takes the settled value below 0.
#[test]
fn a_settled_value_below_every_price_gives_a_bankrupt_account_only_its_deficit() {
    assert_eq!(Search::new(&FEW, 86_411).run(), Ok(()));
}

/// `journal/deficits.md` has what is known of it.
#[test]
fn a_saver_s_deposit_is_there_whatever_others_may_withdraw() {
    for seed in (0..10).chain([88_380]) {
        assert_eq!(
            Search { plays_withdrawals: true, ..Search::new(&FEW, seed) }.run(),
            Ok(()),
            "seed {seed}"
        );
    }
}

#[test]
fn no_gang_gains_by_a_long_chain() {
    assert_nothing_found(MANY, 20, Search::run_long_chain);
}

#[test]
fn no_gang_takes_more_than_a_market_s_cover_in_many_crashes() {
    assert_nothing_found(FEW, 2, Search::run_crashes);
}

#[test]
fn restores_change_nothing_in_many_crashes() {
    for seed in 0..40 {
        let [plain, restored] = [false, true].map(|always_restores| {
            let mut search = Search { always_restores, ..Search::new(&FEW, seed) };
            (search.run_crashes(), search.venue.engine.seal(Venue::SEAL, &mut |_, _| {}))
        });
        assert_eq!(plain, restored, "seed {seed}");
    }
}

/// Two accounts back each other in two halted markets, and one of them is deleveraged in a third.
#[test]
fn a_ring_of_pledges_adds_nothing_to_a_deficit() {
    assert_eq!(Search::new(&FEW, 31_518).run_crashes(), Ok(()));
}

#[test]
fn no_gang_gains_by_trading_while_a_price_is_pending() {
    assert_nothing_found(FEW, 2, Search::run_hand_overs);
}

#[test]
fn no_money_leaves_from_behind_a_stale_position() {
    assert_nothing_found(FEW, 4, Search::run_beside_a_stale_market);
}

/// Its market's cover is spent to the last unit. Forced fills split its positions, and others then close them at the settled value.
#[test]
fn rounding_takes_no_millionth_beyond_a_spent_cover() {
    assert_eq!(Search::new(&FEW, 300_213).run_beside_a_stale_market(), Ok(()));
}

/// A deficit of 17 millionths is dealt at the mark, and only some of its fills have fees.
#[test]
fn a_deal_at_the_mark_is_judged_whole() {
    assert_eq!(Search::new(&FEW, 2_005_252).run_beside_a_stale_market(), Ok(()));
}

#[test]
fn no_slip_of_the_oracle_moves_a_mark_far() {
    assert_nothing_found(FEW, 20, Search::run_slips);
}

#[test]
fn no_gang_gains_by_drift_in_a_long_halt() {
    assert_nothing_found(FEW, 10, Search::run_drift_in_a_halt);
}

#[test]
fn a_slide_in_a_long_halt_costs_no_more_than_its_last_second() {
    assert_nothing_found(FEW, 10, Search::run_slide_in_a_halt);
    // One of the few that leave a deficit.
    assert_eq!(Search::new(&FEW, 1_569).run_slide_in_a_halt(), Ok(()));
}

#[test]
fn a_wobble_of_a_halted_gain_puts_off_no_liquidation() {
    assert_eq!(Search::new(&FEW, 2_833).run_slide_in_a_halt(), Ok(()));
}

#[test]
fn no_gang_gains_by_hedges_in_a_halt() {
    assert_nothing_found(FEW, 2, Search::run_hedges_in_a_halt);
}

#[test]
fn no_gang_gains_by_rings_of_pledges() {
    assert_nothing_found(FEW, 4, Search::run_rings_in_a_halt);
}

#[test]
fn no_swing_of_several_halted_markets_moves_a_deficit() {
    assert_nothing_found(FEW, 1, Search::run_paths_in_a_halt);
}

#[test]
fn a_small_account_s_deficit_does_not_decide_which_markets_share_another_s() {
    assert_eq!(Search::new(&FEW, 6_304).run_paths_in_a_halt(), Ok(()));
}

/// Two accounts with opposite hedges would pass a deficit of 1.66 back and forth.
#[test]
fn all_settles_soon_after_hedges_in_a_halt() {
    assert_eq!(Search::new(&FEW, 47_598).run_hedges_in_a_halt(), Ok(()));
}

/// Three accounts with next to nothing are all that is left of two markets' winners.
#[test]
fn a_closed_ring_s_members_keep_no_more_than_their_deficits() {
    assert_eq!(Search::new(&FEW, 15_118).run_paths_in_a_halt(), Ok(()));
}

/// It has 0.000221, and owes a member of a ring.
#[test]
fn a_debtor_outside_a_ring_keeps_nothing_of_a_pledge() {
    assert_eq!(Search::new(&FEW, 52_681).run(), Ok(()));
}

#[test]
fn one_lot_changes_no_other_account_s_ending() {
    for seed in [78_468, 97_037] {
        assert_eq!(Search::new(&FEW, seed).run_paths_in_a_halt(), Ok(()));
    }
}
