//! Copies that are taking long: asking the executor about them, and giving up.

use std::mem;

use tidewater_policy::planted::Bug;
use tidewater_types::block::OrderRef;
use tidewater_types::client::{Reply, Verdict};
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToExecutor;
use tidewater_types::{Entry, Micros, Refusal};

use super::{Context, Copies, Novelty};
use crate::limits::ANSWER_TIMEOUT_US;
use crate::pending::{Claim, Stage};

/// Copies checked on in one turn.
const COPIES_PER_TURN: usize = 4096;
const PREFETCHED_COPIES: usize = 8;
/// Look-ups go out at most this often and this many at a time, since a slow executor causes them.
const LOOKUP_EVERY_US: Micros = 1_000;
const LOOKUPS_AT_ONCE: usize = 512;
/// A key and the trace of one attempt. The answers are about as long.
const LOOKUP_BYTES: u64 = 44;
/// How much longer than the shortest outage a copy waits for its first verdict, whatever the venue seems to be doing.
const SILENCE_US: Micros = 500_000;

impl Copies {
    /// Looks up each copy that is taking long, and gives up on those that the venue cannot serve.
    pub(super) fn check_on_copies(&mut self, cx: &mut Context) -> bool {
        let now_us = cx.now.mono_us;
        for _ in 0..COPIES_PER_TURN {
            let Some((_, ticket)) = self.checks.pop_front_if(|(due_us, _)| *due_us <= now_us) else {
                return false;
            };
            self.checks.get(PREFETCHED_COPIES).inspect(|&&(_, later)| self.pending.prefetch_copy(later));
            let Some(copy) = self.pending.get(ticket) else { continue };
            // A refusal must come in time, even if the executor is slow.
            if let Stage::Throttled(class, throttle) = copy.stage
                && now_us + cx.venue.check_every_us() >= copy.arrived_us + cx.venue.refusable_us
            {
                self.throttle(ticket, class, throttle, Novelty::Unknown, cx);
                self.checks.push_back((now_us + cx.venue.check_every_us(), ticket));
                continue;
            }
            let stranded = copy.stage == Stage::Held && now_us >= copy.since_us + cx.venue.outage_us;
            // Blocks and heartbeats still come when only what this gateway sends is being lost. A slow
            // executor is another matter, so this counts only once it has run the commits of that time.
            let uncommitted = matches!(copy.stage, Stage::Held | Stage::Sent(_) | Stage::Parked);
            let is_in_line = cx.routes.workers_of(copy.holder).has_in_line(now_us, copy);
            let passed_over = uncommitted && !is_in_line && cx.venue.committed_time() > copy.arrived_time;
            copy.passed_over = copy.passed_over.saturating_add(passed_over.into());
            let lost = Micros::from(copy.passed_over) * cx.venue.check_every_us() >= cx.venue.outage_us;
            // Those signs rest on what other nodes say, so this one rests on nothing but the time. It takes
            // two checks, since the first may end a pause of this process, with the verdict still unread.
            let limit_us = match copy.stage {
                _ if copy.answered => cx.venue.outage_us + SILENCE_US,
                Stage::Acked => ANSWER_TIMEOUT_US.max(cx.venue.least_outage_us),
                _ => cx.venue.least_outage_us + SILENCE_US,
            };
            let out_of_time = now_us >= copy.arrived_us + limit_us;
            let silent = mem::replace(&mut copy.out_of_time, out_of_time) && out_of_time;
            let is_over = stranded || lost || !cx.venue.is_live(cx.now);
            // One that has just been put back is about to be sent again.
            let is_stuck = copy.stage == Stage::Held && now_us >= copy.since_us + cx.venue.check_every_us();
            if silent && !is_over && !copy.answered && uncommitted && !is_stuck {
                (copy.answered, copy.out_of_time) = (true, false);
                self.tally.count(&Verdict::InDoubt);
                let reply = Reply::Copy { id: copy.id, arrived: copy.arrived, verdict: Verdict::InDoubt };
                cx.sessions.settle(copy.connection, None, reply);
                self.checks.push_back((now_us + cx.venue.check_every_us(), ticket));
            } else if is_over || silent {
                let in_doubt = copy.may_run() && !Bug::RefuseWhatIsInDoubt.is_planted();
                let verdict =
                    if in_doubt { Verdict::InDoubt } else { Verdict::Refused(Refusal::Unavailable) };
                self.finish(ticket, verdict, cx);
            } else {
                // Word is on its way for what was sent or asked. Asking would only slow a slow executor more.
                let expects_word = match copy.stage {
                    Stage::Held | Stage::Sent(_) => copy.entry.key.deadline() >= cx.venue.committed_time(),
                    Stage::Overdue | Stage::Throttled(..) => true,
                    Stage::Parked | Stage::Acked => false,
                };
                if !expects_word || out_of_time {
                    self.look_up(ticket);
                }
                self.checks.push_back((now_us + cx.venue.check_every_us(), ticket));
            }
        }
        true
    }

    pub(super) fn send_lookups(&mut self, cx: &Context, out: &mut Outbox) -> Option<Micros> {
        if !self.lookups.is_empty() && cx.now.mono_us >= self.lookups_at_us {
            self.lookups_at_us = cx.now.mono_us + LOOKUP_EVERY_US;
            let (mut keys, mut attempts) = (Vec::new(), Vec::new());
            // Those that wait here for room may be settled meanwhile, and none is listed twice.
            let room_bytes = cx.routes.executor().map_or(u64::MAX, |it| out.queues().urgent(it).room_bytes());
            while keys.len() < LOOKUPS_AT_ONCE
                && keys.len() as u64 * LOOKUP_BYTES < room_bytes
                && let Some(ticket) = self.lookups.pop_front()
            {
                let Some(copy) = self.pending.get(ticket) else { continue };
                copy.listed = false;
                let Entry { sender, key, .. } = copy.entry;
                keys.push((sender, key));
                if copy.may_run() && copy.claim != Claim::Won && !copy.has_lost() {
                    attempts.extend(copy.serials().map(|serial| (OrderRef { sender, key }, serial)));
                }
            }
            if let Some(executor) = cx.routes.executor().filter(|_| !keys.is_empty()) {
                self.tally.looked_up += keys.len() as u64;
                if !attempts.is_empty() {
                    out.send(executor, ToExecutor::Trace(attempts));
                }
                out.send(executor, ToExecutor::LookUp(keys));
            }
        }
        (!self.lookups.is_empty()).then_some(self.lookups_at_us)
    }
}
