//! The ways onto and off the books.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::{AccountId, Key, MarketId, Price, SenderId, Side, Size};

use crate::table::Row;
use crate::{Engine, Resting, Scope};

#[derive(Default)]
pub struct Books {
    /// By the rank of the price, and then by priority.
    queues: BTreeMap<(MarketId, Side, u32, u64), OrderRef>,
    levels: BTreeMap<(MarketId, Side, Price), i64>,
    changed: BTreeSet<(MarketId, Side, Price)>,
    by_account: BTreeMap<AccountId, BTreeSet<(SenderId, MarketId, Key)>>,
    by_sender: BTreeMap<SenderId, BTreeSet<(AccountId, MarketId, Key)>>,
}

/// Turns a price into a number that is least for the best price of its side, and back.
fn rank(side: Side, price: u32) -> u32 {
    if side == Side::Buy { !price } else { price }
}

fn seat(order: &Resting) -> (MarketId, Side, u32, u64) {
    (order.market, order.side, rank(order.side, order.price.0), order.priority)
}

impl Books {
    /// From the best price outwards.
    pub fn orders(&self, market: MarketId, side: Side) -> impl Iterator<Item = (Price, OrderRef)> {
        let queue = self.queues.range((market, side, 0, 0)..=(market, side, u32::MAX, u64::MAX));
        queue.map(move |(&(_, _, ranked, _), &name)| (Price(rank(side, ranked)), name))
    }

    pub fn best(&self, market: MarketId, side: Side) -> Option<Price> {
        self.orders(market, side).next().map(|(price, _)| price)
    }

    /// The greater of the account's count of orders and the sender's.
    pub fn open_orders(&self, account: AccountId, sender: SenderId) -> usize {
        let sent = self.by_sender.get(&sender).map_or(0, BTreeSet::len);
        self.by_account.get(&account).map_or(0, BTreeSet::len).max(sent)
    }

    /// By account, sender, market and key.
    fn in_scope(&self, scope: Scope) -> Vec<(MarketId, OrderRef)> {
        let (low, high) = (Key::default(), Key([u8::MAX; 16]));
        let Some(sender) = scope.sender else {
            let orders =
                scope.account.and_then(|account| self.by_account.get(&account)).into_iter().flatten();
            return orders.map(|&(sender, market, key)| (market, OrderRef { sender, key })).collect();
        };
        let from = (scope.account.unwrap_or(AccountId(0)), MarketId(0), low);
        let to = (scope.account.unwrap_or(AccountId(u32::MAX)), MarketId(u16::MAX), high);
        let orders = self.by_sender.get(&sender).into_iter().flat_map(|orders| orders.range(from..=to));
        orders.map(|&(_, market, key)| (market, OrderRef { sender, key })).collect()
    }

    /// A record for each level that was touched since the last call.
    pub fn take_changes(&mut self) -> impl Iterator<Item = Record> {
        mem::take(&mut self.changed).into_iter().map(|level @ (market, side, price)| {
            let size = self.levels[&level] as u64;
            if size == 0 {
                self.levels.remove(&level);
            }
            Record::Level { market, side, price, size }
        })
    }
}

impl Engine {
    pub(crate) fn rest(&mut self, order: Resting) {
        let Resting { account, sender, market, key, .. } = order;
        self.books.queues.insert(seat(&order), order.id());
        self.books.by_account.entry(account).or_default().insert((sender, market, key));
        self.books.by_sender.entry(sender).or_default().insert((account, market, key));
        self.state.orders.put(order);
        self.expose(&order, order.remaining.0.into());
    }

    /// `None` if the order was not on the books, or only held.
    pub(crate) fn unrest(&mut self, name: OrderRef) -> Option<Resting> {
        let order @ Resting { account, sender, market, key, .. } = self.state.orders.take(name)?;
        self.books.queues.remove(&seat(&order));
        self.books.by_account.entry(account).or_default().remove(&(sender, market, key));
        self.books.by_sender.entry(sender).or_default().remove(&(account, market, key));
        self.expose(&order, -i64::from(order.remaining.0));
        (!self.release(order.priority)).then_some(order)
    }

    /// Takes a filled part off an order.
    pub(super) fn reduce(&mut self, order: &Resting, by: Size) {
        if by == order.remaining {
            self.unrest(order.id());
        } else {
            self.state.orders.update(order.id(), |order| order.remaining.0 -= by.0);
            self.expose(order, -i64::from(by.0));
        }
    }

    /// As [`unrest`](Self::unrest), and records why.
    pub(crate) fn remove(&mut self, order: OrderRef, cause: Removal) -> bool {
        let Some(Resting { account, market, remaining: size, .. }) = self.unrest(order) else { return false };
        self.record(&Record::Removed { order, account, market, size, cause });
        true
    }

    /// Removes the first `most` orders in `scope` that are `chosen`, and returns how many had been answered.
    pub(super) fn sweep_some(
        &mut self,
        scope: Scope,
        chosen: impl Fn(MarketId, Key) -> bool,
        most: usize,
        cause: Removal,
    ) -> usize {
        let orders = self.books.in_scope(scope).into_iter().filter(|&(market, order)| {
            scope.market.is_none_or(|only| only == market) && chosen(market, order.key)
        });
        orders.take(most).filter(|&(_, order)| self.remove(order, cause)).count()
    }

    pub(super) fn sweep(&mut self, scope: Scope, cause: Removal) -> usize {
        self.sweep_some(scope, |_, _| true, usize::MAX, cause)
    }

    fn expose(&mut self, order: &Resting, lots: i64) {
        let level = (order.market, order.side, order.price);
        *self.books.levels.entry(level).or_default() += lots;
        self.books.changed.insert(level);
        let mut position = self.position(order.account, order.market);
        position.open_lots[order.side as usize] += lots;
        self.state.positions.put(position);
    }
}
