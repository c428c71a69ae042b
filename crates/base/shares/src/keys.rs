//! Keeps a holder's keys from starving each other.
//!
//! A key that has had less than its part of the share may take its holder a little further into debt than the others can, so it
//! goes first, and the holder gets no more. The owner's part is half, and it may go furthest. Agents split the rest evenly.
//!
//! Such a key is *quiet* unless it is flooding. An owner that is quiet runs however much its agents owe, and an agent that is
//! quiet goes ahead of another key's large message.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::census::{Census, Period};
use crate::{Amount, Figures};

/// The most steps of overdraft that a key has. Each is one message and a tenth of the allowance.
pub const OWNERS_STEPS: i64 = 2;

/// How far a key that has had less than its part may go ahead of the `largest` message that its holder still owes for. After
/// its own, the holder owes for one such message at most, or for two if the key is quiet.
#[inline]
pub fn overdraft(largest: Amount, own: Amount, is_quiet: bool) -> Amount {
    largest.max(own) * if is_quiet { 2 } else { 1 } - own
}

/// A key of a holder that is deep in debt.
#[derive(Clone)]
pub struct KeyRow {
    /// As a holder's, with each cost multiplied by the number of parts.
    due: Amount,
    pub seen: Period,
    /// It has been refused since it last ran, and has not paused since.
    pub is_flooding: bool,
}

/// Where [`KeyRow::is_flooding`] is stored: a bit that no period reaches.
const FLOODING: u64 = 1 << 63;

impl BorshSerialize for KeyRow {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.due, self.seen.0 | if self.is_flooding { FLOODING } else { 0 }).serialize(writer)
    }
}

impl BorshDeserialize for KeyRow {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (due, seen) = <(Amount, u64)>::deserialize_reader(reader)?;
        Ok(Self { due, seen: Period(seen & !FLOODING), is_flooding: seen & FLOODING != 0 })
    }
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
    pub parts: i64,
    /// Of overdraft.
    pub steps: i64,
    /// It is the owner, and has paid for all that it sent.
    pub is_clear_owner: bool,
    pub is_quiet: bool,
}

impl Rivals {
    /// Notes whose copy has come.
    #[inline]
    pub fn note_sender(&mut self, now: Period, is_owner: bool) {
        self.agent_seen = if is_owner { self.agent_seen } else { now };
    }

    /// Whether any copy was an agent's. Its debt may outlast its sending by many seconds.
    #[inline]
    pub fn had_agents(&self) -> bool {
        self.agent_seen != Period::default()
    }

    /// Notes a key. `None` if it is the only one.
    #[inline(always)]
    pub fn note(&mut self, now: Period, key: &mut KeyRow, is_owner: bool, figures: &Figures) -> Option<Part> {
        key.is_flooding &= now.since(key.seen) <= 1;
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
        let (steps, is_quiet) = if is_behind { (steps, !key.is_flooding) } else { (0, false) };
        (parts > 1).then_some(Part { parts, steps, is_clear_owner, is_quiet })
    }
}

impl KeyRow {
    pub fn new(figures: &Figures) -> Self {
        Self { due: figures.paid, seen: Period::default(), is_flooding: false }
    }

    pub fn debt(&self, figures: &Figures) -> Amount {
        self.due.wrapping_sub(figures.paid)
    }

    /// What it had beyond its part was left over by the others, and is not held against it.
    pub fn charge(&mut self, price: Amount, part: Part, figures: &Figures) {
        let price = price.saturating_mul(part.parts).min(Amount::MAX / 4);
        self.due = figures.paid.wrapping_add(self.debt(figures).clamp(0, figures.allowance) + price);
    }
}
