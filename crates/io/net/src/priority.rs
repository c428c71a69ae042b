//! Keeps slow work from taking a core that a message is waiting for.

const NICENESS: i32 = 10;

/// Lowers the calling thread's priority. On Linux that is a property of the thread, not of its process.
pub fn give_way() {
    // It fails only if the priority is lower already.
    let _ = rustix::process::setpriority_process(None, NICENESS);
}
