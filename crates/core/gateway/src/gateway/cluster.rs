//! The side that faces the cluster: hands each node's message to the part that it concerns, and polls
//! the parts in order.

use tidewater_feeds::Supply;
use tidewater_policy::timers::Timers;
use tidewater_types::block::OrderRef;
use tidewater_types::client::Reply;
use tidewater_types::detail::Detail;
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Decline, Message, Notice, Position, ToExecutor, ToGateway};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::venue::Layout;
use tidewater_types::{Fate, Height, Key, Micros, NodeId, Refusal, SenderId, UnixMillis};

use super::Gateway;
use crate::copies::Word;
use crate::pending::Ticket;
use crate::queries::{Question, Waiter, is_final, shows_open_block, unmarked};
use crate::repeats::Repeats;
use crate::seen::Seen;

/// The longest time between two polls, and so the grain of every timeout.
const TICK_US: Micros = 5_000;
/// While links are full, one executor may have a block this much later than another, and be no worse.
const QUEUED_BLOCKS_US: Micros = 200_000;

impl Gateway {
    /// Turns away the operator, the oracle and the reader, whose messages replicas would drop.
    pub fn face_the_public(&mut self) {
        self.logins.is_public = true;
    }

    /// Takes feeds from these, best first, if there are any. Call it before the first poll.
    pub fn use_relays(&mut self, relays: &[NodeId], layout: &Layout) {
        self.feeds.supply = Supply::new(relays, &Timers::of(layout));
    }

    /// Says how many gateways stand beside its replica, itself included.
    pub fn set_neighbours(&mut self, neighbours: usize, layout: &Layout) {
        self.repeats = Repeats::new(Timers::of(layout), neighbours);
    }

    fn fail(&mut self, now: Now, id: u64, error: QueryError) {
        self.answer(now, id, Answer::Error(error), None);
    }

    /// Takes `from`'s word that it has confirmed a query. Says whether that was waiting for it.
    fn confirmed(&mut self, from: NodeId, id: u64, position: Position) -> bool {
        let Some(waiter) = self.queries.confirm(id, from, position) else { return false };
        if let Some(session) = waiter.connection().and_then(|connection| self.sessions.get(connection))
            && (session.unconfirmed_from.take_if(|first| *first <= id).is_some() || session.confirms_itself)
        {
            session.seen.include(Seen::at(from, position));
        }
        true
    }

    /// Takes the answer of the node that a query is with. That may have said what its `position` was.
    fn answered(&mut self, now: Now, from: NodeId, id: u64, answer: Answer, position: Option<Position>) {
        position.inspect(|&position| _ = self.confirmed(from, id, position));
        match answer {
            Answer::Fate(Fate::TooOld) if self.routes.archive(from).is_some() => self.queries.refer(id),
            Answer::Error(QueryError::Unavailable) if self.queries.pass_on(id, from, &self.routes) => {}
            _ if self.queries.seek_better(id, from, &answer, &self.routes) => {}
            Answer::Error(QueryError::FAILED_BETWEEN_NODES) => self.fail(now, id, QueryError::Failed),
            _ => self.answer(now, id, answer, position),
        }
    }

    fn answer(&mut self, now: Now, id: u64, answer: Answer, position: Option<Position>) {
        let answer = self.queries.best(id, answer, &self.routes);
        let Some((Question { waiter, query, .. }, source)) = self.queries.take(id) else { return };
        let is_current = match source.and_then(|node| Some(self.routes.executors_of(node)?.time(node))) {
            Some(time) => self.venue.is_current(now, time),
            None => self.venue.is_live(now),
        };
        let answer = if is_current || is_final(&query, &answer) {
            answer
        } else {
            Answer::Error(QueryError::Unavailable)
        };
        // That node may be ahead of the one that is asked next. Of the checks of feeds, only a margin is passed on.
        if let (Waiter::Client { connection, .. }, _)
        | (Waiter::Subscription { connection, .. }, Answer::Margin(_)) = (waiter, &answer)
            && let Some(height) = source.and_then(|node| Some(self.routes.executors_of(node)?.height(node)))
        {
            let position = position.unwrap_or(Position { sealed: height, is_in_next_block: true });
            self.catch_up(connection, position.sealed);
            if let Some((session, node)) = self.sessions.get(connection).zip(source)
                && shows_open_block(&query, &answer)
            {
                session.seen.include(Seen::at(node, position));
            }
        }
        let (feeds, mut cx) = self.feeds(now);
        match waiter {
            Waiter::Client { connection, id } => cx.sessions.answer(connection, source, id, answer),
            Waiter::Subscription { id, .. } => feeds.checked(id, answer, &mut cx),
            Waiter::Supply(want) => feeds.supply.answered(now.mono_us, want, source, answer),
        }
    }

    fn notices(&mut self, now: Now, from: Word, notices: Vec<Notice>) {
        let (copies, mut cx) = self.copies(now);
        copies.noticed(from, &notices, &mut cx);
    }

    fn explain(&mut self, OrderRef { sender, key }: OrderRef, detail: Detail) {
        for ticket in self.copies.pending.of_key(sender, key).collect::<Vec<_>>() {
            let copy = self.copies.pending.get(ticket).expect("just found");
            let is_wanted = self.sessions.get(copy.connection).is_some_and(|session| session.wants_details);
            if (is_wanted || detail == Detail::CUT) && !copy.answered && !copy.details.contains(&detail) {
                copy.details.push(detail);
                if is_wanted {
                    self.sessions.reply(copy.connection, Reply::Detail { id: copy.id, detail });
                }
            }
        }
    }

    fn publish(&mut self, now: Now, height: Height) {
        if self.venue.publish(now, height) {
            self.watermarks.published(now.mono_us, height);
            self.copies.block_published();
            self.sessions.block_published(height);
        }
    }

    /// An executor or a follower has said how far it is.
    fn progressed(&mut self, now: Now, from: NodeId, height: Option<Height>, time: UnixMillis) {
        if let Some(executors) = self.routes.executors_of(from) {
            if height.is_some_and(|height| executors.is_next(from, height)) {
                self.venue.note_move();
            }
            self.health_check.hear_progress(now.mono_us, from, height > Some(executors.height(from)), time);
            executors.heard(now.mono_us, from, height, time);
            self.venue.hear_time(now, executors.height(from).epoch(), time);
        }
        if height.is_some() {
            self.queries.node_advanced();
        }
    }

    fn review_routes(&mut self, now: Now, out: &mut Outbox) {
        let shards_before = self.routes.deal(now.mono_us, out);
        let (copies, mut cx) = self.copies(now);
        copies.deal(shards_before, &mut cx);
        let waits = self.routes.workers.iter().map(|workers| workers.wait);
        self.venue.review(now, waits, self.routes.executors.round_trip_us(now.mono_us));
        let (now_us, published, starved) = (now.mono_us, self.venue.published(), self.venue.is_starved(now));
        for shard in 0..self.routes.workers.len() {
            let (pending, executors) = (&mut self.copies.pending, &mut self.routes.executors);
            let change = self.routes.workers[shard].review(now_us, starved, pending, executors, out);
            let (copies, mut cx) = self.copies(now);
            for (worker, failure) in change.failed {
                copies.worker_failed(worker, failure, &mut cx);
            }
            self.moved(change.left, change.joined);
        }

        // Another executor's notices would cross the links that are full.
        let are_full = self.routes.workers.iter().any(|it| it.has_lately_queued(now_us));
        let are_narrow = self.health_check.is_pace_slow(now_us);
        let [blocks_us, probes_us] = [are_full, are_narrow].map(|it| Micros::from(it) * QUEUED_BLOCKS_US);
        self.routes.executors.allow_for_queues(blocks_us, probes_us);
        let dials_more = starved || now_us < self.seeks_executors_until_us;
        let change = self.routes.executors.review(now_us, published, dials_more, out);
        if let Some(executor) = change.left {
            out.send(executor, ToExecutor::Attach(false));
        }
        if let Some(executor) = change.joined {
            // The look-ups follow on the same connection, so no key falls between them and the notices.
            out.send(executor, ToExecutor::Attach(true));
            self.copies.executor_changed();
            self.logins.executor_changed();
            self.publish(now, self.routes.executors.height(executor));
        }
        self.moved(change.left, change.joined);
        // A shadow's notices are second copies, and would take much of a narrow link.
        let shadow = self.routes.executors.standby().filter(|_| !are_narrow);
        if shadow != self.shadow {
            for (executor, shadowing) in [(self.shadow, false), (shadow, true)] {
                executor.inspect(|&executor| out.send(executor, ToExecutor::Shadow(shadowing)));
            }
            self.queries.routes_changed(self.shadow.filter(|&left| Some(left) != self.routes.executor()));
            self.shadow = shadow;
        }

        let change = self.routes.follower.review(now_us, published, false, out);
        self.moved(change.left, change.joined);
    }

    fn moved(&mut self, left: Option<NodeId>, joined: Option<NodeId>) {
        if left != joined {
            self.queries.routes_changed(left);
            self.moves_total += u64::from(left.is_some());
        }
    }
}

impl Machine for Gateway {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        if let NodeId::Relay(_) = from {
            return self.feeds.supply.handle_message(now.mono_us, from, message, out);
        }
        let (Message::Gateway(message), Some(peers)) = (message, self.routes.peers_of(from)) else { return };
        match message {
            ToGateway::Health { healthy } => {
                let was_fit = peers.rank(from).is_some_and(|rank| peers.is_fit(rank));
                peers.set_fit(from, healthy);
                if healthy && !was_fit {
                    self.copies.unknown_keys.note_ready(now.mono_us, from);
                }
            }
            ToGateway::Clock(reading) => self.venue.hear_clock(now, reading),
            ToGateway::DisksFull(height, are_full) => {
                self.copies.full_disks.hear(now.mono_us, height, are_full)
            }
            ToGateway::PaceIsSlow => self.health_check.note_slow_pace(now.mono_us),
            ToGateway::Slow(is_slow) => self.health_check.set_slow(from, is_slow),
            ToGateway::CutOff(is_cut_off) => {
                self.health_check.set_cut_off(now.mono_us, self.venue.clock(now), from, is_cut_off);
                if let Some(workers) = self.routes.shard_of(from) {
                    workers.hear_cut_off(now.mono_us, from, is_cut_off);
                }
            }
            ToGateway::Declined(declines) => {
                if declines.iter().any(|(_, decline)| *decline == Decline::Unavailable) {
                    peers.set_fit(from, false);
                }
                if declines.iter().any(|(_, decline)| *decline == Decline::Full) {
                    self.health_check.note_full(now.mono_us);
                }
                let (copies, mut cx) = self.copies(now);
                for (ticket, decline) in declines {
                    copies.declined(from, Ticket(ticket), decline, &mut cx);
                }
            }
            ToGateway::Refused(refusals) => {
                let (copies, mut cx) = self.copies(now);
                refusals.into_iter().for_each(|refused| copies.refused(refused, &mut cx));
            }
            ToGateway::Freed(keys) => {
                let (copies, mut cx) = self.copies(now);
                keys.into_iter().for_each(|(sender, key)| copies.freed(sender, key, &mut cx));
            }
            ToGateway::Heartbeat { serving, height, time, clock, shards } => {
                if serving {
                    self.routes.hear_shards(shards, time);
                }
                self.venue.hear_clock_state(now, height, clock);
                self.progressed(now, from, Some(height), time);
                self.routes.peers_of(from).expect("found above").set_fit(from, serving);
                if serving && self.routes.executor() == Some(from) {
                    self.publish(now, height);
                }
            }
            // What an executor has run is committed, so it holds also from one that was just left.
            ToGateway::Executed { time, notices, sealed } => {
                self.progressed(now, from, sealed.map(|header| header.height), time);
                if let Some(header) = sealed {
                    self.feeds.supply.blocks.put_header(from, header);
                    self.publish(now, header.height);
                }
                self.notices(now, Word { node: from, of_own_copy: true }, notices);
            }
            ToGateway::Details(details) => {
                details.into_iter().for_each(|(message, detail)| self.explain(message, detail));
            }
            ToGateway::Required(rules) => self.venue.rules = self.venue.rules.max(rules),
            ToGateway::Duplicates(attempts) => self.copies(now).0.found_taken(from, &attempts),
            ToGateway::Traced(traced) => self.copies.traced(traced),
            ToGateway::Probed { notice, time } => {
                self.progressed(now, from, None, time);
                if let Some(rank) = self.routes.executors.answered_probe(now.mono_us, from) {
                    // Only a worker would say that its replica is cut off too.
                    if self.routes.workers.iter().any(|workers| workers.peers.is_fit(rank)) {
                        self.health_check.hear_answer(now.mono_us, from);
                    }
                    let (copies, mut cx) = self.copies(now);
                    copies.probed(from, rank, notice, time, &mut cx);
                }
            }
            ToGateway::Fates(mut notices) => {
                if let Some(archive) = self.routes.archive(from) {
                    let forgotten = notices.extract_if(.., |notice| notice.fate == Fate::TooOld);
                    let keys: Vec<_> = forgotten.map(|notice| (notice.sender, notice.key)).collect();
                    if !keys.is_empty() {
                        out.send(archive, ToExecutor::LookUp(keys));
                    }
                }
                self.notices(now, Word { node: from, of_own_copy: false }, notices);
            }
            ToGateway::FatesLacking(keys) => {
                let first = self.routes.executor();
                if let Some((next, _)) = first.and_then(|first| self.routes.readers_after(first, from).next())
                {
                    out.send(next, ToExecutor::LookUp(keys));
                }
            }
            // The one in use has been asked too. Another may have slept since the question.
            ToGateway::Identified { .. } if self.routes.executor() != Some(from) => {}
            ToGateway::Identified { time, keys } => {
                self.watermarks
                    .logged_in(now.mono_us, keys.iter().filter(|(_, known)| known.is_some()).count());
                for key in keys {
                    self.logins.identified(now, time, key, &self.venue, &mut self.sessions);
                }
            }
            ToGateway::LogOut(logouts) => {
                logouts.into_iter().for_each(|logout| self.sessions.log_out(logout))
            }
            ToGateway::Rations(rations) => {
                rations.into_iter().for_each(|ration| self.copies.shedder.renew(now.mono_us, ration))
            }
            ToGateway::Usage { id, usage } => self.answer(now, id, self.queries.answer_from(id, usage), None),
            ToGateway::Answer { id, .. }
            | ToGateway::View { id, .. }
            | ToGateway::Confirmed { id, .. }
            | ToGateway::Unconfirmed { id }
                if !self.queries.is_with(id, from) => {}
            ToGateway::Answer { id, answer } => self.answered(now, from, unmarked(id), answer, None),
            ToGateway::View { id, answer, position } => {
                self.answered(now, from, unmarked(id), answer, Some(position))
            }
            ToGateway::Confirmed { id, position } => {
                if self.confirmed(from, id, position) {
                    self.queries.send_on(id);
                }
            }
            ToGateway::Unconfirmed { id } => {
                self.queries.confirm_elsewhere(id, from);
                self.seeks_executors_until_us = now.mono_us + self.venue.least_outage_us;
            }
            ToGateway::Block(_) | ToGateway::Cut(..) | ToGateway::BlocksEnded { .. } => {
                self.feeds.supply.handle_message(now.mono_us, from, message.into(), out)
            }
        }
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, _out: &mut Outbox) {
        if !up {
            self.routes.link_down(peer);
            self.health_check.link_down(peer);
            self.feeds.supply.link_down(peer);
            for id in self.queries.link_down(peer, self.venue.clock(now).unwrap_or(0)) {
                self.fail(now, id, QueryError::Failed);
            }
            self.sessions.seen().chain(self.queries.seen()).for_each(|seen| seen.link_down(peer));
        }
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let now_us = now.mono_us;
        if let Some(gap_us) = self.pauses.poll(now_us) {
            self.venue.excuse(now_us, gap_us);
            self.routes.excuse(now_us, gap_us);
            self.feeds.supply.excuse(gap_us);
            self.draining.iter_mut().for_each(|drain| drain.excuse(now_us, gap_us));
        }
        self.review_routes(now, out);
        if self.health_check.must_ask(now_us, self.venue.patience_us) {
            self.routes.executors.probe(now_us, SenderId::OPERATOR, Key::default(), out);
        }
        self.sessions.dismiss_silent(now_us);
        self.refuse_withheld(now);

        self.watermarks.await_header(now_us, |height| self.feeds.owes_header(height));
        let watermark = self.watermarks.release(now_us);
        let repeat_us = self.repeats.every_us(self.venue.block_gap_us(now_us));
        let (copies, mut cx) = self.copies(now);
        let copies_us = copies.poll(watermark, repeat_us, &mut cx, out);

        while let Some(id) = self.queries.overdue(now_us, self.venue.outage_us) {
            self.fail(now, id, QueryError::Unavailable);
        }
        if self.venue.is_out(now) {
            self.queries.unconfirmed().into_iter().for_each(|id| self.fail(now, id, QueryError::Unavailable));
        }
        for (connection, id) in self.signatures.overdue_mints(now_us) {
            self.refuse(now, connection, id, Refusal::Unavailable);
        }
        self.signatures.poll(&mut self.sessions, &mut self.jobs);
        self.watermarks.forget_mints(|connection| self.sessions.get(connection).is_none());
        let reader = self.routes.reader();
        // A new executor is asked which logins have ended before it is asked for blocks to feed them.
        let more_logins = self.logins.poll(now_us, self.routes.executor(), &mut self.sessions, out);
        let (feeds, mut cx) = self.feeds(now);
        let more = more_logins | feeds.poll(reader, &mut cx, out) | self.queries.poll(&self.routes, out);

        let silent_us = self.routes.workers.iter().map(|workers| workers.due_us).min();
        let deadlines_us = [copies_us, silent_us, self.watermarks.due_us(), more.then_some(now_us)];
        let due_us = deadlines_us.into_iter().flatten().fold(now_us + TICK_US, Micros::min);
        Ok(self.stall_report.poll(now_us, due_us, watermark < self.venue.published(), &self.routes, out))
    }

    fn status(&self, now: Now) -> Status {
        let workers = self.routes.dealt().iter().map(|peers| peers.current());
        let waiting_for = if self.draining.is_some() {
            Some("its clients to leave, since it is stopping".to_owned())
        } else if self.routes.executor().is_none() {
            Some("an executor that is caught up".to_owned())
        } else if !self.venue.is_live(now) {
            Some("a new block, which takes a quorum".to_owned())
        } else {
            let shard = workers.clone().position(|worker| worker.is_none());
            shard.map(|shard| format!("a healthy worker of shard {shard}"))
        };
        let mut status = Status { waiting_for, ..Status::default() };
        status.add("height", &[], self.venue.published().0 as f64);
        status.add("gateway_connections", &[], self.sessions.len() as f64);
        status.add("gateway_pending_copies", &[], self.copies.len() as f64);
        status.add("gateway_pending_queries", &[], self.queries.len() as f64);
        status.add("gateway_subscriptions", &[], self.feeds.len() as f64);
        status.add("gateway_logins_total", &[], self.logins.logins_total as f64);
        status.add("gateway_goodbyes_total", &[], self.sessions.dismissed_total as f64);
        status.add("gateway_slow", &[], self.is_slow().into());
        status.add("gateway_moves_total", &[], self.moves_total as f64);
        status.add("gateway_hedged_total", &[], self.copies.hedged_total() as f64);
        status.add("gateway_patience_seconds", &[], self.venue.outage_us as f64 / 1e6);
        self.feeds.supply.report(&mut status);
        self.copies.tally.report(&mut status);
        for node in workers.chain([self.routes.executor(), self.routes.follower.current()]).flatten() {
            status.add("gateway_using", &[("peer", &node.to_string())], 1.0);
        }
        status
    }
}
