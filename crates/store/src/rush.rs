//! Keeps large files off the device while a burst of traffic is waiting for its syncs.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

/// A burst is over once nothing has been seen of it for this long.
const LULL: Duration = Duration::from_millis(40);
/// Load that lasts longer is no burst, and the files must be written after all.
const LONGEST: Duration = Duration::from_millis(400);
/// So that bursts in close succession cannot hold them up for good, either.
const RESPITE: Duration = Duration::from_millis(1_000);

/// One for the process: its folders share a device, and only some of their users can see a burst.
static RUSH: Mutex<Option<Rush>> = Mutex::new(None);

#[derive(Clone, Copy)]
struct Rush {
    began: Instant,
    seen: Instant,
}

impl Rush {
    fn noted(before: Option<Self>, now: Instant) -> Self {
        let goes_on = |rush: &Self| now < (rush.seen + LULL).max(rush.began + LONGEST + RESPITE);
        Self { began: before.filter(goes_on).map_or(now, |rush| rush.began), seen: now }
    }

    fn end(self) -> Instant {
        (self.seen + LULL).min(self.began + LONGEST)
    }
}

pub(crate) fn note() {
    let mut rush = RUSH.lock().expect("no holder panics");
    *rush = Some(Rush::noted(*rush, Instant::now()));
}

pub(crate) fn wait_out() {
    let left =
        || RUSH.lock().expect("no holder panics").as_ref()?.end().checked_duration_since(Instant::now());
    while let Some(left) = left() {
        thread::sleep(left);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 10 s with signs of a burst in the milliseconds that `busy` picks, those in which files wait.
    fn held_ms(busy: impl Fn(u64) -> bool) -> usize {
        let (start, mut rush) = (Instant::now(), None);
        let held = (0..10_000).filter(|&ms| {
            let now = start + Duration::from_millis(ms);
            if busy(ms) {
                rush = Some(Rush::noted(rush, now));
            }
            rush.is_some_and(|rush| now < rush.end())
        });
        held.count()
    }

    #[test]
    fn files_wait_for_each_burst_but_not_for_lasting_load() {
        assert_eq!(held_ms(|ms| ms % 5_000 <= 200), 2 * 240);
        assert_eq!(held_ms(|_| true), 400);
        assert!(held_ms(|ms| ms % 400 < 350) <= 3_000);
    }
}
