//! Hands each message, link and poll to the part that it is for.

use super::Executor;
use tidewater_archive::Piece;
use tidewater_archivist::Question;
use tidewater_archivist::epochs::set_aside_undone;
use tidewater_archivist::repair::{self};
use tidewater_archivist::snapshot::SnapshotServer;
use tidewater_types::machine::{Context, Drain, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Message, Repair, StateOffer, ToExecutor};
use tidewater_types::query::Query;
use tidewater_types::{Micros, NodeId};

/// A follower that is further behind starts from a snapshot, and then fetches the pieces that it lacks.
const MOST_BLOCKS_TO_REPLAY: u64 = 4_096;

impl Drain for Executor {
    fn drain(&mut self, _now_us: Micros) -> bool {
        self.is_draining = true;
        true
    }
}

impl Machine for Executor {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        let Message::Executor(message) = message else { return };
        let context = &mut Context { now_us: now.mono_us, links: &self.links, out };
        match message {
            ToExecutor::Attach(attached) => {
                if let NodeId::Gateway(gateway) = from {
                    self.notices.attach(gateway, attached);
                    if attached {
                        self.notices.explain_again(gateway, |_| true, out);
                    }
                }
            }
            ToExecutor::Shadow(shadowing) => {
                if let NodeId::Gateway(gateway) = from {
                    self.notices.shadow(gateway, shadowing);
                }
            }
            ToExecutor::StoreSnapshot { base } => self.snapshots.cover(base),
            ToExecutor::Identify(keys) => self.requests.identify(from, keys),
            ToExecutor::Recheck(keys) => {
                if let Some(engine) = self.runner.engine.live() {
                    crate::logouts::recheck(engine, from, keys, out);
                }
            }
            ToExecutor::LookUp(keys) => self.requests.look_up(from, keys),
            ToExecutor::Probe { sender, key } => {
                if let NodeId::Gateway(gateway) = from {
                    self.notices.explain_again(gateway, |it| (it.sender, it.key) == (sender, key), out);
                }
                out.send(from, self.runner.probe(sender, key));
            }
            ToExecutor::Query { id, asker, generation, connection, query } => {
                let until_us = now.mono_us + ANSWER_TIMEOUT_US;
                let question = Question { gateway: from, id, asker, generation, connection, query, until_us };
                if question.query == Query::Audit
                    && asker.sender.reads_all()
                    && self.feed.is_caught_up()
                    && let Some(engine) = self.runner.engine.live_mut()
                    && !engine.has_ended(asker.sender, generation)
                {
                    self.archive_reader.audit(engine, question, out);
                } else {
                    self.requests.queries.push(now.mono_us, question, out);
                }
            }
            ToExecutor::StreamBlocks(height) => self.block_streams.set(from, height),
            ToExecutor::StreamReplays(height) => {
                // A follower acknowledges nothing from an upstream that it has left.
                self.replay_streams.forget(from);
                let oldest = self.runner.anchor.height.number().saturating_sub(MOST_BLOCKS_TO_REPLAY);
                if height.is_some_and(|height| height.number() < oldest) {
                    context.out.send(from, ToExecutor::ReplaysEnded);
                } else {
                    self.replay_streams.set(from, height);
                }
            }
            ToExecutor::ResumeReplays(height) => {
                self.replay_streams.forget(from);
                self.replay_streams.set(from, Some(height));
            }
            ToExecutor::BlocksTaken(height) => {
                self.block_streams.acknowledge(from, height);
                self.replay_streams.acknowledge(from, height);
            }
            ToExecutor::NeedState { covering } => {
                self.snapshot_server.offer(
                    &mut self.snapshots,
                    from,
                    covering,
                    self.runner.anchor.height,
                    context,
                );
            }
            ToExecutor::NeedOldState(height) => {
                // What is left beside a damaged one may be far later than another peer's.
                let offer = if self.kept.has_damage() {
                    StateOffer::Nothing
                } else {
                    SnapshotServer::offer_old(&self.snapshots, self.history.catalog(), height)
                };
                out.send(from, ToExecutor::StateOffer(offer));
            }
            ToExecutor::NeedHeader(height) => {
                out.send(from, ToExecutor::HeaderOffer(height, self.offer_header(height)));
            }
            ToExecutor::HeaderOffer(height, offer) => {
                if let (Some(doubt), NodeId::Executor(_) | NodeId::Follower(_)) = (&mut self.doubt, from)
                    && doubt.height == height
                {
                    doubt.hear(from, offer);
                }
            }
            ToExecutor::ReadState { index, offset } => self.snapshot_server.read(from, index, offset),
            ToExecutor::StateOffer(_) | ToExecutor::StateChunk { .. } => {
                let Some(download) = &mut self.download else {
                    let (origin, queue) = (&self.snapshots.origin, &mut *self.history.background);
                    return self.kept.handle_message(from, message, origin, queue, now.mono_us);
                };
                if let Some(file) = download.handle_message(from, message, now.mono_us) {
                    self.install(file, from, now.mono_us, out);
                }
            }
            ToExecutor::Repair(Repair::Need(gaps)) => {
                out.send(from, ToExecutor::Repair(repair::offer(self.history.catalog(), &gaps)));
            }
            ToExecutor::Repair(Repair::Read { piece, offset }) => {
                if let Some(piece) = Piece::parse(&piece) {
                    self.archive_reader.send_piece(from, piece, offset);
                }
            }
            ToExecutor::Repair(reply) => {
                self.repairs.handle_message(from, reply, &mut self.history, now.mono_us)
            }
            _ => self.feed.handle_message(from, message, context),
        }
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        self.heartbeats.link(peer, up);
        if up {
            self.links.insert(peer);
            if let NodeId::Follower(_) = peer {
                self.history.replays.expect_readers();
            }
        } else {
            self.links.remove(&peer);
            self.requests.forget(peer);
            self.archive_reader.forget(peer);
            self.block_streams.forget(peer);
            self.replay_streams.forget(peer);
            if let NodeId::Gateway(gateway) = peer {
                self.notices.attach(gateway, false);
                self.notices.shadow(gateway, false);
            }
        }
        self.feed.handle_link(peer, up, &mut Context { now_us: now.mono_us, links: &self.links, out });
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let now_us = now.mono_us;
        if !std::mem::replace(&mut self.dialled, true) {
            self.reclaim.unproven =
                set_aside_undone(&self.runner, &mut self.history, &mut self.snapshots)?.into();
            self.feed.dials().into_iter().for_each(|peer| out.dial(peer));
            // With the genesis on disk, `verify` needs nothing but the folder.
            if self.snapshots.is_empty() {
                self.take_snapshot(now_us);
            }
        }
        let more = !self.history.writer.is_backed_up() && self.execute(now_us, out)?;
        let again_us = self.keep_up(now_us, out)?.min(self.serve(now_us, out));
        Ok(if more { now_us } else { again_us })
    }

    fn status(&self, _now: Now) -> Status {
        let mut status = Status::default();
        if let Some(engine) = self.runner.engine.live() {
            crate::trading_metrics::report(engine, &mut status);
            for (kind, rows) in ["order_lists", "positions"].into_iter().zip(engine.derived_rows()) {
                status.add("engine_rows", &[("kind", kind)], rows as f64);
            }
            status.add("resting_orders", &[], engine.resting_orders() as f64);
        }
        self.feed.describe(&mut status);
        self.history.describe(self.runner.anchor.height.number(), &mut status);
        self.repairs.describe(&mut status);
        self.kept.describe(&mut status);
        self.space.describe(&mut status);
        self.archive_reader.describe(self.runner.anchor.height, &mut status);
        if let Some(doubt) = &self.doubt {
            status.waiting_for = Some(doubt.describe());
        }
        if let Some(download) = &self.download {
            status.waiting_for = Some(download.describe());
        }
        status.hashes =
            self.shown.iter().rev().map(|header| (header.height, header.state.to_string())).collect();
        let snapshot = self.snapshots.newest();
        for (name, value) in [
            ("height", self.runner.anchor.height.0),
            ("anchor", self.runner.anchor.id.index),
            ("serving", self.is_serving().into()),
            ("executed_total", self.executed),
            ("duplicates_total", self.duplicates),
            ("queries_total", self.requests.queries.answered),
            ("snapshot_height", snapshot.map_or(0, |(name, _)| name.height.0)),
            ("snapshot_bytes", snapshot.map_or(0, |(_, length)| length)),
        ] {
            status.add(name, &[], value as f64);
        }
        status
    }
}
