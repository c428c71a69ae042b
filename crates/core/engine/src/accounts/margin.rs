//! Which trades an account can afford: as an order is placed, and again as a resting order is matched.
//!
//! A trade must leave the initial margin of the account's positions. One that only closes may instead take
//! the closed lots' own share of equity, both at the marks and at any pending prices. Either way no run of trades adds up to more leverage than one could.

use tidewater_types::block::Removal;
use tidewater_types::{AccountId, MarketId, Order, Price, Side, Size, TimeInForce};

use super::Accounts;
use super::account::{Standing, closable};
use crate::limits::MAX_MATCHES;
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
    /// What those steps lose, with the funding that it owes, and no more than its free margin before either.
    lost: i128,
    least_free: i128,
    /// Before the plan, once a step has needed it.
    first: Option<Appraisal>,
}

/// All that a plan needs of a maker's positions, so that it reads them once however many orders it meets.
#[derive(Clone, Copy)]
struct Appraisal {
    standing: Standing,
    position_margin: i128,
    /// In the other markets.
    in_doubt: i128,
    pending_gain: i128,
}

impl Maker {
    pub fn new(lots: i64, least_free: i128, owed: i128) -> Self {
        Self { lots, first_lots: lots, lost: owed, least_free, first: None }
    }

    /// Plans a fill of up to `wanted` lots of `order`, or says why it must be removed instead.
    pub fn fill(
        &mut self,
        (accounts, markets): (&Accounts, &Markets),
        is_liquidation: bool,
        order: &Offer,
        wanted: u64,
    ) -> Result<Size, Removal> {
        let most = if order.reduce_only { closable(self.lots, order.side) } else { u64::MAX };
        let lots = wanted.min(order.remaining.0.into()).min(most);
        if lots == 0 {
            return Err(Removal::ReduceOnly);
        }
        let (market, bought) = (&markets[order.market], order.side.sign() * lots as i64);
        let fee = market.maker_fee(order.price, lots, is_liquidation);
        let loss = i128::from(bought) * (market.lot_value(order.price) - market.worth()) + fee;
        // Initial margin counts the resting orders, so no fill of them needs more.
        if self.lost + loss > self.least_free && !self.affords((accounts, markets), order, lots, loss, fee) {
            return Err(Removal::Margin);
        }
        (self.lots, self.lost) = (self.lots + bought, self.lost + loss);
        Ok(Size(lots as u32))
    }

    #[cold]
    fn affords(
        &mut self,
        (accounts, markets): (&Accounts, &Markets),
        order: &Offer,
        lots: u64,
        loss: i128,
        fee: i128,
    ) -> bool {
        let (market, lots_after) = (&markets[order.market], self.lots + order.side.sign() * lots as i64);
        let Appraisal { standing: first, position_margin, in_doubt, pending_gain } =
            *self.first.get_or_insert_with(|| {
                let standing = accounts.appraise(markets, order.account);
                let firm = accounts.without_doubt(markets, order.account, standing, |it| it != order.market);
                let position_margin = accounts.position_margin(markets, order.account);
                let pending_gain = accounts.pending_gain(markets, order.account);
                Appraisal { standing, position_margin, in_doubt: standing.equity - firm.equity, pending_gain }
            });
        let grown =
            |lots: i64, per_lot: i64| i128::from(lots.abs() - self.first_lots.abs()) * i128::from(per_lot);
        let [before, after] =
            [(self.lots, self.lost), (lots_after, self.lost + loss)].map(|(lots, lost)| Standing {
                equity: first.equity - lost,
                initial: first.initial,
                maintenance: first.maintenance + grown(lots, market.maintenance),
            });

        let firm = |standing: Standing| Standing { equity: standing.equity - in_doubt, ..standing };
        // The fee is left out, as it was when a post-only order was accepted. Profit in doubt still can't pay it.
        let can_pay = || firm(after).equity >= market.doubt(lots_after);
        let covers = |margin: i128| after.equity + fee.max(0) >= margin && after.slack() >= 0 && can_pay();
        let may_close = || {
            let firm = accounts.without_debts(order.account, firm(before));
            let gain = pending_gain + market.pending_gain(self.lots) - market.pending_gain(self.first_lots);
            firm.may_lose(loss, before.maintenance - after.maintenance)
                && loss <= firm.most_to_lose_while_pending(gain, market, lots_after - self.lots)
        };
        covers(first.initial)
            || lots <= closable(self.lots, order.side) && may_close()
            || covers(position_margin + grown(lots_after, market.initial))
    }
}

impl Accounts {
    /// Fails with the margin that the order lacks.
    #[inline]
    pub fn check_margin(
        &mut self,
        markets: &Markets,
        order: &Order,
        position: Slot,
        price: Price,
        size: Size,
    ) -> Result<(), i128> {
        let (market, before) = (&markets[order.market], self.positions[position]);
        let (side, lots) = (order.side, i64::from(size.0));

        // What the order would lose at once if all of it traded at its limit. The band bounds it.
        let ticks_lost = side.sign() * (i64::from(price.0) - i64::from(market.mark.0));
        let mut loss = market.lot_value(Price(ticks_lost.max(0) as u32)) * i128::from(lots);
        if order.time_in_force != TimeInForce::PostOnly {
            loss += market.fee(price, size.0.into(), market.spec.taker_fee_ppm);
        }

        let mut after = before;
        after.open_lots[side as usize] += lots;
        let added = i128::from(after.worst_lots() - before.worst_lots()) * i128::from(market.initial);
        let owed = self.debtors().owed_by(order.account, self, markets);
        let needed = added + loss + owed;
        if self.least_free(markets, order.account, needed) >= needed {
            return Ok(());
        }
        let mut standing = self.standing(markets, order.account);
        standing.equity -= owed;
        let only_closes =
            order.reduce_only || after.open_lots[side as usize] as u64 <= closable(before.lots, side);
        let margin_left =
            || self.position_margin(markets, order.account) - i128::from(lots) * i128::from(market.initial);
        let released = i128::from(lots) * i128::from(market.maintenance);
        let firm = self.without_doubt(markets, order.account, standing, |it| it != order.market);
        let firm = self.without_debts(order.account, firm);
        // Each fill's fee is rounded up, and here no margin may be left to pay for that.
        let pays_fee = order.time_in_force != TimeInForce::PostOnly && market.spec.taker_fee_ppm > 0;
        let fills = if pays_fee { lots.min(MAX_MATCHES as i64) } else { 1 };
        let most_lost = loss + i128::from(fills - 1);
        let may_close = || {
            let gain = self.pending_gain(markets, order.account);
            let won = market.lot_value(Price((-ticks_lost).max(0) as u32)) * i128::from(lots);
            firm.may_lose(most_lost, released)
                && most_lost - won <= firm.most_to_lose_while_pending(gain, market, side.sign() * lots)
        };
        if only_closes && (may_close() || standing.equity - most_lost >= margin_left()) {
            Ok(())
        } else {
            Err(added + loss - standing.free())
        }
    }
}
