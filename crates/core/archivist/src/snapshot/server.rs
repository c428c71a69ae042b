//! Sends stored snapshots to other nodes, slowly enough that blocks go on.

use std::collections::VecDeque;

use tidewater_archive::{Catalog, Kind};
use tidewater_types::disk::Disk;
use tidewater_types::machine::Context;
use tidewater_types::peer::{StateOffer, ToExecutor};
use tidewater_types::{Height, Micros, NodeId};

use super::Snapshots;

pub const CHUNK_BYTES: usize = 256 << 10;
/// The time between chunks, to all borrowers together.
const CHUNK_EVERY_US: Micros = 700;
const MOST_READS: usize = 1_024;
/// An older snapshot would leave the borrower much to run, so a new one is taken for it.
const FRESH_US: Micros = 2_000_000;
/// How long a follower has, after its last chunk, to load the snapshot and ask for what follows.
const PIN_US: Micros = 10_000_000;

#[derive(Default)]
pub struct SnapshotServer {
    /// Who asked, the snapshot's index and the offset.
    reads: VecDeque<(NodeId, u64, u64)>,
    rested_us: Micros,
    /// A follower is getting a snapshot of this height or later, until this time.
    pin: Option<(Height, Micros)>,
}

impl SnapshotServer {
    /// Answers a node that needs a snapshot covering that anchor. `height` is this node's own.
    pub fn offer(
        &mut self,
        snapshots: &mut Snapshots,
        to: NodeId,
        covering: u64,
        height: Height,
        context: &mut Context,
    ) {
        let now_us = context.now_us;
        let within = |time: Option<Micros>, span_us| time.is_some_and(|time| now_us < time + span_us);
        let is_writing = snapshots.writing.iter().any(|writing| writing.name.index >= covering);
        let expects_more = is_writing || !snapshots.is_stalled(now_us);
        let offer = match snapshots.newest().filter(|(name, _)| name.index >= covering) {
            Some((name, length)) if within(snapshots.stored_us, FRESH_US) || !expects_more => {
                self.hold(to, name.height, now_us);
                StateOffer::Ready { index: name.index, length }
            }
            _ if expects_more => {
                snapshots.wanted |= !is_writing;
                self.hold(to, height, now_us);
                StateOffer::Soon
            }
            _ => StateOffer::Nothing,
        };
        context.out.send(to, ToExecutor::StateOffer(offer));
    }

    /// Answers [`ToExecutor::NeedOldState`], with a snapshot that the input in `catalog` leads on from.
    pub fn offer_old(snapshots: &Snapshots, catalog: &Catalog, height: Height) -> StateOffer {
        let input = catalog.held(Kind::Input);
        let mut useful =
            snapshots.stored.iter().filter(|(name, _)| input.contains(&(name.height.number() + 1)));
        let older = useful.clone().rfind(|(name, _)| name.height <= height);
        older
            .or(useful.next())
            .map_or(StateOffer::Nothing, |(name, &length)| StateOffer::Ready { index: name.index, length })
    }

    pub fn read(&mut self, from: NodeId, index: u64, offset: u64) {
        if self.reads.len() < MOST_READS {
            self.reads.push_back((from, index, offset));
        }
    }

    /// The height from which replays should stay in memory, for a follower that will ask for them.
    pub fn pinned(&self, now_us: Micros) -> Option<Height> {
        self.pin.filter(|&(_, until_us)| now_us < until_us).map(|(height, _)| height)
    }

    /// Sends a chunk if one is due, and returns when the next is.
    pub fn poll(&mut self, snapshots: &Snapshots, disk: &dyn Disk, context: &mut Context) -> Micros {
        if context.now_us >= self.rested_us
            && let Some((to, index, offset)) = self.reads.pop_front()
        {
            let name = snapshots.stored.keys().rfind(|name| name.index == index);
            let bytes = name.and_then(|name| {
                // Nobody runs on from an old one.
                if snapshots.stored.range(name..).count() <= 2 {
                    self.hold(to, name.height, context.now_us);
                }
                disk.read(&name.file(), offset, CHUNK_BYTES).ok()
            });
            context
                .out
                .send(to, ToExecutor::StateChunk { index, offset, bytes: bytes.unwrap_or_default().into() });
            self.rested_us = context.now_us + CHUNK_EVERY_US;
        }
        if self.reads.is_empty() { Micros::MAX } else { self.rested_us }
    }

    fn hold(&mut self, borrower: NodeId, height: Height, now_us: Micros) {
        if let NodeId::Follower(_) = borrower {
            self.pin =
                Some((self.pinned(now_us).map_or(height, |pinned| pinned.min(height)), now_us + PIN_US));
        }
    }
}
