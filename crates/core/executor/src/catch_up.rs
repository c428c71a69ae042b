//! Takes a replica from a snapshot that it has just downloaded to the present, by the lender's archive.
//!
//! The logs reach back only two snapshots or so. After a longer download they no longer lead on from it, and another
//! download would be as late. The archive keeps every block's input.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_runner::{Job, Runner};
use tidewater_types::machine::Context;
use tidewater_types::peer::{Replay, ToExecutor};
use tidewater_types::{Height, Micros, NodeId};

pub struct CatchUp {
    lender: NodeId,
    /// How long the lender may be silent: as long as another download would take.
    patience_us: Micros,
    stream: Option<Stream>,
}

struct Stream {
    /// The anchor that the logs begin after.
    needed: u64,
    /// Blocks that have not run. The lender's window bounds them.
    replays: VecDeque<Arc<Replay>>,
    received: Height,
    acknowledged: Height,
    heard_us: Micros,
    is_asked: bool,
    /// How it ends, once `replays` have run.
    end: Option<Step>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The feed has the work.
    Unneeded,
    Running,
    /// The feed must carry on from where the runner now is.
    Reached,
    /// Likewise, and only another snapshot can help it.
    Failed,
}

impl CatchUp {
    pub fn new(lender: NodeId, patience_us: Micros) -> Self {
        Self { lender, patience_us, stream: None }
    }

    pub fn is_running(&self) -> bool {
        self.stream.is_some()
    }

    pub fn handle_message(&mut self, from: NodeId, message: ToExecutor, now_us: Micros) {
        let Some(stream) = self.stream.as_mut().filter(|it| from == self.lender && it.end.is_none()) else {
            return;
        };
        match message {
            ToExecutor::Replay { replay, newest } if replay.header.height.follows(stream.received) => {
                (stream.received, stream.heard_us) = (replay.header.height, now_us);
                let is_last =
                    newest.map_or(replay.anchor.id.index >= stream.needed, |it| it <= stream.received);
                stream.end = is_last.then_some(Step::Reached);
                stream.replays.push_back(replay);
            }
            ToExecutor::ReplaysEnded => stream.end = Some(Step::Failed),
            _ => {}
        }
    }

    pub fn link_up(&mut self, peer: NodeId) {
        if let Some(stream) = self.stream.as_mut().filter(|_| peer == self.lender) {
            stream.is_asked = false;
        }
    }

    /// The rest of the next block, of which the logs may have given the first `steps_done`.
    pub fn next_job(&mut self, steps_done: usize) -> Option<Job> {
        let mut job = Job::from(self.stream.as_mut()?.replays.pop_front()?);
        job.steps.drain(..steps_done.min(job.steps.len()));
        Some(job)
    }

    /// `needed` is the anchor that the feed cannot get past, if there is one.
    pub fn poll(&mut self, needed: Option<u64>, runner: &Runner, context: &mut Context) -> Step {
        let (height, is_between_jobs) = (runner.anchor.height, runner.steps_between_jobs().is_some());
        let stream = match (&mut self.stream, needed) {
            (Some(stream), _) => stream,
            (slot, Some(needed)) if is_between_jobs => slot.insert(Stream {
                needed,
                replays: VecDeque::new(),
                received: height,
                acknowledged: height,
                heard_us: context.now_us,
                is_asked: false,
                end: None,
            }),
            _ => return Step::Unneeded,
        };
        if !std::mem::replace(&mut stream.is_asked, true) {
            tracing::info!(lender = %self.lender, after = stream.received.0, "catching up from a peer's archive");
            context.out.send(self.lender, ToExecutor::ResumeReplays(Height(stream.received.0 + 1)));
        }
        if height > stream.acknowledged {
            (stream.acknowledged, stream.heard_us) = (height, context.now_us);
            context.out.send(self.lender, ToExecutor::BlocksTaken(height));
        }
        let is_silent = context.now_us >= stream.heard_us + self.patience_us;
        match stream.end.or(is_silent.then_some(Step::Failed)) {
            Some(end) if stream.replays.is_empty() && is_between_jobs => {
                context.out.send(self.lender, ToExecutor::StreamReplays(None));
                self.stream = None;
                end
            }
            _ => Step::Running,
        }
    }

    pub fn describe(&self) -> Option<String> {
        let stream = self.stream.as_ref()?;
        Some(format!("the blocks after {} from {}", stream.received, self.lender))
    }
}
