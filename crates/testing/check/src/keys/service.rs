//! The promises to a key that is within its share: it is not refused, and it is not late.

use tidewater_types::{Class, Height, Micros};

use super::Case;
use crate::findings::{Findings, Promise};
use crate::records::{End, Kind, Transmission};
use crate::share::Mark;
use crate::tally::{Count, Scope, Tally};

const MOST_BLOCKS: u64 = 3;
/// A copy sent with less than this left of its key's life may expire through no fault of the venue.
const TIME_TO_RUN_MS: u64 = 1000;
/// Only an order that has waited this long over its share may be rejected for that.
const LEAST_WAIT_US: Micros = 1_000_000;

impl Case<'_> {
    pub(super) fn check_service(&self, tally: &mut Tally, findings: &mut Findings) {
        let Some(first) = self.copies.first().filter(|first| self.run.is_measured(first.due_us)) else {
            return;
        };
        let mut broken = |promise, count, problem| {
            findings.add(promise, || self.describe(problem));
            tally.count(Scope::step(self.run, first.due_us), count);
        };
        let within = self.copies.iter().filter(|copy| self.is_within_share(copy));
        let excused = |copy: &Transmission| self.run.faults.excuse(copy.sent_us, copy.gateway);
        for copy in &self.copies {
            let is_unavailable = copy.end == End::Unavailable && self.is_within_share(copy) && !excused(copy);
            if self.shares.is(Mark::WronglyThrottled, copy.number) || is_unavailable {
                broken(Promise::WronglyThrottled, Count::WronglyThrottled, "refused within its share");
            } else if self.is_refused_too_late(copy) && !excused(copy) {
                broken(Promise::WronglyThrottled, Count::WronglyThrottled, "refused too late");
            }
        }
        let is_order = matches!(first.kind, Kind::Quote | Kind::Take);
        for copy in self.copies.iter().filter(|copy| copy.end.is_overloaded() && !self.is_cut()) {
            if !is_order || copy.ended_us < first.sent_us + LEAST_WAIT_US {
                broken(
                    Promise::WronglyThrottled,
                    Count::WronglyThrottled,
                    "rejected for a wait that it can't have had",
                );
            }
        }
        let mut judged = within.filter(|copy| !excused(copy));
        let Some(ran) = self.executions.first() else {
            if judged
                .any(|copy| matches!(copy.end, End::Expired | End::InDoubt) && self.had_time_to_run(copy))
                && !self.run.facts.refused_on_purpose.contains(&(self.name.sender, self.name.key))
            {
                broken(Promise::WronglyThrottled, Count::WronglyThrottled, "left to expire within its share");
            }
            return;
        };
        // A copy that got no reply may never have reached its gateway.
        let judged =
            judged.filter(|copy| copy.end.may_have_run()).filter_map(|copy| Some((copy.arrived?, copy.seen)));
        let is_late = |from: Height| ran.outcome.height.0.saturating_sub(from.0) > MOST_BLOCKS;
        let Some((arrived, seen)) = judged.reduce(|a, b| (a.0.min(b.0), a.1.min(b.1))) else { return };
        if is_late(arrived) {
            broken(Promise::Late, Count::Late, "over 3 blocks after it arrived");
        } else if is_late(seen) {
            tally.count(Scope::Venue, Count::LateOnlyFromClient);
        }
        tally.count(Scope::Venue, Count::HeldToBlocks);
        if is_late(seen) {
            tally.count(Scope::Venue, Count::LateFromClient);
            tally.count(Scope::step(self.run, first.due_us), Count::LateFromClient);
        }
    }

    pub(super) fn is_within_share(&self, copy: &Transmission) -> bool {
        self.shares.is(Mark::WithinShare, copy.number)
    }

    /// Takes hit a maker's quotes for as long as it does not know that its cancel was refused.
    fn is_refused_too_late(&self, copy: &Transmission) -> bool {
        matches!(copy.end, End::Throttled | End::Unavailable)
            && matches!(copy.class, Some(Class::Cancel | Class::Exit))
            && {
                let next_us =
                    copy.arrived.and_then(|height| self.headers.first_seen_from(Height(height.0 + 1)));
                let wait = copy.sent_us.max(next_us.unwrap_or(0))..copy.ended_us;
                wait.end.saturating_sub(wait.start) > self.run.longest_gap_us(&wait)
            }
    }

    fn had_time_to_run(&self, copy: &Transmission) -> bool {
        let venue_ms = self.chain.block(copy.seen).map_or(0, |block| block.header.time);
        venue_ms + TIME_TO_RUN_MS <= self.name.key.deadline()
    }
}

/// Counted from the newest block that the client had seen, 99.9% of messages must be in time. If more
/// are not, each of them is late.
pub(super) fn check_count_from_client(tally: &Tally, findings: &mut Findings) {
    let [late, uncounted, all] = [Count::LateFromClient, Count::LateOnlyFromClient, Count::HeldToBlocks]
        .map(|count| tally.total(Scope::Venue, count));
    if late * 1000 > all && uncounted > 0 {
        findings.add_many(Promise::Late, uncounted, || {
            format!("{late} of {all} messages ran over 3 blocks above the newest that their client had seen")
        });
    }
}
