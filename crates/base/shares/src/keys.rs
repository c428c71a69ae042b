//! Keeps a holder's keys from starving each other.
//!
//! A key that has had less than its part of the share may take its holder a little further into debt than the others can, so it
//! goes first, and the holder gets no more. The owner's part is half, and it may go furthest. Agents split the rest evenly.
//! An owner that owes nothing itself may send one plain message, however much its agents owe.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::census::{Census, Period};
use crate::{Amount, Figures};

/// The most steps of overdraft that a key has. Each is one message and a tenth of the allowance.
pub const OWNERS_STEPS: i64 = 2;

/// A key of a holder that is deep in debt.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct KeyRow {
    /// As a holder's, with each cost multiplied by the number of parts.
    due: Amount,
    pub seen: Period,
}

/// The keys that a holder has used lately, while it was deep in debt.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Rivals {
    agents: Census,
    owner_seen: Period,
    /// At any debt, since the allowance may fall below one that was small.
    agent_seen: Period,
}

/// A key's standing among its rivals.
#[derive(Clone, Copy)]
pub struct Part {
    /// It is due one in so many parts of the share.
    parts: i64,
    /// Of overdraft.
    pub steps: i64,
    /// It is the owner, and has paid for all that it sent.
    pub is_clear_owner: bool,
}

impl Rivals {
    /// Notes whose copy has come, and says whether any of late was an agent's.
    #[inline]
    pub fn has_agents(&mut self, now: Period, is_owner: bool) -> bool {
        self.agent_seen = if is_owner { self.agent_seen } else { now };
        now.since(self.agent_seen) <= 1
    }

    /// Notes a key. `None` if it is the only one.
    pub fn note(&mut self, now: Period, key: &mut KeyRow, is_owner: bool, figures: &Figures) -> Option<Part> {
        if is_owner {
            (self.owner_seen, key.seen) = (now, now);
        } else {
            self.agents.note(now, &mut key.seen, 1);
        }
        let halves = if now.since(self.owner_seen) <= 1 { 2 } else { 1 };
        let (parts, steps) =
            if is_owner { (2, OWNERS_STEPS) } else { (halves * self.agents.total(now) as i64, 1) };
        let is_behind = key.debt(figures) <= figures.allowance;
        let is_clear_owner = is_owner && key.debt(figures) <= 0;
        (parts > 1).then_some(Part { parts, steps: if is_behind { steps } else { 0 }, is_clear_owner })
    }
}

impl KeyRow {
    pub fn new(figures: &Figures) -> Self {
        Self { due: figures.paid, seen: Period::default() }
    }

    fn debt(&self, figures: &Figures) -> Amount {
        self.due.wrapping_sub(figures.paid)
    }

    /// What it had beyond its part was left over by the others, and is not held against it.
    pub fn charge(&mut self, price: Amount, part: Part, figures: &Figures) {
        let price = price.saturating_mul(part.parts).min(Amount::MAX / 4);
        self.due = figures.paid.wrapping_add(self.debt(figures).clamp(0, figures.allowance) + price);
    }
}
