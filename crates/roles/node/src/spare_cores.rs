//! Whether this machine has the cores for a pace that is shorter than the default.
//!
//! Such a pace saves each message a few waits, and costs every node more wake-ups, packets and syncs. On a busy machine those delay
//! messages by more than they save, so its nodes go back to the default. `journal/quick-pace.md` has the figures.

use std::sync::Once;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use procfs::{CpuTime, CurrentSI, KernelStats};

/// A burst that is much shorter than this changes nothing.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The cores are spare until this much of their time is busy or stolen, and again under the second figure. The two are further
/// apart than the pace itself can move them.
const BUSY_PERCENT: u64 = 67;
const CALM_PERCENT: u64 = 55;

static ARE_SPARE: AtomicBool = AtomicBool::new(false);

/// They are not until a second after the first call, nor where the kernel does not say.
pub(crate) fn are_spare() -> bool {
    static WATCH: Once = Once::new();
    WATCH.call_once(|| {
        if let Err(error) = thread::Builder::new().name("spare-cores".into()).spawn(watch) {
            tracing::warn!(%error, "cannot watch the cores, so the pace stays at the default");
        }
    });
    ARE_SPARE.load(Relaxed)
}

fn watch() {
    let read = || KernelStats::current().ok().map(|it| Ticks::of(&it.total));
    let mut before = read();
    loop {
        thread::sleep(LOOK_EVERY);
        let (now, were_spare) = (read(), ARE_SPARE.load(Relaxed));
        ARE_SPARE
            .store(now.zip(before).is_some_and(|(now, before)| now.leave_room(before, were_spare)), Relaxed);
        before = now;
    }
}

#[derive(Clone, Copy)]
struct Ticks {
    busy: u64,
    idle: u64,
}

impl Ticks {
    fn of(time: &CpuTime) -> Self {
        let others: u64 = [time.irq, time.softirq, time.steal].into_iter().flatten().sum();
        Self {
            busy: time.user + time.nice + time.system + others,
            idle: time.idle + time.iowait.unwrap_or(0),
        }
    }

    fn leave_room(self, before: Self, were_spare: bool) -> bool {
        let (busy, idle) = (self.busy.saturating_sub(before.busy), self.idle.saturating_sub(before.idle));
        100 * busy < (busy + idle) * if were_spare { BUSY_PERCENT } else { CALM_PERCENT }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_between_the_two_limits_changes_nothing() {
        let mut are_spare = false;
        let states = [60, 40, 60, 70, 60, 50].map(|busy| {
            are_spare = Ticks { busy: 500 + busy, idle: 600 - busy }
                .leave_room(Ticks { busy: 500, idle: 500 }, are_spare);
            are_spare
        });
        assert_eq!(states, [false, true, true, false, false, true]);
    }
}
