//! Keeping what snapshots cover for a little longer, while a running replica may still be fetching it.
//!
//! Four snapshots can cover a batch before a far replica has noticed that it never came. Dropping it then
//! would cost that replica seconds and a whole snapshot, where a fetch takes a few round trips.

use tidewater_types::Micros;

use crate::timing::Timing;

#[derive(Default)]
pub struct Reprieve {
    /// Up to this anchor, nobody is waited for any longer.
    expired: u64,
    /// The anchor for which that is next so, and when.
    next: Option<(u64, Micros)>,
}

impl Reprieve {
    /// How far to prune, if snapshots allow it up to `covered`. `snapshots` are those of the other replicas
    /// that are caught up and in reach.
    pub fn limit(
        &mut self,
        now_us: Micros,
        covered: u64,
        snapshots: impl Iterator<Item = u64>,
        timing: &Timing,
    ) -> u64 {
        if let Some((index, _)) = self.next.take_if(|(_, due_us)| now_us >= *due_us) {
            self.expired = index;
        }
        if covered > self.expired {
            self.next.get_or_insert((covered, now_us + timing.reprieve_us));
        }
        covered.min(snapshots.min().unwrap_or(covered).max(self.expired))
    }
}
