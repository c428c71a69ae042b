//! Orders that cannot rest, and whose limit is further off than their margin pays for.

use tidewater_types::{Order, Price, TimeInForce};

use super::Trading;
use super::matching::Taker;
use super::order::Resting;
use crate::limits::MAX_LOOKS_BEYOND;
use crate::markets::reaches;

impl Trading<'_> {
    /// Whether an order that cannot fill within the taker's limit would have to trade beyond it, as far as it `asked`. A market
    /// order that only closes never has to, and nor has an immediate-or-cancel one whose pool is in a stale market.
    #[cold]
    pub(super) fn is_held_back(&self, order: &Order, taker: &Taker, asked: Price) -> bool {
        let position = &self.accounts.positions()[taker.position];
        let may_stop_short = order.time_in_force == TimeInForce::Market
            || order.time_in_force == TimeInForce::ImmediateOrCancel
                && self.accounts.holds_stale(self.markets, position.pool());
        if may_stop_short && taker.lots <= self.closable_by(order) {
            return false;
        }
        let (barred, mut looks) = (self.barred_owner(taker), 0);
        let may_trade =
            |it: &Resting| self.books.is_live(self.access, it) && !self.is_self_trade(taker, barred, it);
        // Of more orders than it may read, it can only tell that they have more lots than its own.
        let can_count = barred.is_none() && self.books.are_all_live(self.access);
        let mut others_lots = -i128::from(position.open_lots[order.side.opposite() as usize]);
        // Replicas may keep a level's orders in different sequences, so one is read whole or not at all.
        (self.books.levels(order.market, order.side.opposite()))
            .skip_while(|&(price, _)| reaches(order.side, taker.limit, price))
            .take_while(|&(price, _)| reaches(order.side, asked, price))
            .find_map(|(_, level)| {
                looks += level.count;
                others_lots += i128::from(level.lots);
                match looks <= MAX_LOOKS_BEYOND {
                    true => self
                        .books
                        .levels
                        .orders_at(level)
                        .any(|slot| may_trade(&self.books.orders[slot]))
                        .then_some(true),
                    false => Some(can_count && others_lots > 0),
                }
            })
            .unwrap_or(false)
    }
}
