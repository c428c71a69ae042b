//! Stops: orders that wait off the book until the mark reaches their trigger. They hold no margin.
//!
//! | file | job |
//! |---|---|
//! | here | The table, and its indexes by account, sender and [`Stage`] |
//! | `terms` | The checks on a new one |
//! | `ending` | Cancels and sweeps, and what queries show |
//! | `links` | Entries and pairs, and what a fill does to its position's stops |
//! | `firing` | From a passed trigger to an order |
//! | `fired` | The triggers of those that now rest |

mod ending;
mod fired;
mod firing;
mod links;
mod terms;

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::block::OrderRef;
use tidewater_types::stops::Trigger;
use tidewater_types::{AccountId, HolderId, Key, MarketId, Order, Price, SenderId, Size, UnixMillis};

use self::links::Links;
use super::Books;
use crate::store::{Keyed, Row, Slot, Table, Visit, Whole};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Waiting {
    pub name: OrderRef,
    /// Its sender's.
    pub holder: HolderId,
    pub order: Order,
    pub trigger: Trigger,
    pub stage: Stage,
    /// Says which came to its stage first.
    number: u64,
    pub(super) filled: Size,
    /// Its firings in a row that have left some of it unfilled.
    misses: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    AwaitsEntry,
    /// It waits for the mark.
    Armed,
    /// The mark has reached it, and it waits for its holder's turn.
    Due {
        round: u64,
    },
    Paused {
        until: UnixMillis,
    },
}

impl Waiting {
    pub fn new(name: OrderRef, holder: HolderId, order: Order, trigger: Trigger, stage: Stage) -> Self {
        Self { name, holder, order, trigger, stage, number: 0, filled: Size(0), misses: 0 }
    }

    pub fn position(&self) -> (AccountId, MarketId) {
        (self.order.account, self.order.market)
    }

    fn has_fired(&self) -> bool {
        self.misses > 0
    }

    fn awaits_rise(&self) -> bool {
        self.trigger.awaits_rise(self.order.side)
    }

    fn is_reached_by(&self, mark: Price) -> bool {
        rank(self.awaits_rise(), self.trigger.price) <= rank(self.awaits_rise(), mark)
    }
}

impl Keyed for Waiting {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.name
    }
}

impl Row for Waiting {}

/// A mark that moves this way reaches the least first.
fn rank(rises: bool, price: Price) -> u64 {
    u64::from(if rises { price.0 } else { !price.0 })
}

/// By a trigger's rank, a round or a time, and then by number.
type Line = BTreeMap<(u64, u64), Slot>;

#[derive(Default)]
pub struct Stops {
    // State, by holder.
    table: Table<Waiting>,
    /// Rules 4 have none.
    fired: Table<fired::FiredStop>,

    // State, of the whole venue.
    last_number: u64,

    // Derived, by holder, sender and account.
    by_account: HashMap<AccountId, BTreeMap<(MarketId, OrderRef), Slot>>,
    by_sender: HashMap<SenderId, BTreeMap<(AccountId, MarketId, Key), Slot>>,
    counts: HashMap<HolderId, Counts>,
    links: Links,

    // Derived, by market: those that await a fall, and a rise.
    armed: Vec<[Line; 2]>,

    // Derived, of the whole venue.
    due: Line,
    paused: Line,
    /// The armed ones that have fired before, as rules 4 leave them.
    rearmed: BTreeMap<u64, Slot>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Counts {
    all: u32,
    due: u32,
}

/// Keeps no value that is the default.
fn change<K: Hash + Eq, V: Default + PartialEq>(
    map: &mut HashMap<K, V>,
    key: K,
    change: impl FnOnce(&mut V),
) {
    let mut entry = match map.entry(key) {
        Entry::Occupied(entry) => entry,
        Entry::Vacant(entry) => entry.insert_entry(V::default()),
    };
    change(entry.get_mut());
    if *entry.get() == V::default() {
        entry.remove();
    }
}

impl Stops {
    pub(super) fn sections(&mut self, visit: &mut Visit) {
        visit("fired_stops", &mut self.fired);
        visit("stops", &mut self.table);
        visit("stop_number", &mut Whole(&mut self.last_number));
    }

    #[inline(always)]
    pub fn any(&self) -> bool {
        self.table.len() > 0
    }

    pub fn get(&self, name: OrderRef) -> Option<&Waiting> {
        self.table.by_id(name)
    }

    /// By market and name. `None` is every market.
    fn on(&self, account: AccountId, market: Option<MarketId>) -> impl Iterator<Item = Slot> {
        let first = (market.unwrap_or_default(), OrderRef { sender: SenderId(0), key: Key::default() });
        let later = self.by_account.get(&account).into_iter().flat_map(move |all| all.range(first..));
        later.take_while(move |((its, _), _)| market.is_none_or(|it| it == *its)).map(|(_, &slot)| slot)
    }

    fn counts(&self, holder: HolderId) -> Counts {
        self.counts.get(&holder).copied().unwrap_or_default()
    }

    /// Puts a row in the line of its stage, or with no `slot` takes it out.
    fn line_up(&mut self, stop: &Waiting, slot: Option<Slot>) {
        let (line, place) = match stop.stage {
            Stage::AwaitsEntry => return,
            Stage::Armed => {
                if stop.has_fired() {
                    self.rearmed.remove(&stop.number);
                    self.rearmed.extend(slot.map(|slot| (stop.number, slot)));
                }
                let (market, rises) = (usize::from(stop.order.market.0), stop.awaits_rise());
                self.armed.resize_with(self.armed.len().max(market + 1), Default::default);
                (&mut self.armed[market][usize::from(rises)], rank(rises, stop.trigger.price))
            }
            Stage::Due { round } => {
                change(&mut self.counts, stop.holder, |it| {
                    it.due = if slot.is_some() { it.due + 1 } else { it.due - 1 }
                });
                (&mut self.due, round)
            }
            Stage::Paused { until } => (&mut self.paused, until),
        };
        match slot {
            Some(slot) => line.insert((place, stop.number), slot),
            None => line.remove(&(place, stop.number)),
        };
    }

    fn set_stage(&mut self, slot: Slot, stage: Stage) {
        self.line_up(&{ self.table[slot] }, None);
        self.last_number += 1;
        self.table.update(slot, |stop| (stop.stage, stop.number) = (stage, self.last_number));
        self.line_up(&{ self.table[slot] }, Some(slot));
    }

    fn remove(&mut self, slot: Slot) -> Waiting {
        let stop @ Waiting { name, order: Order { account, market, .. }, .. } = self.table.remove(slot);
        self.line_up(&stop, None);
        change(&mut self.by_account, account, |all| _ = all.remove(&(market, name)));
        change(&mut self.by_sender, name.sender, |all| _ = all.remove(&(account, market, name.key)));
        change(&mut self.counts, stop.holder, |it| it.all -= 1);
        stop.linked().for_each(|other| self.links.unwatch(other));
        self.links.note_end(name);
        stop
    }
}

impl Books {
    #[inline(always)]
    pub fn stops(&self) -> &Stops {
        &self.stops
    }

    /// One that has not expired.
    pub fn has_stop(&self, account: AccountId, market: MarketId, now: UnixMillis) -> bool {
        self.stops
            .on(account, Some(market))
            .any(|slot| !self.expiries.has_passed(self.stops.table[slot].name, now))
    }

    fn insert_stop(&mut self, stop: Waiting) {
        self.stops.last_number += 1;
        let slot = self.stops.table.insert(Waiting { number: self.stops.last_number, ..stop });
        self.index_stop(slot);
    }

    fn index_stop(&mut self, slot: Slot) {
        let stops = &mut self.stops;
        let stop @ Waiting { name, order: Order { account, market, .. }, .. } = stops.table[slot];
        stops.line_up(&stop, Some(slot));
        stops.by_account.entry(account).or_default().insert((market, name), slot);
        stops.by_sender.entry(name.sender).or_default().insert((account, market, name.key), slot);
        stops.counts.entry(stop.holder).or_default().all += 1;
        stop.linked().for_each(|other| self.watch(other, stop.position()));
    }

    /// Call it once the orders are back on the books.
    pub(super) fn derive_stops(&mut self) {
        let table = &self.stops.table;
        let slots = Vec::from_iter(table.sorted().filter_map(|stop| table.find(stop.name)));
        slots.into_iter().for_each(|slot| self.index_stop(slot));
        let fired = Vec::from_iter(self.stops.fired.sorted().map(|it| it.name));
        fired.into_iter().for_each(|name| _ = self.mark_noted(name));
    }
}
