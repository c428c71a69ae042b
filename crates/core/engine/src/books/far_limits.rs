//! Orders that cannot rest, and whose limit is further off than their margin pays for.

use tidewater_types::fixes::OrderFix;
use tidewater_types::{Order, Price, TimeInForce};

use super::Trading;
use super::matching::Taker;
use super::order::Resting;
use crate::limits::MAX_LOOKS_BEYOND;
use crate::markets::reaches;

impl Trading<'_> {
    /// Whether an order that cannot fill within the taker's limit would have to trade beyond it, as far as it `asked`. A market
    /// order that only closes never has to, and nor has an immediate-or-cancel one that another market's stale price holds back.
    #[cold]
    pub(super) fn is_held_back(&self, order: &Order, taker: &Taker, asked: Price) -> bool {
        let may_stop_short = order.time_in_force == TimeInForce::Market
            || order.time_in_force == TimeInForce::ImmediateOrCancel
                && self.accounts.is_stale_limit(self.markets, order, taker.limit);
        if may_stop_short && taker.lots <= self.closable_by(order) || !self.block.has(OrderFix::LimitIsKept) {
            return false;
        }
        let (barred, mut looks) = (self.barred_owner(taker), 0);
        let may_trade =
            |it: &Resting| self.books.is_live(self.access, it) && !self.is_self_trade(taker, barred, it);
        // Replicas may keep a level's orders in different sequences, so one is read whole or not at all.
        (self.books.levels(order.market, order.side.opposite()))
            .skip_while(|&(price, _)| reaches(order.side, taker.limit, price))
            .take_while(|&(price, _)| reaches(order.side, asked, price))
            .any(|(_, level)| {
                looks += level.count;
                looks > MAX_LOOKS_BEYOND
                    || self.books.levels.orders_at(level).any(|slot| may_trade(&self.books.orders[slot]))
            })
    }
}
