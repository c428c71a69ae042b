//! The limits on subscriptions, shared so that no holder shuts out another, and no agent its owner.

use tidewater_types::occupancy::Occupancy;
use tidewater_types::query::QueryError;
use tidewater_types::{HolderId, SenderId};

use super::{Interest, SubscriptionId};
use crate::Map;
use crate::limits::{MAX_PUBLIC_SUBSCRIPTIONS, MAX_SUBSCRIPTIONS, MAX_SUBSCRIPTIONS_PER_HOLDER};

#[derive(Default)]
pub struct Quota {
    holders: Occupancy<HolderId, SubscriptionId>,
    /// Those of each holder's minted keys.
    agents: Map<HolderId, Occupancy<SenderId, SubscriptionId>>,
}

impl Quota {
    /// Whether there is room for another, and which must end to make it.
    pub fn room_for(
        &self,
        &Interest { asker, holder, .. }: &Interest,
    ) -> Result<Option<SubscriptionId>, QueryError> {
        let held = self.holders.count(holder);
        let most =
            if asker == SenderId::PUBLIC { MAX_PUBLIC_SUBSCRIPTIONS } else { MAX_SUBSCRIPTIONS_PER_HOLDER };
        let leaver = if held >= most as usize && !asker.reads_all() {
            self.agents.get(&holder).and_then(|agents| match asker.0 == holder.0 {
                true => agents.of_largest_above(0)?.last().copied(),
                false => agents.to_yield_to(agents.count(asker)),
            })
        } else if self.holders.total() >= MAX_SUBSCRIPTIONS {
            self.holders.to_yield_to(held)
        } else {
            return Ok(None);
        };
        leaver.map(Some).ok_or(QueryError::TooManySubscriptions)
    }

    pub fn insert(&mut self, id: SubscriptionId, &Interest { asker, holder, .. }: &Interest) {
        self.holders.insert(holder, id);
        if asker.0 != holder.0 {
            self.agents.entry(holder).or_default().insert(asker, id);
        }
    }

    pub fn remove(&mut self, id: SubscriptionId, &Interest { asker, holder, .. }: &Interest) {
        self.holders.remove(holder, id);
        if let Some(agents) = self.agents.get_mut(&holder) {
            agents.remove(asker, id);
        }
    }
}
