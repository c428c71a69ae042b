//! What each named operator key has paid alone in the last 24 hours.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Money, SenderId, UnixMillis};

use super::operators::DAY_MS;
use crate::store::{Keyed, Row, Table};

/// Payments within one step are kept as one, so each may count for this much longer than a day.
const STEP_MS: u64 = 60_000;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Spender {
    sender: SenderId,
    /// When each step ceases to count, and its sum.
    steps: Vec<(UnixMillis, i128)>,
}

impl Keyed for Spender {
    type Id = SenderId;

    fn id(&self) -> SenderId {
        self.sender
    }
}

impl Row for Spender {}

#[derive(Default)]
pub struct Spending {
    pub table: Table<Spender>,
}

impl Spending {
    pub fn of(&self, sender: SenderId, now: UnixMillis) -> i128 {
        let steps = self.table.by_id(sender).into_iter().flat_map(|it| &it.steps);
        steps.filter(|(end, _)| now < *end).map(|(_, paid)| paid).sum()
    }

    pub fn add(&mut self, sender: SenderId, Money(amount): Money, now: UnixMillis) {
        let mut steps = self.table.take(sender).map_or(Vec::new(), |it| it.steps);
        let until = (now - now % STEP_MS).saturating_add(STEP_MS + DAY_MS);
        steps.retain(|&(end, _)| now < end);
        match steps.last_mut() {
            Some((end, paid)) if *end == until => *paid += amount,
            _ => steps.push((until, amount)),
        }
        self.table.insert(Spender { sender, steps });
    }
}
