//! Ends a process on SIGTERM without making anybody wait for a timeout.
//!
//! Each machine stops being ready and passes its duties on. The process then keeps working for
//! [`Timers::linger_us`], while its peers move away, and exits with 0. A gateway has clients to see
//! off, and ends by itself.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use signal_hook::{consts::SIGTERM, flag};
use tidewater_net::{Wake, mono_us};
use tidewater_policy::timers::Timers;
use tidewater_types::disk::Task;
use tidewater_types::machine::{Drain, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId};
use tokio::signal::unix::{SignalKind, signal};

/// The process exits after this long, whatever it could not pass on.
const LONGEST_US: Micros = 8_000_000;
const POLL_US: Micros = 10_000;

#[derive(Clone, Default)]
pub(crate) struct Shutdown {
    /// When one of the process's machines last had duties. It is 0 until the drain begins.
    busy_us: Arc<AtomicU64>,
    /// Set in the signal's handler, and so before the drain begins.
    is_signalled: Arc<AtomicBool>,
    last_work: Arc<Mutex<Option<Task>>>,
}

impl Shutdown {
    /// Catches SIGTERM from now on. The result is ready when the process should exit.
    pub(crate) fn on_sigterm(
        &self,
        timers: Timers,
        wakes: Vec<Wake>,
    ) -> io::Result<impl Future<Output = Result<()>> + use<>> {
        flag::register(SIGTERM, self.is_signalled.clone())?;
        let (shutdown, mut terminate) = (self.clone(), signal(SignalKind::terminate())?);
        Ok(async move {
            terminate.recv().await;
            tracing::info!("draining");
            let began_us = mono_us();
            shutdown.postpone(began_us);
            wakes.iter().for_each(|wake| wake());
            let end_us = || shutdown.busy_us.load(Relaxed).saturating_add(timers.linger_us);
            while mono_us() < end_us().min(began_us + LONGEST_US) {
                tokio::time::sleep(Duration::from_micros(POLL_US)).await;
            }
            Ok(())
        })
    }

    /// For a process that is about to replace itself, and would forget the signal. Says whether SIGTERM has come. A
    /// later one ends the process at once.
    pub(crate) fn stop_catching(&self) -> io::Result<bool> {
        flag::register_conditional_shutdown(SIGTERM, 0, Arc::new(AtomicBool::new(true)))?;
        Ok(self.is_signalled.load(SeqCst))
    }

    /// The process does `work` before it ends, for whatever cause.
    pub(crate) fn at_exit(&self, work: impl FnOnce() + Send + 'static) {
        *self.last_work.lock().expect("no holder has panicked") = Some(Box::new(work));
    }

    pub(crate) fn finish(&self) {
        self.last_work.lock().expect("no holder has panicked").take().into_iter().for_each(|work| work());
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.busy_us.load(Relaxed) != 0
    }

    /// Says that there are duties until this time.
    pub(crate) fn postpone(&self, until_us: Micros) {
        self.busy_us.fetch_max(until_us.max(1), Relaxed);
    }

    pub(crate) fn watch<M>(self, machine: M) -> Draining<M> {
        Draining { machine, shutdown: self }
    }
}

/// A machine that drains once the shutdown has begun.
pub(crate) struct Draining<M> {
    pub machine: M,
    shutdown: Shutdown,
}

impl<M: Drain> Machine for Draining<M> {
    #[inline]
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        self.machine.handle_message(now, from, message, out);
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        self.machine.handle_link(now, peer, up, out);
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        if self.shutdown.has_begun() && !self.machine.drain(now.mono_us) {
            self.shutdown.postpone(now.mono_us);
        }
        self.machine.poll(now, out)
    }

    fn status(&self, now: Now) -> Status {
        let mut status = self.machine.status(now);
        if self.shutdown.has_begun() {
            status.waiting_for = Some("others to take over, since it is stopping".to_owned());
        }
        status
    }
}
