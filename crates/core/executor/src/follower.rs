//! A follower's feed: the inputs of whole blocks, from one upstream executor or follower at a time.
//!
//! If it is over 4,096 blocks behind, or no upstream has the next block's inputs, it downloads a snapshot,
//! and then the pieces that it lacks. A node with followers holds the last 24 MiB of inputs in memory, and up
//! to 512 MiB for a follower that is connected and behind. It compares followers only with followers, and
//! gives one that stops 5 s.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_policy::failover::UsualWait;
use tidewater_policy::timers::Timers;
use tidewater_runner::{Job, Runner};
use tidewater_types::machine::{Context, Status};
use tidewater_types::peer::{Replay, Stored, ToExecutor};
use tidewater_types::venue::Layout;
use tidewater_types::{Height, Micros, NodeId};

use crate::feed::Feed;
use crate::upstreams::{FOLLOWER_PATIENCE_US, Upstreams};

/// Serving starts within the first of these many blocks of the upstream's newest, and stops beyond the second.
const NEAR_BLOCKS: u64 = 5;
const FAR_BLOCKS: u64 = 100;
/// Blocks come even when the venue is idle, so an executor that is quiet for this long is of no use, unless
/// all are slow.
const PATIENCE_US: Micros = 300_000;

pub struct FollowerFeed {
    upstreams: Upstreams,
    /// The upstream whose stream is open.
    streaming: Option<NodeId>,
    /// The gaps between blocks.
    wait: UsualWait,
    /// It has loaded a snapshot, and has not caught up since.
    is_fresh: bool,
    heard_us: Micros,
    /// Blocks that have not run. The upstream's window bounds them.
    replays: VecDeque<Arc<Replay>>,
    received: Height,
    acknowledged: Height,
    newest: Option<Height>,
    executed_index: u64,
    caught_up: bool,
}

impl FollowerFeed {
    pub fn new(upstreams: Vec<NodeId>, layout: &Layout, runner: &Runner) -> Self {
        let round_trip_us = layout.farthest_round_trip_us();
        Self {
            upstreams: Upstreams::new(upstreams, &Timers::new(layout.pace_us, round_trip_us)),
            streaming: None,
            wait: UsualWait::new(0, PATIENCE_US + 4 * round_trip_us),
            is_fresh: false,
            heard_us: 0,
            replays: VecDeque::new(),
            received: runner.anchor.height,
            acknowledged: runner.anchor.height,
            newest: None,
            executed_index: runner.anchor.id.index,
            caught_up: false,
        }
    }

    fn lag(&self) -> Option<u64> {
        self.newest.map(|newest| newest.number().saturating_sub(self.acknowledged.number()))
    }

    /// Whether the stream has brought nothing for too long. It is then asked for again, wherever that is.
    fn has_dried_up(&mut self, now_us: Micros) -> bool {
        let is_follower = matches!(self.streaming, Some(NodeId::Follower(_)));
        let patience_us = if is_follower { FOLLOWER_PATIENCE_US } else { self.wait.patience_us() };
        if now_us < self.heard_us + patience_us {
            return false;
        }
        match self.streaming {
            Some(upstream) if self.upstreams.reached > self.received => {
                self.upstreams.give_up(now_us, upstream)
            }
            // None has more, so it is the venue that is slow.
            Some(_) => self.wait.back_off(),
            None => self.upstreams.forget_lacks(),
        }
        (self.heard_us, self.newest) = (now_us, None);
        true
    }

    fn stream_from(&mut self, upstream: NodeId, context: &mut Context) {
        if let Some(left) = self.streaming.replace(upstream).filter(|&left| left != upstream) {
            context.out.send(left, ToExecutor::StreamReplays(None));
        }
        self.heard_us = context.now_us;
        let next = Height(self.received.0 + 1);
        let request = if self.is_fresh {
            ToExecutor::ResumeReplays(next)
        } else {
            ToExecutor::StreamReplays(Some(next))
        };
        context.out.send(upstream, request);
    }
}

impl Feed for FollowerFeed {
    /// [`Upstreams`] dials them.
    fn dials(&self) -> Vec<NodeId> {
        Vec::new()
    }

    fn handle_message(&mut self, from: NodeId, message: ToExecutor, context: &mut Context) {
        match message {
            ToExecutor::Reached(height, _) => self.upstreams.heard(context.now_us, from, height),
            _ if self.streaming != Some(from) => {}
            ToExecutor::Replay { replay, newest } if replay.header.height.follows(self.received) => {
                (self.received, self.newest) = (replay.header.height, newest);
                self.wait.observe(context.now_us.saturating_sub(self.heard_us));
                self.heard_us = context.now_us;
                self.upstreams.forget_lacks();
                self.replays.push_back(replay);
            }
            ToExecutor::ReplaysEnded => {
                (self.streaming, self.newest) = (None, None);
                self.upstreams.note_lack(from);
            }
            _ => {}
        }
    }

    fn handle_link(&mut self, peer: NodeId, up: bool, _context: &mut Context) {
        if !up {
            self.streaming.take_if(|upstream| *upstream == peer);
            self.upstreams.link_down(peer);
        }
    }

    fn next_job(&mut self) -> Option<Job> {
        self.replays.pop_front().map(Job::from)
    }

    fn poll(&mut self, runner: &mut Runner, _snapshot: Stored, context: &mut Context) -> Micros {
        self.executed_index = runner.anchor.id.index;
        if runner.anchor.height > self.acknowledged {
            (self.acknowledged, self.heard_us) = (runner.anchor.height, context.now_us);
            self.streaming.inspect(|&it| context.out.send(it, ToExecutor::BlocksTaken(self.acknowledged)));
        }
        let has_dried_up = self.replays.is_empty() && self.has_dried_up(context.now_us);
        if let Some(best) = self.upstreams.review(context)
            && self.replays.is_empty()
            && (has_dried_up || self.streaming != Some(best))
        {
            self.stream_from(best, context);
        }
        let limit = if self.caught_up { FAR_BLOCKS } else { NEAR_BLOCKS };
        self.caught_up = self.lag().is_some_and(|lag| lag <= limit);
        self.is_fresh &= !self.caught_up;
        Micros::MAX
    }

    fn needs_snapshot(&self) -> Option<u64> {
        self.upstreams.all_lack().then_some(self.executed_index + 1)
    }

    fn restart(&mut self, runner: &Runner, context: &mut Context) {
        self.replays.clear();
        (self.received, self.acknowledged) = (runner.anchor.height, runner.anchor.height);
        (self.newest, self.is_fresh) = (None, true);
        self.upstreams.forget_lacks();
        if let Some(best) = self.upstreams.review(context) {
            self.stream_from(best, context);
        }
    }

    fn is_caught_up(&self) -> bool {
        self.caught_up
    }

    fn describe(&self, status: &mut Status) {
        status.add("lag_blocks", &[], self.lag().unwrap_or(0) as f64);
        status.waiting_for = (!self.caught_up).then(|| match self.lag() {
            Some(lag) => format!("{lag} blocks to run"),
            None => format!("block {} from an upstream that is caught up", self.received.0 + 1),
        });
    }
}
