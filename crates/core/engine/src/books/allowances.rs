//! How much of a fill an agent's loss limit allows, given the fills that a match has planned so far.
//!
//! A fill loses its fee and its distance from the mark at once, so one order could lose any part of an account to a chosen
//! counterparty. Hence a fill is cut at the lot that reaches the limit. Past that, an agent may only close, and only near the mark.

use foldhash::HashMap;
use tidewater_types::{AccountId, Price, SenderId, Side};

use crate::access::Losses;
use crate::accounts::{Accounts, closable};
use crate::markets::{Market, Markets, div_up, reaches};

/// One side of a fill that may be planned.
#[derive(Clone, Copy)]
pub struct Trader {
    pub account: AccountId,
    /// `None` if the venue trades for it.
    pub sender: Option<SenderId>,
    pub side: Side,
    /// Its position after the plan so far.
    pub lots: i64,
    pub fee_ppm: i32,
}

impl Trader {
    fn loss(self, market: &Market, price: Price, lots: u64) -> i128 {
        let each = i128::from(self.side.sign()) * (market.lot_value(price) - market.worth());
        each * i128::from(lots) + market.fee(price, lots, self.fee_ppm)
    }
}

/// What the plan so far costs each watched account.
#[derive(Default)]
pub struct Allowances(HashMap<AccountId, i128>);

impl Allowances {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline(never)]
    pub fn most_lots(
        &self,
        (losses, accounts, markets): (&Losses, &mut Accounts, &Markets),
        (market, price): (&Market, Price),
        trader @ Trader { account, side, .. }: Trader,
    ) -> u64 {
        let Some(watch) = trader.sender.and_then(|agent| losses.get(account, agent)) else { return u64::MAX };
        let equity = accounts.equity(markets, account) - self.0.get(&account).unwrap_or(&0);
        let within_limit = match (
            watch.limit.max_loss.0.saturating_sub(watch.loss(equity)),
            trader.loss(market, price, 1),
        ) {
            (..=0, _) => 0,
            (_, ..=0) => u64::MAX,
            (left, each) => div_up(left, each).try_into().unwrap_or(u64::MAX),
        };
        let is_near = reaches(side, market.limit(side, watch.limit.max_slippage_bps.into()), price);
        within_limit.max(if is_near { closable(trader.lots, side) } else { 0 })
    }

    pub fn note_fill(
        &mut self,
        losses: &Losses,
        (market, price): (&Market, Price),
        trader: Trader,
        lots: u64,
    ) {
        if losses.is_watched(trader.account) {
            *self.0.entry(trader.account).or_default() += trader.loss(market, price, lots);
        }
    }
}
