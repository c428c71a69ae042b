//! What became of orders after they ran, in a few bytes for each change.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::OrderRef;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::past::{OrderState, OrderStatus, PastOrder, Row};
use tidewater_types::{AccountId, Key, MarketId, Size, UnixMillis, codec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Placed;
use crate::amendments::{Chains, Removed};
use crate::endings::{Endings, PLACED};
use crate::lists::{EVERYWHERE, List, Lists, Spot, spot};
use crate::packed::{each_row, group_of};

/// Changes are filed by when their order's key was made, in periods of 16 s.
const PERIOD_BITS: u32 = 14;
/// Most orders end within this many. The few changes after that are kept apart, so that old files stay as they are.
const SOON_PERIODS: u32 = 4;
/// A slot's list is read this many rows at a time.
const SLOT_ROWS: usize = 32;

/// A block's time, in a form that never falls.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    pub set_backs: u16,
    pub time: UnixMillis,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Filled(Size),
    Ended(OrderStatus),
    Reduced(Size),
    /// This much of its size was done with when it began to rest. An amendment of it inherits that.
    Began(Size),
    /// A stop fired: what it filled, what it left unfilled, and its status then.
    Fired((Size, Size, OrderStatus)),
}

/// An order's short name, and its change.
pub type Noted = (u64, Moment, Change);
pub const NAME_BYTES: usize = 8;

impl Change {
    /// What an amendment of this order will need to know. For most orders that is nothing.
    pub fn on_entry(
        &Placed { order: PastOrder { order, filled, status, .. }, resting, .. }: &Placed,
    ) -> Option<Self> {
        // A reduce-only order may also have been cut, so its resting size does not show what it inherited.
        let done = if order.reduce_only { filled } else { Size(order.size.0 - resting.0) };
        (status == OrderStatus::Open && done.0 > 0).then_some(Self::Began(done))
    }

    fn apply(self, moment: Moment, OrderState { order, unfilled, changed, .. }: &mut OrderState) {
        match self {
            // The last fill of an order that was cut is followed by a removal of nothing.
            _ if !order.status.is_live() => return,
            Self::Began(_) => return,
            Self::Fired((filled, left, status)) => {
                (order.filled.0, *unfilled, order.status) =
                    (order.filled.0.saturating_add(filled.0), left, status);
            }
            Self::Ended(status) => order.status = status,
            Self::Reduced(size) => unfilled.0 = unfilled.0.saturating_sub(size.0),
            Self::Filled(size) => {
                (order.filled.0, unfilled.0) =
                    (order.filled.0.saturating_add(size.0), unfilled.0.saturating_sub(size.0));
                if unfilled.0 == 0 {
                    order.status = OrderStatus::Filled;
                }
            }
        }
        *changed = moment.time;
    }
}

pub fn period(key: Key) -> u32 {
    (key.created() >> PERIOD_BITS) as u32
}

/// Tells apart one group's orders of one period.
fn short_name(order: OrderRef) -> u64 {
    xxh3_64_with_seed(&order.key.0, order.sender.0.into())
}

/// The list of the slot that a mass quote put this order in. Slots that share one cost a longer read, and no more.
fn slot_list(account: AccountId, order: OrderRef, market: MarketId) -> Option<List> {
    let slot = QuoteSlot::of(order.key)?;
    Some(List::SlotChanges(
        account,
        xxh3_64(&codec::encode(&(order.sender, market, slot.side, slot.number))) as u32,
    ))
}

#[inline]
pub fn note(
    lists: &mut Lists,
    account: AccountId,
    (spot, moment): (Spot, Moment),
    (order, market): (OrderRef, MarketId),
    change: Change,
) {
    let (row, period): (Noted, _) = ((short_name(order), moment, change), period(order.key));
    match slot_list(account, order, market) {
        Some(list) => lists.push(list, spot, &(spot, row)),
        None if period.abs_diff((moment.time >> PERIOD_BITS) as u32) > SOON_PERIODS => {
            lists.push(List::LateChanges(account, period), spot, &row)
        }
        None => pack(lists, List::GroupChanges(group_of(account).0, period), spot, row),
    }
}

/// For a span's [endings](crate::endings).
pub fn note_placed(lists: &mut Lists, account: AccountId, (spot, moment): (Spot, Moment), order: OrderRef) {
    if QuoteSlot::of(order.key).is_none() {
        pack(
            lists,
            List::GroupChanges(group_of(account).0, period(order.key)),
            spot,
            (short_name(order), moment, PLACED),
        );
    }
}

#[inline]
fn pack(lists: &mut Lists, list: List, spot: Spot, row: Noted) {
    let (number, rest) = packed(row, NAME_BYTES);
    lists.push_packed(list, spot, number, rest);
}

/// A row's number, and what appends the rest. Most orders are simply cancelled, and keep only the time and some `bytes` of
/// their short name. The number's lowest bit says if more follows.
#[inline]
pub fn packed(
    (name, Moment { set_backs, time }, change): Noted,
    bytes: usize,
) -> (u64, impl FnOnce(&mut Vec<u8>)) {
    let has_more = set_backs > 0 || !matches!(change, Change::Ended(OrderStatus::Cancelled));
    let rest = move |row: &mut Vec<u8>| {
        row.extend_from_slice(&name.to_le_bytes()[..bytes]);
        if has_more {
            codec::append(row, &(set_backs, change));
        }
    };
    (time << 1 | u64::from(has_more), rest)
}

pub fn unpack(number: u64, row: &mut &[u8], bytes: usize) -> io::Result<Noted> {
    let mut name = [0; NAME_BYTES];
    row.read_exact(&mut name[..bytes])?;
    let (set_backs, change) =
        if number & 1 == 1 { <_>::deserialize(row)? } else { (0, Change::Ended(OrderStatus::Cancelled)) };
    Ok((u64::from_le_bytes(name), Moment { set_backs, time: number >> 1 }, change))
}

/// The whole rows are in order of name, and then of age.
type Period = (Vec<Noted>, Vec<Endings>);

/// Reads one account's changes, each period at most once.
pub struct Changes<'a> {
    lists: &'a Lists,
    account: AccountId,
    /// No order that is asked about ran before this.
    first: Spot,
    /// From a spot on.
    periods: BTreeMap<(AccountId, u32, Spot), Period>,
    chains: Chains,
}

impl<'a> Changes<'a> {
    pub fn new(lists: &'a Lists, account: AccountId, first: Spot) -> Self {
        Self { lists, account, first, periods: BTreeMap::new(), chains: Chains::default() }
    }

    /// The order, after all that has happened to it since it ran.
    pub fn state(&mut self, Row { cursor, time, item }: Row<Placed>) -> io::Result<Row<OrderState>> {
        let Placed { order: past @ PastOrder { name, order, filled, status }, resting, label, after, .. } =
            item;
        let mut state = OrderState {
            order: past,
            label,
            unfilled: Size(order.size.0 - filled.0),
            changed: time,
            after,
            inherited: Size(0),
        };
        match (status, item.amends()) {
            (OrderStatus::Open | OrderStatus::Waiting(_), _) => {
                state.unfilled = resting;
                if let Some(list) = slot_list(self.account, name, order.market) {
                    self.follow_slot(list, spot(cursor), &mut state)?;
                } else {
                    let ((whole, endings), name) =
                        (self.period(self.account, name.key, self.first)?, short_name(name));
                    let mut changes = of_order(whole, name).to_vec();
                    changes.extend(endings.iter().filter_map(|it| it.of(name, cursor.height.number())));
                    changes.sort_by_key(|&(_, moment, _)| moment);
                    changes.iter().for_each(|&(_, moment, change)| change.apply(moment, &mut state));
                }
            }
            (OrderStatus::Lapsed, Some(_)) => {
                let inherited = self.inherited_by(name)?;
                state.unfilled.0 = state.unfilled.0.saturating_sub(inherited);
                if state.unfilled.0 == 0 {
                    state.order.status = OrderStatus::Filled;
                }
            }
            _ => {}
        }
        Ok(Row { cursor, time, item: state })
    }

    /// How much of an amendment's size the orders before it had filled.
    pub fn inherited_by(&mut self, name: OrderRef) -> io::Result<u32> {
        let (mut total, steps) = self.chains.follow(self.lists, name)?;
        for (name, removed) in steps.into_iter().rev() {
            total = total.saturating_add(removed.map_or(Ok(0), |removed| self.filled_of(removed))?);
            self.chains.totals.insert(name, total);
        }
        Ok(total)
    }

    fn period(&mut self, account: AccountId, key: Key, first: Spot) -> io::Result<&Period> {
        let period = period(key);
        Ok(match self.periods.entry((account, period, first)) {
            Entry::Occupied(rows) => rows.into_mut(),
            Entry::Vacant(place) => {
                let mut rows: Vec<Noted> = Vec::new();
                self.lists.each_from(List::OrderChanges(account, period), first, |row| rows.push(row))?;
                let shared = List::GroupChanges(group_of(account).0, period);
                for chunk in self.lists.chunks(shared, first, EVERYWHERE.end) {
                    each_row(&chunk?, |number, row| {
                        unpack(number, row, NAME_BYTES).map(|row| rows.push(row))
                    })?;
                }
                self.lists.each_from(List::LateChanges(account, period), first, |row| rows.push(row))?;
                rows.sort_by_key(|&(name, moment, _)| (name, moment));
                let ends =
                    self.lists.chunks(List::GroupEndings(group_of(account).0, period), first, EVERYWHERE.end);
                place.insert((rows, ends.map(|chunk| Endings::decode(&chunk?)).collect::<io::Result<_>>()?))
            }
        })
    }

    /// A slot holds one order at a time, so this order's changes are the next in its list.
    fn follow_slot(&self, list: List, mut from: Spot, state: &mut OrderState) -> io::Result<()> {
        let name = short_name(state.order.name);
        while state.order.status == OrderStatus::Open {
            let rows: Vec<(Spot, Noted)> =
                self.lists.rows(list, &(from..EVERYWHERE.end), false, SLOT_ROWS)?;
            let Some(&((number, place), _)) = rows.last() else { break };
            from = (number, place + 1);
            let own = rows.into_iter().filter(|(_, (of, ..))| *of == name);
            own.for_each(|(_, (_, moment, change))| change.apply(moment, state));
        }
        Ok(())
    }

    /// What an order had filled or begun with, by the time that it was removed. A stop for the whole position can fill more
    /// than a size holds.
    fn filled_of(&mut self, Removed { name, account, market, spot }: Removed) -> io::Result<u32> {
        let size = |&(.., change): &Noted| match change {
            Change::Filled(size) | Change::Began(size) | Change::Fired((size, ..)) => size.0,
            Change::Ended(_) | Change::Reduced(_) => 0,
        };
        let Some(list) = slot_list(account, name, market) else {
            let (rows, _) = self.period(account, name.key, EVERYWHERE.start)?;
            return Ok(of_order(rows, short_name(name)).iter().map(size).fold(0, u32::saturating_add));
        };
        let (mut filled, mut until) = (0, spot);
        loop {
            let rows: Vec<(Spot, Noted)> =
                self.lists.rows(list, &(EVERYWHERE.start..until), true, SLOT_ROWS)?;
            let own: Vec<_> = rows.iter().filter(|(_, (of, ..))| *of == short_name(name)).collect();
            let Some(&&(oldest, _)) = own.last() else { return Ok(filled) };
            (filled, until) =
                (own.iter().map(|(_, row)| size(row)).fold(filled, u32::saturating_add), oldest);
        }
    }
}

fn of_order(rows: &[Noted], name: u64) -> &[Noted] {
    &rows[rows.partition_point(|row| row.0 < name)..rows.partition_point(|row| row.0 <= name)]
}
