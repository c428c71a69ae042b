//! A limited set of places, such as connections or subscriptions, shared so that no holder shuts out another, and no
//! minted key its owner.

use tidewater_policy::occupancy::Occupancy;
use tidewater_types::venue::Identity;
use tidewater_types::{HolderId, SenderId};

use crate::Map;

pub struct Places<P> {
    pub holders: Occupancy<HolderId, P>,
    /// Those of each holder's minted keys.
    minted: Map<HolderId, Occupancy<SenderId, P>>,
}

impl<P> Default for Places<P> {
    fn default() -> Self {
        Self { holders: Occupancy::default(), minted: Map::default() }
    }
}

impl<P: Copy + Ord> Places<P> {
    pub fn insert(&mut self, Identity { sender, holder }: Identity, place: P) {
        self.holders.insert(holder, place);
        if sender.0 != holder.0 {
            self.minted.entry(holder).or_default().insert(sender, place);
        }
    }

    pub fn remove(&mut self, Identity { sender, holder }: Identity, place: P) {
        self.holders.remove(holder, place);
        if let Some(minted) = self.minted.get_mut(&holder) {
            minted.remove(sender, place);
        }
    }

    /// Those of a holder's own key, or else of all its minted keys.
    pub fn of_party(&self, Identity { sender, holder }: Identity) -> usize {
        let minted = self.minted.get(&holder).map_or(0, Occupancy::total);
        if sender.0 == holder.0 { self.holders.count(holder) - minted } else { minted }
    }

    /// The place that a holder which has all it may gives up for one of its senders.
    pub fn to_yield_within(&self, Identity { sender, holder }: Identity) -> Option<P> {
        let minted = self.minted.get(&holder)?;
        match sender.0 == holder.0 {
            true => minted.of_largest_above(0)?.last().copied(),
            false => minted.to_yield_to(minted.count(sender)),
        }
    }

    /// The place that `holder` gives up to others: its `newest`, unless a minted key has one.
    pub fn to_give_up(&self, holder: HolderId, newest: P) -> P {
        self.to_yield_within(Identity { sender: SenderId(holder.0), holder }).unwrap_or(newest)
    }
}
