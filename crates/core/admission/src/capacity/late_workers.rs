//! Tells workers that are full from workers on a busy host, which are as late whatever is admitted.
//!
//! Both pass all that they are allowed, so only a trial can tell: the figure stops at half of what they carried, and
//! their backlog is watched. If that stands still, it is no queue. It then stops counting, and the figure goes back up for
//! as long as that adds little to it.

use tidewater_types::Micros;

use super::{Load, MOST_PART, USED_PART};
use crate::seconds;

const TRIAL_PART: f64 = 0.5;
/// A trial compares the mean backlogs of two such times.
const HALF_S: f64 = 0.4;
/// They are alike if they differ by no more than this part.
const ALIKE_PART: f64 = 0.2;
/// A backlog that stood still may vary up to this multiple.
const VARIES: f64 = 1.25;
/// A backlog or a rate that has since been lower is forgotten over this time.
const FORGET_S: f64 = 2.0;
/// Beyond this, workers are near to being given up on, and nothing is left untried.
const MOST_S: f64 = 1.0;

#[derive(Default)]
struct Trial {
    age_s: f64,
    means_s: [f64; 2],
    mean_done_per_s: f64,
}

#[derive(Default)]
pub struct LateWorkers {
    /// The backlog that they have at any load.
    idle_s: f64,
    carried_per_s: f64,
    /// The figure at which their backlog is watched.
    trial_per_s: f64,
    trial: Option<Trial>,
}

impl LateWorkers {
    /// For a new leader. The figure that it finds may be that of a trial, so its own first trial goes no lower.
    pub fn after(committed_per_s: f64) -> Self {
        Self { carried_per_s: committed_per_s, trial_per_s: committed_per_s, ..Self::default() }
    }

    /// The part of their backlog that may come from the load.
    pub fn queue_us(&mut self, span_s: f64, backlog_us: Micros) -> Micros {
        self.idle_s -= (self.idle_s - VARIES * seconds(backlog_us)).max(0.0) * span_s / FORGET_S;
        backlog_us.saturating_sub((self.idle_s * 1e6) as Micros)
    }

    /// While there is no figure. Little gets done in the stall that brings one on, so the rate before that is remembered.
    pub fn follow(&mut self, span_s: f64, done_per_s: f64) {
        self.begin(done_per_s.max(self.carried_per_s * (1.0 - span_s / FORGET_S)));
    }

    fn begin(&mut self, done_per_s: f64) {
        (self.carried_per_s, self.trial_per_s, self.trial) = (done_per_s, TRIAL_PART * done_per_s, None);
    }

    /// They keep up with this rate.
    pub fn rest(&mut self, done_per_s: f64) {
        self.begin(self.carried_per_s.max(done_per_s));
    }

    /// While they are behind: the figure to use for the one that is `wanted`, and the least that their speed is.
    pub fn try_figure(&mut self, span_s: f64, wanted_per_s: f64, load: Load) -> (f64, f64) {
        let (trial_per_s, backlog_s) = (self.trial_per_s, seconds(load.workers_us));
        if backlog_s > MOST_S || wanted_per_s > trial_per_s && self.trial.is_none() {
            self.trial = None;
            return (wanted_per_s, 0.0);
        }
        let trial = self.trial.get_or_insert_default();
        trial.means_s[usize::from(trial.age_s >= HALF_S)] += backlog_s * span_s / HALF_S;
        trial.mean_done_per_s += f64::from(load.done_per_s) * span_s / (2.0 * HALF_S);
        trial.age_s += span_s;
        if let Some(Trial { means_s: [before_s, after_s], mean_done_per_s: done_per_s, .. }) =
            self.trial.take_if(|it| it.age_s >= 2.0 * HALF_S)
        {
            let is_below = |low_s: f64, high_s: f64| low_s < (1.0 - ALIKE_PART) * high_s;
            let (is_growing, is_draining) = (is_below(before_s, after_s), is_below(after_s, before_s));
            if is_growing || done_per_s < USED_PART * trial_per_s {
                self.begin(done_per_s.min(trial_per_s));
            } else if !is_draining {
                self.idle_s = (VARIES * after_s).min(MOST_S);
                return (self.carried_per_s.max(wanted_per_s), self.carried_per_s / MOST_PART);
            }
        }
        (trial_per_s.max(wanted_per_s), 0.0)
    }
}
