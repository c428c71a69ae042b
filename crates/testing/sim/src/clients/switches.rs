//! Cancel on disconnect in a storm: one agent keeps its dead-man switches just ahead, so faults and its own silences fire them.

use std::collections::BTreeMap;

use tidewater_types::block::{Block, Record};
use tidewater_types::orders::ClientSwitch;
use tidewater_types::*;

pub const AGENT: SenderId = SenderId(6);
const TIMEOUT_MS: u64 = 150;

pub fn renewal(key: Key) -> (SenderId, Action) {
    let at = Some(key.created() + TIMEOUT_MS);
    match key.0[15] % 3 {
        0 => (AGENT, Action::DeadMan { at }),
        client => (AGENT, ClientSwitch { client: client.into(), at }.into()),
    }
}

/// Reads the blocks in order, for what the SDKs count on: once a switch has passed, no order from before its time trades.
#[derive(Default)]
pub struct Switch {
    /// By client, with the key that set each.
    armed: BTreeMap<u32, (Key, UnixMillis)>,
    passed: UnixMillis,
    /// Reduce-only stops outlast it.
    spared: Vec<Key>,
    pub times_fired: u64,
    /// Those of them that were a client's own, while another was armed.
    pub times_fired_apart: u64,
}

impl Switch {
    pub fn read(&mut self, block: &Block) -> Result<(), String> {
        let mut traded = Vec::new();
        for record in block.records().flatten() {
            match record {
                Record::Ran { entry: Entry { sender: AGENT, key, action }, effect: Effect::Done, .. } => {
                    match action {
                        Action::DeadMan { at: None } => {
                            self.armed.retain(|&client, it| client != 0 && it.0 > key)
                        }
                        Action::DeadMan { at: Some(at) } => _ = self.armed.insert(0, (key, at)),
                        Action::ClientDeadMan(it) => {
                            self.armed.extend(it.0.at.map(|at| (it.0.client, (key, at))))
                        }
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
        for (client, (_, at)) in Vec::from_iter(self.armed.extract_if(.., |_, it| it.1 < block.header.time)) {
            (self.passed, self.times_fired) = (self.passed.max(at), self.times_fired + 1);
            self.times_fired_apart += u64::from(client != 0 && !self.armed.is_empty());
        }
        traded.retain(|it| {
            it.sender == AGENT && it.key.created() < self.passed && !self.spared.contains(&it.key)
        });
        traded.first().map_or(Ok(()), |order| Err(format!("{order:?} traded after its dead-man switch")))
    }
}
