use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::time::ClockId;
use tidewater_types::Micros;
use tidewater_types::machine::Now;

/// The monotonic clock, which every process of a machine reads alike.
pub fn mono_us() -> Micros {
    let time = Duration::from(ClockId::CLOCK_MONOTONIC.now().expect("the monotonic clock always exists"));
    time.as_micros() as Micros
}

pub fn now() -> Now {
    let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Now { mono_us: mono_us(), wall_ms: wall.as_millis() as u64 }
}
