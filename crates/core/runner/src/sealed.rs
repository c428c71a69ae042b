//! What the runner makes of a block.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_rules::{AnyEngine, RetiredKeys};
use tidewater_types::Fate;
use tidewater_types::block::{Block, Record};
use tidewater_types::peer::Replay;

/// A block's input, and what a replay could make again.
#[derive(Clone)]
pub struct Sealed {
    pub replay: Arc<Replay>,
    pub block: Block,
    /// The keys that the engine forgot during this block.
    pub retired: Vec<Arc<RetiredKeys>>,
}

impl Sealed {
    /// Whether the block says of each key what `engine` does. The archive keeps only the block's word.
    pub fn tells_the_fates_of(&self, engine: &AnyEngine) -> bool {
        self.block.records().all(|record| {
            let Ok(Record::Ran { entry, effect, .. }) = record else { return true };
            let Fate::Ran { content, outcome } = engine.fate(entry.sender, entry.key) else { return true };
            (content, outcome.effect, outcome.height.number())
                == (entry.action.fingerprint(), effect, self.block.header.height.number())
        })
    }
}

/// The part of the DAG that each anchor of the block ordered. `None` if it was ordered without a DAG, as before an upgrade.
pub fn histories(replay: &Replay) -> Option<Vec<Bytes>> {
    let histories: Vec<Bytes> = borsh::from_slice(&replay.dag).ok()?;
    (!histories.is_empty() && histories.iter().all(|history| !history.is_empty())).then_some(histories)
}
