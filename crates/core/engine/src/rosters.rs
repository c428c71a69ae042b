//! Each account's and each sender's stakes that may hold orders. Empty ones leave at the next sweep, so
//! that a cancel never touches these.
//!
//! They are unsorted arrays. A tree would find a market's stakes sooner, but on a large venue most orders
//! open a stake, and its two insertions would be a dozen cache misses that cannot be prefetched.

use std::mem;

use tidewater_types::{AccountId, MarketId, SenderId};

use crate::fences::Scope;
use crate::stakes::Stake;
use crate::store::{Pages, Slab, Slot, prefetch};

const BY_ACCOUNT: usize = 0;
const BY_SENDER: usize = 1;

#[derive(Clone, Copy)]
struct Member {
    stake: Slot,
    /// The sender in an account's roster, and the account in a sender's.
    other: u32,
    market: MarketId,
}

#[derive(Default)]
pub struct Rosters([Pages<Vec<Member>>; 2]);

impl Rosters {
    pub fn grow(&mut self, senders: usize, accounts: usize) {
        for (rosters, count) in self.0.iter_mut().zip([accounts, senders]) {
            (rosters.len()..count).for_each(|_| _ = rosters.push(Vec::new()));
        }
    }

    #[inline(never)]
    pub fn enrol(&mut self, stake: &mut Stake, slot: Slot) {
        let names = [stake.account.0, stake.sender.0];
        stake.is_enrolled = true;
        stake.places = [BY_ACCOUNT, BY_SENDER].map(|by| {
            let roster = &mut self.0[by][names[by]];
            roster.push(Member { stake: slot, other: names[1 - by], market: stake.market });
            roster.len() as u32 - 1
        });
    }

    pub fn strike(&mut self, stakes: &mut Slab<Stake>, slot: Slot) {
        if !mem::take(&mut stakes[slot].is_enrolled) {
            return;
        }
        let places = stakes[slot].places;
        for (by, name) in [stakes[slot].account.0, stakes[slot].sender.0].into_iter().enumerate() {
            let (roster, at) = (&mut self.0[by][name], places[by] as usize);
            roster.swap_remove(at);
            if let Some(moved) = roster.get(at) {
                stakes[moved.stake].places[by] = places[by];
            }
            if 4 * roster.len() < roster.capacity() {
                roster.shrink_to(2 * roster.len());
            }
        }
    }

    /// In no order. It reads the shorter roster, if the scope names two.
    pub fn in_scope(&self, Scope { sender, account, market }: Scope) -> Vec<Slot> {
        let names = [account.map(|account| account.0), sender.map(|sender| sender.0)];
        let named = [BY_ACCOUNT, BY_SENDER]
            .into_iter()
            .filter_map(|by| Some((&self.0[by][names[by]?], names[1 - by])));
        let (roster, other) = named.min_by_key(|(roster, _)| roster.len()).expect("a scope names one");
        let is_in = |member: &&Member| {
            market.is_none_or(|market| market == member.market)
                && other.is_none_or(|other| other == member.other)
        };
        roster.iter().filter(is_in).map(|member| member.stake).collect()
    }

    /// Starts loading both rosters, or if they are `on_their_way` then their ends.
    pub fn prefetch(&self, account: AccountId, sender: SenderId, on_their_way: bool) {
        for roster in self.0.iter().zip([account.0, sender.0]).filter_map(|(rosters, name)| rosters.get(name))
        {
            if on_their_way { prefetch(roster.as_ptr_range().end) } else { prefetch(roster) }
        }
    }
}
