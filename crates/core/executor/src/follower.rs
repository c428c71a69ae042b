//! A follower's feed: the inputs of whole blocks, from one upstream executor or follower at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_types::failover::UsualWait;
use tidewater_types::machine::Status;
use tidewater_types::peer::{Replay, Stored, ToExecutor};
use tidewater_types::{Height, Micros, NodeId};

use crate::feed::{Context, Feed};
use crate::runner::{Job, Runner};

/// Serving starts within the first of these many blocks of the upstream's newest, and stops beyond the second.
const NEAR_BLOCKS: u64 = 5;
const FAR_BLOCKS: u64 = 100;
/// Blocks come even when the venue is idle, so an executor that is quiet for this long is of no use, unless
/// all are slow.
const PATIENCE_US: Micros = 300_000;
/// A follower that is quiet is most likely busy with a burst, as all the others are. A move has the same blocks
/// sent again, so if everyone below it moved, the tree would never catch up.
const FOLLOWER_PATIENCE_US: Micros = 5_000_000;
/// The wait before going back to the first upstream. A try that fails costs the patience above, so each
/// doubles the next wait.
const FIRST_RETURN_US: Micros = 1_000_000;
const LONGEST_RETURN_US: Micros = 64_000_000;

pub struct FollowerFeed {
    upstreams: Vec<NodeId>,
    /// The upstream that was asked last, and whether its stream is still open.
    at: usize,
    streaming: bool,
    /// The gaps between blocks.
    wait: UsualWait,
    /// It has loaded a snapshot, and has not caught up since.
    is_fresh: bool,
    heard_us: Micros,
    /// When it last changed upstream, and how long it then stays away from the first.
    moved_us: Micros,
    return_after_us: Micros,
    /// Blocks that have not run. The upstream's window bounds them.
    replays: VecDeque<Arc<Replay>>,
    received: Height,
    acknowledged: Height,
    newest: Option<Height>,
    /// Upstreams in a row that no longer keep the next block.
    lacking: usize,
    executed_index: u64,
    caught_up: bool,
}

impl FollowerFeed {
    pub fn new(upstreams: Vec<NodeId>, round_trip_us: Micros, runner: &Runner) -> Self {
        Self {
            at: upstreams.len() - 1,
            upstreams,
            streaming: false,
            wait: UsualWait::new(0, PATIENCE_US + 4 * round_trip_us),
            is_fresh: false,
            heard_us: 0,
            moved_us: 0,
            return_after_us: FIRST_RETURN_US,
            replays: VecDeque::new(),
            received: runner.anchor.height,
            acknowledged: runner.anchor.height,
            newest: None,
            lacking: 0,
            executed_index: runner.anchor.id.index,
            caught_up: false,
        }
    }

    fn upstream(&self) -> NodeId {
        self.upstreams[self.at]
    }

    fn lag(&self) -> Option<u64> {
        self.newest.map(|newest| newest.number().saturating_sub(self.acknowledged.number()))
    }

    /// Keeps the tree of followers in the shape that it was given. Otherwise every pause in the blocks
    /// would leave some of them on an executor for good.
    fn return_to_first(&mut self, context: &mut Context) {
        let stayed_us = context.now_us.saturating_sub(self.moved_us);
        if self.at == 0 {
            if stayed_us >= LONGEST_RETURN_US {
                self.return_after_us = FIRST_RETURN_US;
            }
        } else if stayed_us >= self.return_after_us
            && self.streaming
            && self.replays.is_empty()
            && context.links.contains(&self.upstreams[0])
        {
            self.return_after_us = (2 * self.return_after_us).min(LONGEST_RETURN_US);
            self.stream_from(0, context);
        }
    }

    fn stream_from(&mut self, at: usize, context: &mut Context) {
        if self.streaming && at != self.at {
            context.out.send(self.upstream(), ToExecutor::StreamReplays(None));
        }
        (self.at, self.streaming, self.heard_us) = (at, true, context.now_us);
        self.moved_us = context.now_us;
        let next = Height(self.received.0 + 1);
        let request = if self.is_fresh {
            ToExecutor::ResumeReplays(next)
        } else {
            ToExecutor::StreamReplays(Some(next))
        };
        context.out.send(self.upstream(), request);
    }
}

impl Feed for FollowerFeed {
    fn dials(&self) -> Vec<NodeId> {
        self.upstreams.clone()
    }

    fn lenders(&self) -> Vec<NodeId> {
        self.upstreams.clone()
    }

    fn handle_message(&mut self, from: NodeId, message: ToExecutor, context: &mut Context) {
        if from != self.upstream() {
            return;
        }
        match message {
            ToExecutor::Replay { replay, newest } if replay.header.height.follows(self.received) => {
                (self.received, self.newest) = (replay.header.height, newest);
                self.wait.observe(context.now_us.saturating_sub(self.heard_us));
                (self.heard_us, self.lacking) = (context.now_us, 0);
                self.replays.push_back(replay);
            }
            ToExecutor::ReplaysEnded if self.streaming => {
                self.streaming = false;
                self.lacking += 1;
            }
            _ => {}
        }
    }

    fn handle_link(&mut self, peer: NodeId, up: bool, _context: &mut Context) {
        if !up && peer == self.upstream() {
            self.streaming = false;
        }
        if up && peer == self.upstreams[0] {
            self.return_after_us = FIRST_RETURN_US;
        }
    }

    fn next_job(&mut self) -> Option<Job> {
        self.replays.pop_front().map(Job::from)
    }

    fn poll(&mut self, runner: &mut Runner, _snapshot: Stored, context: &mut Context) -> Micros {
        self.executed_index = runner.anchor.id.index;
        if runner.anchor.height > self.acknowledged {
            (self.acknowledged, self.heard_us) = (runner.anchor.height, context.now_us);
            context.out.send(self.upstream(), ToExecutor::BlocksTaken(self.acknowledged));
        }
        let is_follower = matches!(self.upstream(), NodeId::Follower(_));
        let patience_us = if is_follower { FOLLOWER_PATIENCE_US } else { self.wait.patience_us() };
        let silent = context.now_us >= self.heard_us + patience_us;
        let moves = silent || !self.streaming && self.lacking < self.upstreams.len();
        if moves && self.replays.is_empty() {
            self.newest = self.newest.filter(|_| !silent && self.lacking == 0);
            if let Some(at) = context.next_linked(&self.upstreams, self.at) {
                // Every upstream has had its turn, so it is the venue that is slow.
                if silent && self.streaming && at <= self.at {
                    self.wait.back_off();
                }
                self.stream_from(at, context);
            }
        }
        self.return_to_first(context);
        let limit = if self.caught_up { FAR_BLOCKS } else { NEAR_BLOCKS };
        self.caught_up = !runner.is_upgrading() && self.lag().is_some_and(|lag| lag <= limit);
        self.is_fresh &= !self.caught_up;
        Micros::MAX
    }

    fn needs_snapshot(&self) -> Option<u64> {
        (self.lacking >= self.upstreams.len()).then_some(self.executed_index + 1)
    }

    fn restart(&mut self, runner: &Runner, context: &mut Context) {
        self.replays.clear();
        (self.received, self.acknowledged) = (runner.anchor.height, runner.anchor.height);
        (self.lacking, self.newest, self.is_fresh) = (0, None, true);
        if let Some(at) = context.next_linked(&self.upstreams, self.upstreams.len() - 1) {
            self.stream_from(at, context);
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
