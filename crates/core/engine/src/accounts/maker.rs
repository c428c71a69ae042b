//! Whether a resting order may fill, given the fills that a match has planned for its account so far.

use tidewater_types::block::Removal;
use tidewater_types::{AccountId, MarketId, Price, Side, Size};

use super::Accounts;
use super::account::{Position, Standing, closable};
use super::isolated::Isolated;
use crate::markets::Markets;
use crate::store::Slot;

/// A resting order, as far as margin goes.
#[derive(Clone, Copy)]
pub struct Offer {
    pub account: AccountId,
    pub market: MarketId,
    pub side: Side,
    pub price: Price,
    pub remaining: Size,
    pub reduce_only: bool,
}

/// A maker's account as it will be after the steps of a plan so far.
pub struct Maker {
    /// Its position, and what that was before the plan.
    pub lots: i64,
    pub first_lots: i64,
    /// What those steps cost its cross pool, with the funding that it owes, and no more than its free margin before either.
    lost: i128,
    least_free: i128,
    /// For its [stale](super::stale) markets.
    held: i128,
    /// Before the plan, once a step has needed it.
    first: Option<Appraisal>,
    unnetted: Option<i128>,
    isolated: Option<Box<Isolated>>,
}

/// All that a plan needs of a maker's cross pool, so that it reads its positions once however many orders it meets.
#[derive(Clone, Copy)]
struct Appraisal {
    standing: Standing,
    position_margin: i128,
    /// In the other markets.
    in_doubt: i128,
    pending_gain: i128,
}

impl Maker {
    /// `gross` is at least the initial margin of the account's orders that are behind no position, if any such bound is known.
    #[inline]
    pub fn new(accounts: &mut Accounts, markets: &Markets, slot: Slot, gross: Option<i64>) -> Self {
        let position @ &Position { account, lots, .. } = &accounts.positions[slot];
        let isolated = position.is_isolated.then(|| Box::new(accounts.isolated(markets, *position)));
        let lost = accounts.debtors().owed_by(account.into(), accounts, markets);
        let least_free =
            gross.map_or(i128::MIN, |it| accounts.least_free(markets, account, 1) - i128::from(it));
        let held = accounts.held_for_stale(markets, account);
        Self { lots, first_lots: lots, lost, least_free, held, first: None, unnetted: None, isolated }
    }

    /// Plans a fill of up to `wanted` lots of `order`, or says why it must be removed instead. `unnetted` works out the exact
    /// margin for which `gross` stood.
    pub fn fill(
        &mut self,
        (accounts, markets): (&Accounts, &Markets),
        fee_ppm: i32,
        order: &Offer,
        wanted: u64,
        unnetted: &dyn Fn() -> i128,
    ) -> Result<Size, Removal> {
        let most = if order.reduce_only { closable(self.lots, order.side) } else { u64::MAX };
        let lots = wanted.min(order.remaining.0.into()).min(most);
        if lots == 0 {
            return Err(Removal::ReduceOnly);
        }
        let (market, bought) = (&markets[order.market], order.side.sign() * lots as i64);
        let fee = market.fee(order.price, lots, fee_ppm);
        let mut loss = i128::from(bought) * (market.lot_value(order.price) - market.worth()) + fee;
        if self.isolated.is_some() {
            loss = self.fill_isolated((accounts, markets), order, lots, fee).ok_or(Removal::Margin)?;
        // Initial margin counts the resting orders, so no fill of them needs more.
        } else if self.lost + loss + self.held > self.least_free
            && !self.affords((accounts, markets), order, lots, (loss, fee), unnetted)
        {
            return Err(Removal::Margin);
        }
        (self.lots, self.lost) = (self.lots + bought, self.lost + loss);
        Ok(Size(lots as u32))
    }

    fn first(&mut self, (accounts, markets): (&Accounts, &Markets), order: &Offer) -> Appraisal {
        *self.first.get_or_insert_with(|| {
            let pool = order.account.into();
            let standing = accounts.appraise(markets, pool);
            let firm = accounts.without_doubt(markets, pool, standing, |it| it != order.market);
            let position_margin = accounts.position_margin(markets, pool);
            let pending_gain = accounts.pending_gain(markets, pool);
            Appraisal { standing, position_margin, in_doubt: standing.equity - firm.equity, pending_gain }
        })
    }

    #[cold]
    fn affords(
        &mut self,
        (accounts, markets): (&Accounts, &Markets),
        order: &Offer,
        lots: u64,
        (loss, fee): (i128, i128),
        unnetted: &dyn Fn() -> i128,
    ) -> bool {
        let (market, lots_after) = (&markets[order.market], self.lots + order.side.sign() * lots as i64);
        let Appraisal { standing: first, position_margin, in_doubt, pending_gain } =
            self.first((accounts, markets), order);
        let unnetted = *self.unnetted.get_or_insert_with(unnetted);
        let held = accounts.position_in(order.account, order.market);
        let with = |lots| {
            if lots == held.lots {
                held
            } else {
                Position { lots, tier: held.tier_with(market, lots), ..held }
            }
        };
        let [before, after] =
            [(self.lots, self.lost), (lots_after, self.lost + loss)].map(|(lots, lost)| Standing {
                equity: first.equity - lost,
                initial: first.initial,
                maintenance: first.maintenance + with(lots).standing(market).maintenance
                    - held.standing(market).maintenance,
            });

        let firm = |standing: Standing| Standing { equity: standing.equity - in_doubt, ..standing };
        // The fee is left out, as it was when a post-only order was accepted. Profit in doubt still can't pay it.
        let can_pay = || firm(after).equity >= market.doubt(lots_after);
        let closes = lots <= closable(self.lots, order.side);
        let kept = if closes && market.is_thrifty(order.side, order.price) { 0 } else { self.held };
        let covers =
            |margin: i128| after.equity + fee.max(0) >= margin + kept && after.slack() >= 0 && can_pay();
        let may_close = || {
            let gain = pending_gain + market.pending_gain(self.lots) - market.pending_gain(self.first_lots);
            let (firm, gain) = accounts.without_debts(held.pool(), firm(before), gain);
            firm.may_close(market, &with(self.lots), lots as i64, [loss; 2], gain)
        };
        covers(first.initial + unnetted)
            || closes && kept == 0 && may_close()
            || covers(position_margin + with(lots_after).least_initial(market) - held.least_initial(market))
    }

    /// The position pays for the lots that close, and the cross pool for those that open. Returns what the fill costs the
    /// latter, if both can.
    #[cold]
    fn fill_isolated(
        &mut self,
        (accounts, markets): (&Accounts, &Markets),
        order: &Offer,
        lots: u64,
        fee: i128,
    ) -> Option<i128> {
        let (market, before) = (&markets[order.market], **self.isolated.as_ref()?);
        let (mut position, standing) = (before.position, before.standing(market));
        let profit = position.trade(market, order.side, lots as u32, order.price);
        let after =
            Isolated { position, margin: before.margin_after(market, &position, order.price, profit, fee) };
        let is_safe = match closable(self.lots, order.side) {
            0 => before.lacks_to_grow(markets, position.lots) <= 0,
            held if held < lots => before.margin + profit >= 0,
            _ => {
                let left =
                    Isolated { position, margin: before.margin + profit - fee }.standing(market).equity;
                let (loss, gain) = (standing.equity - left, market.pending_gain(self.lots));
                left >= position.least_initial(market)
                    || standing.may_close(market, &before.position, lots as i64, [loss; 2], gain)
            }
        };
        let cost = after.margin - (before.margin + profit - fee);
        let can_pay = cost <= 0 || self.lost + cost + self.held <= self.least_free || {
            let cross = self.first((accounts, markets), order);
            self.lost + cost + self.held <= cross.standing.equity - cross.position_margin
        };
        (is_safe && can_pay).then(|| {
            self.isolated = Some(after.into());
            cost
        })
    }
}
