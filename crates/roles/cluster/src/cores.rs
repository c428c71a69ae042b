//! Where a local cluster's threads run. A failure here costs only time.
//!
//! Twenty-one logs sync some ten thousand times a second. Where one core takes all of those
//! interrupts, a thread that lands on it stands still for tens of milliseconds at a time.
//!
//! In a burst, executors and gateways hardly sleep. The kernel now and then puts two of them on one core,
//! and one waits for milliseconds while other cores idle. So each gets a core that no other of them uses.

use std::collections::BTreeMap;
use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;
use tidewater_node::confine;
use tidewater_types::NodeId;

/// A smaller machine cannot spare one.
const LEAST_CORES: usize = 16;

#[derive(Default)]
pub(crate) struct Cores {
    /// By process.
    pub reserved: BTreeMap<NodeId, usize>,
    pub others: Vec<usize>,
    /// A second cluster on the machine would choose the same cores, so it reserves none.
    _claim: Option<UnixDatagram>,
}

impl Cores {
    /// Also keeps this thread, and all that it starts from now on, off the interrupts' core.
    pub(crate) fn plan(processes: impl Iterator<Item = NodeId>) -> Option<Self> {
        let allowed = sched_getaffinity(Pid::from_raw(0)).ok()?;
        let mut cores: Vec<usize> =
            (0..CpuSet::count()).filter(|&it| allowed.is_set(it) == Ok(true)).collect();
        // A quota can be far below the number of cores in sight.
        let usable = std::thread::available_parallelism().ok()?.get();
        if usable < LEAST_CORES {
            return None;
        }
        let swamped = swamped_core(&fs::read_to_string("/proc/interrupts").unwrap_or_default());
        cores.retain(|&core| Some(core) != swamped);
        confine(&cores).ok()?;

        let claim = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name("tidewater-cores").ok()?).ok()?;
        let busy = busiest(processes, usable / 2);
        let others = cores.split_off(busy.len());
        Some(Self { reserved: busy.into_iter().zip(cores).collect(), others, _claim: Some(claim) })
    }
}

/// The processes with an executor, and the gateways too if all fit in `most` cores.
pub(crate) fn busiest(processes: impl Iterator<Item = NodeId>, most: usize) -> Vec<NodeId> {
    let mut busy: Vec<_> =
        processes.filter(|it| matches!(it, NodeId::Primary(_) | NodeId::Gateway(_))).collect();
    if busy.len() > most {
        busy.retain(|it| matches!(it, NodeId::Primary(_)));
    }
    busy
}

/// The core that has taken more than half of all devices' interrupts, if there is one.
pub(crate) fn swamped_core(table: &str) -> Option<usize> {
    let mut lines = table.lines();
    let cores = lines.next()?.split_whitespace().filter_map(|name| name.strip_prefix("CPU")?.parse().ok());
    let mut counts: Vec<(usize, u64)> = cores.map(|core| (core, 0)).collect();
    // Devices have numbers. The kernel's own interrupts have names.
    for (_, row) in
        lines.filter_map(|line| line.split_once(':')).filter(|(irq, _)| irq.trim().parse::<u32>().is_ok())
    {
        for ((_, count), cell) in counts.iter_mut().zip(row.split_whitespace()) {
            *count += cell.parse::<u64>().ok()?;
        }
    }
    let total: u64 = counts.iter().map(|(_, count)| count).sum();
    counts.into_iter().find(|(_, count)| 2 * count > total).map(|(core, _)| core)
}
