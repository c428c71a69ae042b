//! Gives the engine its input one small step at a time, so that the caller can stop between any two.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_engine::Engine;
use tidewater_types::batch::Routed;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::dag::Anchor;
use tidewater_types::machine::Halt;
use tidewater_types::peer::{Done, Notice, Replay, Step, ToGateway};
use tidewater_types::{GatewayId, Key, SenderId, codec};

/// Batches run together up to this size, since the engine overlaps the cache misses of those that do.
const GROUP_BYTES: usize = 24 << 10;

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
    /// Some steps ran. If they were the last of the urgent ones, their notices should go out now.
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
    pub engine: Engine,
    /// It takes the place of `engine` until an upgrade is over.
    pub released: Option<Box<tidewater_released::Engine>>,
    /// The newest anchor that has run to its end.
    pub anchor: Arc<Anchor>,
    /// The next block's archived records, which spare [`Engine::conform`] its search.
    pub known_body: Option<Bytes>,
    pub draft: Option<Draft>,
    job: Option<Job>,
    /// The steps since the last seal.
    done: Vec<Step>,
    /// The histories of the anchors since then.
    histories: Vec<Bytes>,
    entries: Vec<Routed>,
    /// All that has run, by its list price.
    listed: Done,
}

impl Runner {
    pub fn new(engine: Engine, anchor: Arc<Anchor>) -> Self {
        Self {
            engine,
            released: None,
            anchor,
            known_body: None,
            draft: None,
            job: None,
            done: Vec::new(),
            histories: Vec::new(),
            entries: Vec::new(),
            listed: Done::default(),
        }
    }

    pub fn header(&self) -> BlockHeader {
        let own = self.draft.as_ref().map_or(self.engine.header(), |draft| draft.parent);
        self.released.as_ref().map_or(own, |released| released.header())
    }

    pub fn done(&self) -> Done {
        Done { cost: self.listed.cost + self.engine.extra_work_total(), ..self.listed }
    }

    /// Tells a gateway whether the venue has gone on without a key.
    pub fn probe(&self, sender: SenderId, key: Key) -> ToGateway {
        let notice = Notice { sender, key, fate: self.engine.fate(sender, key) };
        ToGateway::Probed { notice, time: self.anchor.time }
    }

    /// Runs a few steps, taking a new job from `next_job` if there is none. `notify` also learns whether
    /// the entry came by a cancel lane.
    pub fn step(
        &mut self,
        next_job: impl FnOnce() -> Option<Job>,
        notify: &mut impl FnMut(GatewayId, Notice, bool),
    ) -> Progress {
        if self.job.is_none() {
            self.job = next_job().inspect(|job| self.follow_rules(job.anchor.rules));
        }
        let Some(job) = &mut self.job else { return Progress::Idle };
        if job.steps.is_empty() {
            if job.anchor.height != self.anchor.height {
                return Progress::SealDue;
            }
            self.anchor = job.anchor.clone();
            self.histories.push(job.anchor.proof.history.clone());
            self.job = None;
            return Progress::Ran { entries: 0, urgent: false };
        }
        if let Some(released) = &mut self.released
            && let Some(step) = job.steps.pop_front()
        {
            let entries = released.run(&step);
            self.done.push(step);
            return Progress::Ran { entries, urgent: false };
        }
        self.entries.clear();
        let (mut bytes, quiet) = (0, job.quiet > 0);
        // The clock must not move past entries that have yet to run.
        while quiet == (job.quiet > 0)
            && let Some(step) = job.steps.pop_front_if(|step| match step {
                Step::Advance(_) => bytes == 0,
                Step::Apply(_) => bytes < GROUP_BYTES,
            })
        {
            match &step {
                Step::Advance(time) => self.engine.advance(*time),
                Step::Apply(body) => {
                    bytes += body.len();
                    // Every node holds the same bytes, so all stop at the same entry of a malformed body.
                    if let Err(error) = Routed::decode_all(body, &mut self.entries) {
                        tracing::error!(%error, "a batch is malformed");
                    }
                }
            }
            self.done.push(step);
            job.quiet = job.quiet.saturating_sub(1);
        }
        self.listed.bytes += bytes as u64;
        self.listed.cost += self.entries.iter().map(|it| u64::from(it.entry.action.cost())).sum::<u64>();
        self.engine.apply(&self.entries, &mut |gateway, notice| notify(gateway, notice, quiet));
        Progress::Ran { entries: self.entries.len(), urgent: job.urgent && quiet && job.quiet == 0 }
    }

    /// Makes the block of the job that said [`Progress::SealDue`], if it has not been made.
    pub fn prepare(&mut self, notify: &mut impl FnMut(GatewayId, Notice)) -> Result<(), Halt> {
        if self.draft.is_some() {
            return Ok(());
        }
        let Job { anchor, expected, .. } = self.job.as_ref().expect("a seal is due");
        let known_body = self.known_body.take();
        let (parent, retired_until) = (self.header(), self.retired_until());
        self.check_rules(anchor.rules)?;
        let block = if let Some(released) = &mut self.released {
            released.seal(anchor.height.epoch())
        } else {
            self.engine.enter_epoch_of(anchor.height);
            let mut block = self.engine.seal(anchor.seal, notify);
            expected.inspect(|known| self.engine.conform(&mut block, known, known_body.as_deref()));
            block
        };
        self.draft = Some(Draft { block, index: anchor.id.index, parent, retired_until });
        Ok(())
    }

    /// Ends the job that said [`Progress::SealDue`].
    pub fn seal(&mut self, notify: &mut impl FnMut(GatewayId, Notice)) -> Result<(Block, Replay), Halt> {
        self.prepare(notify)?;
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
