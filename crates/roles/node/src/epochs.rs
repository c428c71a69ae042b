//! Keeps a process in the history that its cluster file names.
//!
//! A node enters that history once a replica says that it has begun, as [`Lineage::after_hearing`] has it, and then starts afresh:
//! nothing that it remembers may outlive its epoch.

pub(crate) mod set_aside;

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_config::ClusterFile;
use tidewater_feeds::Relay;
use tidewater_net::mono_us;
use tidewater_ordering::Primary;
use tidewater_types::epoch::{EpochTag, Lineage, Plan};
use tidewater_types::seal::Rules;
use tidewater_types::{Epoch, NodeId, ReplicaId};

use crate::data::{self, Data};
use crate::driver::Driver;
use crate::force_start::Lost;
use crate::marks::Marks;
use crate::shutdown::{Draining, Shutdown};
use crate::stop::Stop;

const MARK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Epochs {
    node: NodeId,
    marks: Marks,
    data: Arc<[Data]>,
    pub lineage: Lineage,
    /// As the cluster file now says.
    pub plan: Plan,
    /// Set for a primary that `plan` names as lost, while it keeps its earlier data.
    pub lost: Option<Lost>,
    /// See [`data::empty_start_mark`]. `None` once that is gone.
    pub empty_start: Option<PathBuf>,
    /// A primary's, for the executor in its process to follow.
    shared: Arc<Mutex<Lineage>>,
    /// Likewise. See [`Lineage::is_live`].
    is_live: Arc<AtomicBool>,
    /// Other primaries' greetings that a primary has yet to hear of.
    unread: Vec<(ReplicaId, Lineage)>,
}

impl Epochs {
    /// Locks the folders of one process's `nodes`, and brings them into the newest epoch that it knows of.
    pub(crate) fn claim(cluster: &ClusterFile, nodes: &[NodeId]) -> Result<Vec<Self>> {
        let marks = Marks::of(&cluster.folder, nodes[0]);
        let with_data = nodes.iter().filter(|node| !matches!(node, NodeId::Gateway(_) | NodeId::Relay(_)));
        let data: Arc<[Data]> = with_data.map(|&node| Data::lock(cluster, node)).collect::<Result<_>>()?;
        data.iter().try_for_each(Data::check_rules).map_err(Stop::for_good)?;
        data.iter().try_for_each(Data::check_owner).map_err(Stop::for_good)?;
        let has_data =
            data.iter().try_fold(false, |any, it| it.is_empty().map(|is_empty| any || !is_empty))?;
        let keeps_a_log = matches!(nodes[0], NodeId::Primary(_) | NodeId::Worker(..));
        let empty_start = data.first().filter(|_| keeps_a_log).map(|it| data::empty_start_mark(&it.path));
        // What it takes from the file is not marked until that has begun, so a corrected file takes a gateway back.
        let plan = cluster.plan();
        let mut lineage = marks.lineage_with(&*data)?.under(plan, nodes[0], has_data);
        let is_primary = matches!(nodes[0], NodeId::Primary(_));
        if let Some(mark) = &empty_start
            && (data[0].is_new()? || is_primary && data[0].is_undone_by(lineage)?)
        {
            File::create(mark).with_context(|| format!("cannot write {}", mark.display()))?;
        }
        data.iter().try_for_each(|data| data.enter(lineage))?;
        let lost = if lineage.epoch < plan.epoch { marks.lost_in(plan)? } else { None };
        // Its greeting then tells the others, so that a new machine among them begins no venue either.
        if is_primary && !lineage.is_born() && Marks::has_traded_as_another(cluster, nodes[0]) {
            lineage.begun = true;
            marks.set_lineage(lineage).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
        let (shared, is_live) = (Arc::new(Mutex::new(lineage)), Arc::<AtomicBool>::default());
        Ok(nodes
            .iter()
            .map(|&node| Self {
                node,
                marks: marks.clone(),
                data: data.clone(),
                lineage,
                plan,
                lost: lost.filter(|_| node == nodes[0]),
                empty_start: empty_start.clone().filter(|mark| node == nodes[0] && mark.exists()),
                shared: shared.clone(),
                is_live: is_live.clone(),
                unread: Vec::new(),
            })
            .collect())
    }

    pub(crate) fn greeting(&self) -> Lineage {
        match self.lost {
            Some(_) => self.plan.comparing(),
            None => Lineage { is_live: self.is_live.load(Ordering::Relaxed), ..self.lineage },
        }
    }

    /// Other primaries' greetings since the last call.
    pub(crate) fn take_greetings(&mut self) -> impl Iterator<Item = (ReplicaId, Lineage)> {
        self.unread.drain(..)
    }

    /// Takes in a peer's greeting. Fails with [`Stop::Restart`] if the process must start afresh.
    pub(crate) fn hear(&mut self, peer: NodeId, theirs: Lineage) -> Result<()> {
        let lineage = self.lineage.after_hearing(self.plan, self.node, peer, theirs);
        match self.node {
            NodeId::Executor(_) => self.lineage = *lock(&self.shared),
            _ if lineage.epoch == self.lineage.epoch => self.note(lineage),
            _ => return self.start_afresh(lineage),
        }
        if let (NodeId::Primary(_), NodeId::Primary(replica)) = (self.node, peer) {
            self.unread.push((replica, theirs));
        }
        Ok(())
    }

    /// Takes in a new cluster file, and fails likewise.
    pub(crate) fn follow_plan(&mut self, plan: Plan) -> Result<()> {
        if std::mem::replace(&mut self.plan, plan) != plan && self.lost.is_some() {
            return Err(Stop::Restart(plan.epoch).into());
        } else if !self.data.is_empty() {
            return Ok(());
        }
        // A gateway or a relay may be here only by the file before. One whose marks cannot be read goes by what it remembers.
        let lineage = self.marks.lineage().unwrap_or(self.lineage).under(plan, self.node, false);
        if lineage.is_with(self.lineage) { Ok(()) } else { Err(Stop::Restart(lineage.epoch).into()) }
    }

    /// The node has caught up, so its folder has all that any other disk of its own could.
    pub(crate) fn note_ready(&mut self) {
        if let Some(Err(error)) = self.empty_start.take().map(fs::remove_file) {
            tracing::warn!(%error, "cannot remove the mark of an empty start");
        }
    }

    /// Restarts a lost replica's primary in the planned epoch, which sets the replica's data aside.
    pub(crate) fn start_empty(&self) -> Result<()> {
        self.marks.set_empty_in(self.plan)?;
        Err(Stop::Restart(self.plan.epoch).into())
    }

    fn start_afresh(&self, lineage: Lineage) -> Result<()> {
        if matches!(self.node, NodeId::Primary(_)) {
            // Indexes of the epoch that has ended say nothing of this one. Its disk is now empty.
            self.marks.set_stored(1)?;
        }
        self.marks.set_lineage(lineage)?;
        Err(Stop::Restart(lineage.epoch).into())
    }

    /// Tells a primary what has changed since its last turn. `has_traded` is the cluster file's word that the venue is not new.
    fn inform(&mut self, primary: &mut Primary, has_traded: bool) {
        let begun = self.lineage.begun || has_traded && self.lineage.epoch == Epoch(0);
        primary.note_history(Lineage { begun, ..self.lineage }, self.plan);
        self.take_greetings().for_each(|(peer, theirs)| primary.note_greeting(peer, theirs));
    }

    /// Takes in what a primary's turn has changed.
    fn follow(&mut self, primary: &Primary) -> Result<()> {
        self.is_live.store(primary.is_live(mono_us()), Ordering::Relaxed);
        primary.epoch().map_or(Ok(()), |commit| self.follow_commits(commit))
    }

    /// From now on an older release stops before it opens any file. The machine's thread does not wait for the disk.
    pub(crate) fn mark_rules(&self, rules: Rules) -> Result<()> {
        let data = self.data.clone();
        let mark = move || data.iter().try_for_each(|it| it.mark_rules(rules));
        let warn = move || mark().unwrap_or_else(|error| tracing::warn!("{error:#}"));
        Ok(thread::Builder::new().name("marks".to_owned()).spawn(warn).map(drop)?)
    }

    /// A node that cannot write its marks loses a safeguard, which is no reason to stop trading.
    fn note(&mut self, lineage: Lineage) {
        if std::mem::replace(&mut self.lineage, lineage) == lineage {
            return;
        }
        if let Err(error) = self.marks.set_lineage(lineage) {
            tracing::warn!("{error:#}");
        }
        *lock(&self.shared) = lineage;
    }

    fn follow_commits(&mut self, commit: EpochTag) -> Result<()> {
        let (epoch, before) = (commit.epoch, self.lineage.epoch);
        let lineage = self.lineage.after_commit(commit).ok_or_else(|| {
            Stop::ForGood(format!(
                "this replica's log and its marks are of different histories of epoch {epoch}, so one was put here \
                 by hand. Move its data and marks folders away, and it will catch up"
            ))
        })?;
        self.note(lineage);
        if epoch > before {
            tracing::warn!(%epoch, "a new epoch has begun");
            self.data.iter().try_for_each(|data| data.mark(lineage))?;
        }
        Ok(())
    }
}

fn lock(shared: &Mutex<Lineage>) -> MutexGuard<'_, Lineage> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A primary's whole loop.
pub(crate) fn run_primary(
    mut driver: Driver,
    mut primary: Draining<Primary>,
    has_traded: bool,
) -> Result<()> {
    let marks = driver.epochs.marks.clone();
    let (marked, stored) = (marks.stored()?, Arc::new(AtomicU64::new(0)));
    if primary.machine.note_stored(marked) {
        driver.hint = Some(
            "This replica's data is older than what it once stored, so it counts as damaged. If its volume is \
             not mounted, stop its nodes and mount it. To put a backup back, use `tidewater restore`"
                .to_owned(),
        );
    }
    let newest = stored.clone();
    thread::Builder::new().name("marks".to_owned()).spawn(move || keep_marking(&marks, marked, &newest))?;
    loop {
        driver.epochs.inform(&mut primary.machine, has_traded);
        primary.machine.want_shards(driver.wanted_shards);
        primary.machine.want_leader_in(driver.leader_region);
        let deadline_us = driver.settle(&mut primary)?;
        for (order, answer) in driver.finalizing.drain(..) {
            let verdict = primary.machine.finalize(mono_us(), Rules(order.rules), order.without());
            _ = answer.send(verdict.map_err(|error| error.to_string()));
        }
        stored.store(primary.machine.stored(), Ordering::Relaxed);
        driver.change_epochs(|epochs| epochs.follow(&primary.machine))?;
        driver.wait(&mut primary, deadline_us)?;
    }
}

/// A relay's whole loop. It has nothing to pass on when it stops: its readers move as soon as their links close.
pub(crate) fn run_relay(mut driver: Driver, mut relay: Relay, shutdown: &Shutdown) -> Result<()> {
    while !shutdown.has_begun() {
        let deadline_us = driver.settle(&mut relay)?;
        driver.epochs.is_live.store(relay.is_live(tidewater_net::mono_us()), Ordering::Relaxed);
        driver.wait(&mut relay, deadline_us)?;
    }
    Ok(())
}

fn keep_marking(marks: &Marks, mut marked: u64, stored: &AtomicU64) {
    loop {
        thread::sleep(MARK_EVERY);
        let index = stored.load(Ordering::Relaxed);
        if index > marked && marks.set_stored(index).is_ok() {
            marked = index;
        }
    }
}
