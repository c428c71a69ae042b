//! The places in the queue that good-till-cancelled replacements keep while they wait for a seal.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::OrderRef;
use tidewater_types::{Entry, Order, Size, TimeInForce};

use crate::Engine;
use crate::open_block::Claim;
use crate::placement::name_of;
use crate::store::{Keyed, Row};
use crate::ticks::Priority;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct KeptPlace {
    order: OrderRef,
    /// It rests with this. It also takes its turn by it, if its claim has the same.
    pub priority: Priority,
}

impl Keyed for KeptPlace {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.order
    }
}

impl Row for KeptPlace {}

pub fn may_rest(order: &Order) -> bool {
    matches!(order.time_in_force, TimeInForce::GoodTillCancelled | TimeInForce::PostOnly)
}

impl Engine {
    /// Gives a replacement the place of an order that rested.
    #[inline(always)]
    pub(crate) fn keep_place(&mut self, entry: &Entry, order: &Order, claim: &mut Claim, priority: Priority) {
        claim.priority = priority;
        if order.time_in_force != TimeInForce::PostOnly {
            self.kept_places.insert(KeptPlace { order: name_of(entry), priority });
        }
    }

    /// Gives a replacement the place of the queued order `old`, if it is only smaller.
    ///
    /// It takes at the time of its own arrival, unless its chain goes back to an order that rested. An order that is bound
    /// to fail could otherwise hold a turn to take, ahead of cancels that came later.
    pub(crate) fn keep_queued_place(
        &mut self,
        entry: &Entry,
        order: &Order,
        claim: &mut Claim,
        old: OrderRef,
    ) {
        let Some((before, queued)) = self.block.queued_order(old) else { return };
        let filled = self.notes.by_id(old).map_or(Size(0), |note| note.filled);
        let is_smaller = order.size.0.saturating_sub(claim.filled.0) < before.size.0.saturating_sub(filled.0);
        let terms = |it: &Order| (it.price, it.side, it.market, it.account, may_rest(it));
        if !is_smaller || !may_rest(order) || terms(order) != terms(&before) {
            return;
        }
        let kept = self.kept_places.by_id(old).map(|kept| kept.priority);
        let priority = kept.unwrap_or(queued.priority);
        if order.time_in_force == TimeInForce::PostOnly || kept == Some(queued.priority) {
            self.keep_place(entry, order, claim, priority);
        } else {
            self.kept_places.insert(KeptPlace { order: name_of(entry), priority });
        }
    }
}
