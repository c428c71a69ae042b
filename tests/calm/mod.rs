//! Keeps out of a test what it is not about, and would meet only by chance.

#![allow(dead_code, reason = "each binary uses a part")]

use std::time::{Duration, SystemTime};

/// For a node's environment. A machine that stalls then makes the venue slow, but neither unavailable nor reopening. So
/// the test retries nothing, and either of those fails it.
pub const OUTLAST_STALLS: (&str, &str) = ("TIDEWATER_OUTAGE_MS", "30000");

/// Funding changes balances as each hour ends. This leaves a minute without that.
pub fn keep_clear_of_the_hour() {
    let left_s = 3_600 - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 3_600;
    if left_s <= 60 {
        std::thread::sleep(Duration::from_secs(left_s));
    }
}
