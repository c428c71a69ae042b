//! Gives the engine its input one small step at a time, so that the caller can stop between any two.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_rules::{AnyEngine, SwitchError};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::dag::Anchor;
use tidewater_types::machine::Halt;
use tidewater_types::peer::{BYTES_PER_PART, Done, Notice, Replay, Step, ToGateway};
use tidewater_types::{GatewayId, Key, SenderId, codec};

/// Batches run together up to this size, since the engine shares out the work of those that do.
const GROUP_BYTES: usize = 160 << 10;

/// The steps that lead up to `anchor`. If it raises the height, a seal follows them.
pub struct Job {
    pub steps: VecDeque<Step>,
    /// How many of the first steps belong to the cancel lanes.
    pub quiet: usize,
    /// Those are answered before the rest run.
    pub urgent: bool,
    pub anchor: Arc<Anchor>,
    /// The header that the seal must make, if another node has made it before.
    pub expected: Option<BlockHeader>,
    /// The part of the DAG that ordered the whole block, if the job is one.
    pub dag: Option<Bytes>,
}

impl From<Arc<Replay>> for Job {
    fn from(replay: Arc<Replay>) -> Self {
        let Replay { steps, anchor, header, dag } = Arc::unwrap_or_clone(replay);
        Self { steps: steps.into(), quiet: 0, urgent: false, anchor, expected: Some(header), dag: Some(dag) }
    }
}

pub enum Progress {
    /// There is no job.
    Idle,
    /// Some steps ran. If they were the last of the urgent ones, their notices should go out now. An entry counts
    /// as many times as its list price.
    Ran { entries: usize, urgent: bool },
    /// Only the seal is left of this job.
    SealDue,
}

/// A block that the engine has sealed, and that nothing else has seen yet.
pub struct Draft {
    pub block: Block,
    /// The index of the anchor that seals it.
    pub index: u64,
    /// These are from before the seal.
    parent: BlockHeader,
    pub retired_until: u64,
}

pub struct Runner {
    pub engine: AnyEngine,
    /// The newest anchor that has run to its end.
    pub anchor: Arc<Anchor>,
    /// The next block's archived records, which spare [`AnyEngine::conform`] its search.
    pub known_body: Option<Bytes>,
    pub draft: Option<Draft>,
    job: Option<Job>,
    /// The steps since the last seal.
    done: Vec<Step>,
    /// The histories of the anchors since then.
    histories: Vec<Bytes>,
    /// All that has run, by its list price.
    listed: Done,
}

impl Runner {
    pub fn new(engine: AnyEngine, anchor: Arc<Anchor>) -> Self {
        Self {
            engine,
            anchor,
            known_body: None,
            draft: None,
            job: None,
            done: Vec::new(),
            histories: Vec::new(),
            listed: Done::default(),
        }
    }

    pub fn header(&self) -> BlockHeader {
        self.draft.as_ref().map_or_else(|| self.engine.header(), |draft| draft.parent)
    }

    /// Where the fates end that the blocks so far have settled.
    pub fn retired_until(&self) -> u64 {
        self.draft.as_ref().map_or_else(|| self.engine.retired_until(), |draft| draft.retired_until)
    }

    /// How many steps of the next block have run. `None` while a job is under way.
    pub fn steps_between_jobs(&self) -> Option<usize> {
        self.job.is_none().then_some(self.done.len())
    }

    /// Of the job that is under way.
    pub fn steps_left(&self) -> usize {
        self.job.as_ref().map_or(0, |job| job.steps.len())
    }

    pub fn done(&self) -> Done {
        let extra = self.engine.live().map_or(0, |engine| engine.extra_work_total());
        Done { cost: self.listed.cost + extra, ..self.listed }
    }

    /// Tells a gateway whether the venue has gone on without a key.
    pub fn probe(&self, sender: SenderId, key: Key) -> ToGateway {
        let notice = Notice { sender, key, fate: self.engine.fate(sender, key) };
        ToGateway::Probed { notice, time: self.anchor.time }
    }

    /// Runs a few steps, taking a new job from `next_job` if there is none. `notify` also learns whether
    /// the entry came by a cancel lane. Nothing runs of a job whose rules the engine cannot follow.
    pub fn step(
        &mut self,
        next_job: impl FnOnce() -> Option<Job>,
        notify: &mut (impl FnMut(GatewayId, Notice, bool) + Send),
    ) -> Result<Progress, SwitchError> {
        if self.job.is_none()
            && let Some(job) = next_job()
        {
            self.engine.follow(job.anchor.rules, self.done.is_empty())?;
            self.job = Some(job);
        }
        let Some(job) = &mut self.job else { return Ok(Progress::Idle) };
        if job.steps.is_empty() {
            if job.anchor.height != self.anchor.height {
                return Ok(Progress::SealDue);
            }
            self.anchor = job.anchor.clone();
            self.histories.push(job.anchor.proof.history.clone());
            self.job = None;
            return Ok(Progress::Ran { entries: 0, urgent: false });
        }
        let (mut bytes, quiet, first) = (0, job.quiet > 0, self.done.len());
        // The clock must not move past entries that have yet to run.
        while quiet == (job.quiet > 0)
            && let Some(step) = job.steps.pop_front_if(|step| match step {
                Step::Advance(_) => bytes == 0,
                Step::Apply(_) => bytes < GROUP_BYTES,
            })
        {
            match &step {
                Step::Advance(time) => self.engine.advance(*time),
                Step::Apply(body) => bytes += body.len(),
            }
            self.done.push(step);
            job.quiet = job.quiet.saturating_sub(1);
        }
        let bodies = self.done[first..].iter().filter_map(|step| match step {
            Step::Advance(_) => None,
            Step::Apply(body) => Some(body),
        });
        let (entries, cost) =
            self.engine.apply(bodies, &mut |gateway, notice| notify(gateway, notice, quiet));
        // Older rules give no cost.
        let entries = entries.max(cost as usize);
        self.listed.bytes += entries as u64 * u64::from(BYTES_PER_PART);
        self.listed.cost += cost;
        Ok(Progress::Ran { entries, urgent: job.urgent && quiet && job.quiet == 0 })
    }

    /// Makes the block of the job that said [`Progress::SealDue`], if it has not been made.
    pub fn prepare(&mut self, notify: &mut impl FnMut(GatewayId, Notice)) {
        if self.draft.is_some() {
            return;
        }
        let Job { anchor, expected, .. } = self.job.as_ref().expect("a seal is due");
        let known_body = self.known_body.take();
        let (parent, retired_until) = (self.header(), self.retired_until());
        let mut block = self.engine.seal(anchor.height, anchor.seal, notify);
        if let Some(known) = expected.filter(|known| *known != block.header) {
            self.engine.conform(&mut block, &known, known_body.as_deref());
        }
        self.draft = Some(Draft { block, index: anchor.id.index, parent, retired_until });
    }

    /// Ends the job that said [`Progress::SealDue`].
    pub fn seal(&mut self, notify: &mut impl FnMut(GatewayId, Notice)) -> Result<(Block, Replay), Halt> {
        self.prepare(notify);
        let block = self.draft.take().expect("it has been prepared").block;
        let Job { anchor, expected, dag, .. } = self.job.take().expect("a seal is due");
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
        self.histories.push(anchor.proof.history.clone());
        let histories = mem::take(&mut self.histories);
        let dag = dag.unwrap_or_else(|| codec::encode(&histories).into());
        Ok((block, Replay { steps: mem::take(&mut self.done), anchor, header, dag }))
    }
}
