use std::collections::BTreeMap;

use procfs::process::{Process, Stat};
use serde::{Deserialize, Serialize};

/// What a process has used of its machine.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_s: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

impl Usage {
    /// `None` if there is no such process.
    pub fn of(pid: u32) -> Option<Self> {
        let process = Process::new(pid.cast_signed()).ok()?;
        let (stat, status) = (process.stat().ok()?, process.status().ok()?);
        Some(Self {
            cpu_s: cpu_s(&stat),
            rss_bytes: 1024 * status.vmrss.unwrap_or(0),
            peak_rss_bytes: 1024 * status.vmhwm.unwrap_or(0),
        })
    }
}

fn cpu_s(stat: &Stat) -> f64 {
    (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64
}

/// The CPU time of this process's running threads, by their names less any numbers at the end.
pub(crate) fn threads_cpu_s() -> BTreeMap<String, f64> {
    let mut threads = BTreeMap::new();
    let tasks = Process::myself().and_then(|it| it.tasks()).into_iter().flatten().flatten();
    for stat in tasks.filter_map(|task| task.stat().ok()) {
        let name = stat.comm.trim_end_matches(|it: char| it == '-' || it.is_ascii_digit());
        *threads.entry(name.to_owned()).or_default() += cpu_s(&stat);
    }
    threads
}
