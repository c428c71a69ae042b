//! Where a local cluster's threads run. A failure here costs only time.
//!
//! Twenty-one logs sync some ten thousand times a second. Where one core takes all of those
//! interrupts, a thread that lands on it stands still for tens of milliseconds at a time. The archives' threads of low priority
//! do not mind that, and on a full machine they need its time.
//!
//! Under load, executors, gateways and workers hardly sleep. The kernel now and then puts two of them on one core,
//! and one waits for milliseconds while other cores idle. So each gets a core that no other of them uses. The venue
//! goes no faster than its executors, so on a large machine nothing else uses theirs (`journal/sharing-one-machine.md`).
//! On a larger one, nor the gateways': one that loses a fifth of its core falls behind (`journal/cores-at-the-peak.md`).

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
const LEAST_CORES_TO_SET_APART: usize = 28;
const LEAST_CORES_TO_SET_GATEWAYS_APART: usize = 32;

#[derive(Default)]
pub(crate) struct Cores {
    /// By process.
    pub reserved: BTreeMap<NodeId, usize>,
    /// Where the nodes' other threads run, or none for anywhere.
    pub shared: Vec<usize>,
    /// Those that are not reserved.
    pub others: Vec<usize>,
    /// The interrupts' core, which only threads of low priority use.
    pub background: Option<usize>,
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
        let background = cores.extract_if(.., |core| Some(*core) == swamped).next();
        confine(&cores).ok()?;

        let claim = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name("tidewater-cores").ok()?).ok()?;
        Some(Self { background, _claim: Some(claim), ..Self::deal(processes.collect(), cores, usable) })
    }

    /// The kernel fills the lowest cores first, so the busiest threads get the highest.
    pub(crate) fn deal(processes: Vec<NodeId>, mut free: Vec<usize>, usable: usize) -> Self {
        let mut plan = Self::default();
        let mut give = |is_its: fn(&NodeId) -> bool, most: usize| {
            if plan.reserved.len() + processes.iter().copied().filter(is_its).count() <= most {
                let cores = std::iter::from_fn(|| free.pop());
                plan.reserved.extend(processes.iter().copied().filter(is_its).zip(cores));
            }
            free.clone()
        };
        let beside_executors = give(|it| matches!(it, NodeId::Primary(_)), usable / 2);
        let beside_gateways = give(|it| matches!(it, NodeId::Gateway(_)), usable / 2);
        if usable >= LEAST_CORES_TO_SET_APART {
            give(|it| matches!(it, NodeId::Worker(..)), usable * 3 / 4);
            plan.shared =
                if usable >= LEAST_CORES_TO_SET_GATEWAYS_APART { beside_gateways } else { beside_executors };
        }
        Self { others: free, ..plan }
    }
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
