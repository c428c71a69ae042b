//! Where copies wait while the link to another replica's worker is full.
//!
//! Nothing can pass what is in a socket, and nothing there can be refused any more. Here quiet holders' cancels pass a flood, and a
//! copy that waits too long is refused as any other that was never sent.

use std::collections::{BTreeMap, VecDeque};

use tidewater_policy::failover::is_cancel;
use tidewater_types::{HolderId, Micros};

use crate::pending::{Copy, Pending, Ticket};

/// Cancels of so much cost pass for each holder in each such time.
const QUIET_COST: u32 = 32;
const QUIET_US: Micros = 100_000;
/// About what a copy takes on the link, and each of its parts.
const COPY_BYTES: u64 = 60;
const PART_BYTES: u64 = 20;

#[derive(Default)]
pub struct WaitingRoom {
    /// Oldest first. Some may have been answered since.
    waiting: VecDeque<Ticket>,
    passed: BTreeMap<HolderId, u32>,
    passed_until_us: Micros,
}

impl WaitingRoom {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn clear(&mut self) {
        self.waiting.clear();
    }

    /// Takes in the new copies, and returns those to send on a link that has this much room.
    pub fn exchange(
        &mut self,
        now_us: Micros,
        mut room_bytes: u64,
        new: impl Iterator<Item = Ticket>,
        most: usize,
        pending: &mut Pending,
    ) -> Vec<Ticket> {
        let bytes = |copy: &Copy| COPY_BYTES + PART_BYTES * u64::from(copy.entry.action.cost());
        if now_us >= self.passed_until_us {
            (self.passed, self.passed_until_us) = (BTreeMap::new(), now_us + QUIET_US);
        }
        let mut leaving = Vec::new();
        while let Some(ticket) = self
            .waiting
            .pop_front_if(|it| room_bytes > 0 && leaving.len() < most || pending.get(*it).is_none())
        {
            if let Some(copy) = pending.get(ticket) {
                room_bytes = room_bytes.saturating_sub(bytes(copy));
                leaving.push(ticket);
            }
        }
        for ticket in new {
            let Some(copy) = pending.get(ticket) else { continue };
            if room_bytes > 0 && self.waiting.is_empty() || self.may_pass(copy) {
                room_bytes = room_bytes.saturating_sub(bytes(copy));
                leaving.push(ticket);
            } else {
                self.waiting.push_back(ticket);
            }
        }
        leaving
    }

    fn may_pass(&mut self, copy: &Copy) -> bool {
        is_cancel(&copy.entry.action) && {
            let cost = self.passed.entry(copy.holder).or_default();
            *cost = cost.saturating_add(copy.entry.action.cost());
            *cost <= QUIET_COST
        }
    }
}
