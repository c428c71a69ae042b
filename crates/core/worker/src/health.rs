//! Whether gateways should send to this worker, judged by what its primary reports.

use tidewater_policy::timers::Timers;
use tidewater_types::Micros;
use tidewater_types::batch::LaneKind;
use tidewater_types::peer::Progress;

use crate::author::Author;

/// With no commit for this long on top of the usual limit, take nothing more in.
const GIVE_UP_US: Micros = 1_000_000;
const MAX_WAITING_BYTES: usize = 64 << 20;

/// Whether a lane will soon hold so much that its worker takes nothing from anybody.
pub fn is_nearly_too_long(author: &Author) -> bool {
    author.waiting_bytes() > MAX_WAITING_BYTES / 4 * 3
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Healthy,
    /// It still takes messages in, since every other worker may be as slow.
    Slow(&'static str),
    Unavailable(&'static str),
}

pub struct Health {
    /// A batch that has waited this long while others commit is lagging.
    lag_limit_us: Micros,
    /// Since when a commit has been waited for, as far as this worker has heard from a primary that is caught up.
    commit_us: Option<Micros>,
    /// When commits last stood still. A batch's wait before then was not this lane's fault.
    stalled_us: Micros,
    /// When the cancel lane's oldest waiting batch was cut, and since when it has been the oldest.
    oldest: (Option<Micros>, Micros),
    backlog_us: Micros,
}

impl Health {
    pub fn new(timers: &Timers) -> Self {
        Self {
            lag_limit_us: timers.lagging_us,
            commit_us: None,
            stalled_us: 0,
            oldest: (None, 0),
            backlog_us: 0,
        }
    }

    pub fn record(&mut self, now_us: Micros, progress: &Progress, timers: &Timers) {
        (self.stalled_us, self.lag_limit_us) = (self.stalled_us(now_us), timers.lagging_us);
        self.commit_us = progress.active.then(|| now_us.saturating_sub(progress.idle_us));
    }

    pub fn lose_primary(&mut self) {
        self.commit_us = None;
    }

    /// How long the cancel lane has waited while others were committing. The leader may hold the other
    /// lanes back on purpose.
    pub fn lag_us(&self, now_us: Micros, authors: &[Author]) -> Micros {
        self.waited_us(now_us, authors[LaneKind::Cancels as usize].waiting_since_us())
    }

    fn waited_us(&self, now_us: Micros, oldest_us: Option<Micros>) -> Micros {
        oldest_us.map_or(0, |oldest_us| now_us - oldest_us.max(self.stalled_us(now_us)))
    }

    /// How much longer that is than slow links and disks explain: the queue for replication. A lane that stands
    /// still may lack a quorum, which admitting less would not cure, so its backlog stays as it was.
    pub fn backlog_us(&mut self, now_us: Micros, oldest_us: Option<Micros>) -> Micros {
        if self.oldest.0 != oldest_us {
            self.oldest = (oldest_us, now_us);
        }
        let is_moving = now_us < self.oldest.1 + self.lag_limit_us;
        if is_moving || oldest_us.is_none() {
            self.backlog_us = self.waited_us(now_us, oldest_us).saturating_sub(self.lag_limit_us);
        }
        self.backlog_us
    }

    pub fn condition(&self, now_us: Micros, open: bool, authors: &[Author]) -> Condition {
        let Some(commit_us) = self.commit_us else {
            return Condition::Unavailable("a primary that is caught up");
        };
        let (idle_us, lag_us) = (now_us - commit_us, self.lag_us(now_us, authors));
        // Longer than a takeover takes.
        let idle_limit_us = 2 * self.lag_limit_us;
        if !open {
            Condition::Unavailable("its lanes to be opened")
        } else if idle_us > idle_limit_us + GIVE_UP_US {
            Condition::Unavailable("a quorum")
        } else if lag_us > self.lag_limit_us + GIVE_UP_US
            || authors.iter().any(|author| author.waiting_bytes() > MAX_WAITING_BYTES)
        {
            Condition::Unavailable("its batches to reach a quorum")
        } else if idle_us > idle_limit_us {
            Condition::Slow("a quorum")
        } else if lag_us > self.lag_limit_us {
            Condition::Slow("its batches to reach a quorum")
        } else {
            Condition::Healthy
        }
    }

    fn stalled_us(&self, now_us: Micros) -> Micros {
        let flowing = self.commit_us.is_some_and(|commit_us| now_us - commit_us < self.lag_limit_us / 2);
        if flowing { self.stalled_us } else { now_us }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest backlog in a second of commits, given when the lane's oldest batch was cut.
    fn longest_backlog_us(oldest_us: impl Fn(Micros) -> Micros) -> Micros {
        let mut health = Health::new(&Timers::new(2_000, 10_000));
        let backlog_us = |now_us| {
            health.commit_us = Some(now_us);
            health.backlog_us(now_us, Some(oldest_us(now_us)))
        };
        (0..=1_000_000).step_by(2_000).map(backlog_us).max().unwrap()
    }

    #[test]
    fn a_lane_that_falls_behind_and_then_stands_still_keeps_its_backlog() {
        let mut health = Health::new(&Timers::new(2_000, 10_000));
        let backlog_us = |now_us: Micros| {
            health.commit_us = Some(now_us);
            health.backlog_us(now_us, Some(now_us.min(600_000) / 2))
        };
        let backlogs_us = Vec::from_iter((0..=2_000_000).step_by(2_000).map(backlog_us));
        assert_eq!(backlogs_us.last(), Some(&298_000));
    }

    #[test]
    fn a_lane_that_falls_behind_has_a_backlog_and_one_that_stands_still_has_none() {
        assert_eq!(longest_backlog_us(|now_us| now_us / 2), 400_000);
        assert_eq!(longest_backlog_us(|now_us| now_us.min(100_000)), 0);
    }
}
