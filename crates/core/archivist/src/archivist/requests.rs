//! Hands each of the executor's requests to the part that it is for.

use std::io;

use tidewater_archive::Piece;
use tidewater_archive::spans::Mark;
use tidewater_types::block::BlockHeader;
use tidewater_types::machine::Context;
use tidewater_types::peer::{HeaderOffer, Repair, StateOffer, ToExecutor};
use tidewater_types::{Height, Micros, NodeId};

use super::Archivist;
use crate::queue::{Borrowed, Errand, Event, Recalled, Request};
use crate::repair;
use crate::snapshot::{self, SnapshotServer};
use crate::watched::Attempts;

const BLOCKS_PER_RECALL: u64 = 64;

impl Archivist {
    /// Takes out of the archive what the epoch that `request` begins has undone. Says whether it may be handled now.
    pub(super) fn make_way_for(&mut self, request: &Request, now_us: Micros) -> io::Result<bool> {
        match *request {
            // The survey judges pieces by the epoch that the node started in.
            Request::Epoch { first: height, .. }
            | Request::Jumped { header: BlockHeader { height, .. }, .. }
                if self.history.is_partial =>
            {
                Ok(height.epoch() <= self.newest.height.epoch())
            }
            Request::Epoch { .. } if !self.undoings.is_due(now_us) => Ok(false),
            Request::Epoch { first, retired_until, .. } => {
                let is_last = self.undoings.are_spent(now_us);
                let has_begun = self.history.begin_epoch(&mut *self.disk, first, retired_until, is_last)?;
                match has_begun {
                    true => self.undoings = Attempts::default(),
                    false => self.undoings.note_failure(now_us),
                }
                Ok(has_begun)
            }
            _ => Ok(true),
        }
    }

    pub(super) fn handle(&mut self, request: Request, now_us: Micros) {
        let (history, disk) = (&mut self.history, &mut *self.disk);
        match request {
            Request::Block(sealed) => {
                let (parent, header) = (self.newest, sealed.block.header);
                assert_eq!(sealed.replay.header, header, "a block is archived with its own input");
                assert!(
                    header.height.follows(parent.height),
                    "block {} after {}",
                    header.height,
                    parent.height
                );
                // The first block names the genesis of the rules that it ran under.
                assert!(
                    header.parent == parent.digest() || parent.height.number() == 0,
                    "{} forks",
                    header.height
                );
                (self.newest, self.sealed_us) = (header, Some(now_us));
                self.given.note(&header);
                self.indexers.iter_mut().for_each(|indexers| indexers.note_block(&header));
                history.push(disk, *sealed, now_us);
            }
            Request::Epoch { forks, .. } => history.forks = forks,
            Request::Snapshot(anchor, state) => {
                assert_eq!(
                    anchor.height, self.newest.height,
                    "a snapshot follows its block, and the blocks before"
                );
                let (genesis, at) = (self.snapshots.origin.genesis.clone(), anchor.clone());
                history.flush(disk);
                self.snapshots.store(disk, &anchor, move |file| snapshot::write(file, &genesis, &at, *state));
            }
            Request::PeersSnapshot(anchor, file) => {
                assert!(anchor.height <= self.newest.height, "no snapshot is ahead of its executor");
                history.flush(disk);
                self.snapshots.store(disk, &anchor, |output| file.write_to(output));
            }
            Request::Jumped { header, retired_until, forks } => {
                assert!(header.height > self.newest.height, "an executor never goes back");
                (self.newest, history.forks, history.loaded_fates_end) = (header, forks, retired_until);
                (self.download, self.conditions.needs_snapshot) = (None, None);
                self.indexers.iter_mut().for_each(|indexers| indexers.note_block(&header));
                history.note_loss();
                history.flush(disk);
                self.events.push(Event::Holds(history.archive().numbers()));
            }
            Request::Flush => history.flush(disk),
            Request::Conditions(conditions) => self.conditions = conditions,
            Request::Link(peer, true) => {
                self.links.insert(peer);
                self.repairs.link_up(peer);
                self.kept.link_up(peer);
                self.download.iter_mut().for_each(|download| download.link_up(peer));
            }
            Request::Link(peer, false) => {
                self.links.remove(&peer);
                self.reader.forget(peer);
                self.indexers.iter_mut().for_each(|indexers| indexers.link_down(peer));
            }
            Request::Recall { from, with_bodies } => {
                let body = |number| Some(history.archive().block(Height(number)).ok()?.body);
                let recall = |number| {
                    let body = with_bodies.then(|| body(number)).flatten();
                    Recalled { number, header: history.archived_header(number), body }
                };
                self.events.push(Event::Recalled((from..from + BLOCKS_PER_RECALL).map(recall).collect()));
            }
            Request::LoadBlock(height) => self.reader.load_block(height),
            Request::LoadReplay(height) => self.reader.load_replay(height),
            Request::Errand(errand) => self.run_errand(errand, now_us),
        }
    }

    fn run_errand(&mut self, errand: Errand, now_us: Micros) {
        match errand {
            Errand::Query(question, fate) => {
                let own = match &mut self.indexers {
                    Some(indexers) => indexers.pass_on((question, fate), &mut self.out),
                    None => Some((question, fate)),
                };
                own.into_iter().for_each(|(question, fate)| {
                    self.reader.ask(fate, question, self.newest.height, &mut self.out)
                });
            }
            Errand::Audit(question, audit) => self.reader.audit(audit, question, &mut self.out),
            Errand::LookUp(gateway, asker, keys) => self.reader.look_up(now_us, gateway, asker, &keys),
            Errand::OfferHeader(peer, height, otherwise) => {
                // A block of another epoch with the same number has been undone.
                let header = self.history.archived_header(height.number()).filter(|it| it.height == height);
                if header.is_some() || !self.history.is_partial {
                    let offer = header.map_or(otherwise, HeaderOffer::Sealed);
                    self.out.send(peer, ToExecutor::HeaderOffer(height, offer));
                }
            }
            Errand::Message(from, message) => self.handle_message(from, message, now_us),
        }
    }

    fn handle_message(&mut self, from: NodeId, message: ToExecutor, now_us: Micros) {
        match message {
            ToExecutor::NeedState { covering } => {
                let (height, is_stalled) = (self.newest.height, self.is_stalled(now_us));
                let context = &mut Context { now_us, links: &self.links, out: &mut self.out };
                if self.snapshot_server.offer(&self.snapshots, from, covering, height, is_stalled, context) {
                    self.events.push(Event::SnapshotWanted);
                }
            }
            // Silence says that it may yet have them.
            ToExecutor::NeedOldState(_) | ToExecutor::Repair(Repair::Need(_)) if self.history.is_partial => {}
            ToExecutor::NeedOldState(height) => {
                // What is left beside a damaged one may be far later than another peer's.
                let offer = if self.kept.has_damage() {
                    StateOffer::Nothing
                } else {
                    SnapshotServer::offer_old(&self.snapshots, self.history.catalog(), height)
                };
                self.out.send(from, ToExecutor::StateOffer(offer));
            }
            ToExecutor::ReadState { index, offset, length } => {
                self.snapshot_server.read(from, index, (offset, length))
            }
            ToExecutor::StateOffer(_) | ToExecutor::StateChunk { .. } => {
                self.receive_snapshot(from, message, now_us)
            }
            ToExecutor::Repair(Repair::Need(gaps)) => {
                // A forced start may yet undo the blocks that have not run again.
                let mark = Some(self.history.stored.mark).filter(|mark| mark.height <= self.newest.height);
                let offer = repair::offer(self.history.catalog(), mark.unwrap_or_default(), &gaps);
                self.out.send(from, ToExecutor::Repair(offer));
            }
            ToExecutor::Repair(Repair::Read { piece, offset, length }) => {
                if let Some(piece) = Piece::parse(&piece) {
                    self.reader.send_piece(from, piece, (offset, length), now_us);
                }
            }
            ToExecutor::Repair(Repair::Index(message)) => {
                if let (Some(indexers), NodeId::Executor(peer)) = (&mut self.indexers, from) {
                    indexers.handle_message(peer, *message, now_us, &mut self.out);
                }
            }
            ToExecutor::Repair(reply) => {
                if let Repair::Have(names) = &reply
                    && let Some(mark) = names.last().and_then(|(name, _)| Mark::parse(name))
                    && mark.height <= self.newest.height
                    && mark.number() > self.history.stored.lost_until
                {
                    self.history.adopt_mark(mark);
                }
                self.repairs.handle_message(from, reply, &mut self.history, now_us)
            }
            _ => {}
        }
    }

    fn receive_snapshot(&mut self, lender: NodeId, message: ToExecutor, now_us: Micros) {
        let origin = &self.snapshots.origin;
        let Some(download) = &mut self.download else {
            return self.kept.handle_message(lender, message, origin, &mut *self.history.background, now_us);
        };
        if let Some(file) = download.handle_message(lender, message, now_us) {
            let taken_us = download.taken_us(now_us);
            match origin.load(|| Ok(file.clone())) {
                Ok(runner) => {
                    self.events.push(Event::Downloaded(Box::new(Borrowed { runner, file, lender, taken_us })))
                }
                Err(error) => tracing::warn!(%lender, %error, "discarding a downloaded snapshot"),
            }
        }
    }
}
