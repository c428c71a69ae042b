//! An isolated position's margin: a part of its account's balance that backs nothing else.
//!
//! Its orders reserve margin in the cross pool. A fill that opens lots moves that over, and one that closes lots moves their
//! share back. Nothing else takes from the cross pool unasked, so the position can lose only what it was given.

use tidewater_types::block::Record;
use tidewater_types::later::Delimited;
use tidewater_types::margin::MarginChange;
use tidewater_types::{AccountId, MarketId, Money, Price, Side};

use super::Accounts;
use super::account::{Position, Standing, closable};
use super::ledger::Ledger;
use super::pool::Pool;
use crate::markets::{Leverage, Market, Markets};

impl Position {
    /// The most lots that the orders of one side could open.
    pub(super) fn opening_lots(&self) -> i64 {
        let [bids, asks] = self.open_lots;
        (bids + self.lots.min(0)).max(asks - self.lots.max(0))
    }

    /// What an isolated position's orders hold of the cross pool.
    #[cold]
    pub(super) fn reserved(&self, market: &Market) -> i128 {
        match self.opening_lots() {
            0 => 0,
            lots => {
                self.margin_to_add(market, lots, market.initial_at(self.limit_for(market, self.worst_lots())))
            }
        }
    }

    /// For `lots` more at a margin of `each`, which a higher tier asks of those that it has too.
    fn margin_to_add(&self, market: &Market, lots: i64, each: i128) -> i128 {
        let had = market.initial_at(self.limit_for(market, 0));
        i128::from(lots) * each + i128::from(self.lots.abs()) * (each - had)
    }
}

/// A copy of an isolated position, and its margin.
#[derive(Clone, Copy)]
pub(super) struct Isolated {
    pub position: Position,
    pub margin: i128,
}

impl Isolated {
    pub fn standing(&self, market: &Market) -> Standing {
        let own = self.position.standing(market);
        Standing { equity: own.equity + self.margin, ..own }
    }

    /// What it lacks to grow to `lots`. Below maintenance margin it may not, or else resting orders would pay its losses from
    /// the cross pool. A new tier counts only as far as its fills bring no margin for that. They bring none for the
    /// market's own leverage, which may have been cut since the position was opened.
    pub fn lacks_to_grow(&self, markets: &Markets, lots: i64) -> i128 {
        let market = &markets[self.position.market];
        let listed = Leverage::at_most(Some(market.spec.max_leverage));
        let tier = self.position.tier_with(market, lots).max(self.position.limit_for(market, 0).min(listed));
        i128::from(self.position.lots.abs()) * market.maintenance_at(tier) - self.standing(market).equity
    }

    /// Its margin once a fill at `price` has made its position `after`, with this `profit` and `fee`.
    #[cold]
    pub fn margin_after(
        &self,
        market: &Market,
        after: &Position,
        price: Price,
        profit: i128,
        fee: i128,
    ) -> i128 {
        let (before, bought) = (self.position, after.lots - self.position.lots);
        let side = if bought > 0 { Side::Buy } else { Side::Sell };
        let closed = bought.abs().min(closable(before.lots, side) as i64);
        if let opened @ 1.. = bought.abs() - closed {
            let kept = if closed == 0 && before.lots != 0 { *self } else { self.emptied() };
            let each = market.initial_at(after.limit_for(market, 0));
            let loss = i128::from(side.sign() * opened) * (market.lot_value(price) - market.worth());
            return kept.margin + kept.position.margin_to_add(market, opened, each) + (loss + fee).max(0)
                - fee;
        }
        let (equity, now) =
            (self.standing(market).equity, Self { position: *after, margin: self.margin + profit - fee });
        let share = equity - equity * i128::from(closed) / i128::from(before.lots.abs());
        let spare = now.standing(market).equity - share.max(after.least_initial(market));
        now.margin - spare.min(now.margin).max(0)
    }

    fn emptied(&self) -> Self {
        Self { position: Position { lots: 0, ..self.position }, margin: 0 }
    }
}

impl Accounts {
    /// With the funding that it owes taken off.
    pub(super) fn isolated(&self, markets: &Markets, position: Position) -> Isolated {
        let owed = self.debtors().owed_by(position.pool(), self, markets);
        Isolated { position, margin: self.funds(position.pool()) - owed }
    }

    /// The account gains `amount`, its isolated position `own`, and its cross pool the rest.
    #[cold]
    pub(super) fn credit_isolated(
        &mut self,
        markets: &Markets,
        account: AccountId,
        market: MarketId,
        amount: i128,
        own: i128,
    ) {
        self.change_setting(account, market, |it| it.margin += own);
        self.holdings[account.0].set_aside += own;
        self.add_to_balance(markets, account, amount, amount - own);
        let pool = Pool { account, isolated: Some(market) };
        let slack: i128 = self.positions_in(pool).map(|(_, it)| it.slack_at_liquidation_price()).sum();
        if self.distress(pool).is_some() || self.funds(pool) + slack < 0 {
            self.review(markets, pool);
        }
    }
}

impl Ledger<'_> {
    /// Moves money from the account's cross pool to an isolated position, or back if negative. The caller has checked that it
    /// can be spared.
    pub fn set_aside(&mut self, account: AccountId, market: MarketId, amount: i128) {
        self.accounts.credit_isolated(self.markets, account, market, 0, amount);
        self.record_margin(account, market, amount);
    }

    /// Gives back what liquidation has left of an isolated position's margin, if it has closed all of it.
    pub fn release_margin(&mut self, pool: Pool) {
        if let Some(market) = pool.isolated
            && let left @ 1.. = self.accounts.funds(pool)
            && self.accounts.lots_held(pool) == 0
        {
            self.set_aside(pool.account, market, -left);
        }
    }

    #[cold]
    pub(super) fn record_margin(&mut self, account: AccountId, market: MarketId, moved: i128) {
        let (moved, margin) = (Money(moved), Money(self.accounts.setting(account, market).margin));
        self.block.record(&Record::IsolatedMargin(Delimited(MarginChange {
            account,
            market,
            moved,
            margin,
        })));
    }
}
