//! Which worker supplies one shard's batches.
//!
//! The replica's own worker always streams. When it is down, silent or lacking, the nearest other
//! replica's worker streams too and answers the fetches, until the home worker shows signs of health.

use tidewater_types::peer::ToWorker;
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, NodeId, ReplicaId, Shard};

use crate::feed::Context;

/// How long a source may hold up an anchor, beyond two round trips to it.
const PATIENCE_US: Micros = 25_000;
/// The same while catching up, unless the source has said that it lacks batches. Megabytes are then on
/// their way, and leaving would ask for them all again.
const CATCH_UP_PATIENCE_US: Micros = 300_000;
/// The shortest stay away from home.
const STAY_US: Micros = 250_000;
const HOME: usize = 0;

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
        let patience_us = 2 * self.round_trips_us[self.at]
            + if caught_up || self.lacking { PATIENCE_US } else { CATCH_UP_PATIENCE_US };
        self.blocking_us.is_some_and(|since| context.now_us >= since + patience_us) && self.move_on(context)
    }

    /// `from` has passed on another replica's batch, so it runs and hears its peers.
    pub fn heard_relay(&mut self, from: NodeId, context: &mut Context) -> bool {
        let returns = self.at != HOME
            && from == self.workers[HOME]
            && self.blocking_us.is_none()
            && context.now_us >= self.moved_us + STAY_US;
        if returns {
            self.move_to(HOME, context);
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
            self.changes += 1;
        }
        (self.at, self.moved_us) = (at, context.now_us);
        self.made_progress();
    }
}
