//! Counts of what became of copies, for the operator.

use tidewater_policy::stages::{Stage, Stages};
use tidewater_types::batch::LaneKind;
use tidewater_types::client::Verdict;
use tidewater_types::machine::Status;
use tidewater_types::{Action, Class, Effect, Micros, Refusal, Rejection};

use crate::ConnectionId;
use crate::pending::Copy;

const VERDICTS: [&str; 9] = [
    "outcome",
    "duplicate",
    "throttled",
    "unavailable",
    "invalid",
    "in_doubt",
    "expired",
    "key_reused",
    "too_old",
];

/// One reply in so many of each class is timed to its socket.
const TIMED_ONE_IN: u32 = 16;
/// Beyond these, nobody is taking them.
const MOST_TIMED: usize = 4096;

const WITHIN_MS: [u64; 14] = [1, 2, 5, 10, 15, 20, 25, 30, 40, 50, 75, 100, 250, 1000];

#[derive(Default)]
pub struct Tally {
    /// See [`Gateway::set_unread_us`](crate::Gateway::set_unread_us).
    pub unread_us: Option<u32>,
    pub received: u64,
    pub shed: u64,
    pub resent: u64,
    pub looked_up: u64,
    /// In the order of [`VERDICTS`].
    verdicts: [u64; VERDICTS.len()],
    /// By class, at list prices. Only a gateway knows the one end of a copy that several workers have judged.
    admitted: [u64; Class::ALL.len()],
    throttled: [u64; Class::ALL.len()],
    /// For cancels and for orders.
    latencies: [Latency; 2],
    /// Takes count among the orders too.
    takes: Latency,
    pub stages: Stages,
    /// Outcomes by class.
    replies: [u32; Class::ALL.len()],
    pub timed_replies: Vec<(ConnectionId, Class)>,
}

#[derive(Default)]
struct Latency {
    /// Outcomes by the first of [`WITHIN_MS`] that they met, or none.
    counts: [u64; WITHIN_MS.len() + 1],
    sum_us: Micros,
}

impl Latency {
    fn add(&mut self, took_us: Micros) {
        self.counts[WITHIN_MS.partition_point(|&within_ms| within_ms * 1000 < took_us)] += 1;
        self.sum_us += took_us;
    }

    fn report(&self, name: &str, class: &str, status: &mut Status) {
        status.add(&format!("{name}_sum"), &[("class", class)], self.sum_us as f64 / 1e6);
        let mut total = 0;
        for (bucket, count) in self.counts.into_iter().enumerate() {
            total += count;
            let bound_s = WITHIN_MS.get(bucket).map_or(f64::INFINITY, |&ms| ms as f64 / 1e3).to_string();
            status.add(&format!("{name}_bucket"), &[("class", class), ("le", &bound_s)], total as f64);
        }
    }
}

impl Tally {
    pub fn count(&mut self, verdict: &Verdict) {
        let index = match verdict {
            Verdict::Ack => return,
            Verdict::Outcome { duplicate: false, .. } => 0,
            Verdict::Outcome { duplicate: true, .. } => 1,
            Verdict::Refused(Refusal::Throttled { .. }) => 2,
            Verdict::Refused(Refusal::Unavailable) => 3,
            Verdict::Refused(_) => 4,
            Verdict::InDoubt => 5,
            Verdict::Expired => 6,
            Verdict::KeyReused => 7,
            Verdict::TooOld => 8,
        };
        self.verdicts[index] += 1;
    }

    /// Counts a copy's list price as admitted or as throttled, if its verdict is either.
    #[inline]
    pub fn weigh(&mut self, action: &Action, verdict: &Verdict, is_cut: bool) {
        let totals = match verdict {
            Verdict::Outcome { duplicate: false, outcome } => match outcome.effect {
                Effect::Rejected(Rejection::CancelsOnly | Rejection::Overloaded) => &mut self.throttled,
                _ if is_cut => &mut self.throttled,
                _ => &mut self.admitted,
            },
            Verdict::Refused(Refusal::Throttled { .. }) => &mut self.throttled,
            _ => return,
        };
        let (class, cost) = match action {
            // It was sent as a mass quote.
            Action::Quote(ladder) if ladder.cancels_only => {
                (Some(Class::Make), ladder.quotes().count() as u32)
            }
            _ => (action.class(), action.cost()),
        };
        class.into_iter().for_each(|class| totals[class as usize] += u64::from(cost));
    }

    /// Counts the time from a copy's arrival to its outcome.
    pub fn time(&mut self, now_us: Micros, copy: &Copy) {
        let Some(class) = copy.entry.action.class() else { return };
        let took_us = now_us.saturating_sub(copy.arrived_us) + Micros::from(copy.likely_unread_us);
        self.latencies[usize::from(LaneKind::of(Some(class)) == LaneKind::Orders)].add(took_us);
        if class == Class::Take {
            self.takes.add(took_us);
        }
        self.stages.add(Stage::Unread, class, copy.likely_unread_us.into());
        self.stages.add(Stage::Gateway, class, copy.since_us.saturating_sub(copy.arrived_us));
        self.stages.add(Stage::Seal, class, now_us.saturating_sub(copy.acked_us));
        let replies = &mut self.replies[class as usize];
        if replies.is_multiple_of(TIMED_ONE_IN) && self.timed_replies.len() < MOST_TIMED {
            self.timed_replies.push((copy.connection, class));
        }
        *replies = replies.wrapping_add(1);
    }

    pub fn report(&self, status: &mut Status) {
        status.add("gateway_copies_total", &[], self.received as f64);
        status.add("gateway_shed_total", &[], self.shed as f64);
        status.add("gateway_resent_total", &[], self.resent as f64);
        status.add("gateway_lookups_total", &[], self.looked_up as f64);
        for (verdict, count) in VERDICTS.into_iter().zip(self.verdicts) {
            status.add("gateway_verdicts_total", &[("verdict", verdict)], count as f64);
        }
        for class in Class::ALL {
            let labels = [("class", class.name())];
            status.add("admission_admitted_total", &labels, self.admitted[class as usize] as f64);
            status.add("admission_throttled_total", &labels, self.throttled[class as usize] as f64);
        }
        for (latency, class) in self.latencies.iter().zip(["cancel", "order"]) {
            latency.report("gateway_latency_seconds", class, status);
        }
        self.takes.report("gateway_take_seconds", "take", status);
        self.stages.report(status);
    }
}
