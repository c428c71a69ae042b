//! Inflicts a workload's faults on a local cluster, on time, and notes what really happened.

use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tidewater_check::history;
use tidewater_cluster::{self as cluster, LocalCluster};
use tidewater_types::{Micros, NodeId};
use tidewater_workload::{Disk, Fault, Harm, Target, Workload};

use crate::{Meter, Site, clock, facts};

/// How long a node has to stop, and again to be ready.
const RESTARTING: Duration = Duration::from_secs(60);

pub(super) struct FaultInjector<'a> {
    pub cluster: &'a LocalCluster,
    pub site: &'a Site,
    pub workload: &'a Workload,
    pub meter: &'a Mutex<Meter>,
}

/// Faults may overlap. A process runs again only when the last fault that holds it has ended.
#[derive(Default)]
struct Holds {
    killed: Vec<Target>,
    paused: Vec<Target>,
}

impl FaultInjector<'_> {
    /// Saves the disks that a fault will roll back to.
    pub fn prepare(&self) -> Result<()> {
        for (_, fault) in self.workload.faults().filter(|(_, fault)| fault.harm == Harm::Kill(Disk::Old)) {
            self.cluster.save_disks(if fault.target == Target::Leader {
                Target::All
            } else {
                fault.target
            })?;
        }
        Ok(())
    }

    /// Returns when the last fault has ended. Each has a thread, so that a slow restart delays no other.
    pub fn run(&self, start_us: Micros) -> Result<Vec<history::Fault>> {
        let (holds, restarting) = (&Mutex::default(), &Mutex::new(()));
        thread::scope(|scope| {
            let threads = self.workload.faults().map(|(at_us, fault)| {
                thread::sleep(clock::until(start_us + at_us));
                let end_us = facts::end_of(self.workload, at_us, fault).map(|end_us| start_us + end_us);
                scope.spawn(move || {
                    // As in the runbook, a restart waits until the one before it is ready.
                    let _turn = (fault.harm == Harm::Restart).then(|| restarting.lock());
                    self.inflict(fault, end_us, holds)
                })
            });
            let threads: Vec<_> = threads.collect();
            threads.into_iter().map(|thread| thread.join().expect("a fault does not panic")).collect()
        })
    }

    fn inflict(&self, fault: Fault, end_us: Option<Micros>, holds: &Mutex<Holds>) -> Result<history::Fault> {
        let holds = || holds.lock().expect("a fault does not panic");
        let target = self.cluster.resolve(fault.target)?;
        let record = facts::fault(self.site, fault, target, clock::now_us());
        let mut cut = None;
        let mut begin = |harm| self.cluster.begin_harm(target, harm).map(|id| cut = Some(id));
        match fault.harm {
            Harm::Kill(_) => {
                holds().killed.push(target);
                self.cluster.kill(target)?;
            }
            Harm::Restart => {
                self.announce(&record.label);
                self.cluster.stop(target, RESTARTING)?;
                self.cluster.restart(target, Disk::Kept)?;
                self.cluster.wait_for(target, RESTARTING)?;
                return Ok(history::Fault { end_us: Some(clock::now_us()), ..record });
            }
            Harm::Pause => {
                holds().paused.push(target);
                self.cluster.begin_pause(target)?;
            }
            Harm::Isolate(direction) => begin(cluster::Harm::Isolate(direction))?,
            Harm::Lag { delay_us } => begin(cluster::Harm::Lag(delay_us))?,
            Harm::Partition => begin(cluster::Harm::Partition)?,
            Harm::Limp(limp) => begin(cluster::Harm::Limp(limp))?,
            Harm::SlowDisk { delay_us } => begin(cluster::Harm::SlowDisk(delay_us))?,
            // The generators inflict it.
            Harm::Deafen => {}
        }
        // A node that is slow to obey shortens the time in which the fault is surely in force, and does not delay its end.
        if cut.is_some() || fault.harm == Harm::Pause {
            let obeyed = self.cluster.await_faults(end_us.map_or(RESTARTING, clock::until));
            obeyed.or_else(|error| end_us.map(drop).ok_or(error))?;
        }
        let struck_us = clock::now_us();
        if let Harm::Kill(disk) = fault.harm {
            // Deleting files takes a while, which is no part of the start.
            self.cluster.swap_disks(target, disk)?;
        }
        self.announce(&record.label);
        let Some(end_us) = end_us else {
            return Ok(history::Fault { in_force_us: Some(struck_us..Micros::MAX), ..record });
        };
        thread::sleep(clock::until(end_us));
        let ending_us = clock::now_us();
        match cut {
            Some(cut) => self.cluster.heal(cut),
            None if fault.harm == Harm::Pause => self.resume(target, &mut holds())?,
            None if fault.harm == Harm::Deafen => {}
            None => self.restart(target, &mut holds())?,
        }
        // What was sent or written last is still being held back, and so is all that follows it.
        if let Harm::Lag { delay_us } | Harm::SlowDisk { delay_us } = fault.harm {
            thread::sleep(clock::until(clock::now_us() + delay_us));
        }
        self.announce(&format!("end of: {}", record.label));
        let end_us = Some(clock::now_us());
        let ready_by_us = fault.ready_within_us.map(|within_us| ending_us + within_us);
        let is_ready =
            ready_by_us.is_some_and(|by_us| self.cluster.wait_for(target, clock::until(by_us)).is_ok());
        let ready_us = is_ready.then(clock::now_us).inspect(|_| self.announce(&format!("{target} is ready")));
        let in_force_us = Some(struck_us..ending_us);
        Ok(history::Fault { end_us, in_force_us, ready_by_us, ready_us, ..record })
    }

    fn resume(&self, target: Target, holds: &mut Holds) -> Result<()> {
        self.release(target, &mut holds.paused)
            .into_iter()
            .try_for_each(|node| self.cluster.resume(Target::Node(node)))
    }

    fn restart(&self, target: Target, holds: &mut Holds) -> Result<()> {
        for node in self.release(target, &mut holds.killed) {
            self.cluster.restart(Target::Node(node), Disk::Kept)?;
        }
        Ok(())
    }

    /// Ends one hold on `target`, and returns its processes that no other hold covers.
    fn release(&self, target: Target, holds: &mut Vec<Target>) -> Vec<NodeId> {
        let file = &self.site.file;
        if let Some(place) = holds.iter().position(|&held| held == target) {
            holds.swap_remove(place);
        }
        let free =
            |&node: &NodeId| target.covers(file, node) && !holds.iter().any(|held| held.covers(file, node));
        file.processes().filter(free).collect()
    }

    fn announce(&self, what: &str) {
        self.meter.lock().expect("printing does not panic").step(what);
    }
}
