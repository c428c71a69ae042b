//! The life of a copy, from the client's `Submit` to its one final verdict.
//!
//! ```text
//!            ┌── worker failed ──┐
//!            ▼                   │          committed           ran
//! submit ─▶ Held ─────────────▶ Sent ─────────────────▶ Acked ───────▶ outcome
//!    │       ▲                   │ ╲ throttled by the worker or the engine
//!    │       └─ unseen ─ Parked ◀┘  ╲─────────▶ refusal
//!    │          too long     duplicate
//!    ├─ past its deadline ─▶ Overdue
//!    └─ its sender is flooding ─▶ refusal
//! ```
//!
//! News of a key, from a notice or a look-up, settles its copies in whatever stage they are.

mod answered;
mod checks;
mod early;
mod floods;
mod hedging;
mod late_throttles;
mod marks;
mod refusals;
mod unknown_keys;

use std::collections::VecDeque;
use std::mem;

use tidewater_admission::{Offer, Shedder};
use tidewater_policy::planted::Bug;
use tidewater_types::client::{Reply, Verdict};
use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::login::{LinkTerms, Login, Signatory};
use tidewater_types::machine::{Now, Outbox};
use tidewater_types::peer::Notice;
use tidewater_types::venue::Identity;
use tidewater_types::{Class, Entry, Fate, Height, Micros, NodeId, Refusal, UnixMillis};

use self::refusals::Novelty;
use crate::dispatch::Dispatch;
use crate::full_disks::{DISKS_FULL, FullDisks};
use crate::hedges::Hedges;
use crate::limits::{MAX_COPIES_PER_KEY, MAX_PENDING, QUIET_PENDING};
use crate::pauses::Pauses;
use crate::pending::{Copy, Pending, Stage, Ticket};
use crate::retries::{Retries, Retry};
use crate::routes::Routes;
use crate::sessions::Sessions;
use crate::tally::Tally;
use crate::venue::Venue;
use crate::{ConnectionId, shape};

const PREFETCHED_NOTICES: usize = 64;
/// Half the patience with a copy is this much more than a commit takes to be reported.
const PATIENCE_MARGIN_MS: u64 = 18;

pub struct Copies {
    pub pending: Pending,
    queues: Vec<Dispatch>,
    /// When to check on each copy. All wait equally long, so this is in order.
    checks: VecDeque<(Micros, Ticket)>,
    lookups: VecDeque<Ticket>,
    lookups_at_us: Micros,
    lookups_at_next_block: Vec<Ticket>,
    same_key: Vec<Ticket>,
    marks: marks::Marks,
    retries: Retries,
    pub full_disks: FullDisks,
    early: early::Early,
    late_throttles: late_throttles::LateThrottles,
    pub unknown_keys: unknown_keys::UnknownKeys,
    floods: floods::Floods,
    pub shedder: Shedder,
    pub tally: Tally,
}

/// Where news of a key came from.
#[derive(Clone, Copy)]
pub struct Word {
    pub node: NodeId,
    /// A copy from this gateway was committed. A look-up may find one that went through another.
    pub of_own_copy: bool,
}

/// What the rest of the gateway lends to [`Copies`].
pub struct Context<'a> {
    pub now: Now,
    pub pauses: &'a mut Pauses,
    /// The newest published block when what is handled now came.
    pub arrived: Height,
    pub venue: &'a Venue,
    pub routes: &'a mut Routes,
    pub sessions: &'a mut Sessions,
}

const UNCONFIRMED: &str = "the venue takes only cancels and exits, since it was down for over 5 minutes or its hosts' \
                           clocks are wrong. Its operator must check them, and run `tidewater operator set-clock`";

impl Copies {
    pub fn new(shards: u8, pending: Pending, first_serial: u32) -> Self {
        Self {
            marks: marks::Marks::new(&pending),
            pending,
            queues: (0..shards).map(|shard| Dispatch::new(shard, first_serial)).collect(),
            checks: VecDeque::new(),
            lookups: VecDeque::new(),
            lookups_at_us: 0,
            lookups_at_next_block: Vec::new(),
            same_key: Vec::new(),
            retries: Retries::default(),
            full_disks: FullDisks::default(),
            early: Default::default(),
            late_throttles: Default::default(),
            unknown_keys: Default::default(),
            floods: Default::default(),
            shedder: Shedder::default(),
            tally: Tally::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn hedged_total(&self) -> u64 {
        self.queues.iter().map(|queue| queue.hedged_total).sum()
    }

    pub fn submit(
        &mut self,
        connection: ConnectionId,
        id: u32,
        mut entry: Entry,
        link: Option<LinkTerms>,
        cx: &mut Context,
    ) {
        entry.action.resolve_chains(cx.venue.rules);
        // One that the venue does not take for now is treated alike: it is only looked up, since its key may have run.
        let is_barred = (cx.venue.is_unconfirmed() || self.full_disks.hold)
            && matches!(entry.action.class(), Some(Class::Make | Class::Take))
            && (cx.venue.is_unconfirmed() || self.lacks_room(connection, &entry, cx));
        // For lack of room, a mass quote is cut down to its cancels instead.
        let is_cut = is_barred && !cx.venue.is_unconfirmed() && entry.action.has_pull();
        let overdue = entry.key.deadline() < cx.venue.committed_time() || is_barred && !is_cut;
        let (Login { identity: Identity { holder, .. }, generation, .. }, alone, unread_us) =
            match self.accept(connection, &mut entry, overdue, is_cut, link.is_some(), cx) {
                Ok(accepted) => accepted,
                Err(refusal) => {
                    self.tally.weigh(&entry.action, &Verdict::Refused(refusal.clone()), false);
                    return self.refuse(connection, id, refusal, cx);
                }
            };
        self.tally.received += 1;
        let is_typical = alone || entry.action.class() == Some(Class::Cancel);
        let (after, claim) = self.marks.of_new_copy(entry.sender, entry.key, cx.venue.published());
        let ticket = self.pending.insert(Copy {
            connection,
            id,
            arrived: cx.arrived,
            arrived_us: cx.now.mono_us,
            unread_us,
            likely_unread_us: self.tally.unread_us.unwrap_or(unread_us / 2),
            arrived_time: cx.venue.clock(cx.now).unwrap_or(0),
            passed_over: 0,
            out_of_time: false,
            answered: false,
            holder,
            serial: 0,
            hedges: Hedges::default(),
            timed: is_typical || cx.routes.workers_of(holder).lacks_cancels(cx.now.mono_us),
            is_typical,
            after,
            claim,
            entry,
            signatory: Signatory { generation, link: link.unwrap_or_default() }.unless_default(),
            stage: if overdue { Stage::Overdue } else { Stage::Held },
            since_us: cx.now.mono_us,
            acked_us: Micros::MAX,
            retry: overdue.then_some(Retry::Overdue),
            duplicate: overdue,
            insist: false,
            details: Vec::new(),
            listed: false,
        });
        self.checks.push_back((cx.now.mono_us + cx.venue.check_every_us(), ticket));
        if overdue {
            self.look_up(ticket);
        } else {
            self.queues[usize::from(cx.routes.shard(holder).0)].push(ticket);
        }
    }

    /// Whether nearly full disks leave no room for an order.
    #[cold]
    fn lacks_room(&mut self, connection: ConnectionId, entry: &Entry, cx: &mut Context) -> bool {
        let login = cx.sessions.get(connection).and_then(|it| it.senders.get(&entry.sender));
        login.is_some_and(|it| self.full_disks.bar(cx.now.mono_us, it.identity.holder))
    }

    /// Refuses a copy as it arrives.
    #[inline]
    pub fn refuse(&mut self, connection: ConnectionId, id: u32, refusal: Refusal, cx: &mut Context) {
        let verdict = Verdict::Refused(refusal);
        self.tally.received += 1;
        self.tally.count(&verdict);
        cx.sessions.reply(connection, Reply::Copy { id, arrived: cx.arrived, verdict });
    }

    /// Returns the sender's login, whether the connection has no other copy waiting, and how long this one lay unread.
    fn accept(
        &mut self,
        connection: ConnectionId,
        entry: &mut Entry,
        overdue: bool,
        is_cut: bool,
        is_link: bool,
        cx: &mut Context,
    ) -> Result<(Login, bool, u32), Refusal> {
        let session = cx.sessions.get(connection).ok_or(Refusal::NotLoggedIn)?;
        let login = *session.senders.get(&entry.sender).ok_or(Refusal::NotLoggedIn)?;
        let holder = login.identity.holder;
        let clock = cx.venue.clock(cx.now).filter(|_| cx.venue.is_live(cx.now));
        let clock = clock.ok_or(Refusal::Unavailable)?;
        let is_early = is_link
            && cx.venue.is_unconfirmed()
            && entry.key.created() > clock + KEY_FUTURE_MS
            && self.early.admit(holder, entry, cx.now.wall_ms);
        // A barred key may be by the wall clocks, and should be told the true cause.
        shape::check(
            entry,
            login.identity,
            if overdue || is_early { clock.max(entry.key.created()) } else { cx.venue.latest(cx.now, clock) },
            cx.venue.rules,
        )?;
        if is_cut {
            entry.action.keep_only_cancels();
        }
        let waited_us = cx.pauses.unread_us(cx.now.mono_us, clock, entry);
        if let Some(class) = entry.action.class()
            && self.floods.is_continued_by(cx.now.mono_us, connection, entry)
            && let Err(throttle) = self.shedder.judge(
                cx.now.mono_us,
                Offer { waited_us, ..Offer::of(holder, entry, class) },
                entry.key,
            )
            && !(entry.action.keep_only_cancels() && self.shedder.passes_pull(cx.now.mono_us, entry.sender))
        {
            self.tally.shed += 1;
            return Err(self.full_disks.refusal(cx.now.mono_us, class, throttle));
        }
        let room = if session.pending < QUIET_PENDING { MAX_PENDING } else { MAX_PENDING / 2 };
        // Not `Invalid`, which tells a client that the message itself can never run.
        if self.pending.len() >= room
            || self.pending.of_key(entry.sender, entry.key).count() >= MAX_COPIES_PER_KEY
            || overdue && !self.retries.enter(holder, Retry::Overdue)
        {
            return Err(Refusal::Unavailable);
        }
        session.pending += 1;
        Ok((login, session.pending == 1, waited_us))
    }

    /// The executor of rank `witness` has answered a probe, as of the anchor of `time`.
    pub fn probed(
        &mut self,
        from: NodeId,
        witness: usize,
        notice: Notice,
        time: UnixMillis,
        cx: &mut Context,
    ) {
        match notice.fate {
            Fate::Ran { .. } | Fate::Committed { .. } => {
                self.settle(Word { node: from, of_own_copy: false }, notice, cx);
            }
            Fate::Unseen => {
                // While anchors are slow to commit, batches are slow to enter them.
                let age_ms = cx.venue.clock(cx.now).unwrap_or(0).saturating_sub(time);
                let usual_ms = (cx.venue.patience_us / 2000).saturating_sub(PATIENCE_MARGIN_MS);
                let time = time.saturating_sub(2 * age_ms.saturating_sub(usual_ms));
                for ticket in self.pending.of_key(notice.sender, notice.key).collect::<Vec<_>>() {
                    let copy = self.pending.get(ticket).expect("just found");
                    cx.routes.unseen(cx.now.mono_us, ticket, copy, witness, time);
                }
            }
            Fate::NeverRan | Fate::TooOld => {}
        }
    }

    pub fn noticed(&mut self, from: Word, notices: &[Notice], cx: &mut Context) {
        for group in notices.chunks(PREFETCHED_NOTICES) {
            self.pending.prefetch_chains(group.iter().map(|notice| (notice.sender, notice.key)));
            // Of two executors, the slower one's notices find nothing.
            if group.iter().filter(|notice| self.pending.prefetch(notice.sender, notice.key)).count() > 0 {
                group.iter().for_each(|&notice| self.settle(from, notice, cx));
            }
        }
        if from.of_own_copy {
            self.marks.forget_contested(from.node);
        }
    }

    /// Settles the copies of one key.
    #[inline]
    fn settle(&mut self, from: Word, Notice { sender, key, fate }: Notice, cx: &mut Context) {
        let mut tickets = mem::take(&mut self.same_key);
        tickets.extend(self.pending.of_key(sender, key));
        tickets.sort_unstable();
        let height = if let Fate::Ran { outcome, .. } = fate { outcome.height } else { Height::default() };
        let mut round = self.round(from, (sender, key), height, &tickets);
        for ticket in tickets.drain(..) {
            let copy = self.pending.get(ticket).expect("just found");
            if from.of_own_copy
                && copy.stage != Stage::Acked
                && matches!(fate, Fate::Ran { .. } | Fate::Committed { .. })
            {
                cx.routes.delivered(cx.now.mono_us, cx.venue.published(), copy);
            }
            let verdict = match fate {
                Fate::Ran { content, .. } | Fate::Committed { content }
                    if content != copy.entry.action.fingerprint() =>
                {
                    Verdict::KeyReused
                }
                Fate::Ran { outcome, .. } => {
                    let Some(verdict) = round.verdict(copy, outcome) else {
                        self.look_up(ticket);
                        self.keep_waiting(ticket, true, cx);
                        continue;
                    };
                    self.marks.answered.note(sender, key, outcome.height, cx.venue.published());
                    verdict
                }
                Fate::NeverRan => Verdict::Expired,
                // The engine passed over a key that it has retired. Only the archive knows what became of it.
                Fate::TooOld if from.of_own_copy => {
                    copy.duplicate = true;
                    self.look_up(ticket);
                    continue;
                }
                Fate::TooOld if copy.may_run() => Verdict::InDoubt,
                Fate::TooOld => Verdict::TooOld,
                // It was barred, and is not late. No other refusal has words of its own that every release can read.
                Fate::Unseen
                    if copy.stage == Stage::Overdue && key.deadline() >= cx.venue.committed_time() =>
                {
                    let lacked_room =
                        !cx.venue.is_unconfirmed() && self.full_disks.have_lately_held(cx.now.mono_us);
                    Verdict::Refused(Refusal::Invalid(
                        if lacked_room { DISKS_FULL } else { UNCONFIRMED }.to_owned(),
                    ))
                }
                Fate::Unseen if let Stage::Throttled(class, throttle) = copy.stage => {
                    self.throttle(ticket, class, throttle, Novelty::New, cx);
                    continue;
                }
                Fate::Committed { .. } | Fate::Unseen => {
                    self.keep_waiting(ticket, fate != Fate::Unseen, cx);
                    continue;
                }
            };
            self.finish_from(Some(from.node), ticket, verdict, cx);
        }
        self.same_key = tickets;
    }

    fn keep_waiting(&mut self, ticket: Ticket, committed: bool, cx: &mut Context) {
        let copy = self.pending.get(ticket).expect("the caller found it");
        let workers = cx.routes.workers_of(copy.holder);
        let patience_us = cx.venue.patience_us.max(workers.wait.patience_us());
        match copy.stage {
            Stage::Acked => {}
            _ if committed => {
                copy.duplicate |= !copy.may_run();
                (copy.stage, copy.acked_us) = (Stage::Acked, cx.now.mono_us);
                let ack = Reply::Copy { id: copy.id, arrived: copy.arrived, verdict: Verdict::Ack };
                if !copy.answered {
                    cx.sessions.reply(copy.connection, ack);
                }
            }
            // The attempt that it waits for may be queued at any worker.
            Stage::Parked if cx.now.mono_us >= copy.since_us.max(workers.unqueued_us()) + patience_us => {
                (copy.duplicate, copy.insist) = (false, true);
                return self.hold(ticket, cx);
            }
            _ => {}
        }
        // Notices go only to the gateway whose copy ran, so a duplicate has to keep asking.
        if copy.duplicate && !mem::replace(&mut copy.listed, true) {
            self.lookups_at_next_block.push(ticket);
        }
    }

    fn hold(&mut self, ticket: Ticket, cx: &Context) {
        let copy = self.pending.get(ticket).expect("the caller found it");
        (copy.stage, copy.since_us) = (Stage::Held, cx.now.mono_us);
        self.queues[usize::from(cx.routes.shard(copy.holder).0)].push(ticket);
    }

    fn look_up(&mut self, ticket: Ticket) {
        if self.pending.get(ticket).is_some_and(|copy| !mem::replace(&mut copy.listed, true)) {
            self.lookups.push_back(ticket);
        }
    }

    fn finish(&mut self, ticket: Ticket, verdict: Verdict, cx: &mut Context) {
        self.finish_from(None, ticket, verdict, cx);
    }

    /// `source` is the node whose word the verdict is.
    #[inline]
    fn finish_from(&mut self, source: Option<NodeId>, ticket: Ticket, verdict: Verdict, cx: &mut Context) {
        let copy = self.pending.get(ticket).expect("the caller found it");
        let may_run = copy.hedges.is_in_doubt() && !Bug::RefuseWhatIsInDoubt.is_planted();
        assert!(!(may_run && matches!(verdict, Verdict::Refused(_))), "refused a copy that may run");
        if matches!(verdict, Verdict::InDoubt) {
            self.marks.note_dropped(copy);
        }
        if let Some(retry) = copy.retry {
            self.retries.leave(copy.holder, retry);
        }
        if copy.answered {
            return self.pending.remove(ticket);
        }
        self.tally.count(&verdict);
        self.tally.weigh(&copy.entry.action, &verdict, copy.is_cut());
        if let Verdict::Outcome { duplicate: false, outcome } = verdict {
            self.tally.time(cx.now.mono_us, copy);
            self.late_throttles.note(copy, outcome.effect, cx);
        }
        cx.sessions.settle(
            copy.connection,
            source.map(|node| (node, copy.holder)),
            Reply::Copy { id: copy.id, arrived: copy.arrived, verdict },
        );
        self.pending.remove(ticket);
    }

    pub fn block_published(&mut self) {
        self.lookups.extend(self.lookups_at_next_block.drain(..));
    }

    /// Notices sent before the new executor knew of this gateway are lost, so ask about every key.
    pub fn executor_changed(&mut self) {
        self.block_published();
        for ticket in self.pending.select(|_| true) {
            self.look_up(ticket);
        }
    }

    /// Sends what is waiting, followed by `watermark`, which it repeats every `repeat_us`. Returns when it must be called again, if soon.
    pub fn poll(
        &mut self,
        watermark: Height,
        repeat_us: Option<Micros>,
        cx: &mut Context,
        out: &mut Outbox,
    ) -> Option<Micros> {
        let mut more = self.check_on_copies(cx);
        if !cx.venue.is_unconfirmed() {
            self.early.forget();
        }
        self.floods.forget_idle(cx.now.mono_us);
        let queues = &mut self.queues;
        self.shedder
            .report(cx.now.mono_us, |shed| queues[usize::from(cx.routes.shard(shed.holder).0)].report(shed));
        // With no blocks the watermark would stand still, and hold up every seal.
        let has_blocks = cx.routes.executor().is_some() && cx.venue.is_live(cx.now);
        for (queue, workers) in self.queues.iter_mut().zip(&mut cx.routes.workers) {
            let workers = has_blocks.then_some(workers);
            more |= queue.dispatch(cx.now.mono_us, workers, watermark, repeat_us, &mut self.pending, out);
        }
        self.late_throttles.report(out);
        let lookups_at_us = self.send_lookups(cx, out);
        let repeats_at_us = self.queues.iter().filter_map(|queue| queue.repeat_at_us(repeat_us));
        let rooms_at_us = self.queues.iter().filter_map(|queue| queue.room_at_us(cx.now.mono_us));
        if more { Some(cx.now.mono_us) } else { repeats_at_us.chain(rooms_at_us).chain(lookups_at_us).min() }
    }
}
