use procfs::process::Process;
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
            cpu_s: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            rss_bytes: 1024 * status.vmrss.unwrap_or(0),
            peak_rss_bytes: 1024 * status.vmhwm.unwrap_or(0),
        })
    }
}
