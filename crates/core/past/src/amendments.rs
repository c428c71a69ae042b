//! How much of an amendment's size the orders before it had filled. No record says, so it is added up along their chain.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::past::OrderStatus;
use tidewater_types::{AccountId, Key, MarketId, Rejection, SenderId};

use crate::Placed;
use crate::changes::period;
use crate::lists::{List, Lists, Spot};

/// No message waits for this many blocks.
const WAITING_BLOCKS: u64 = 16_384;

/// An order as it left the book. It may be of another account than its successor, and of that sender's agent.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Removed {
    pub name: OrderRef,
    pub account: AccountId,
    pub market: MarketId,
    pub spot: Spot,
}

/// An order's name, and the order that it amends. That one was removed, unless it was still queued.
type Link = (OrderRef, (OrderRef, Option<Removed>));

/// Orders whose successors have yet to run, by the successor's key and then their own.
#[derive(Default)]
pub struct Successions(BTreeMap<(Key, Key), Removed>);

impl Successions {
    pub fn ended(&mut self, old: Removed, status: OrderStatus) {
        if let OrderStatus::Removed(Removal::Replaced { by }) = status
            && QuoteSlot::of(by).is_none()
        {
            self.0.insert((by, old.name.key), old);
        }
    }

    /// Files the link, unless the order is complete or its resting size shows what it inherited.
    pub fn placed(&mut self, lists: &mut Lists, spot: Spot, placed: &Placed) {
        let (order, name, amends) = (placed.order, placed.order.name, placed.amends());
        let olds = amends.map_or((Key([0; 16]), Key([u8::MAX; 16])), |old| (old, old));
        let found = self.0.range((name.key, olds.0)..=(name.key, olds.1)).next().map(|(&keys, _)| keys);
        let removed = found.and_then(|keys| self.0.remove(&keys));
        let is_needed = match order.status {
            OrderStatus::Open => order.order.reduce_only,
            // An amendment cancels an order that is still queued, and inherits from that too.
            status => {
                matches!(status, OrderStatus::Lapsed | OrderStatus::Rejected(Rejection::CancelledFirst))
            }
        };
        if let Some(key) = amends.filter(|_| is_needed) {
            let link: Link = (name, (removed.map_or(OrderRef { key, ..name }, |old| old.name), removed));
            lists.push(list(name), spot, &link);
        }
    }

    /// Files them as they are after block `number`, a row each, since there may be very many. It first forgets those
    /// whose successors ran on no account, or in blocks that were lost.
    pub fn store(&mut self, lists: &mut Lists, number: u64) {
        self.0.retain(|_, old| number < old.spot.0 + WAITING_BLOCKS);
        let spot: Spot = (number, 0);
        self.0.iter().for_each(|row| lists.push(List::Successions, spot, &(spot, row)));
    }

    pub fn load(lists: &Lists, number: u64) -> io::Result<Self> {
        let rows: Vec<(Spot, _)> =
            lists.rows(List::Successions, &((number, 0)..(number + 1, 0)), false, usize::MAX)?;
        Ok(Self(rows.into_iter().map(|(_, row)| row).collect()))
    }
}

fn list(amendment: OrderRef) -> List {
    List::Amendments(amendment.sender, period(amendment.key))
}

/// An amendment, and the order that it removed.
type Step = (OrderRef, Option<Removed>);

/// Reads each list and follows each link at most once, however many orders of a chain are asked about.
#[derive(Default)]
pub struct Chains {
    read: BTreeSet<(SenderId, u32)>,
    links: BTreeMap<OrderRef, (OrderRef, Option<Removed>)>,
    /// What each amendment inherited, once that has been added up.
    pub totals: BTreeMap<OrderRef, u32>,
}

impl Chains {
    /// The total of the nearest amendment that has one, and the steps from `name` back to there.
    pub fn follow(&mut self, lists: &Lists, mut name: OrderRef) -> io::Result<(u32, Vec<Step>)> {
        let mut steps = Vec::new();
        loop {
            if self.read.insert((name.sender, period(name.key))) {
                lists.each(list(name), |(name, old): Link| _ = self.links.insert(name, old))?;
            }
            // Taking it also ends a circle, in which a sender may name its keys.
            let Some((old, removed)) = self.links.remove(&name) else {
                return Ok((self.totals.get(&name).copied().unwrap_or(0), steps));
            };
            steps.push((name, removed));
            name = old;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::SenderId;

    use super::*;
    use crate::Memory;

    #[test]
    fn any_number_of_waiting_successors_are_stored_and_read_back() {
        let (mut lists, mut waiting) = (Lists::new(Box::new(Memory::default())), Successions::default());
        for number in [7, 9] {
            for key in (0..20_000).map(|random| Key::new(number, random)) {
                let name = OrderRef { sender: SenderId(2), key };
                let old = Removed { name, account: AccountId(0), market: MarketId(0), spot: (number, 0) };
                waiting.ended(old, OrderStatus::Removed(Removal::Replaced { by: key }));
            }
            waiting.store(&mut lists, number);
            let batch = lists.take(&number);
            lists.write(batch, if number == 7 { 1..8 } else { 8..10 }, false).unwrap();
            assert!(Successions::load(&lists, number).unwrap().0.keys().eq(waiting.0.keys()));
        }
        assert_eq!(waiting.0.len(), 40_000);
    }
}
