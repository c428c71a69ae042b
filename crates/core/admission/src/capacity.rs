//! Finds the capacity that the machines really carry. Every primary runs this, so a new leader knows what the last one did. The
//! leader's seals commit its figure.
//!
//! A message passes two stages that can be full. The first is *replication*: workers, links and disks. The second is the
//! executors. Each is judged by the same rule, in [`stage`], and the slower sets the capacity.

mod onset;
mod stage;
mod standing;

use tidewater_types::Micros;

use self::stage::{Report, Stage};
use crate::seconds;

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
    replication: Stage,
    executors: Stage,
    /// The last leader's figure, until the next step.
    inherited_per_s: Option<u32>,
}

impl CapacityFinder {
    pub fn new(pace_us: Micros) -> Self {
        let [replication, executors] = [(); 2].map(|()| Stage::new(TARGET_US + 2 * pace_us));
        Self { stepped_us: 0, unthrottled_us: None, replication, executors, inherited_per_s: None }
    }

    /// Carries on from the figure that the last leader `committed`.
    pub fn take_over(&mut self, committed: Option<u32>) {
        self.inherited_per_s = committed;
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
        let done_per_s = f64::from(load.done_per_s);
        let replication = Report {
            now_us,
            span_s: seconds(span_us.min(LONGEST_STEP_US)),
            backlog_us: load.workers_us,
            // A link that has no queue says nothing of how much more it would carry.
            busy_part: None,
            work_per_s: (done_per_s, done_per_s),
            is_throttling: load.is_throttling,
            is_flood: load.is_throttling && self.unthrottled_us.is_some_and(|it| now_us < it + FRESH_US),
        };
        let executors = Report {
            backlog_us: load.backlog_us,
            busy_part: Some(load.busy_part),
            // What ran beyond the capacity was refused, which may be next to no work.
            work_per_s: (done_per_s.min(load.committed_per_s.map_or(f64::MAX, f64::from)), done_per_s),
            ..replication
        };
        let figures_per_s = [self.replication.step(replication), self.executors.step(executors)];
        figures_per_s.into_iter().flatten().map(|per_s| per_s as u32).min()
    }
}
