//! Keeps a helper off the cores of the rest of its crew.
//!
//! The kernel often wakes a thread on its waker's core, though others are idle. It then waits there while the waker spins.

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// A failure here costs only time.
pub struct Seat {
    /// No other helper has these.
    cores: Vec<usize>,
    avoided: Option<usize>,
}

pub fn current_core() -> usize {
    sched_getcpu().unwrap_or(usize::MAX)
}

impl Seat {
    /// For this thread, which has this number among so many helpers.
    pub fn take(number: usize, helpers: usize) -> Self {
        let allowed = sched_getaffinity(THIS_THREAD).unwrap_or_default();
        let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true));
        Self { cores: cores.skip(number).step_by(helpers).collect(), avoided: None }
    }

    /// `core` is that of the engine's thread.
    pub fn avoid(&mut self, core: usize) {
        if self.avoided.replace(core) != Some(core) {
            let mut set = CpuSet::new();
            self.cores.iter().filter(|&&own| own != core).for_each(|&own| _ = set.set(own));
            _ = sched_setaffinity(THIS_THREAD, &set);
        }
    }
}
