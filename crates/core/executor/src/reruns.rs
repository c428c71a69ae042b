//! Holds a block that runs again to the hash that this node gave out before it restarted.
//!
//! After a cold start every replica runs the last blocks again. If they all came out differently, no vote would show it.

use std::collections::VecDeque;

use tidewater_archive::Ranges;
use tidewater_archivist::{Queue, Recalled, Request, Served};
use tidewater_rules::AnyEngine;
use tidewater_types::Height;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::machine::Halt;
use tidewater_types::seal::Rules;

#[derive(Default)]
pub struct Reruns {
    pub served: Served,
    /// The numbers of the archived blocks. `None` from a start or a jump until the archivist has said.
    pub archived: Option<Ranges>,
    /// Of the next blocks.
    recalled: VecDeque<Recalled>,
    has_asked: bool,
}

impl Reruns {
    /// Whether the block of this `number` may be sealed. If not, the archivist is looking for what it has of that.
    pub fn is_ready_for(&mut self, number: u64, rules: Rules, queue: &mut Queue) -> bool {
        while self.recalled.pop_front_if(|it| it.number < number).is_some() {}
        let Some(archived) = &self.archived else { return false };
        let is_ready = !archived.contains(&number) || !self.recalled.is_empty();
        if !is_ready && !std::mem::replace(&mut self.has_asked, true) {
            queue.send(Request::Recall { from: number, with_bodies: rules < Rules::V3 });
        }
        is_ready
    }

    pub fn recall(&mut self, recalled: Vec<Recalled>) {
        (self.recalled, self.has_asked) = (recalled.into(), false);
    }

    /// The archived header of the block that is being sealed. One of another epoch with its number has been undone.
    pub fn header(&self, height: Height) -> Option<BlockHeader> {
        self.recalled.front()?.header.filter(|header| header.height == height)
    }

    /// Call before anything of a new block is stored or served. Where old rules left a choice, `engine` first makes
    /// `block` the one that was archived.
    pub fn check(&self, engine: &mut AnyEngine, block: &mut Block) -> Result<(), Halt> {
        let archived = self.header(block.header.height);
        if let Some(known) = archived.filter(|&known| known != block.header) {
            engine.conform(block, &known, self.recalled[0].body.as_deref());
        }
        let header = block.header;
        let given = match archived {
            Some(archived) if archived != header => "archived",
            _ if self.served.contradicts(&header) => "served",
            _ => return Ok(()),
        };
        Err(Halt::Unsafe(format!(
            "block {} hashes to {} now, and this node {given} it with another hash before it restarted; check this \
             machine and its build. If other replicas run, start it with an empty data folder. If none does, start \
             the build that made the block",
            header.height,
            header.digest()
        )))
    }
}
