//! Market-maker protection: a sender whose resting orders fill too fast has them all pulled.

use std::collections::BTreeSet;
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::orders::{MAX_WINDOW_MS, Protection};
use tidewater_types::{Key, Rejection, SenderId, UnixMillis};

use crate::limits::in_range;
use crate::store::{Keyed, Row, Table};

/// A window slides in this many steps, so a fill may count for one step longer than the window.
const STEPS: u64 = 16;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Protector {
    sender: SenderId,
    /// The message that set it. One that it overtook must not undo it.
    set_by: Key,
    terms: Option<Protection>,
    /// The value filled in each recent step, and the last time at which that counts.
    fills: Vec<(UnixMillis, i128)>,
    has_tripped: bool,
}

impl Keyed for Protector {
    type Id = SenderId;

    fn id(&self) -> SenderId {
        self.sender
    }
}

impl Row for Protector {}

impl Protector {
    /// Says whether this fill trips it.
    fn count(&mut self, value: i128, now: UnixMillis) -> bool {
        let Some(Protection { limit, window_ms }) = self.terms.filter(|_| !self.has_tripped) else {
            return false;
        };
        let step_ms = u64::from(window_ms).div_ceil(STEPS);
        let until = (now - now % step_ms).saturating_add(step_ms + u64::from(window_ms) - 1);
        self.fills.retain(|&(end, _)| now <= end);
        match self.fills.last_mut() {
            Some((end, filled)) if *end == until => *filled += value,
            _ => self.fills.push((until, value)),
        }
        self.has_tripped = self.fills.iter().map(|&(_, filled)| filled).sum::<i128>() >= limit.0;
        self.has_tripped
    }
}

#[derive(Default)]
pub struct Protectors {
    pub table: Table<Protector>,
    tripped: BTreeSet<SenderId>,
    /// Those that have tripped in the match under way.
    unswept: BTreeSet<SenderId>,
}

impl Protectors {
    pub fn restore(table: Table<Protector>) -> Self {
        let tripped = table.sorted().filter(|it| it.has_tripped).map(|it| it.sender).collect();
        Self { table, tripped, unswept: BTreeSet::new() }
    }

    pub fn set(&mut self, sender: SenderId, key: Key, terms: Option<Protection>) -> Result<(), Rejection> {
        in_range(
            terms.is_none_or(|terms| terms.limit.0 > 0 && (1..=MAX_WINDOW_MS).contains(&terms.window_ms)),
        )?;
        if self.table.by_id(sender).is_some_and(|it| key < it.set_by) {
            return Err(Rejection::Superseded);
        }
        self.forget(sender);
        self.table.insert(Protector { sender, set_by: key, terms, fills: Vec::new(), has_tripped: false });
        Ok(())
    }

    pub fn forget(&mut self, sender: SenderId) {
        self.table.take(sender);
        self.tripped.remove(&sender);
    }

    pub fn take_unswept(&mut self) -> BTreeSet<SenderId> {
        mem::take(&mut self.unswept)
    }

    #[inline(always)]
    pub fn has_tripped(&self, sender: SenderId) -> bool {
        !self.tripped.is_empty() && self.tripped.contains(&sender)
    }

    #[inline]
    pub fn note_fill(&mut self, maker: SenderId, value: i128, now: UnixMillis) {
        if let Some(slot) = self.table.find(maker)
            && self.table.update(slot, |it| it.count(value, now))
        {
            self.tripped.insert(maker);
            self.unswept.insert(maker);
        }
    }
}
