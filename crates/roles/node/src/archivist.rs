//! Runs an executor's archivist on a thread of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use crossbeam_channel::bounded;
use tidewater_archivist::Archivist;
use tidewater_executor::Executor;
use tidewater_net::{Wake, mono_us};
use tidewater_types::machine::{Drain, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId};
use tokio::sync::watch;

use crate::driver::Driver;
use crate::io_thread::IoThread;
use crate::needs;
use crate::shutdown::Shutdown;

/// How long an ending process waits for the archivist's last writes.
const CLOSING: Duration = Duration::from_secs(10);

/// Wakes the archivist's thread. Its disk needs this before there is such a thread.
pub(crate) struct Bell {
    pub ring: Wake,
    rung: Receiver<()>,
}

impl Bell {
    pub(crate) fn new() -> Self {
        let (ring, rung) = sync_channel(1);
        Self { ring: Arc::new(move || _ = ring.try_send(())), rung }
    }
}

/// Runs the executor on this thread until it stops. The archivist goes on until the process ends.
pub(crate) fn run(
    (executor, mut archivist): (Executor, Archivist),
    Bell { ring, rung }: Bell,
    driver: Driver,
    shutdown: Shutdown,
) -> Result<()> {
    let io_thread = IoThread::start(&driver)?;
    let (publish, status) = watch::channel(Arc::new(archivist.status()));
    let (must_close, (end, ended)) = (Arc::new(AtomicBool::new(false)), bounded::<()>(1));
    let (wake_executor, is_asked_to_close, ring_to_close) =
        (io_thread.waker(), must_close.clone(), ring.clone());
    thread::Builder::new().name("archivist".into()).spawn(move || {
        loop {
            if is_asked_to_close.load(Relaxed) {
                archivist.close();
            }
            let again_us = archivist.poll(mono_us());
            // First, so that the executor never says that it is ready beside figures from before its jump.
            publish.send_replace(Arc::new(archivist.status()));
            if archivist.hand_back() {
                wake_executor();
            }
            let Some(again_us) = again_us else { return drop(end) };
            _ = rung.recv_timeout(Duration::from_micros(again_us.saturating_sub(mono_us())));
        }
    })?;
    shutdown.at_exit(move || {
        must_close.store(true, Relaxed);
        ring_to_close();
        if ended.recv_timeout(CLOSING).is_err_and(|error| error.is_timeout()) {
            tracing::warn!("stopping before the archive's last writes have ended");
        }
    });
    io_thread.run(driver, shutdown.watch(WithArchivist { executor, ring, status }))
}

struct WithArchivist {
    executor: Executor,
    ring: Wake,
    /// The archivist's, as of its last poll.
    status: watch::Receiver<Arc<Status>>,
}

impl Machine for WithArchivist {
    #[inline]
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        self.executor.handle_message(now, from, message, out);
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        self.executor.handle_link(now, peer, up, out);
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let again_us = self.executor.poll(now, out)?;
        self.executor.note_time(mono_us());
        needs::note_resting_orders(self.executor.resting_orders());
        needs::note_ceiling(self.executor.ceiling_per_s());
        if self.executor.take_has_sent() {
            (self.ring)();
        }
        Ok(again_us)
    }

    fn status(&self, now: Now) -> Status {
        let archivists = self.status.borrow().clone();
        self.executor.status(now).join(Status::clone(&archivists))
    }
}

impl Drain for WithArchivist {
    fn drain(&mut self, now_us: Micros) -> bool {
        self.executor.drain(now_us)
    }
}
