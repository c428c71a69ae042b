//! Cancel on disconnect in a storm: one agent keeps its dead-man switch just ahead, so faults and its own silences fire it.

use tidewater_types::block::{Block, Record};
use tidewater_types::*;

pub const AGENT: SenderId = SenderId(6);
const TIMEOUT_MS: u64 = 150;

pub fn renewal(key: Key) -> (SenderId, Action) {
    (AGENT, Action::DeadMan { at: Some(key.created() + TIMEOUT_MS) })
}

/// Reads the blocks in order, for what the SDKs count on: once a switch has passed, no order from before its time trades.
#[derive(Default)]
pub struct Switch {
    at: Option<UnixMillis>,
    passed: UnixMillis,
    /// Reduce-only stops outlast it.
    spared: Vec<Key>,
    pub times_fired: u64,
}

impl Switch {
    pub fn read(&mut self, block: &Block) -> Result<(), String> {
        let mut traded = Vec::new();
        for record in block.records().flatten() {
            match record {
                Record::Ran { entry: Entry { sender: AGENT, key, action }, effect: Effect::Done, .. } => {
                    match action {
                        Action::DeadMan { at } => self.at = at,
                        Action::PlaceStop(stop) if stop.0.order.reduce_only => self.spared.push(key),
                        _ => {}
                    }
                }
                Record::Fill(fill) => {
                    traded.extend([fill.maker.order, fill.taker.order].into_iter().flatten())
                }
                _ => {}
            }
        }
        if let Some(at) = self.at.take_if(|at| *at < block.header.time) {
            (self.passed, self.times_fired) = (self.passed.max(at), self.times_fired + 1);
        }
        traded.retain(|it| {
            it.sender == AGENT && it.key.created() < self.passed && !self.spared.contains(&it.key)
        });
        traded.first().map_or(Ok(()), |order| Err(format!("{order:?} traded after its dead-man switch")))
    }
}
