//! The [cancel of a chain](tidewater_types::chain_cancel) of replaces. Each order that it removes gets a record of its own.

use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::chain_cancel::ChainCancel;
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::{Effect, Fate, Rejection, Size};

use super::cancels::cancelled;
use crate::Engine;
use crate::limits::in_range;

impl Engine {
    /// A plain cancel is told of the order that it names. That is `OrderGone` only if the whole chain had gone.
    pub(super) fn cancel_chains(
        &mut self,
        message: OrderRef,
        cancel: &ChainCancel,
    ) -> Result<Effect, Rejection> {
        in_range(cancel.names.len() <= MAX_CANCELS)?;
        for name in cancel.orders() {
            self.check_cancellable(message.key, name.key)?;
        }
        let (earlier, named) = cancel.parts();
        let (mut orders, mut resting, mut is_ambiguous) = (0, None, false);
        for &name in named {
            let order = self.books.order_or_stop(name);
            if self.cancel_named(message.sender, name) {
                (orders, resting) = (orders + 1, order);
            }
        }
        for &name in earlier {
            if self.cancel_named(message.sender, name) {
                orders += 1;
            } else if name.sender == message.sender && !self.has_sent_order(name.sender, name.key) {
                // A replace names its order by a key alone, so an owner's chain may begin with an agent's order.
                match self.cancel_absent(message, name.key, Removal::Cancelled) {
                    Ok(order) => orders += u32::from(order.is_some()),
                    Err(why) => is_ambiguous |= why == Rejection::Ambiguous,
                }
            }
        }
        match (cancel.plain(), resting) {
            // At most one order of a chain rests.
            (Some(_), Some(order)) => Ok(cancelled(&order)),
            (plain, _) if is_ambiguous && (plain.is_none() || orders == 0) => Err(Rejection::Ambiguous),
            (Some(name), None) if orders > 0 || self.may_yet_run(name) => {
                Ok(Effect::Cancelled { market: None, size: Size(0) })
            }
            (Some(_), None) => Err(Rejection::OrderGone),
            (None, _) => Ok(Effect::Swept { orders }),
        }
    }

    fn may_yet_run(&self, name: OrderRef) -> bool {
        matches!(self.fate(name.sender, name.key), Fate::Unseen | Fate::Committed { .. })
    }
}
