//! The dead-man switches that a sender's clients keep apart, so that a living one cannot renew a dead one's.
//!
//! Client 0's switch is the plain one, in the sender's own row. Its row here only has the key of the last message that disarmed
//! them all.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Key, SenderId, UnixMillis};

use crate::store::{Keyed, Row, Table};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SwitchRow {
    pub sender: SenderId,
    pub client: u32,
    pub at: Option<UnixMillis>,
    /// The message that last set it. One that it overtook must not undo it.
    pub key: Key,
}

impl Keyed for SwitchRow {
    type Id = (SenderId, u32);

    fn id(&self) -> Self::Id {
        (self.sender, self.client)
    }
}

impl Row for SwitchRow {}

#[derive(Default)]
pub struct ClientSwitches {
    pub table: Table<SwitchRow>,
    /// Derived, as is the next. A sender's disarmed rows come before its armed ones.
    by_time: BTreeSet<(SenderId, Option<UnixMillis>, u32)>,
    /// By key, and so by deadline.
    disarmed: BTreeSet<(Key, SenderId, u32)>,
}

impl ClientSwitches {
    pub fn restore(table: Table<SwitchRow>) -> Self {
        let by_time = table.sorted().map(|it| (it.sender, it.at, it.client)).collect();
        let disarmed = table.sorted().filter(|it| it.at.is_none()).map(|it| (it.key, it.sender, it.client));
        Self { by_time, disarmed: disarmed.collect(), table }
    }

    pub fn get(&self, sender: SenderId, client: u32) -> Option<SwitchRow> {
        self.table.by_id((sender, client)).copied()
    }

    /// The times and clients of the sender's armed switches, earliest first.
    pub fn armed(&self, sender: SenderId) -> impl Iterator<Item = (UnixMillis, u32)> {
        let rows = self.by_time.range((sender, Some(0), 0)..=(sender, Some(UnixMillis::MAX), u32::MAX));
        rows.filter_map(|&(_, at, client)| Some((at?, client)))
    }

    /// The latest time before `end` to which one of the sender's is set.
    #[inline]
    pub fn latest_before(&self, sender: SenderId, end: UnixMillis) -> Option<UnixMillis> {
        self.by_time.range((sender, Some(0), 0)..(sender, Some(end), 0)).next_back()?.1
    }

    pub fn put(&mut self, row: SwitchRow) {
        self.remove(row.sender, row.client);
        self.by_time.insert((row.sender, row.at, row.client));
        self.disarmed.extend(row.at.is_none().then_some((row.key, row.sender, row.client)));
        self.table.insert(row);
    }

    pub fn remove_all(&mut self, sender: SenderId) {
        while let Some(&(_, _, client)) =
            self.by_time.range((sender, None, 0)..).next().filter(|it| it.0 == sender)
        {
            self.remove(sender, client);
        }
    }

    /// Drops the disarmed rows whose keys can no longer overtake one that runs.
    pub fn forget(&mut self, now: UnixMillis) {
        while let Some(&(_, sender, client)) = self.disarmed.first().filter(|it| it.0.deadline() < now) {
            self.remove(sender, client);
        }
    }

    fn remove(&mut self, sender: SenderId, client: u32) {
        if let Some(row) = self.table.take((sender, client)) {
            self.by_time.remove(&(sender, row.at, client));
            self.disarmed.remove(&(row.key, sender, client));
        }
    }
}
