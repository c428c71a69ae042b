//! Mass quotes. One message sets every slot of a ladder, so no quote depends on an earlier message having run.

use std::collections::BTreeMap;

use tidewater_types::action::SelfTrade;
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::orders::{Ladder, QuoteSlot, Quoted};
use tidewater_types::{Effect, Entry, Order, Rejection, Size, TimeInForce};

use crate::Engine;
use crate::fences::Scope;
use crate::open_block::Claim;
use crate::operate::in_range;
use crate::order::{Resting, order_id};
use crate::prefetch::Guesses;
use crate::store::{Keyed, NONE, Slot};

impl Engine {
    /// A message that may not place its quotes still pulls the old ones.
    pub(crate) fn quote(
        &mut self,
        entry: &Entry,
        claim: Claim,
        ladder: &Ladder,
    ) -> Result<Effect, Rejection> {
        let (&Entry { sender, key, .. }, &Ladder { account, market, .. }) = (entry, ladder);
        in_range(!ladder.is_too_long())?;
        let list = self.authorise(sender, account, market, NONE)?;
        if self.ladders.stops(sender, account, market, key) {
            return Err(Rejection::Superseded);
        }
        self.ladders.raise(Scope { sender: Some(sender), account: Some(account), market: Some(market) }, key);
        let mut wanted: BTreeMap<_, _> =
            ladder.quotes().map(|(slot, price, size)| (slot, (price, size))).collect();
        let verdict = match ladder.cancels_only {
            true => Err(Rejection::CancelsOnly),
            false => self.check_uncancelled(
                entry,
                claim.committed,
                (account, market),
                self.keys.is_cancelled(claim.ticket),
            ),
        };
        let verdict =
            verdict.and_then(|()| if wanted.is_empty() { Ok(()) } else { self.check_unprotected(sender) });
        if verdict.is_err() {
            wanted.clear();
        }

        // All the old go first, so that none crosses the new or holds their margin.
        let (mut resting, mut places) = ([0; 2], BTreeMap::new());
        let key_of = QuoteSlot::keys(key);
        wanted.keys().for_each(|&slot| self.orders.prefetch_insertion(order_id(sender, key_of(slot))));
        let olds = self.quotes_of(list);
        olds.values().for_each(|old| self.orders.prefetch_index(self.orders.hash(old.id())));
        for (slot, old) in olds {
            match wanted.get(&slot) {
                None => _ = self.remove(old.id(), Removal::Cancelled),
                Some(&quote) if quote == (old.price, old.remaining) => {
                    wanted.remove(&slot);
                    resting[slot.side as usize] |= 1 << slot.number;
                }
                Some(&(price, size)) => {
                    places
                        .extend((price == old.price && size < old.remaining).then_some((slot, old.priority)));
                    self.remove(old.id(), Removal::Replaced { by: key_of(slot) });
                }
            }
        }
        for (slot, (price, size)) in wanted {
            let (name, side) = (OrderRef { sender, key: key_of(slot) }, slot.side);
            let (time_in_force, self_trade) = (TimeInForce::PostOnly, SelfTrade::default());
            let order =
                Order { account, market, side, time_in_force, reduce_only: false, self_trade, price, size };
            let priority = places.remove(&slot).unwrap_or_else(|| self.totals.ticks.rejoin(claim.priority));
            // A sender could search for two keys that give one name.
            let rejection = match self.orders.find(order_id(sender, name.key)) {
                Some(_) => Some(Rejection::AlreadyExists),
                None => self.place(name, &order, Guesses { list, level: NONE }, priority, Size(0)).err(),
            };
            resting[side as usize] |= u32::from(rejection.is_none()) << slot.number;
            self.block.record(&Record::Quoted(Quoted { name, order, rejection }));
        }
        let [bids, asks] = resting;
        verdict.map(|()| Effect::Quoted { bids, asks })
    }

    /// Their keys are the least, so they come first in their order list. The dead are cleared, or each mass quote would
    /// pass them again.
    fn quotes_of(&mut self, list: Slot) -> BTreeMap<QuoteSlot, Resting> {
        let (mut quotes, mut dead) = (BTreeMap::new(), Vec::new());
        for row in self.rows_of(list) {
            let order = self.orders[row];
            match QuoteSlot::of(order.key) {
                None => break,
                Some(_) if order.is_tombstone() => {}
                Some(_) if self.sweeps.is_dead(&order) => dead.push(row),
                Some(slot) => _ = quotes.insert(slot, order),
            }
        }
        if !dead.is_empty() {
            self.remove_dead(&dead);
        }
        quotes
    }
}
