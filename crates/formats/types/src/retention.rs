//! How much of the past a node keeps.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// Disk space for old blocks.
    pub blocks_mb: u64,
    /// Disk space for the outcomes of keys that the engine has forgotten.
    pub keys_mb: u64,
    /// Disk space for the inputs of old blocks, which `verify` and late followers read.
    pub replays_mb: u64,
    /// Followers always keep replays. On a replica they compete with the logs for the disk.
    pub replays_on_replicas: bool,
    /// How fast each of the three may be written. What comes faster than this for long is not kept.
    pub write_mb_per_s: u64,
    /// Keep all three for ever, and wait for the disk rather than leave a gap. Overrides the above.
    pub everything: bool,
    /// The time between snapshots.
    pub snapshot_every_ms: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self {
            blocks_mb: 1024,
            keys_mb: 512,
            replays_mb: 1024,
            replays_on_replicas: false,
            write_mb_per_s: 12,
            everything: false,
            snapshot_every_ms: 20_000,
        }
    }
}

impl Retention {
    /// For a follower that is the venue's archive.
    pub fn everything() -> Self {
        Self { everything: true, ..Self::default() }
    }
}
