//! Measures what the machine took from this process in the measured time: stolen CPU, and stalls. It also reads the process's own
//! CPU time.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, io};

use nix::time::ClockId;
use tidewater_check::history::Host;
use tidewater_types::Micros;

use crate::clock;

const NAP_US: Micros = 5_000;
/// A nap that ends this late is a stall.
const STALL_US: Micros = 5_000;
/// CPU time is read this often, unless that would make too many readings.
const READING_US: Micros = 20_000;
const MOST_READINGS: u64 = 10_000;

/// Watches from `start_us`, once that is set, and then saves what it saw in the history.
pub(crate) fn watch(
    name: String,
    history: PathBuf,
    start_us: Arc<OnceLock<Micros>>,
    duration_us: Micros,
) -> io::Result<JoinHandle<io::Result<()>>> {
    thread::Builder::new().name("host".into()).spawn(move || {
        let start_us = *start_us.wait();
        thread::sleep(clock::until(start_us));
        observe(name, start_us + duration_us).save(&history)
    })
}

fn observe(name: String, end_us: Micros) -> Host {
    let mut host = Host { name, ..Host::default() };
    let before = CpuTicks::read();
    let mut now_us = clock::now_us();
    let every_us = READING_US.max(end_us.saturating_sub(now_us) / MOST_READINGS);
    host.cpu_s.push((now_us, own_cpu_s()));
    while now_us < end_us {
        thread::sleep(Duration::from_micros(NAP_US));
        let asleep_us = std::mem::replace(&mut now_us, clock::now_us());
        let late_us = (now_us - asleep_us).saturating_sub(NAP_US);
        host.stalls += u64::from(late_us > STALL_US);
        host.longest_stall_ms = host.longest_stall_ms.max(late_us as f64 / 1e3);
        if host.cpu_s.last().is_some_and(|&(read_us, _)| now_us >= end_us.min(read_us + every_us)) {
            host.cpu_s.push((now_us, own_cpu_s()));
        }
    }
    host.stolen_percent = before.zip(CpuTicks::read()).map(|(before, after)| after.stolen_percent(before));
    host
}

pub(crate) fn own_cpu_s() -> f64 {
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(0.0, |it| Duration::from(it).as_secs_f64())
}

/// Over all of the machine's cores, since it booted.
#[derive(Clone, Copy)]
struct CpuTicks {
    all: u64,
    stolen: u64,
}

impl CpuTicks {
    fn read() -> Option<Self> {
        Self::parse(&fs::read_to_string("/proc/stat").ok()?)
    }

    /// The eighth figure is stolen time. Those after it are guests' time, which the first two include.
    fn parse(stat: &str) -> Option<Self> {
        let figures = stat.lines().next()?.strip_prefix("cpu ")?.split_whitespace().take(8);
        let ticks: Vec<u64> = figures.map(|figure| figure.parse().ok()).collect::<Option<_>>()?;
        Some(Self { all: ticks.iter().sum(), stolen: *ticks.get(7)? })
    }

    fn stolen_percent(self, before: Self) -> f64 {
        let all = self.all.saturating_sub(before.all).max(1);
        100.0 * self.stolen.saturating_sub(before.stolen) as f64 / all as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_a_part_of_all_the_cores_time() {
        let before = CpuTicks::parse("cpu  100 0 50 800 10 0 0 40 7 0\ncpu0 1 2 3").unwrap();
        let after = CpuTicks::parse("cpu  200 0 80 860 10 0 0 50 90 0\n").unwrap();
        assert_eq!(after.stolen_percent(before), 5.0);
        assert!(CpuTicks::parse("cpu  1 2 3 4").is_none());
    }
}
