//! Tells a large file to wait while it makes the log's syncs slow.
//!
//! A device can carry less for seconds at a time, as when its cache is full. Every writer then waits in one queue, and a message
//! waits there twice. Only a snapshot can be put off for that long (`journal/where-the-peak-hour-goes.md`).

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

/// Syncs may take this much longer than usual before anything waits.
const HARMLESS: Duration = Duration::from_millis(2);
/// A piece is followed by a rest of this many times the delay beyond that.
const REST_FACTOR: u32 = 16;
/// So a file is always written at a few megabytes a second.
const LONGEST_REST: Duration = Duration::from_millis(64);
/// The recent time is a mean over about so many syncs.
const RECENT_SYNCS: u32 = 16;
/// Slow syncs become the usual ones over about so many, which is half a minute of a busy log.
const USUAL_SYNCS: u32 = 16_384;
/// A log that has not synced for this long has nothing that waits.
const QUIET: Duration = Duration::from_secs(1);

/// A primary's log and its executor's files are written by one process, and are usually on one device.
pub(crate) static CONGESTION: Congestion = Congestion(Mutex::new(None));

#[derive(Default)]
pub(crate) struct Congestion(Mutex<Option<Syncs>>);

#[derive(Clone, Copy)]
struct Syncs {
    last: Instant,
    recent: Duration,
    usual: Duration,
}

impl Congestion {
    pub(crate) fn note_sync(&self, began: Instant, ended: Instant) {
        let (mut syncs, took) = (self.0.lock().unwrap_or_else(PoisonError::into_inner), ended - began);
        let Syncs { recent, usual, .. } = syncs.unwrap_or(Syncs { last: ended, recent: took, usual: took });
        let recent = (recent * (RECENT_SYNCS - 1) + took) / RECENT_SYNCS;
        let usual = recent.min(usual + recent.saturating_sub(usual) / USUAL_SYNCS);
        *syncs = Some(Syncs { last: ended, recent, usual });
    }

    /// How long a large file should wait before its next piece.
    pub(crate) fn rest(&self, now: Instant) -> Duration {
        let syncs = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        syncs.filter(|it| now < it.last + QUIET).map_or(Duration::ZERO, |it| {
            (it.recent.saturating_sub(it.usual + HARMLESS) * REST_FACTOR).min(LONGEST_REST)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rest after so many syncs of that length.
    fn sync(congestion: &Congestion, now: &mut Instant, count: u32, took_ms: u64) -> Duration {
        for _ in 0..count {
            let began = std::mem::replace(now, *now + Duration::from_millis(took_ms));
            congestion.note_sync(began, *now);
        }
        congestion.rest(*now)
    }

    #[test]
    fn a_large_file_waits_only_while_syncs_are_slower_than_usual() {
        let (congestion, mut now) = (Congestion::default(), Instant::now());
        assert_eq!(sync(&congestion, &mut now, 100, 1), Duration::ZERO);
        assert_eq!(sync(&congestion, &mut now, 1, 20), Duration::ZERO, "one slow sync is chance");
        assert_eq!(sync(&congestion, &mut now, 100, 10), LONGEST_REST);
        assert_eq!(congestion.rest(now + QUIET), Duration::ZERO, "the log has stopped");
        assert_eq!(sync(&congestion, &mut now, 100, 1), Duration::ZERO);
    }

    #[test]
    fn a_disk_that_is_always_slow_holds_nothing_up() {
        let (congestion, mut now) = (Congestion::default(), Instant::now());
        assert_eq!(sync(&congestion, &mut now, 100, 10), Duration::ZERO);
        assert_eq!(sync(&congestion, &mut now, 100, 20), LONGEST_REST);
        assert_eq!(sync(&congestion, &mut now, 2 * USUAL_SYNCS, 20), Duration::ZERO);
    }
}
