//! Funding: samples of each book's premium, the hourly rate, and its payment position by position.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::{AccountId, MarketId, Money, Price, Side, UnixMillis};

use crate::Engine;
use crate::account::Position;
use crate::book::Level;
use crate::doubt::Basis;
use crate::ledger::Ledger;
use crate::limits::*;
use crate::market::{BILLION, Market, Markets, div_up};
use crate::order::Resting;
use crate::store::Slot;

const SAMPLES_PER_HOUR: i64 = (FUNDING_INTERVAL_MS / FUNDING_SAMPLE_MS) as i64;
/// For eight hours, as is the clamp.
const INTEREST_PPB: i64 = 100_000;
const INTEREST_CLAMP_PPB: i64 = 500_000;
const MAX_HOURLY_PPB: i64 = 5_000_000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Funding {
    pub premium_sum_ppb: i64,
    pub samples: u32,
    /// The last rate that was charged, the mark that it applies to, and when that was.
    pub rate_ppb: i64,
    price: Price,
    pub at: UnixMillis,
    /// Flips with each rate. A position that differs has yet to pay.
    pub round: bool,
}

/// The payment of the last hour's rates, which goes through the accounts over several blocks.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Collection {
    /// An hour has ended. Its rates are set once the last hour's are paid.
    is_due: bool,
    next: Option<AccountId>,
    /// Paid, less received. What rounding leaves at the end joins the fees.
    pub in_passing: i128,
}

impl Market {
    /// The rate for a whole hour, going by the samples so far. It is at most half the maintenance rate.
    pub fn hourly_rate_ppb(&self) -> i64 {
        let premium = self.funding.premium_sum_ppb / i64::from(self.funding.samples.max(1));
        let per_8_hours = premium + (INTEREST_PPB - premium).clamp(-INTEREST_CLAMP_PPB, INTEREST_CLAMP_PPB);
        let cap = MAX_HOURLY_PPB.min(BILLION as i64 / (4 * i64::from(self.maintenance_leverage())));
        (per_8_hours / 8).clamp(-cap, cap)
    }

    /// Each sample stands for the time until the next, so a market pays only for the time that it was open. An hour
    /// that the clock has been set back in has more samples, and still counts as one.
    fn set_rate(&mut self, at: UnixMillis) {
        let rate_ppb =
            self.hourly_rate_ppb() * i64::from(self.funding.samples).min(SAMPLES_PER_HOUR) / SAMPLES_PER_HOUR;
        let round = !self.funding.round;
        self.funding =
            Funding { premium_sum_ppb: 0, samples: 0, rate_ppb, price: self.firm_price(), at, round };
        let owed = self.owed(1);
        let (Basis::Settled(billionths) | Basis::Frozen(billionths)) = &mut self.basis;
        *billionths += owed;
    }

    /// What `lots` owe at the last rate, in billionths of the smallest unit of money.
    pub fn owed(&self, lots: i64) -> i128 {
        i128::from(lots) * self.lot_value(self.funding.price) * i128::from(self.funding.rate_ppb)
    }
}

impl Position {
    /// What it has yet to pay, or to receive if negative. Rounding is against the account, by less than one unit in all.
    #[inline]
    fn unpaid_funding(&self, market: &Market) -> Option<i128> {
        let is_unpaid = self.lots != 0 && self.funding_round != market.funding.round;
        is_unpaid.then(|| div_up(market.owed(self.lots), BILLION))
    }
}

/// The accounts that may owe funding which is not yet booked: those from this one on.
#[derive(Clone, Copy)]
pub struct Debtors(Option<AccountId>);

impl Debtors {
    /// What the account's equity leaves out. Every check of margin must take it off.
    #[inline]
    pub fn owed_by(self, account: AccountId, ledger: &Ledger, markets: &Markets) -> i128 {
        if self.0.is_none_or(|first| account < first) {
            return 0;
        }
        ledger.open_positions(account).filter_map(|(_, it)| it.unpaid_funding(&markets[it.market])).sum()
    }

    /// The most that a lot held on `side` may owe.
    pub fn most_owed(self, market: &Market, side: Side) -> i128 {
        self.0.map_or(0, |_| div_up(market.owed(side.sign()), BILLION).max(0))
    }
}

impl Engine {
    #[inline]
    pub(crate) fn debtors(&self) -> Debtors {
        Debtors(self.totals.collection.next)
    }

    pub(crate) fn fund(&mut self) {
        if self.has_entered(FUNDING_SAMPLE_MS) && self.is_matching() {
            self.markets.ids().for_each(|market| self.sample(market));
        }
        self.totals.collection.is_due |= self.has_entered(FUNDING_INTERVAL_MS);
        if self.totals.controls.disks_full {
            return;
        }
        if self.totals.collection.is_due && self.totals.collection.next.is_none() {
            self.set_rates();
        }
        self.collect();
    }

    fn sample(&mut self, id: MarketId) {
        let market = &self.markets[id];
        // Not every order in an unsettled market can be taken, so its book could be quoted at no risk. It is
        // thus charged once at most, and `Market::unsettled_gain` rounds just as that payment did.
        if market.check_trading(self.now).is_ok() && !market.is_unsettled {
            let ticks = self.premium_ticks(market, Side::Buy) - self.premium_ticks(market, Side::Sell);
            let premium_ppb = ticks * BILLION as i64 / i64::from(market.mark.0);
            self.markets.change(id, |market| {
                market.funding.premium_sum_ppb += premium_ppb.min(BILLION as i64);
                market.funding.samples += 1;
            });
        }
    }

    /// How far beyond the mark the orders on `side` still add up to the impact size. Fewer count for nothing.
    fn premium_ticks(&self, market: &Market, side: Side) -> i64 {
        let by_value = div_up(IMPACT_MARGIN * i128::from(market.spec.max_leverage), market.worth()) as u64;
        let by_interest = self.ledger.risk_index.open_interest(market.id) / IMPACT_PER_OPEN_INTEREST;
        let (impact_lots, mut lots) = (by_value.max(by_interest).max(MIN_IMPACT_LOTS), 0);
        let beyond = |price: Price| side.sign() * (i64::from(price.0) - i64::from(market.mark.0));
        let levels = self.books.levels(market.id, side).take_while(|&(price, _)| beyond(price) > 0);
        let depths = levels.map(|(price, level)| (price, self.live_lots(level, impact_lots)));
        for (price, depth) in depths.filter(|&(_, depth)| depth > 0).take(IMPACT_LEVELS) {
            lots += depth;
            if lots >= impact_lots {
                return beyond(price);
            }
        }
        0
    }

    /// The level's lots, or at least `enough` of them, without orders that are ended and only wait to be removed.
    fn live_lots(&self, level: &Level, enough: u64) -> u64 {
        let is_live =
            |it: &&Resting| !self.sweeps.is_dead(it) && self.overdue(it.account, it.sender).is_none();
        let mut lots = 0;
        for order in self.books.orders_at(level).map(|slot| &self.orders[slot]).filter(is_live) {
            lots += u64::from(order.remaining.0);
            if lots >= enough {
                break;
            }
        }
        lots
    }

    fn set_rates(&mut self) {
        self.totals.collection.is_due = false;
        for id in self.markets.ids() {
            if self.markets[id].funding.samples > 0 && !self.markets[id].delisted {
                self.markets.change(id, |market| market.set_rate(self.now));
                let market = &self.markets[id];
                let Funding { rate_ppb, price, .. } = market.funding;
                self.block.record(&Record::Funding { market: id, per_lot: Money(market.owed(1) / BILLION) });
                self.block.record(&Record::FundingRate { market: id, rate_ppb, price });
                self.totals.collection.next = Some(AccountId(0));
            }
        }
    }

    fn collect(&mut self) {
        let (mut steps, budget) = (0, self.budget(FUNDING_STEPS_PER_BLOCK));
        while let Some(account) = self.totals.collection.next.filter(|_| steps < budget) {
            if self.ledger.owner(account).is_ok() {
                steps += self.pay_all_funding(account).max(1);
                self.totals.collection.next = Some(AccountId(account.0 + 1));
            } else {
                self.totals.fees += std::mem::take(&mut self.totals.collection.in_passing);
                self.totals.collection.next = None;
            }
        }
    }

    /// Returns how many positions it looked at.
    pub(crate) fn pay_all_funding(&mut self, account: AccountId) -> usize {
        if self.totals.collection.next.is_none() {
            return 0;
        }
        let open: Vec<Slot> = self.ledger.open_positions(account).map(|(slot, _)| slot).collect();
        open.iter().for_each(|&slot| self.pay_funding(slot));
        open.len()
    }

    /// Call before a position changes.
    #[inline]
    pub(crate) fn pay_funding(&mut self, slot: Slot) {
        let position = self.ledger.positions[slot];
        let market = &self.markets[position.market];
        if let Some(owed) = position.unpaid_funding(market) {
            let rate_ppb = market.funding.rate_ppb;
            self.ledger.positions.update(slot, |position| position.funding_round ^= true);
            self.totals.collection.in_passing += owed;
            let cause = Cause::Funding { market: position.market, size: position.lots, rate_ppb };
            self.credit(position.account, -owed, cause);
        }
    }
}
