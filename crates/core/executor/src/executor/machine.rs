//! Hands each message, link and poll to the part that it is for.

use tidewater_archivist::{Errand, Question, Request};
use tidewater_types::machine::{Context, Drain, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Message, ToExecutor, ToGateway};
use tidewater_types::query::Query;
use tidewater_types::{Key, Micros, NodeId, SenderId};

use super::Executor;
use crate::serve::Read;

/// A follower that is further behind starts from a snapshot, and then fetches the pieces that it lacks.
const MOST_BLOCKS_TO_REPLAY: u64 = 4_096;

impl Drain for Executor {
    fn drain(&mut self, _now_us: Micros) -> bool {
        self.is_draining = true;
        true
    }
}

impl Executor {
    pub fn resting_orders(&self) -> usize {
        self.runner.engine.live().map_or(0, |engine| engine.resting_orders())
    }

    /// The capacity that the operator has set, or 0 under the rules of an earlier engine.
    pub fn ceiling_per_s(&self) -> u32 {
        self.runner.engine.live().map_or(0, |engine| engine.policy().capacity)
    }

    /// Sends a gateway that asks about keys all that their fates will not show.
    fn tell_again(&mut self, asker: NodeId, keys: &[(SenderId, Key)], out: &mut Outbox) {
        if let NodeId::Gateway(gateway) = asker {
            self.notices.explain_again(gateway, keys, out);
            self.refusals.tell_again(gateway, keys, out);
        }
    }
}

impl Machine for Executor {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        let Message::Executor(message) = message else { return };
        let message = message.unpacked();
        let context = &mut Context { now_us: now.mono_us, links: &self.links, out };
        match message {
            ToExecutor::Attach(attached) => {
                if let NodeId::Gateway(gateway) = from {
                    self.notices.attach(gateway, attached);
                    self.refusals.attach(gateway, attached);
                }
            }
            ToExecutor::Shadow(shadowing) => {
                if let NodeId::Gateway(gateway) = from {
                    self.notices.shadow(gateway, shadowing);
                    self.refusals.shadow(gateway, shadowing);
                }
            }
            ToExecutor::StoreSnapshot { base } => self.schedule.cover = base,
            ToExecutor::InputAwaited(first) => self.awaited_input = first,
            ToExecutor::Identify(keys) => self.requests.identify(from, keys),
            ToExecutor::Recheck(first) => {
                if let Some(engine) = self.runner.engine.live() {
                    crate::logouts::recheck(engine, from, first, out);
                }
            }
            ToExecutor::LookUp(keys) => {
                self.tell_again(from, &keys, out);
                self.requests.look_up(from, keys);
            }
            ToExecutor::Trace(attempts) => {
                if let (NodeId::Gateway(gateway), Some(engine)) = (from, self.runner.engine.live()) {
                    out.send(from, ToGateway::Traced(engine.trace(gateway, attempts)));
                }
            }
            ToExecutor::Probe { sender, key } => {
                self.tell_again(from, &[(sender, key)], out);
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
                    self.queue.ask(Errand::Audit(question, Box::new(engine.freeze_audit())), out);
                } else {
                    self.requests.queries.push(now.mono_us, question, out);
                }
            }
            ToExecutor::Confirm { id } => {
                self.confirmations.push(now.mono_us, Read { gateway: from, id, question: None }, out)
            }
            ToExecutor::ConfirmAndQuery { id, asker, generation, connection, query } => {
                let until_us = now.mono_us + ANSWER_TIMEOUT_US;
                let question =
                    Some(Question { gateway: from, id, asker, generation, connection, query, until_us });
                self.confirmations.push(now.mono_us, Read { gateway: from, id, question }, out);
            }
            ToExecutor::ReadIndex { round, index } if matches!(from, NodeId::Primary(_)) => {
                self.confirmations.note_read_index(round, index)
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
            ToExecutor::NeedHeader(height) => {
                self.queue.ask(Errand::OfferHeader(from, height, self.offer_header(height)), out);
            }
            ToExecutor::HeaderOffer(height, offer) => {
                if let (Some(doubt), NodeId::Executor(_) | NodeId::Follower(_)) = (&mut self.doubt, from)
                    && doubt.height == height
                {
                    doubt.hear(from, offer);
                }
            }
            ToExecutor::NeedState { .. }
            | ToExecutor::NeedOldState(_)
            | ToExecutor::StateOffer(_)
            | ToExecutor::ReadState { .. }
            | ToExecutor::StateChunk { .. }
            | ToExecutor::Repair(_) => self.queue.ask(Errand::Message(from, message), out),
            ToExecutor::Replay { .. } | ToExecutor::ReplaysEnded
                if let Some(catch_up) = &mut self.catch_up =>
            {
                catch_up.handle_message(from, message, now.mono_us);
            }
            _ => self.feed.handle_message(from, message, context),
        }
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        self.heartbeats.link(peer, up);
        self.queue.send(Request::Link(peer, up));
        if up {
            self.links.insert(peer);
            if let NodeId::Follower(_) = peer {
                self.replays.expect_readers();
            }
            self.catch_up.iter_mut().for_each(|catch_up| catch_up.link_up(peer));
        } else {
            self.links.remove(&peer);
            self.requests.forget(peer);
            self.confirmations.forget(peer);
            self.block_streams.forget(peer);
            self.replay_streams.forget(peer);
            if let NodeId::Gateway(gateway) = peer {
                self.notices.link_down(gateway);
                self.refusals.link_down(gateway);
            }
        }
        self.feed.handle_link(peer, up, &mut Context { now_us: now.mono_us, links: &self.links, out });
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let now_us = now.mono_us;
        if !std::mem::replace(&mut self.dialled, true) {
            self.feed.dials().into_iter().for_each(|peer| out.dial(peer));
            // With the genesis on disk, `verify` needs nothing but the folder.
            if self.schedule.would_be_newest(0) {
                self.take_snapshot(now_us);
            }
        }
        self.time_spent.begin_poll(now_us);
        self.note_time(now_us);
        self.hear_archivist(now_us, out)?;
        // A wait for the archive counts as work, since admitting less would shorten it.
        let may_run = !self.report.is_backed_up && self.queue.has_room_for_a_block();
        let more = may_run && self.execute(now_us, out)?;
        if may_run && !more {
            self.time_spent.note_nothing_left();
        }
        let again_us = self.keep_up(now_us, out).min(self.serve(now_us, out));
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
        status.add("archive_queued_bytes", &[], self.queue.block_bytes() as f64);
        if self.reruns.archived.is_none() {
            status.waiting_for.get_or_insert_with(|| "its archive to be put in order".to_owned());
        }
        if self.queue.watchdog.is_hung() {
            status.waiting_for = Some("its archive's disk, which has finished no read for 5 s".to_owned());
        }
        if let Some(doubt) = &self.doubt {
            status.waiting_for = Some(doubt.describe());
        }
        if let Some(blocks) = self.catch_up.as_ref().and_then(|catch_up| catch_up.describe()) {
            status.waiting_for = Some(blocks);
        }
        status.hashes =
            self.shown.iter().rev().map(|header| (header.height, header.state.to_string())).collect();
        for (name, value) in [
            ("height", self.runner.anchor.height.0),
            ("anchor", self.runner.anchor.id.index),
            ("rules", self.runner.engine.rules().0.into()),
            ("rules_prepared", self.prepared_rules().0.into()),
            ("serving", self.is_serving().into()),
            ("executed_total", self.executed),
            ("duplicates_total", self.duplicates),
            ("queries_total", self.requests.queries.answered),
            ("read_confirmations_total", self.confirmations.rounds),
        ] {
            status.add(name, &[], value as f64);
        }
        status
    }
}
