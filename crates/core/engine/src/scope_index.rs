//! Each account's and each sender's order lists that may hold orders. Empty ones leave at the next sweep, so
//! that a cancel never touches these.
//!
//! They are unsorted arrays. A tree would find a market's order lists sooner, but on a large venue most orders
//! open an order list, and its two insertions would be a dozen cache misses that cannot be prefetched.

use std::mem;

use tidewater_types::{AccountId, MarketId, SenderId};

use crate::fences::Scope;
use crate::order_index::OrderList;
use crate::store::{Pages, Slab, Slot, prefetch};

const BY_ACCOUNT: usize = 0;
const BY_SENDER: usize = 1;

#[derive(Clone, Copy)]
struct Member {
    list: Slot,
    /// The sender in an account's entries, and the account in a sender's.
    other: u32,
    market: MarketId,
}

#[derive(Default)]
pub struct ScopeIndex([Pages<Vec<Member>>; 2]);

impl ScopeIndex {
    pub fn grow(&mut self, senders: usize, accounts: usize) {
        for (arrays, count) in self.0.iter_mut().zip([accounts, senders]) {
            (arrays.len()..count).for_each(|_| _ = arrays.push(Vec::new()));
        }
    }

    #[inline(never)]
    pub fn insert(&mut self, list: &mut OrderList, slot: Slot) {
        let names = [list.account.0, list.sender.0];
        list.is_in_scopes = true;
        list.places = [BY_ACCOUNT, BY_SENDER].map(|by| {
            let entries = &mut self.0[by][names[by]];
            entries.push(Member { list: slot, other: names[1 - by], market: list.market });
            entries.len() as u32 - 1
        });
    }

    pub fn remove(&mut self, lists: &mut Slab<OrderList>, slot: Slot) {
        if !mem::take(&mut lists[slot].is_in_scopes) {
            return;
        }
        let places = lists[slot].places;
        for (by, name) in [lists[slot].account.0, lists[slot].sender.0].into_iter().enumerate() {
            let (entries, at) = (&mut self.0[by][name], places[by] as usize);
            entries.swap_remove(at);
            if let Some(moved) = entries.get(at) {
                lists[moved.list].places[by] = places[by];
            }
            if 4 * entries.len() < entries.capacity() {
                entries.shrink_to(2 * entries.len());
            }
        }
    }

    /// In no order. It reads the shorter array, if the scope names two.
    pub fn in_scope(&self, Scope { sender, account, market }: Scope) -> Vec<Slot> {
        let names = [account.map(|account| account.0), sender.map(|sender| sender.0)];
        let named = [BY_ACCOUNT, BY_SENDER]
            .into_iter()
            .filter_map(|by| Some((&self.0[by][names[by]?], names[1 - by])));
        let (entries, other) = named.min_by_key(|(entries, _)| entries.len()).expect("a scope names one");
        let is_in = |member: &&Member| {
            market.is_none_or(|market| market == member.market)
                && other.is_none_or(|other| other == member.other)
        };
        entries.iter().filter(is_in).map(|member| member.list).collect()
    }

    /// Starts loading what [`remove`](Self::remove) touches, in steps 0 to 2.
    pub fn prefetch_removal(&self, lists: &Slab<OrderList>, slot: Slot, step: usize) {
        let OrderList { account, sender, places, is_in_scopes: true, .. } = lists[slot] else { return };
        for (by, name) in [account.0, sender.0].into_iter().enumerate() {
            let entries = &self.0[by][name];
            match step {
                0 => prefetch(entries),
                1 => {
                    [places[by] as usize, entries.len() - 1].into_iter().for_each(|at| prefetch(&entries[at]))
                }
                _ => lists.prefetch_row(entries[entries.len() - 1].list),
            }
        }
    }

    /// Starts loading both arrays, or if they are `on_their_way` then their ends.
    pub fn prefetch(&self, account: AccountId, sender: SenderId, on_their_way: bool) {
        for entries in self.0.iter().zip([account.0, sender.0]).filter_map(|(arrays, name)| arrays.get(name))
        {
            if on_their_way { prefetch(entries.as_ptr_range().end) } else { prefetch(entries) }
        }
    }
}
