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
    /// Overrides `discard_beyond_mb`.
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

impl Default for Retention {
    fn default() -> Self {
        Self {
            snapshot_every_ms: 20_000,
            discard_beyond_mb: None,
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
