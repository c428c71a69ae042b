use std::fs::{self, File};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;
use tidewater_config::{ClusterFile, Folder};
use tidewater_node::{Directives, Report, Usage};
use tidewater_types::machine::{Status, WRONG_CLOCKS};
use tidewater_types::{NodeId, REPLICAS, ReplicaId};

use crate::cores::Cores;
use crate::faults::{ActiveFaults, Harm};
use crate::ports::Ports;
use crate::process::{Process, Spawner};
use crate::{Disk, FaultId, Options, Target, disks, setup, status};

/// A little more than a node gives its own threads to answer.
const PATIENCE: Duration = Duration::from_millis(2500);
/// Only a process that hangs takes this long to obey.
const OBEYS_WITHIN: Duration = Duration::from_secs(120);

/// A running venue. Dropping it kills every process. All calls block, and any thread may make them.
pub struct LocalCluster {
    file: ClusterFile,
    cores: Cores,
    /// How long a node has to give its status.
    patience: Duration,
    state: Mutex<State>,
    _ports: Ports,
    folder_lock: File,
}

struct State {
    spawner: Spawner,
    processes: Vec<Process>,
    active_faults: ActiveFaults,
}

impl LocalCluster {
    /// Starts every node, with the keys and data in `dir` if there are any. It does not wait for them.
    pub fn start(dir: &Path, options: &Options) -> Result<Self> {
        let opened = fs::create_dir_all(dir).and_then(|()| File::open(dir));
        let lock = opened.with_context(|| format!("cannot use {}", dir.display()))?;
        lock.try_lock().ok().with_context(|| format!("a venue is already running in {}", dir.display()))?;

        let before = ClusterFile::load(&Folder::new(dir).cluster_file()).ok();
        let mut ports =
            Ports::new(options.steady_ports, before.map(|before| before.replicas[0].primary.port()));
        let file = setup::prepare(&Folder::new(dir), options, &mut ports)?;
        let spare = file.gateway_ids().last().filter(|_| options.spare_gateway).map(NodeId::Gateway);
        let busy = file.processes().filter(|&node| Some(node) != spare);
        let cores = if options.frugal { None } else { Cores::plan(busy) }.unwrap_or_default();
        let executable = options.executable.clone().map_or_else(env::current_exe, Ok)?;
        // Not a flag, which the binary of an earlier release would refuse.
        let frugal = ("TIDEWATER_FRUGAL", if options.frugal { "1" } else { "0" });
        let spawner = Spawner::new(&executable, &cores, [&[frugal], &options.variables[..]].concat())?;
        let state = State {
            spawner,
            processes: file.processes().map(Process::new).collect(),
            active_faults: ActiveFaults::default(),
        };
        let outage_ms = options.variables.iter().find(|(name, _)| *name == "TIDEWATER_OUTAGE_MS");
        let patience = PATIENCE.max(Duration::from_millis(outage_ms.map_or(Ok(0), |(_, ms)| ms.parse())?));
        let cluster =
            Self { file, cores, patience, state: Mutex::new(state), _ports: ports, folder_lock: lock };
        cluster.restart(Target::All, Disk::Kept)?;
        Ok(cluster)
    }

    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    /// The cores for other busy threads on this machine, or none if any will do.
    pub fn spare_cores(&self) -> &[usize] {
        &self.cores.others
    }

    /// Waits until every node that is neither killed nor paused is ready.
    pub fn wait_ready(&self, patience: Duration) -> Result<()> {
        self.wait_for(Target::All, patience)
    }

    /// The same for the nodes of `target` alone.
    pub fn wait_for(&self, target: Target, patience: Duration) -> Result<()> {
        let start = Instant::now();
        loop {
            if let Some((node, words)) = self.exited().first() {
                bail!("{node} ended with {words}");
            }
            let mut live = self.live();
            live.retain(|&node| target.covers(&self.file, node));
            let mut laggards = Vec::new();
            for (node, reports) in live.iter().zip(status::fetch(&self.file, &live, PATIENCE)) {
                match reports {
                    Ok(reports) => laggards.extend(reports.into_iter().filter_map(|report| {
                        let what =
                            report.status.waiting_for.filter(|what| !what.starts_with(WRONG_CLOCKS))?;
                        Some(format!("{} is waiting for: {what}", report.node.0))
                    })),
                    Err(error) => laggards.push(format!("{node} does not answer: {error}")),
                }
            }
            if laggards.is_empty() {
                return Ok(());
            }
            ensure!(start.elapsed() < patience, "not ready after {patience:?}:\n  {}", laggards.join("\n  "));
            thread::sleep(Duration::from_millis(100));
        }
    }

    /// That node's status, if it answers.
    pub fn status(&self, node: NodeId) -> Option<Status> {
        let mut reports = status::fetch(&self.file, &[node], self.patience).into_iter().flatten().flatten();
        reports.find(|report| report.node.0 == node).map(|report| report.status)
    }

    /// The reports of the nodes that answer.
    pub fn statuses(&self) -> Vec<Report> {
        status::fetch(&self.file, &self.live(), self.patience).into_iter().flatten().flatten().collect()
    }

    /// The nodes that ended by themselves, each with its last words.
    pub fn exited(&self) -> Vec<(NodeId, String)> {
        let words = |process: &mut Process| Some((process.node, process.last_words(&self.file.folder)?));
        self.state().processes.iter_mut().filter_map(words).collect()
    }

    /// Each replica's use of the machine, with its workers and over all their restarts.
    pub fn usage(&self) -> [Usage; REPLICAS] {
        let mut totals = [Usage::default(); REPLICAS];
        for process in &self.state().processes {
            if let Some(replica) = process.node.replica() {
                let (total, usage) = (&mut totals[replica.index()], process.usage());
                total.cpu_s += usage.cpu_s;
                total.rss_bytes += usage.rss_bytes;
                total.peak_rss_bytes += usage.peak_rss_bytes;
            }
        }
        totals
    }

    /// The live replica that leads. One that is cut off may still think that it does, so the furthest
    /// committed wins; and if none leads, the furthest committed of all.
    pub fn leader(&self) -> Result<ReplicaId> {
        let reports = self.primaries();
        let rank = |report: &Report| {
            ["leading", "committed_index"].map(|name| status::metric(report, name).map(|it| it as u64))
        };
        reports.max_by_key(rank).and_then(|report| report.node.0.replica()).context("no replica is running")
    }

    /// The highest term that a live primary knows of.
    pub fn term(&self) -> u64 {
        self.primaries().filter_map(|report| status::metric(&report, "term")).fold(0.0, f64::max) as u64
    }

    fn primaries(&self) -> impl Iterator<Item = Report> {
        let mut primaries = self.live();
        primaries.retain(|node| matches!(node, NodeId::Primary(_)));
        status::fetch(&self.file, &primaries, self.patience).into_iter().flatten().flatten()
    }

    /// Names the leader of the moment, so that a fault and its undoing strike the same replica.
    pub fn resolve(&self, target: Target) -> Result<Target> {
        if target == Target::Leader {
            return self.leader().map(Target::Replica);
        }
        ensure!(self.file.nodes().any(|node| target.covers(&self.file, node)), "this venue has no {target}");
        Ok(target)
    }

    pub fn kill(&self, target: Target) -> Result<()> {
        let target = self.resolve(target)?;
        let dying = Process::kill_all(self.struck(&mut self.state().processes, target));
        // With the state unlocked, so that another thread's fault is not late.
        drop(dying);
        Ok(())
    }

    /// Starts those of the target's processes that were killed.
    pub fn restart(&self, target: Target, disk: Disk) -> Result<()> {
        let target = self.resolve(target)?;
        let mut guard = self.state();
        let state = &mut *guard;
        for process in self.struck(&mut state.processes, target) {
            if !process.is_started() {
                process
                    .nodes()
                    .into_iter()
                    .try_for_each(|node| disks::swap(&self.file.folder, node, disk))?;
                process.start(&mut state.spawner, &self.file.folder)?;
            }
        }
        self.broadcast(state);
        Ok(())
    }

    /// Takes one of [`Options::variables`] from the processes that start from now on.
    pub fn unset_variable(&self, name: &str) {
        self.state().spawner.variables.retain(|&(it, _)| it != name);
    }

    /// Gives the target's processes, which must be down, the disks that they will come back with.
    pub fn swap_disks(&self, target: Target, disk: Disk) -> Result<()> {
        let target = self.resolve(target)?;
        let mut state = self.state();
        let nodes =
            Vec::from_iter(self.struck(&mut state.processes, target).iter().flat_map(|it| it.nodes()));
        drop(state);
        nodes.into_iter().try_for_each(|node| disks::swap(&self.file.folder, node, disk))
    }

    /// Saves the copies that [`Disk::Old`] restores.
    pub fn save_disks(&self, target: Target) -> Result<()> {
        let target = self.resolve(target)?;
        let mut nodes = self.file.nodes().filter(|&node| target.covers(&self.file, node));
        nodes.try_for_each(|node| disks::save(&self.file.folder, node))
    }

    /// Asks the target to stop, as a service manager does.
    pub fn terminate(&self, target: Target) -> Result<()> {
        self.signal(target, Signal::SIGTERM)
    }

    /// The same, and waits until each of its processes has exited with 0.
    pub fn stop(&self, target: Target, patience: Duration) -> Result<()> {
        let (target, start) = (self.resolve(target)?, Instant::now());
        self.terminate(target)?;
        loop {
            let mut is_stopped = true;
            for process in self.struck(&mut self.state().processes, target) {
                is_stopped &= process.collect()?;
            }
            if is_stopped {
                return Ok(());
            }
            ensure!(start.elapsed() < patience, "{target} still runs {patience:?} after SIGTERM");
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Returns once every thread of `target` has stopped, so that it hears nothing that is sent afterwards.
    pub fn pause(&self, target: Target) -> Result<()> {
        self.begin_pause(target)?;
        self.await_faults(OBEYS_WITHIN)
    }

    /// Only sends the signal. One thread must run to take it, and on a busy machine the others go on until then.
    pub fn begin_pause(&self, target: Target) -> Result<()> {
        self.signal(target, Signal::SIGSTOP)
    }

    pub fn resume(&self, target: Target) -> Result<()> {
        self.signal(target, Signal::SIGCONT)
    }

    /// Returns once the fault is in force at every node that is not paused.
    pub fn harm(&self, target: Target, harm: Harm) -> Result<FaultId> {
        let fault = self.begin_harm(target, harm)?;
        self.await_faults(OBEYS_WITHIN).map(|()| fault)
    }

    /// Only tells the nodes, which obey at their next turn.
    pub fn begin_harm(&self, target: Target, harm: Harm) -> Result<FaultId> {
        let target = self.resolve(target)?;
        let mut state = self.state();
        let fault = state.active_faults.add(target, harm);
        self.broadcast(&mut state);
        Ok(fault)
    }

    /// Waits until every pause, harm and healing so far has taken effect. Other threads' faults do not wait meanwhile.
    pub fn await_faults(&self, patience: Duration) -> Result<()> {
        let start = Instant::now();
        loop {
            let late = self.state().processes.iter_mut().find_map(|it| (!it.has_obeyed()).then_some(it.node));
            let Some(node) = late else { return Ok(()) };
            ensure!(start.elapsed() < patience, "a fault is not in force at {node} after {patience:?}");
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Only tells the nodes, as [`Self::begin_harm`] does.
    pub fn heal(&self, fault: FaultId) {
        let mut state = self.state();
        state.active_faults.heal(fault);
        self.broadcast(&mut state);
    }

    fn broadcast(&self, state: &mut State) {
        for process in &mut state.processes {
            let faults = |node| (node, state.active_faults.faults_of(&self.file, node));
            process.direct(Directives {
                faults: process.nodes().into_iter().map(faults).collect(),
                disk_delay_us: state.active_faults.disk_delay_us(&self.file, process.node),
            });
        }
    }

    fn signal(&self, target: Target, signal: Signal) -> Result<()> {
        let target = self.resolve(target)?;
        self.struck(&mut self.state().processes, target)
            .into_iter()
            .for_each(|process| process.signal(signal));
        Ok(())
    }

    fn struck<'a>(&self, processes: &'a mut [Process], target: Target) -> Vec<&'a mut Process> {
        processes.iter_mut().filter(|process| target.covers(&self.file, process.node)).collect()
    }

    fn live(&self) -> Vec<NodeId> {
        let state = self.state();
        state.processes.iter().filter(|it| it.is_started() && !it.paused).map(|it| it.node).collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        Process::kill_all(self.state().processes.iter_mut().collect());
        // Closing it is not enough while another thread's child has it, between its fork and its exec.
        self.folder_lock.unlock().ok();
    }
}
