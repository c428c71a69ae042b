//! How a node keeps the past.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// The time between snapshots.
    pub snapshot_every_ms: u64,
    /// The only way to lose history: the oldest pieces go while the archive is larger than this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub discard_beyond_mb: Option<u64>,
    /// With a store: the room for what was last read from it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cache_mb: Option<u64>,
    /// With a store: how many blocks are handed over to it at a time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub span_blocks: Option<u64>,
    /// Keeps the whole archive on the disk, whatever the limit or the store.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub everything: bool,
    /// The disk is nearly full with less than this free. By default it follows from the disk and the state.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reserve_mb: Option<u64>,
    /// This and the next four have no effect. `init` used to write them into every cluster file, so they
    /// are not an operator's choice to lose history.
    #[serde(skip_serializing)]
    pub blocks_mb: u64,
    #[serde(skip_serializing)]
    pub keys_mb: u64,
    #[serde(skip_serializing)]
    pub replays_mb: u64,
    #[serde(skip_serializing)]
    pub replays_on_replicas: bool,
    #[serde(skip_serializing)]
    pub write_mb_per_s: u64,
}

impl Retention {
    pub fn cache_bytes(&self) -> u64 {
        self.cache_mb.unwrap_or(1_000).saturating_mul(1_000_000)
    }

    /// By default about seven minutes' worth.
    pub fn span_blocks(&self) -> u64 {
        self.span_blocks.unwrap_or(16_384)
    }
}

impl Default for Retention {
    fn default() -> Self {
        Self {
            snapshot_every_ms: 20_000,
            discard_beyond_mb: None,
            cache_mb: None,
            span_blocks: None,
            everything: false,
            reserve_mb: None,
            blocks_mb: 0,
            keys_mb: 0,
            replays_mb: 0,
            replays_on_replicas: false,
            write_mb_per_s: 0,
        }
    }
}
