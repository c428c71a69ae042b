//! Standard error, for threads that must not wait for whoever reads it.
//!
//! One thread writes. While it is held up, the oldest lines are dropped and counted, so the reason for an exit is kept.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, TrySendError, bounded};

const MOST_LINES: usize = 4096;
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

/// Lines that have been neither written nor dropped.
static WAITING: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);

type Line = Vec<u8>;

static QUEUE: LazyLock<(Sender<Line>, Receiver<Line>)> = LazyLock::new(|| {
    let (sender, lines) = bounded(MOST_LINES);
    let waiting = lines.clone();
    thread::Builder::new().name("log".to_owned()).spawn(|| write_all(waiting)).ok();
    (sender, lines)
});

fn write_all(lines: Receiver<Line>) {
    let mut reported = 0;
    for line in &lines {
        if io::stderr().write_all(&line).is_err() {
            DROPPED.fetch_add(1, SeqCst);
        } else if lines.is_empty() && LogQueue::dropped() > reported {
            let before = std::mem::replace(&mut reported, LogQueue::dropped());
            tracing::warn!(lines = reported - before, "dropped lines that standard error did not take");
        }
        WAITING.fetch_sub(1, SeqCst);
    }
}

/// Each write is one line, and is kept or dropped whole.
pub struct LogQueue;

impl LogQueue {
    pub fn push(line: impl Into<Vec<u8>>) {
        let ((sender, lines), mut line) = (&*QUEUE, line.into());
        WAITING.fetch_add(1, SeqCst);
        while let Err(TrySendError::Full(again)) = sender.try_send(line) {
            line = again;
            if lines.try_recv().is_ok() {
                DROPPED.fetch_add(1, SeqCst);
                WAITING.fetch_sub(1, SeqCst);
            }
        }
    }

    /// For a process that is about to end. It waits a second at most.
    pub fn drain() {
        let began = Instant::now();
        while WAITING.load(SeqCst) > 0 && began.elapsed() < FLUSH_PATIENCE {
            thread::sleep(Duration::from_millis(1));
        }
    }

    pub(crate) fn dropped() -> u64 {
        DROPPED.load(SeqCst)
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        Self::push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
