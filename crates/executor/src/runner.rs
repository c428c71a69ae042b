//! Gives the engine its input one small step at a time, so that the caller can stop between any two.

use std::mem;
use std::sync::Arc;

use tidewater_engine::Engine;
use tidewater_types::GatewayId;
use tidewater_types::batch::Routed;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::codec;
use tidewater_types::dag::Anchor;
use tidewater_types::machine::Halt;
use tidewater_types::peer::{Notice, Replay, Step};

/// The steps that lead up to `anchor`. If it raises the height, a seal follows them.
pub struct Job {
    pub steps: std::vec::IntoIter<Step>,
    pub anchor: Arc<Anchor>,
    /// The header that the seal must make, if another node has made it before.
    pub expected: Option<BlockHeader>,
}

impl From<Arc<Replay>> for Job {
    fn from(replay: Arc<Replay>) -> Self {
        let Replay { steps, anchor, header } = Arc::unwrap_or_clone(replay);
        Self { steps: steps.into_iter(), anchor, expected: Some(header) }
    }
}

pub enum Progress {
    /// There is no job.
    Idle,
    /// A step ran, with this many entries.
    Ran(usize),
    /// Only the seal is left of this job.
    SealDue,
}

pub struct Runner {
    pub engine: Engine,
    /// The newest anchor that has run to its end.
    pub anchor: Arc<Anchor>,
    job: Option<Job>,
    /// The steps since the last seal.
    done: Vec<Step>,
    entries: Vec<Routed>,
}

impl Runner {
    pub fn new(engine: Engine, anchor: Arc<Anchor>) -> Self {
        Self { engine, anchor, job: None, done: Vec::new(), entries: Vec::new() }
    }

    pub fn header(&self) -> BlockHeader {
        self.engine.header()
    }

    /// Runs one step, taking a new job from `next_job` if there is none.
    pub fn step(
        &mut self,
        next_job: impl FnOnce() -> Option<Job>,
        notify: &mut impl FnMut(GatewayId, Notice),
    ) -> Progress {
        if self.job.is_none() {
            self.job = next_job();
        }
        let Some(job) = &mut self.job else { return Progress::Idle };
        let Some(step) = job.steps.next() else {
            if job.anchor.height != self.anchor.height {
                return Progress::SealDue;
            }
            self.anchor = job.anchor.clone();
            self.job = None;
            return Progress::Ran(0);
        };
        self.entries.clear();
        match &step {
            Step::Advance(time) => self.engine.advance(*time),
            Step::Apply(body) => {
                // Every node holds the same bytes, so all stop at the same entry of a malformed body.
                self.entries.extend(codec::sequence::<Routed>(body).map_while(|entry| {
                    entry.inspect_err(|error| tracing::error!(%error, "a batch is malformed")).ok()
                }));
                self.engine.apply(&self.entries, notify);
            }
        }
        self.done.push(step);
        Progress::Ran(self.entries.len())
    }

    /// Ends the job that said [`Progress::SealDue`].
    pub fn seal(&mut self, notify: &mut impl FnMut(GatewayId, Notice)) -> Result<(Block, Replay), Halt> {
        let Job { anchor, expected, .. } = self.job.take().expect("a seal is due");
        let block = self.engine.seal(notify);
        let header = block.header;
        if header.height != anchor.height {
            return Err(Halt::Unsafe(format!(
                "anchor {} seals block {}, but the next block here is {}",
                anchor.id.index, anchor.height, header.height
            )));
        }
        if let Some(expected) = expected.filter(|expected| *expected != header) {
            return Err(Halt::Unsafe(format!(
                "block {} has hash {} and state {} here, but hash {} and state {} at its source",
                header.height,
                header.digest(),
                header.state,
                expected.digest(),
                expected.state
            )));
        }
        self.anchor = anchor.clone();
        Ok((block, Replay { steps: mem::take(&mut self.done), anchor, header }))
    }
}
