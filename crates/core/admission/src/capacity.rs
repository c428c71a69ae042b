//! Finds the capacity that the machines really carry. Every primary runs this, so a new leader knows what the last one did. The
//! leader's seals commit its figure.
//!
//! A message passes two stages that can be full. The first is *replication*: workers, links and disks. The second is the
//! executors. Each is judged by the same rule, in [`stage`], and the slower sets the capacity. Both know what the venue has
//! [`carried`], which tells a stall from an overload.

mod carried;
mod onset;
mod stage;
mod standing;

use tidewater_types::Micros;

use self::carried::Carried;
use self::stage::{Report, Stage};
use crate::{Offers, seconds};

/// With two paces more, the backlog that a full stage is held to.
const TARGET_US: Micros = 2_000;
/// Where throttling began less than this long ago, more is offered than the ceiling, and so it is no signal.
const FRESH_US: Micros = 500_000;
/// The most that one step counts for, so that a pause of this primary's own is no evidence.
const LONGEST_STEP_US: Micros = 50_000;

/// What a primary sees of the whole venue.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// How long a message that is admitted now would wait for the executors, and to be replicated.
    pub backlog_us: Micros,
    pub workers_us: Micros,
    /// Links are known to be full, or heavy batches wait for them or for disks. Unlike a busy host's delays, that ends when less is admitted.
    pub is_queued: bool,
    /// Nothing has been committed for a while, which says nothing of what the links or disks carry.
    pub is_stalled: bool,
    /// If this replica's workers have lately said.
    pub offers: Option<Offers>,
    /// The cost that the executors run. What the engine refuses counts at its list price.
    pub done_per_s: u32,
    /// For how much of the time they are busy.
    pub busy_part: f64,
    /// The figure that is in force.
    pub committed_per_s: Option<u32>,
    pub is_throttling: bool,
}

pub struct CapacityFinder {
    stepped_us: Micros,
    /// When the venue was last seen not to throttle.
    unthrottled_us: Option<Micros>,
    carried: Carried,
    replication: Stage,
    executors: Stage,
    /// The last leader's figure, until the next step.
    inherited_per_s: Option<u32>,
}

impl CapacityFinder {
    pub fn new(pace_us: Micros) -> Self {
        let [replication, executors] = [(); 2].map(|()| Stage::new(TARGET_US + 2 * pace_us));
        let carried = Carried::default();
        Self { stepped_us: 0, unthrottled_us: None, carried, replication, executors, inherited_per_s: None }
    }

    /// Carries on from the figure that the last leader `committed`.
    pub fn take_over(&mut self, committed: Option<u32>) {
        self.inherited_per_s = committed;
    }

    /// The cost that the executors run in a second of being busy, while they set a limit. What the engine refuses has not raised it.
    ///
    /// After a stall that speed rises only as fast as the executors are given work, and the pacer goes by it. So it is no less than
    /// what they have carried.
    pub fn executors_per_s(&self) -> Option<f64> {
        let carried_per_s = self.carried.proven_per_s().unwrap_or(0.0);
        self.executors.is_limiting().then(|| self.executors.tried_per_s().max(carried_per_s))
    }

    /// The cost a second that the venue has carried, while it is offered no more and has no limit. A stall does not lower it.
    pub fn carried_per_s(&self) -> Option<f64> {
        self.carried
            .proven_per_s()
            .filter(|_| !self.replication.is_limiting() && !self.executors.is_limiting())
    }

    pub fn note_seal(&mut self, now_us: Micros) {
        self.replication.note_seal(now_us);
        self.executors.note_seal(now_us);
    }

    /// The cost a second to admit, or `None` if the machines set no limit.
    pub fn step(&mut self, now_us: Micros, load: Load) -> Option<u32> {
        let span_us = now_us.saturating_sub(std::mem::replace(&mut self.stepped_us, now_us));
        self.unthrottled_us = if load.is_throttling { self.unthrottled_us } else { Some(now_us) };
        if let Some(per_s) = self.inherited_per_s.take() {
            // Only that leader saw what it held back from the executors.
            let is_replications = self.replication.is_limiting() || load.workers_us > 0;
            if is_replications { &mut self.replication } else { &mut self.executors }.limit_to(per_s.into());
        }
        let (done_per_s, span_s) = (f64::from(load.done_per_s), seconds(span_us.min(LONGEST_STEP_US)));
        self.carried.note_load(seconds(span_us), span_s, load.offers, done_per_s);
        let replication = Report {
            now_us,
            span_s: if load.is_stalled { 0.0 } else { span_s },
            backlog_us: load.workers_us,
            is_queued: load.is_queued,
            // A link that has no queue says nothing of how much more it would carry.
            busy_part: None,
            work_per_s: (done_per_s, done_per_s),
            is_throttling: load.is_throttling,
            is_flood: load.is_throttling && self.unthrottled_us.is_some_and(|it| now_us < it + FRESH_US),
            usual_per_s: self.carried.usual_per_s(),
            is_in_doubt: self.carried.is_in_doubt(),
        };
        let executors = Report {
            span_s,
            backlog_us: load.backlog_us,
            is_queued: false,
            busy_part: Some(load.busy_part),
            // What ran beyond the capacity was refused, which may be next to no work.
            work_per_s: (done_per_s.min(load.committed_per_s.map_or(f64::MAX, f64::from)), done_per_s),
            ..replication
        };
        let figures_per_s = [self.replication.step(replication), self.executors.step(executors)];
        let least_per_s = self.carried.least_useful_per_s();
        let figure_per_s =
            figures_per_s.into_iter().flatten().map(|per_s| per_s.max(least_per_s) as u32).min();
        self.carried.note_result(
            figure_per_s.or(load.committed_per_s).is_some(),
            self.replication.backlog_s().max(self.executors.backlog_s()),
        );
        figure_per_s
    }
}
