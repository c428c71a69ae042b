//! Keeps a local cluster off the core that serves the disk's interrupts.
//!
//! Twenty-one logs sync some ten thousand times a second. Where one core takes all of those
//! interrupts, a thread that lands on it stands still for tens of milliseconds at a time.

use std::fs;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// A smaller machine cannot spare one.
const LEAST_CORES: usize = 16;

/// Applies to this thread and to all that it starts from now on. A failure costs only time.
pub(crate) fn avoid_interrupts() -> Option<()> {
    let core = swamped_core(&fs::read_to_string("/proc/interrupts").ok()?)?;
    let mut allowed = sched_getaffinity(Pid::from_raw(0)).ok()?;
    if (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).count() < LEAST_CORES {
        return None;
    }
    allowed.unset(core).ok()?;
    sched_setaffinity(Pid::from_raw(0), &allowed).ok()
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
