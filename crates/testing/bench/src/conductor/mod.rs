//! The part of a run that needs the operator's and the oracle's keys: prices, capacity, and the record
//! of headers, blocks and the final audit.

mod blocks;
mod inquiry;
mod oracle;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tidewater_check::history::{BlockRecorder, Event, Recorder, Reread, Stream};
use tidewater_types::action::Operation;
use tidewater_types::block::Block;
use tidewater_types::query::{Answer, Audit, Query};
use tidewater_types::venue::Policy;
use tidewater_types::{Action, GatewayId, Height, MarketId, Micros, REPLICAS, ReplicaId};
use tidewater_workload::{Population, Workload};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::blocks::BlockReader;
use self::inquiry::Inquiry;
pub(crate) use self::oracle::Oracle;
use crate::generator::DRAIN_US;
use crate::setup::succeeded;
use crate::site::log_in;
use crate::{Roster, Site, Start, clock, facts, headers, host, profile};

/// The quiet before the clock starts, in which admission forgets the traffic of set-up.
pub const LEAD_IN_US: Micros = 1_000_000;
/// How long the venue gets to serve again after the last fault.
const RECOVERY: Duration = Duration::from_secs(30);
/// How much later than a take a cancel's key may be, if the cancel is to have arrived first.
const SKEW_MS: u64 = 100;
const SKEW_ON_ONE_MACHINE_MS: u64 = 5;
/// How long liquidations get to finish: the longest reopening, in which there are none, and then some.
const LIQUIDATING: Duration = Duration::from_secs(75);

/// The conductor's whole step, for a venue whose faults come from elsewhere.
pub fn run(site: &Arc<Site>, population: &Population, history: &Path, start: Start) -> Result<()> {
    let workload = &population.workload;
    let roster = Roster::load(site, workload)?;
    let mut conductor = Conductor::start(site, workload, &roster, history, false)?;
    let start_us = start.when_ready()?;
    ensure!(clock::now_us() + LEAD_IN_US < start_us, "the start time must be at least a second from now");
    std::thread::sleep(clock::until(start_us - LEAD_IN_US));
    let policy = conductor.set_capacity()?;
    conductor.begin_at(start_us);
    let host =
        host::watch("conductor".into(), history.into(), Arc::new(start_us.into()), workload.duration_us)?;
    let mut facts = facts::of_run(site, population, &roster, &policy, start_us);
    [facts.profile, facts.burst_profile] = profile::watch(site, &facts);
    // Generators have finished by then, so the audit is above every outcome that they saw.
    std::thread::sleep(clock::until(start_us + workload.duration_us + DRAIN_US + LEAD_IN_US));
    conductor.finish(|_| {})?;
    host.join().expect("watching does not panic")?;
    facts.faults = facts::scheduled_faults(site, workload, start_us);
    Ok(facts.save(history)?)
}

pub(crate) struct Conductor {
    site: Arc<Site>,
    history: PathBuf,
    capacity: Option<u32>,
    markets: Vec<MarketId>,
    oracle: Oracle,
    /// Empty once the record is closed.
    events: Arc<Mutex<Option<Recorder>>>,
    last_block: watch::Sender<Option<Height>>,
    /// One of them gives the venue's whole record.
    block_readers: JoinSet<Result<Option<Stream>>>,
    runtime: Runtime,
    _headers: Runtime,
}

impl Conductor {
    /// With `every_replica`, it also records the blocks of a gateway beside each replica.
    pub fn start(
        site: &Arc<Site>,
        workload: &Workload,
        roster: &Roster,
        history: &Path,
        every_replica: bool,
    ) -> Result<Self> {
        let (runtime, headers) = (Runtime::new()?, headers::runtime()?);
        let events = Arc::new(Mutex::new(Some(Recorder::create(history, "conductor")?)));
        for gateway in site.gateways() {
            let events = events.clone();
            headers.spawn(headers::follow(
                site.clone(),
                gateway,
                site.operator_key()?,
                move |source, header| {
                    record(
                        &events,
                        &Event::Header { at_us: clock::now_us(), gateway: Some(gateway), source, header },
                    );
                },
            ));
        }
        let mut conductor = Self {
            site: site.clone(),
            history: history.into(),
            capacity: workload.venue.capacity,
            markets: roster.markets.clone(),
            oracle: runtime.block_on(Oracle::start(site, workload, roster))?,
            events,
            last_block: watch::Sender::new(None),
            block_readers: JoinSet::new(),
            runtime,
            _headers: headers,
        };
        conductor.read_blocks(every_replica)?;
        Ok(conductor)
    }

    /// Comes last in set-up, which a low capacity would slow. Returns the policy that the run is held to.
    pub fn set_capacity(&self) -> Result<Policy> {
        self.runtime.block_on(async {
            let operator = log_in(self.site.options(self.site.gateways()), self.site.operator_key()?).await?;
            if let Some(per_second) = self.capacity {
                let action = Action::Operate(Box::new(Operation::SetCapacity { per_second }));
                succeeded(operator.execute(action).await).context("setting the capacity")?;
            }
            Ok(operator.policy().await?)
        })
    }

    pub fn begin_at(&mut self, start_us: Micros) {
        self.oracle.begin_at(start_us);
    }

    /// Audits the venue, once every generator has drained, and records the blocks up to the audit.
    /// Then it reads them all again. It tells `step` what it begins.
    pub fn finish(mut self, step: impl Fn(&str)) -> Result<()> {
        step("reading the audit and the last blocks");
        let audit =
            self.runtime.block_on(self.final_audit()).context("the venue gave no audit after the run")?;
        let last = audit.height;
        self.last_block.send_replace(Some(last));
        record(&self.events, &Event::Audited(Box::new(audit)));
        let readers = std::mem::take(&mut self.block_readers);
        let streams = self.runtime.block_on(readers.join_all()).into_iter().collect::<Result<Vec<_>>>()?;
        let blocks = streams.into_iter().flatten().next().expect("one reader must give the whole record");
        step("reading every block again, and asking for certificates");
        let (inquired, ()) =
            self.runtime.block_on(async { tokio::join!(self.inquire(blocks, last), self.reread(last)) });
        inquired.context("asking for certificates")?;
        let recorder = self.events.lock().expect("recording does not panic").take();
        recorder.map(Recorder::finish).transpose()?;
        Ok(())
    }

    /// Reads every block again. Each replica's gateways are asked first for one part of them.
    async fn reread(&self, last: Height) {
        let (mut parts, edge) = (JoinSet::new(), |turn| last.0 * turn as u64 / REPLICAS as u64);
        for turn in (0..REPLICAS).filter(|&turn| edge(turn) < edge(turn + 1)) {
            let (first, last, events) = (Height(edge(turn) + 1), Height(edge(turn + 1)), self.events.clone());
            let reader = self.reader(self.site.gateways_from(turn).collect(), RECOVERY);
            let reader = BlockReader { first, last: watch::channel(Some(last)).1, ..reader };
            parts.spawn(async move {
                let reread =
                    |it: &Block| Event::Reread { height: it.header.height, block: Some(Reread::of(it)) };
                if reader.run(|block| record(&events, &reread(block))).await.is_err() {
                    record(&events, &Event::Reread { height: last, block: None });
                }
            });
        }
        parts.join_all().await;
    }

    /// Asks about the recorded blocks up to `last`.
    async fn inquire(&self, blocks: Stream, last: Height) -> Result<()> {
        let mut inquiry = Inquiry::new(if self.site.file.emulate { SKEW_ON_ONE_MACHINE_MS } else { SKEW_MS });
        let noting = tokio::task::spawn_blocking(move || {
            let note = |block: Block| {
                if block.header.height <= last {
                    inquiry.note(&block);
                }
                Ok(())
            };
            blocks.read(note).map(|()| inquiry)
        });
        let mut operators = Vec::new();
        for turn in 0..REPLICAS {
            operators.push(
                log_in(self.site.options(self.site.gateways_from(turn)), self.site.operator_key()?).await?,
            );
        }
        noting.await??.ask(&operators, |event| record(&self.events, event)).await
    }

    /// Blocks are read as they come, so that a venue which forgets them can still be judged.
    fn read_blocks(&mut self, every_replica: bool) -> Result<()> {
        self.spawn_reader(
            "venue",
            self.site.observer.into_iter().chain(self.site.gateways()).collect(),
            true,
        )?;
        for replica in ReplicaId::all().filter(|_| every_replica) {
            if let Some(gateway) = self.site.gateways().find(|&it| self.site.file.gateway(it).home == replica)
            {
                // A replica that is gone, or that was wiped, has fewer blocks to give.
                self.spawn_reader(&format!("replica-{replica}"), vec![gateway], false)?;
            }
        }
        Ok(())
    }

    fn reader(&self, gateways: Vec<GatewayId>, patience: Duration) -> BlockReader {
        BlockReader {
            site: self.site.clone(),
            gateways,
            first: Height(1),
            last: self.last_block.subscribe(),
            patience,
        }
    }

    fn spawn_reader(&mut self, name: &str, gateways: Vec<GatewayId>, must_be_whole: bool) -> Result<()> {
        let reader = self.reader(gateways, if must_be_whole { RECOVERY } else { Duration::from_secs(1) });
        let mut recorder = BlockRecorder::create(&self.history, name)?;
        let task = async move {
            let whole = reader.run(|block| recorder.record(block)).await;
            let stream = recorder.finish()?;
            if must_be_whole { whole.map(|()| Some(stream)) } else { Ok(None) }
        };
        self.block_readers.spawn_on(task, self.runtime.handle());
        Ok(())
    }

    /// The venue has drained once its marks are the last prices and nobody is left to liquidate, or it has had the time.
    async fn final_audit(&self) -> Result<Audit> {
        let began = Instant::now();
        loop {
            let audit = self.audit().await?;
            let is_stale = audit.markets.iter().any(|it| it.stale && self.markets.contains(&it.id));
            let is_settled = !is_stale
                && !self.oracle.is_ahead_of(&audit.markets)
                && tidewater_check::insolvent(&audit).next().is_none();
            if is_settled || began.elapsed() > LIQUIDATING {
                ensure!(!is_stale, "its prices stayed stale");
                return Ok(audit);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    async fn audit(&self) -> Result<Audit> {
        let began = Instant::now();
        for turn in 0.. {
            match self.audit_at(turn).await {
                Err(_) if began.elapsed() < RECOVERY => tokio::time::sleep(Duration::from_millis(200)).await,
                result => return result,
            }
        }
        unreachable!("the loop returns")
    }

    async fn audit_at(&self, turn: usize) -> Result<Audit> {
        let options = self.site.options(self.site.gateways_from(turn));
        let operator = log_in(options, self.site.operator_key()?).await?;
        // A message that changes nothing, but is ordered after all that any client has an outcome for.
        let per_second = operator.policy().await?.capacity;
        let barrier =
            operator.execute(Action::Operate(Box::new(Operation::SetCapacity { per_second }))).await?;
        loop {
            match operator.query(Query::Audit).await? {
                Answer::Audit(audit) if audit.height >= barrier.height => return Ok(audit),
                Answer::Audit(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                other => bail!("unexpected answer {other:?}"),
            }
        }
    }
}

fn record(events: &Mutex<Option<Recorder>>, event: &Event) {
    if let Some(recorder) = events.lock().expect("recording does not panic").as_mut() {
        recorder.record(event);
    }
}
