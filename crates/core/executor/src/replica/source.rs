//! Which worker supplies one shard's batches.
//!
//! The replica's own worker always streams. When it is down, silent or lacking, the nearest other
//! replica's worker streams too and answers the fetches, until the home worker is *current* again: it passes on
//! other replicas' batches before they are committed.
//!
//! A current source is slow at worst. What it lacks is queued on a link, or it is fetching that itself, and a second
//! stream would only add to the links' load. So it may hold an anchor up for much longer before it is left.

use tidewater_types::machine::Context;
use tidewater_types::peer::ToWorker;
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, NodeId, ReplicaId, Shard};

/// How long a source may hold up an anchor, beyond two round trips to it.
const PATIENCE_US: Micros = 25_000;
/// The same while batches are on their way, and leaving would ask for them all again: the source is current, or this
/// executor is catching up and the source has not said that it lacks any.
const QUEUED_PATIENCE_US: Micros = 300_000;
/// The shortest stay away from home.
const STAY_US: Micros = 250_000;
const HOME: usize = 0;
/// Three workers may fail, so leaving two besides home says nothing of the rest. If more are left, all are
/// likely full, and each change only adds to their work. It then doubles the patience, up to a limit.
const FREE_STRIKES: u64 = 2;
const MOST_STRIKES: u64 = FREE_STRIKES + 4;
/// One strike is forgotten in each such time without another.
const STRIKE_US: Micros = 1_000_000;

pub struct Source {
    pub shard: Shard,
    /// Home first, and then by distance.
    pub workers: Vec<NodeId>,
    pub changes: u64,
    round_trips_us: Vec<Micros>,
    at: usize,
    moved_us: Micros,
    blocking_us: Option<Micros>,
    lacking: bool,
    /// When the source last showed that it is current.
    current_us: Option<Micros>,
    /// How many other replicas' workers were lately left, and when the last was.
    strikes: (u64, Micros),
}

impl Source {
    pub fn new(home: ReplicaId, shard: Shard, layout: &Layout) -> Self {
        let nearest = layout.nearest(home);
        Self {
            shard,
            workers: nearest.iter().map(|&replica| NodeId::Worker(replica, shard)).collect(),
            changes: 0,
            round_trips_us: nearest.iter().map(|&to| layout.round_trip_us(home, to)).collect(),
            at: HOME,
            moved_us: 0,
            blocking_us: None,
            lacking: false,
            current_us: None,
            strikes: (0, 0),
        }
    }

    pub fn worker(&self) -> NodeId {
        self.workers[self.at]
    }

    pub fn made_progress(&mut self) {
        (self.blocking_us, self.lacking) = (None, false);
    }

    /// `from` has answered a request with nothing of use.
    pub fn note_lack(&mut self, from: NodeId) {
        self.lacking |= from == self.worker();
    }

    /// Moves on if this shard has held up the next anchor for too long. This and the next two methods
    /// return whether the requests that are out must be sent again.
    pub fn watch(&mut self, blocking: bool, caught_up: bool, context: &mut Context) -> bool {
        self.blocking_us = blocking.then(|| self.blocking_us.unwrap_or(context.now_us));
        let (now_us, (strikes, struck_us)) = (context.now_us, self.strikes);
        let strikes = strikes.saturating_sub((now_us - struck_us) / STRIKE_US);
        let is_current = self
            .current_us
            .is_some_and(|at_us| now_us < at_us + 2 * self.round_trips_us[self.at] + PATIENCE_US);
        let is_queued = if caught_up { is_current } else { !self.lacking };
        let least_us = if is_queued { QUEUED_PATIENCE_US } else { PATIENCE_US };
        let patience_us = 2 * self.round_trips_us[self.at]
            + least_us.max(PATIENCE_US << strikes.saturating_sub(FREE_STRIKES));
        let leaves = self.blocking_us.is_some_and(|since_us| now_us >= since_us + patience_us);
        if leaves && self.at != HOME {
            self.strikes = (MOST_STRIKES.min(strikes + 1), now_us);
        }
        leaves && self.move_on(context)
    }

    /// `from` has shown that it is current.
    pub fn note_current(&mut self, from: NodeId, context: &mut Context) -> bool {
        let returns = self.at != HOME
            && from == self.workers[HOME]
            && self.blocking_us.is_none()
            && context.now_us >= self.moved_us + STAY_US;
        if returns {
            self.move_to(HOME, context);
        }
        if from == self.worker() {
            self.current_us = Some(context.now_us);
        }
        returns
    }

    pub fn handle_link(&mut self, peer: NodeId, up: bool, context: &mut Context) -> bool {
        let is_source = peer == self.worker();
        if up && (is_source || peer == self.workers[HOME]) {
            context.out.send(peer, ToWorker::Stream(true));
        } else if is_source {
            self.move_on(context);
        }
        is_source
    }

    fn move_on(&mut self, context: &mut Context) -> bool {
        context.next_linked(&self.workers, self.at).map(|at| self.move_to(at, context)).is_some()
    }

    fn move_to(&mut self, at: usize, context: &mut Context) {
        if at != self.at {
            tracing::debug!(from = %self.worker(), to = %self.workers[at], "changing the source of batches");
            for (place, stream) in [(self.at, false), (at, true)] {
                if place != HOME {
                    context.out.send(self.workers[place], ToWorker::Stream(stream));
                }
            }
            (self.changes, self.current_us) = (self.changes + 1, None);
        }
        (self.at, self.moved_us) = (at, context.now_us);
        self.made_progress();
    }
}
