//! The safety promises that concern one key. No fault excuses them.

use tidewater_types::{Effect, Fate};

use super::{Case, Execution};
use crate::findings::{Findings, Promise};
use crate::records::{End, Transmission};

impl Case<'_> {
    pub(super) fn check_safety(&self, findings: &mut Findings) {
        let mut broken = |promise, problem: Option<&str>| {
            if let Some(problem) = problem {
                findings.add(promise, || self.describe(problem));
            }
        };
        for copy in &self.copies {
            broken(
                Promise::Unanswered,
                (copy.end == End::Silent && copy.acked_us.is_none()).then_some("no reply"),
            );
            broken(Promise::RefusedButExecuted, self.refusal_left_a_trace(copy));
        }
        broken(Promise::Lost, self.lost());
        if let Some(&first) = self.executions.first() {
            broken(Promise::RefusedButExecuted, self.refused_but_executed(first));
            broken(Promise::ExecutedTwice, self.executed_twice(first));
            broken(Promise::CancelMissed, self.cancel_missed(first));
        }
    }

    fn lost(&self) -> Option<&'static str> {
        if self.executions.is_empty() {
            let acked = self.copies.iter().any(|copy| copy.acked_us.is_some())
                || self.lookups.iter().any(|(_, fate)| matches!(fate, Fate::Committed { .. }))
                || self.outcomes().next().is_some();
            return acked.then_some("acknowledged, but never ran");
        }
        let in_chain = |outcome| self.executions.iter().any(|execution| execution.outcome == outcome);
        if self.outcomes().any(|(_, _, outcome)| !in_chain(outcome)) {
            return Some("an outcome differs from the block's");
        }
        let waiting = self.copies.iter().any(|copy| copy.end == End::Silent && copy.acked_us.is_some());
        (waiting && self.outcomes().next().is_none()).then_some("acknowledged, but never told its outcome")
    }

    fn refused_but_executed(&self, ran: Execution) -> Option<&'static str> {
        if self.copies.iter().any(|copy| copy.end == End::Expired)
            || self.lookups.iter().any(|&(_, fate)| fate == Fate::NeverRan)
        {
            return Some("ran, though it was said never to");
        }
        let alike = self.copies.iter().filter(|copy| copy.content == ran.content);
        let mut got_in = alike.clone().filter(|copy| copy.end.may_have_run()).peekable();
        if !self.copies.is_empty() && got_in.peek().is_none() {
            return Some("ran, though no copy with that content got in");
        }
        let came_after =
            |copy: &Transmission| copy.seen.max(copy.arrived.unwrap_or(copy.seen)) >= ran.outcome.height;
        (alike.clone().any(|copy| copy.end.is_refusal()) && got_in.all(came_after))
            .then_some("ran before any copy had arrived that was not refused")
    }

    /// A refused copy changes nothing but its holder's usage.
    fn refusal_left_a_trace(&self, copy: &Transmission) -> Option<&'static str> {
        if copy.end.is_refusal() && copy.acked_us.is_some() {
            return Some("acknowledged, and then refused");
        }
        let mut rivals = self.copies.iter().filter(|other| other.content != copy.content).peekable();
        let was_refused_first =
            |other: &Transmission| other.end.is_refusal() && other.ended_us <= copy.sent_us;
        (copy.end == End::KeyReused && rivals.peek().is_some() && rivals.all(was_refused_first))
            .then_some("a refused copy claimed its key")
    }

    fn executed_twice(&self, ran: Execution) -> Option<&'static str> {
        if self.executions.len() > 1 {
            Some("ran more than once")
        } else if self.outcomes().any(|(_, content, _)| content != ran.content) {
            Some("other content got this key's outcome")
        } else if self.copies.iter().any(|copy| copy.end == End::KeyReused && copy.content == ran.content) {
            Some("a retry was taken for other content")
        } else {
            None
        }
    }

    fn cancel_missed(&self, ran: Execution) -> Option<&'static str> {
        if self.outlived_us.is_some_and(|sent_us| self.outcomes().any(|(at_us, ..)| at_us < sent_us)) {
            return Some("outlived a cancel-all that was sent after its outcome came");
        }
        let cancelled = self.cancelled?;
        let live = matches!(ran.outcome.effect, Effect::Placed { filled, resting, .. } if filled.0 > 0 || resting.0 > 0);
        ((live || self.has_waited) && ran.position > cancelled)
            .then_some("rested or filled after its cancel succeeded")
    }
}
