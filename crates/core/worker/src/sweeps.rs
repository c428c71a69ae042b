//! Guesses how many orders a cancel-all will remove, so that the leader can pace large ones like the heavy
//! cancels that they stand for.

use foldhash::HashMap;
use tidewater_types::batch::{Batch, LaneKind, Routed};
use tidewater_types::peer::Hoard;
use tidewater_types::{AccountId, Action, Entry, SenderId};

/// An order of a sweep counts as this many bytes of batch, where a cancel is 39. What pacing holds back for too
/// long is released all at once, so more would be no better.
const BYTES_PER_ORDER: u32 = 24;
/// Each market or account that narrows a cancel-all is taken to leave one part in this many.
const NARROWING: u32 = 16;

type Owner = (SenderId, Option<AccountId>);

#[derive(Default)]
pub struct Sweeps {
    /// The orders of each hoard, and those of them that no sweep has been charged for.
    hoards: HashMap<Owner, (u32, u32)>,
    entries: Vec<Routed>,
}

impl Sweeps {
    pub fn set_hoards(&mut self, hoards: &[Hoard]) {
        self.hoards = hoards.iter().map(|it| ((it.sender, it.account), (it.orders, it.orders))).collect();
    }

    /// Whether the entry is a cancel-all that may remove many orders.
    #[inline]
    pub fn is_large(&self, entry: &Entry) -> bool {
        self.scope(entry).is_some()
    }

    /// The bytes that the batch's sweeps add to its cost.
    pub fn charge(&mut self, batch: &Batch) -> u32 {
        if batch.lane.kind != LaneKind::HeavyCancels || self.hoards.is_empty() {
            return 0;
        }
        self.entries.clear();
        // An executor also stops at a malformed entry.
        let _ = Routed::decode_all(&batch.body, &mut self.entries);
        let mut orders = 0_u32;
        for Routed { entry, .. } in &self.entries {
            let Some((owner, parts)) = self.scope(entry) else { continue };
            let (all, left) = self.hoards.get_mut(&owner).expect("it was just found");
            let swept = (*all / parts).min(*left);
            (orders, *left) = (orders.saturating_add(swept), *left - swept);
        }
        orders.saturating_mul(BYTES_PER_ORDER)
    }

    /// The hoard that a cancel-all draws on, and into how many parts its narrowing divides that.
    #[inline]
    fn scope(&self, entry: &Entry) -> Option<(Owner, u32)> {
        let Action::CancelAll { account, market, .. } = entry.action else { return None };
        let owner = [account, None].map(|account| (entry.sender, account));
        let owner = owner.into_iter().find(|owner| self.hoards.contains_key(owner))?;
        Some((owner, NARROWING.pow(u32::from(market.is_some()) + u32::from(owner.1 != account))))
    }
}
