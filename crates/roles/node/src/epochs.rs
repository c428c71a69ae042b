//! Keeps a process in the venue's present epoch.
//!
//! A primary enters the epoch of its own commits. Any other node enters one on its peers' word, as
//! [`Lineage::after_hearing`] says, and then starts afresh: nothing that it remembers may outlive its epoch.

pub(crate) mod set_aside;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tidewater_config::ClusterFile;
use tidewater_feeds::Relay;
use tidewater_net::{mono_us, now};
use tidewater_ordering::Primary;
use tidewater_types::dag::Replicas;
use tidewater_types::epoch::{EpochTag, Greetings, Lineage, Stake};
use tidewater_types::seal::Rules;
use tidewater_types::{NodeId, ReplicaId, UnixMillis};

use crate::data::{self, Data};
use crate::driver::Driver;
use crate::marks::Marks;
use crate::shutdown::{Draining, Shutdown};
use crate::stop::Stop;

const MARK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Epochs {
    node: NodeId,
    marks: Marks,
    data: Arc<[Data]>,
    pub lineage: Lineage,
    /// Of a primary's newest vote.
    voted: EpochTag,
    /// The time of a primary's newest commit.
    committed: UnixMillis,
    /// As a primary has marked them.
    survivors: Replicas,
    /// A primary's, for the executor in its process to follow.
    shared: Arc<Mutex<Lineage>>,
    /// Likewise. See [`Lineage::is_live`].
    is_live: Arc<AtomicBool>,
    /// Likewise. See [`Primary::vouches`]. Any other process does.
    vouches: Arc<AtomicBool>,
    greetings: Greetings,
    /// Other primaries' greetings that a primary has yet to hear of.
    unread: Vec<(ReplicaId, Lineage)>,
    /// See [`Primary::visiting`].
    visiting: Option<Lineage>,
}

impl Epochs {
    /// Locks the folders of one process's `nodes`, and brings them into the newest epoch that it knows of.
    pub(crate) fn claim(cluster: &ClusterFile, nodes: &[NodeId]) -> Result<Vec<Self>> {
        let marks = Marks::of(&cluster.folder, nodes[0]);
        let with_data = nodes.iter().filter(|node| !matches!(node, NodeId::Gateway(_) | NodeId::Relay(_)));
        let data: Arc<[Data]> = with_data.map(|&node| Data::lock(cluster, node)).collect::<Result<_>>()?;
        let mut lineage = marks.lineage()?;
        data.iter().try_for_each(Data::check_rules).map_err(Stop::for_good)?;
        for data in data.iter() {
            data.check_owner().map_err(Stop::for_good)?;
            // Data that was moved to a new machine has left its marks behind.
            lineage = std::cmp::max_by_key(data::lineage(&data.path)?, lineage, |it| it.epoch);
        }
        data.iter().try_for_each(|data| data.enter(lineage))?;
        // Its greeting then tells the others, so that a new machine among them begins no venue either.
        if matches!(nodes[0], NodeId::Primary(_))
            && !lineage.is_born()
            && Marks::has_traded_as_another(cluster, nodes[0])
        {
            lineage.begun = true;
            marks.set_lineage(lineage).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
        let (shared, is_live) = (Arc::new(Mutex::new(lineage)), Arc::<AtomicBool>::default());
        let vouches = Arc::new(AtomicBool::new(!matches!(nodes[0], NodeId::Primary(_))));
        Ok(nodes
            .iter()
            .map(|&node| Self {
                node,
                marks: marks.clone(),
                data: data.clone(),
                lineage,
                voted: EpochTag::default(),
                committed: 0,
                survivors: Replicas::NONE,
                shared: shared.clone(),
                is_live: is_live.clone(),
                vouches: vouches.clone(),
                greetings: Greetings::default(),
                unread: Vec::new(),
                visiting: None,
            })
            .collect())
    }

    pub(crate) fn greeting(&self) -> Lineage {
        let [is_live, vouches] = [&self.is_live, &self.vouches].map(|it| it.load(Ordering::Relaxed));
        self.visiting.unwrap_or(self.lineage.as_greeting(is_live, vouches))
    }

    /// Takes in a peer's greeting. Fails with [`Stop::Restart`] if the process must start afresh.
    pub(crate) fn hear(&mut self, peer: NodeId, theirs: Lineage) -> Result<()> {
        if matches!(peer, NodeId::Primary(_)) && self.lineage.has_voted_for(self.voted, theirs) {
            return self.follow_commits(theirs.epoch_tag(), theirs.began);
        }
        let mine = Lineage { is_live: self.is_live.load(Ordering::Relaxed), ..self.lineage };
        let weighed =
            self.greetings.weigh(self.node, peer, theirs, Stake::new(mine, self.committed, now().wall_ms));
        let lineage = self.lineage.after_hearing(self.node, peer, weighed);
        match self.node {
            NodeId::Executor(_) => self.lineage = *lock(&self.shared),
            _ if lineage.epoch == self.lineage.epoch => self.note(lineage),
            _ => return self.start_afresh(lineage, self.survivors),
        }
        if let (NodeId::Primary(_), NodeId::Primary(replica)) = (self.node, peer) {
            self.unread.push((replica, theirs));
        }
        Ok(())
    }

    fn start_afresh(&self, lineage: Lineage, survivors: Replicas) -> Result<()> {
        if matches!(self.node, NodeId::Primary(_)) && lineage.epoch != self.lineage.epoch {
            // Indexes of the epoch that has ended say nothing of this one. Its disk is now empty.
            self.marks.set_stored(1)?;
        }
        self.marks.change_survivors(self.survivors, survivors)?;
        self.marks.set_lineage(lineage)?;
        Err(Stop::Restart(lineage.epoch).into())
    }

    /// Takes in what a primary's turn has changed, and tells it who has greeted it.
    fn follow(&mut self, primary: &mut Primary) -> Result<()> {
        let now = now();
        for (peer, theirs) in self.unread.drain(..) {
            primary.note_greeting(now, self.lineage, peer, theirs);
        }
        self.is_live.store(primary.is_live(now.mono_us), Ordering::Relaxed);
        self.vouches.store(primary.vouches(), Ordering::Relaxed);
        (self.voted, self.visiting) = (primary.voted_epoch(), primary.visiting());
        self.committed = primary.committed_time();
        self.mark_survivors(primary.survivors()).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        match primary.found_history(now) {
            Some((history, survivors)) => self.start_afresh(self.lineage.joining(history), survivors),
            None => {
                primary.epoch().map_or(Ok(()), |epoch| self.follow_commits(epoch, primary.date(now.mono_us)))
            }
        }
    }

    /// A cold start does not wait for the sync.
    fn mark_survivors(&mut self, survivors: Replicas) -> Result<()> {
        let before = std::mem::replace(&mut self.survivors, survivors);
        if before == survivors {
            return Ok(());
        }
        self.marks.change_survivors(before, survivors)?;
        let marks = self.marks.clone();
        in_the_background(move || marks.sync())
    }

    /// From now on an older release stops before it opens any file. The machine's thread does not wait for the disk.
    pub(crate) fn mark_rules(&self, rules: Rules) -> Result<()> {
        let data = self.data.clone();
        in_the_background(move || data.iter().try_for_each(|it| it.mark_rules(rules)))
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

    fn follow_commits(&mut self, commit: EpochTag, time: UnixMillis) -> Result<()> {
        let (epoch, before) = (commit.epoch, self.lineage.epoch);
        let lineage = self.lineage.after_commit(commit, time).ok_or_else(|| {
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

fn in_the_background(mark: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    let warn = move || mark().unwrap_or_else(|error| tracing::warn!("{error:#}"));
    Ok(thread::Builder::new().name("marks".to_owned()).spawn(warn).map(drop)?)
}

fn lock(shared: &Mutex<Lineage>) -> MutexGuard<'_, Lineage> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A primary's whole loop.
pub(crate) fn run_primary(mut driver: Driver, mut primary: Draining<Primary>, forced: bool) -> Result<()> {
    let marks = driver.epochs.marks.clone();
    let (marked, stored) = (marks.stored()?, Arc::new(AtomicU64::new(0)));
    if primary.machine.note_stored(marked) {
        driver.hint = Some(
            "This replica's data is older than what it once stored, so it counts as damaged. If its volume is \
             not mounted, stop its nodes and mount it. To put a backup back, use `tidewater restore`"
                .to_owned(),
        );
    }
    driver.epochs.survivors = marks.survivors()?;
    primary.machine.note_survivors(driver.epochs.survivors);
    if forced {
        tracing::warn!("forcing a start: whatever only the missing replicas hold will be lost");
        primary.machine.force_start();
        if primary.machine.stored() == 0 {
            let refusal = "This replica refuses to force a start, since its disk is empty: one that holds the \
                           venue's data must be in reach, with --force-start";
            tracing::error!("{refusal}");
            driver.hint = Some(refusal.to_owned());
        }
    }
    let newest = stored.clone();
    thread::Builder::new().name("marks".to_owned()).spawn(move || keep_marking(&marks, marked, &newest))?;
    loop {
        if driver.epochs.lineage.is_born() {
            primary.machine.note_history(driver.epochs.lineage.epoch);
        }
        primary.machine.want_shards(driver.wanted_shards);
        let deadline_us = driver.settle(&mut primary)?;
        for (order, answer) in driver.finalizing.drain(..) {
            let verdict = primary.machine.finalize(mono_us(), Rules(order.rules), order.without());
            _ = answer.send(verdict.map_err(|error| error.to_string()));
        }
        stored.store(primary.machine.stored(), Ordering::Relaxed);
        driver.change_epochs(|epochs| epochs.follow(&mut primary.machine))?;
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
