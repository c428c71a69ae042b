//! Sends stored snapshots to other nodes, slowly enough that blocks go on.

use std::collections::VecDeque;

use tidewater_archive::{Catalog, Kind};
use tidewater_types::disk::Files;
use tidewater_types::machine::Context;
use tidewater_types::peer::{StateOffer, ToExecutor};
use tidewater_types::{Height, Micros, NodeId};

use super::{Name, Snapshots};
use crate::transfer::Loans;

/// To all borrowers together.
const BYTES_PER_US: u64 = 375;
const MOST_READS: usize = 1_024;
/// An older snapshot would leave the borrower much to run, so a new one is taken for it.
const FRESH_US: Micros = 2_000_000;
/// How long a follower has, after its last chunk, to load the snapshot and ask for what follows.
const PIN_US: Micros = 10_000_000;

#[derive(Default)]
pub struct SnapshotServer {
    /// Who asked, the snapshot's index, and the chunk's offset and length.
    reads: VecDeque<(NodeId, u64, (u64, u32))>,
    loans: Loans,
    rested_us: Micros,
    /// A follower is getting a snapshot of this height or later, until this time.
    pin: Option<(Height, Micros)>,
}

impl SnapshotServer {
    /// Answers a node that needs a snapshot covering that anchor. `height` is this node's own. Says whether the executor
    /// must take a new one.
    pub fn offer(
        &mut self,
        snapshots: &Snapshots,
        to: NodeId,
        covering: u64,
        height: Height,
        is_stalled: bool,
        context: &mut Context,
    ) -> bool {
        let now_us = context.now_us;
        let within = |time: Option<Micros>, span_us| time.is_some_and(|time| now_us < time + span_us);
        let is_writing = snapshots.coming().any(|name| name.index >= covering);
        let expects_more = is_writing || !is_stalled;
        let offer = match snapshots.newest().filter(|(name, _)| name.index >= covering) {
            Some((name, length)) if within(snapshots.stored_us, FRESH_US) || !expects_more => {
                self.hold(to, name.height, now_us);
                StateOffer::Ready { index: name.index, length }
            }
            _ if expects_more => {
                self.hold(to, height, now_us);
                StateOffer::Soon
            }
            _ => StateOffer::Nothing,
        };
        context.out.send(to, ToExecutor::StateOffer(offer));
        offer == StateOffer::Soon && !is_writing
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

    pub fn read(&mut self, from: NodeId, index: u64, chunk: (u64, u32)) {
        if self.reads.len() < MOST_READS {
            self.reads.push_back((from, index, chunk));
        }
    }

    /// The height from which replays should stay in memory, for a follower that will ask for them.
    pub fn pinned(&self, now_us: Micros) -> Option<Height> {
        self.pin.filter(|&(_, until_us)| now_us < until_us).map(|(height, _)| height)
    }

    /// Sends a chunk if one is due, and returns when the next is.
    pub fn poll(&mut self, snapshots: &Snapshots, files: &dyn Files, context: &mut Context) -> Micros {
        let now_us = context.now_us;
        self.loans.expire(now_us);
        if now_us >= self.rested_us
            && let Some((to, index, chunk @ (offset, _))) = self.reads.pop_front()
        {
            let lent = self.loans.lent_to(to).and_then(Name::parse);
            let name = snapshots.stored.keys().copied().chain(lent).rfind(|name| name.index == index);
            // Nobody runs on from an old one.
            if let Some(name) = name.filter(|name| snapshots.stored.range(name..).count() <= 2) {
                self.hold(to, name.height, now_us);
            }
            let bytes = name
                .map(|name| self.loans.read(files, (to, &name.file()), chunk, now_us))
                .unwrap_or_default();
            self.rested_us = now_us + bytes.len() as u64 / BYTES_PER_US;
            context.out.send(to, ToExecutor::StateChunk { index, offset, bytes });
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
