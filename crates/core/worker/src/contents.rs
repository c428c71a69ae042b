//! Lists whose keys the heavy lane's next batch holds, so that peers can leave it [unindexed](crate::unindexed).

use tidewater_types::peer::KeyGroup;

/// A batch with more groups is not listed. This bounds the search for each entry's.
const MOST_GROUPS: usize = 128;
/// A peer spends about as much on a group as on indexing two entries.
const LEAST_ENTRIES_PER_GROUP: usize = 4;

#[derive(Default)]
pub struct Contents {
    /// One more than [`MOST_GROUPS`] stands for any number.
    groups: Vec<KeyGroup>,
    entries: usize,
}

impl Contents {
    #[inline]
    pub fn add(&mut self, group: KeyGroup) {
        self.entries += 1;
        if self.groups.len() <= MOST_GROUPS && !self.groups.iter().rev().any(|it| *it == group) {
            self.groups.push(group);
        }
    }

    /// Begins the next batch. Returns the groups of the last, if they are worth sending.
    pub fn take(&mut self) -> Option<Vec<KeyGroup>> {
        let Self { groups, entries } = std::mem::take(self);
        (groups.len() <= MOST_GROUPS.min(entries / LEAST_ENTRIES_PER_GROUP)).then_some(groups)
    }
}
