//! Runs venues side by side, as many as the machine has cores for.
//!
//! This holds back the threads of `cargo test`. Nextest gives each test a process of its own, and takes the same number
//! from `.config/nextest.toml`.

mod evidence;

use std::sync::{Condvar, Mutex};
use std::thread::available_parallelism;

/// A venue is some thirty processes.
const CORES_PER_VENUE: usize = 3;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// Keep it for as long as the venue runs.
pub struct Room(());

pub fn room_for_a_venue() -> Room {
    evidence::keep_files_on_panic();
    let most = (available_parallelism().unwrap().get() / CORES_PER_VENUE).max(1);
    *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
    Room(())
}

impl Drop for Room {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}
