//! Keeps slow work from taking a core that a message is waiting for.

use nix::libc;

const NICENESS: i32 = 10;
const SLICE_NS: u64 = 500_000;

/// Asks for short turns at a core, for the calling thread and all that it starts. Their share of the time stays the same,
/// but one that wakes need not wait out another's 3 ms. Kernels before 6.12 ignore it.
#[allow(unsafe_code)]
pub fn take_short_turns() {
    let Ok(niceness) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads the attributes. A failure costs only time.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

/// Lowers the calling thread's priority. On Linux that is a property of the thread, not of its process.
pub fn give_way() {
    // It fails only if the priority is lower already.
    let _ = rustix::process::setpriority_process(None, NICENESS);
}
