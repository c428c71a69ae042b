//! Keeps out of a test what it is not about, and would meet only by chance.

#![allow(dead_code, reason = "each binary uses a part")]

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

/// For a node's environment. A machine that stalls then makes the venue slow, but neither unavailable nor reopening. So
/// the test retries nothing, and either of those fails it. A command that has it waits as long for its answers.
pub const OUTLAST_STALLS: (&str, &str) = ("TIDEWATER_OUTAGE_MS", "30000");

/// The folders of the venues whose commands have [`OUTLAST_STALLS`].
static CALM: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

pub fn set_calm(dir: &Path, is_calm: bool) {
    let mut calm = CALM.lock().unwrap();
    calm.retain(|it| it != dir);
    calm.extend(is_calm.then(|| dir.to_owned()));
}

/// The environment of a command for the venue in `dir`. A test that is about outages keeps the real limits.
pub fn patience_in(dir: &Path) -> Option<(&'static str, &'static str)> {
    CALM.lock().unwrap().iter().any(|it| dir.starts_with(it)).then_some(OUTLAST_STALLS)
}

/// Funding changes balances as each hour ends. This leaves a minute without that.
pub fn keep_clear_of_the_hour() {
    keep_clear_of_the_hour_for(1);
}

/// For a long test that compares exact balances while it holds a position.
pub fn keep_clear_of_the_hour_for(minutes: u64) {
    let left_s = 3_600 - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 3_600;
    if left_s <= 60 * minutes {
        std::thread::sleep(Duration::from_secs(left_s));
    }
}

/// Notes when this process is kept from running, for a test whose figures a stall would shift.
pub struct Stalls(Arc<Mutex<Watched>>);

struct Watched {
    ran: Instant,
    stall_ended: Option<Instant>,
}

impl Watched {
    const LEAST_STALL: Duration = Duration::from_millis(100);

    fn note_running(&mut self) {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.ran, now) > Self::LEAST_STALL {
            self.stall_ended = Some(now);
        }
    }
}

impl Stalls {
    pub fn watch() -> Self {
        let watched = Arc::new(Mutex::new(Watched { ran: Instant::now(), stall_ended: None }));
        let weak = Arc::downgrade(&watched);
        std::thread::spawn(move || {
            while let Some(watched) = weak.upgrade() {
                watched.lock().unwrap().note_running();
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        Self(watched)
    }

    pub fn any_within(&self, last: Duration) -> bool {
        let mut watched = self.0.lock().unwrap();
        watched.note_running();
        watched.stall_ended.is_some_and(|it| it.elapsed() < last)
    }
}
