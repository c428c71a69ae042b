//! The client takes a gateway that is late by 30 ms for a failing one, and a script must not seem late because the machine was.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

const TICK: Duration = Duration::from_millis(4);

thread_local! {
    static TICKER: RefCell<Option<JoinHandle<()>>> = const { RefCell::new(None) };
}

/// From now on this runtime's clock follows the real one, except that a stall counts for two ticks at most.
pub fn ignore_stalls() {
    if TICKER.with_borrow(|ticker| ticker.as_ref().is_some_and(|it| !it.is_finished())) {
        return;
    }
    tokio::time::pause();
    let (tick, mut ticks) = mpsc::channel(1);
    // A paused clock does not leap to the next timer while a blocking task runs.
    spawn_blocking(move || {
        while tick.blocking_send(()).is_ok() {
            std::thread::sleep(TICK);
        }
    });
    TICKER.set(Some(tokio::spawn(async move {
        let mut last = Instant::now();
        while ticks.recv().await.is_some() {
            let before = std::mem::replace(&mut last, Instant::now());
            tokio::time::advance((last - before).min(2 * TICK)).await;
        }
    })));
}
