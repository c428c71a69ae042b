//! A stop's entry and its pair, and what a fill does to the stops of its position.
//!
//! An order that a stop names is *watched*. One that rests is marked as noted, so its end is heard of and other orders'
//! cancels pay nothing. One that has yet to run is *awaited*, until its outcome or its key's deadline.

use std::collections::BTreeSet;
use std::mem;

use foldhash::{HashMap, HashSet};
use tidewater_types::block::{OrderRef, Party, Record, Removal};
use tidewater_types::{AccountId, Key, MarketId, SenderId, Side, Size};

use super::{Stage, Stops, Waiting};
use crate::books::{Books, Trading};
use crate::incoming::Incoming;
use crate::scope::Scope;
use crate::store::Slot;

type PositionId = (AccountId, MarketId);

#[derive(Default)]
pub struct Links {
    /// Each with the position of the stops that name it, and how often they do.
    watched: HashMap<OrderRef, (PositionId, u32)>,
    awaited: HashSet<OrderRef>,
    /// The same by key, and so by deadline.
    deadlines: BTreeSet<(Key, SenderId)>,

    // Empty between blocks.
    /// Those that may have ended.
    ended: Vec<OrderRef>,
    /// The fills of accounts that have stops, since [`Trading::follow_fills`].
    fills: Vec<(PositionId, Option<OrderRef>, Size, Side)>,
}

impl Links {
    fn stop_awaiting(&mut self, name: OrderRef) {
        if self.awaited.remove(&name) {
            self.deadlines.remove(&(name.key, name.sender));
        }
    }

    pub(super) fn unwatch(&mut self, name: OrderRef) {
        match self.watched.remove(&name) {
            Some((position, count @ 2..)) => _ = self.watched.insert(name, (position, count - 1)),
            _ => self.stop_awaiting(name),
        }
    }

    pub(super) fn note_end(&mut self, name: OrderRef) {
        if self.watched.contains_key(&name) {
            self.ended.push(name);
        }
    }
}

impl Waiting {
    pub(super) fn linked(&self) -> impl Iterator<Item = OrderRef> + use<> {
        let sender = self.name.sender;
        [self.trigger.entry, self.trigger.pair].into_iter().flatten().map(move |key| OrderRef { sender, key })
    }
}

impl Stops {
    #[inline(always)]
    pub fn awaits(&self, name: OrderRef) -> bool {
        !self.links.awaited.is_empty() && self.links.awaited.contains(&name)
    }

    /// The position whose stops name this order.
    #[inline]
    pub fn watching(&self, name: OrderRef) -> Option<PositionId> {
        self.links.watched.get(&name).map(|&(position, _)| position)
    }

    /// Call it when a noted order leaves the book.
    pub(in crate::books) fn note_end(&mut self, name: OrderRef) {
        self.links.note_end(name);
    }

    #[inline]
    pub(in crate::books) fn note_fill(&mut self, party: Party, market: MarketId, side: Side, size: Size) {
        if self.by_account.contains_key(&party.account) {
            self.links.fills.push(((party.account, market), party.order, size, side));
        }
    }

    /// Whether this entry, or an order that it replaces, has armed a stop on this side.
    pub fn has_armed(&self, entry: OrderRef, side: Side) -> bool {
        let mut stops = self.watchers(entry).into_iter().map(|slot| &self.table[slot]);
        stops.any(|it| {
            (it.trigger.entry, it.order.side) == (Some(entry.key), side) && it.stage != Stage::AwaitsEntry
        })
    }

    fn watchers(&self, name: OrderRef) -> Vec<Slot> {
        let near =
            self.watching(name).into_iter().flat_map(|(account, market)| self.on(account, Some(market)));
        near.filter(|&slot| self.table[slot].linked().any(|it| it == name)).collect()
    }
}

impl Books {
    pub(super) fn watch(&mut self, name: OrderRef, position: PositionId) {
        let (its, count) = self.stops.links.watched.entry(name).or_insert((position, 0));
        debug_assert_eq!(*its, position, "stops of two positions name one order");
        *count += 1;
        if !self.mark_noted(name) && self.stops.get(name).is_none() {
            self.stops.links.awaited.insert(name);
            self.stops.links.deadlines.insert((name.key, name.sender));
        }
    }

    /// Gives a stop another entry and pair.
    fn relink(&mut self, slot: Slot, change: impl FnOnce([Option<Key>; 2]) -> [Option<Key>; 2]) {
        let before = self.stops.table[slot];
        self.stops
            .table
            .update(slot, |Waiting { trigger: it, .. }| [it.entry, it.pair] = change([it.entry, it.pair]));
        self.stops.table[slot].linked().for_each(|name| self.watch(name, before.position()));
        before.linked().for_each(|name| self.stops.links.unwatch(name));
    }

    /// Stores a stop that has passed its checks. Each stop of a pair names the other, whichever came first.
    pub fn add_stop(&mut self, mut stop: Waiting) {
        let watchers = self.stops.watchers(stop.name).into_iter().map(|slot| &self.stops.table[slot]);
        let mut pairs =
            watchers.filter(|it| it.trigger.pair == Some(stop.name.key) && it.position() == stop.position());
        stop.trigger.pair = stop.trigger.pair.or(pairs.next().map(|it| it.name.key));
        self.insert_stop(stop);
        if let Some(slot) =
            stop.trigger.pair.and_then(|key| self.stops.table.find(OrderRef { key, ..stop.name }))
        {
            self.relink(slot, |[entry, _]| [entry, Some(stop.name.key)]);
        }
    }

    /// The stops that name `old` follow it to its replacement. Returns how many did.
    #[cold]
    pub fn pass_on_links(&mut self, old: OrderRef, new: &Incoming) -> usize {
        let position = (new.terms.account, new.terms.market);
        let is_near =
            [old, new.name].iter().all(|&name| self.stops.watching(name).is_none_or(|it| it == position));
        let watchers = if is_near { self.stops.watchers(old) } else { Vec::new() };
        let renamed = |key| if key == Some(old.key) { Some(new.name.key) } else { key };
        watchers.iter().for_each(|&slot| self.relink(slot, |keys| keys.map(renamed)));
        watchers.len()
    }

    /// An order that may be watched has run.
    #[cold]
    pub fn conclude_watched(&mut self, name: OrderRef) {
        if self.stops.watching(name).is_some() {
            self.stops.links.stop_awaiting(name);
            self.stops.links.ended.push(name);
            self.mark_noted(name);
        }
    }
}

impl Trading<'_> {
    /// Arms the stops whose entries have filled, cuts those whose pairs have, and removes those whose positions have closed.
    #[inline]
    pub(in crate::books) fn follow_fills(&mut self) {
        if self.books.stops.links.fills.is_empty() {
            return;
        }
        let mut fills = mem::take(&mut self.books.stops.links.fills);
        fills.sort_unstable();
        for fills in fills.chunk_by(|one, next| one.0 == next.0) {
            let (account, market) = fills[0].0;
            self.fire_overdue_in(Scope::of_account(account));
            for slot in Vec::from_iter(self.books.stops.on(account, Some(market))) {
                let Waiting { name, order, trigger, .. } = self.books.stops.table[slot];
                let filled = |key, except: Option<Side>| {
                    let order = Some(OrderRef { key, ..name });
                    let later = fills[fills.partition_point(|fill| fill.1 < order)..].iter();
                    later
                        .take_while(|fill| fill.1 == order)
                        .filter(|fill| Some(fill.3) != except)
                        .map(|fill| fill.2.0)
                        .sum()
                };
                let opened = trigger.entry.map_or(0, |key| filled(key, Some(order.side)));
                self.follow_position(slot, [opened, trigger.pair.map_or(0, |key| filled(key, None))]);
            }
        }
    }

    /// Arms the stops that came before this entry, which amends an order that has filled.
    pub(in crate::books) fn arm_stops_of(&mut self, &Incoming { name, terms, .. }: &Incoming) {
        for slot in self.books.stops.watchers(name) {
            let stop @ Waiting { order, trigger, stage, .. } = self.books.stops.table[slot];
            if (stage, trigger.entry) == (Stage::AwaitsEntry, Some(name.key))
                && (stop.position(), order.side.opposite()) == ((terms.account, terms.market), terms.side)
                && self.closable_by(&order) > 0
            {
                self.books.stops.set_stage(slot, Stage::Armed);
            }
        }
    }

    fn follow_position(&mut self, slot: Slot, [entry_filled, pair_filled]: [u32; 2]) {
        let Waiting { name, order, trigger, stage, .. } = self.books.stops.table[slot];
        let is_flat = order.reduce_only && self.closable_by(&order) == 0;
        let is_live = |entry| {
            self.books.stops.awaits(entry) || self.books.live_order_or_stop(self.access, entry).is_some()
        };
        let may_open_again = is_flat && trigger.entry.is_some_and(|key| is_live(OrderRef { key, ..name }));
        if pair_filled > 0 {
            // What is left of the position, and of the entry, keeps its protection.
            let is_used_up = !trigger.whole_position && pair_filled >= order.size.0;
            if !order.reduce_only || is_flat && !may_open_again || is_used_up {
                return self.remove_stop(name, Removal::PAIR);
            } else if !trigger.whole_position {
                self.books.stops.table.update(slot, |stop| stop.order.size.0 -= pair_filled);
                let (account, market, size) = (order.account, order.market, Size(pair_filled));
                self.block.record(&Record::Reduced { order: name, account, market, size });
            }
        }
        match (stage == Stage::AwaitsEntry, is_flat) {
            (true, false) if entry_filled > 0 => self.books.stops.set_stage(slot, Stage::Armed),
            (false, true) if may_open_again => self.books.stops.set_stage(slot, Stage::AwaitsEntry),
            (false, true) => self.remove_stop(name, Removal::ReduceOnly),
            _ => {}
        }
    }

    /// Ends a block: no stop then names an order that has gone, and none waits for such an entry.
    pub fn drop_ended_links(&mut self) {
        let links = &mut self.books.stops.links;
        let late = links.deadlines.iter().take_while(|(key, _)| key.deadline() < self.now);
        links.ended.extend(late.map(|&(key, sender)| OrderRef { sender, key }));
        for name in BTreeSet::from_iter(links.ended.iter().copied()) {
            if let Some(entry) = self.books.order_or_stop(name) {
                self.drop_links_to(name, |it| {
                    (it.trigger.entry, it.order.side) == (Some(name.key), entry.side)
                });
            }
        }
        // A stop that ends here may be another's entry or pair.
        while !self.books.stops.links.ended.is_empty() {
            let mut names = BTreeSet::from_iter(mem::take(&mut self.books.stops.links.ended));
            names.retain(|&name| {
                self.books.order_or_stop(name).map(|it| (it.account, it.market))
                    != self.books.stops.watching(name)
            });
            names.into_iter().for_each(|name| self.drop_links_to(name, |_| true));
        }
    }

    fn drop_links_to(&mut self, gone: OrderRef, is_dropped: impl Fn(&Waiting) -> bool) {
        for slot in self.books.stops.watchers(gone) {
            let stop @ Waiting { name, trigger, stage, .. } = self.books.stops.table[slot];
            if !is_dropped(&stop) {
                continue;
            }
            if stage == Stage::AwaitsEntry && trigger.entry == Some(gone.key) {
                self.remove_stop(name, Removal::ENTRY);
            } else {
                self.books.relink(slot, |keys| keys.map(|key| key.filter(|&key| key != gone.key)));
            }
        }
    }
}
