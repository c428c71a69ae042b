//! Attempts that come to nothing: a worker declines one, or the engine refuses it.
//!
//! A copy is refused only once that has happened to each of its attempts, since any other may still run.

use tidewater_admission::Offer;
use tidewater_policy::failover::is_cancel;
use tidewater_policy::planted::Bug;
use tidewater_types::client::Verdict;
use tidewater_types::peer::{Decline, Refused, Throttle};
use tidewater_types::{Class, Key, NodeId, Refusal, SenderId};

use super::{Context, Copies};
use crate::hedges::Attempt;
use crate::pending::{Stage, Ticket};
use crate::retries::Retry;

/// Who turned an attempt away. The engine knows every key.
#[derive(Clone, Copy)]
enum Judge {
    Worker(NodeId),
    Engine,
}

/// Whether a throttled key is known not to have run. A client is told of a throttle only if it is.
#[derive(Clone, Copy)]
pub(super) enum Novelty {
    New,
    /// Its worker may not know, and no executor could be asked in time.
    Unknown,
}

impl Copies {
    /// It may come from any executor, more than once, and after later attempts at the same key.
    pub fn refused(&mut self, refused: Refused, cx: &mut Context) {
        let Refused { serial, sender, key, holder, class, rate_per_s, retry_after_ms, .. } = refused;
        if refused.is_trial() {
            let trials = &mut cx.routes.workers_of(holder).trials;
            return trials.iter_mut().for_each(|trials| trials.reported(cx.now.mono_us, (sender, key)));
        }
        let decline = Decline::Throttled(class, Throttle { rate_per_s, retry_after_ms, ration_per_s: 0 });
        let mut tickets = std::mem::take(&mut self.same_key);
        tickets.extend(self.pending.of_key(sender, key));
        for ticket in tickets.drain(..) {
            let copy = self.pending.get(ticket).expect("just found");
            match copy.stage {
                Stage::Sent(worker) if copy.serial == serial || Bug::RefuseByKey.is_planted() => {
                    cx.routes.workers_of(holder).note_commit(cx.now.mono_us, worker);
                    // The engine goes by the time of the commit, but its executor may have been far behind that.
                    let is_too_late = is_cancel(&copy.entry.action)
                        && cx.now.mono_us > copy.arrived_us + cx.venue.refusable_us;
                    if is_too_late && copy.hedges.is_empty() {
                        copy.insist = true;
                        self.hold(ticket, cx);
                    } else {
                        self.end_attempt(Judge::Engine, worker, ticket, decline, cx);
                    }
                }
                _ => self.end_hedge(Judge::Engine, ticket, |it| it.serial == serial, decline, cx),
            }
        }
        self.same_key = tickets;
    }

    /// A worker turned copies of this key away for an attempt that the engine has since refused.
    pub fn freed(&mut self, sender: SenderId, key: Key, cx: &mut Context) {
        for ticket in self.pending.of_key(sender, key).collect::<Vec<_>>() {
            if let Some(copy) = self.pending.get(ticket).filter(|copy| copy.stage == Stage::Parked) {
                copy.duplicate = false;
                self.hold(ticket, cx);
            }
        }
    }

    pub fn declined(&mut self, worker: NodeId, ticket: Ticket, decline: Decline, cx: &mut Context) {
        self.end_attempt(Judge::Worker(worker), worker, ticket, decline, cx);
    }

    fn end_attempt(
        &mut self,
        judge: Judge,
        worker: NodeId,
        ticket: Ticket,
        decline: Decline,
        cx: &mut Context,
    ) {
        let Some(copy) = self.pending.get(ticket) else { return };
        if copy.stage != Stage::Sent(worker) {
            // A look-up may have found its key committed before its worker spoke.
            copy.duplicate |=
                copy.stage == Stage::Acked && matches!(decline, Decline::Duplicate) && copy.hedges.is_empty();
            // Then this may be of the attempt that was awaited, and an abandoned one at the same worker may be what ran.
            let (is_acked, spare) = (copy.stage == Stage::Acked, copy.hedges.spare());
            let is_it = |it: &Attempt| it.worker == worker && (!is_acked || Some(*it) == spare);
            return self.end_hedge(judge, ticket, is_it, decline, cx);
        }
        if let Some(spare) = copy.hedges.take_spare() {
            return Self::wait_for(spare, ticket, copy, cx);
        }
        match decline {
            Decline::Unavailable => self.hold(ticket, cx),
            Decline::Duplicate => self.park(ticket, cx),
            // An earlier worker may have batched it.
            Decline::Full if copy.hedges.is_in_doubt() => self.park(ticket, cx),
            Decline::Full => self.finish(ticket, Verdict::Refused(Refusal::Unavailable), cx),
            Decline::Throttled(class, throttle) => {
                self.throttle_unless_run(judge, ticket, (class, throttle), cx)
            }
        }
    }

    fn throttle_unless_run(
        &mut self,
        judge: Judge,
        ticket: Ticket,
        (class, throttle): (Class, Throttle),
        cx: &mut Context,
    ) {
        let copy = self.pending.get(ticket).expect("the caller found it");
        let may_have_run =
            matches!(judge, Judge::Worker(worker) if self.unknown_keys.include(worker, copy, cx));
        if !may_have_run || copy.hedges.is_in_doubt() {
            self.throttle(ticket, class, throttle, Novelty::New, cx);
        } else if copy.retry.is_some() || self.retries.enter(copy.holder, Retry::Batched) {
            (copy.stage, copy.since_us) = (Stage::Throttled(class, throttle), cx.now.mono_us);
            (copy.retry, copy.duplicate) = (Some(Retry::Batched), true);
            self.look_up(ticket);
        } else {
            self.throttle(ticket, class, throttle, Novelty::Unknown, cx);
        }
    }

    pub(super) fn throttle(
        &mut self,
        ticket: Ticket,
        class: Class,
        throttle: Throttle,
        novelty: Novelty,
        cx: &mut Context,
    ) {
        let copy = self.pending.get(ticket).expect("the caller found it");
        let offer = Offer { waited_us: copy.unread_us, ..Offer::of(copy.holder, &copy.entry, class) };
        let arrived = copy.arrived_time.saturating_sub((copy.unread_us / 1_000).into());
        self.shedder.throttled(cx.now.mono_us, offer, (copy.entry.key, arrived), throttle);
        if throttle.ration_per_s > 0 {
            self.floods.note(copy);
        }
        copy.duplicate &= !matches!(copy.stage, Stage::Throttled(..));
        if copy.entry.action.keep_only_cancels() {
            self.hold(ticket, cx);
        } else if copy.hedges.is_in_doubt() {
            // An earlier worker may have batched it, so it waits like any other duplicate.
            self.park(ticket, cx);
        } else {
            let refusal = match novelty {
                Novelty::New => self.full_disks.refusal(cx.now.mono_us, class, throttle),
                Novelty::Unknown => Refusal::Unavailable,
            };
            self.finish(ticket, Verdict::Refused(refusal), cx);
        }
    }

    fn park(&mut self, ticket: Ticket, cx: &mut Context) {
        let copy = self.pending.get(ticket).expect("the caller found it");
        if copy.retry.is_none() && !copy.hedges.is_in_doubt() {
            if !self.retries.enter(copy.holder, Retry::Batched) {
                return self.finish(ticket, Verdict::Refused(Refusal::Unavailable), cx);
            }
            copy.retry = Some(Retry::Batched);
        }
        (copy.stage, copy.since_us, copy.duplicate) = (Stage::Parked, cx.now.mono_us, true);
        self.look_up(ticket);
    }

    /// For an attempt that the copy was not waiting for.
    fn end_hedge(
        &mut self,
        judge: Judge,
        ticket: Ticket,
        is_it: impl Fn(&Attempt) -> bool,
        decline: Decline,
        cx: &mut Context,
    ) {
        let copy = self.pending.get(ticket).expect("the caller found it");
        if copy.hedges.end(is_it)
            && copy.hedges.is_empty()
            && let (Stage::Held | Stage::Parked, Decline::Throttled(class, throttle)) = (copy.stage, decline)
        {
            copy.duplicate = false;
            self.throttle_unless_run(judge, ticket, (class, throttle), cx);
        }
    }
}
