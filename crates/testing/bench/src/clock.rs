//! The clock of a history: Unix time as of the process's start, carried on by the monotonic clock.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use tidewater_net::mono_us;
use tidewater_types::Micros;

static OFFSET_US: LazyLock<Micros> = LazyLock::new(|| {
    // A reading that was interrupted is too small, and would skew this process against the others.
    let reading = |_| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros - mono_us();
    (0..5).map(reading).fold(0, Micros::max)
});

#[inline]
pub fn now_us() -> Micros {
    *OFFSET_US + mono_us()
}

pub(crate) fn to_mono_us(time_us: Micros) -> Micros {
    time_us.saturating_sub(*OFFSET_US)
}

pub fn until(time_us: Micros) -> Duration {
    Duration::from_micros(time_us.saturating_sub(now_us()))
}
