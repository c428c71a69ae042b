//! A second thread that takes over an executor's links while the engine is busy.
//!
//! Each hand-over between the two wakes a thread, which costs a calm executor more than its sockets do. So the executor
//! keeps its links until it is busy for half of the time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{io, mem, thread};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use tidewater_net::{Wake, mono_us, now};
use tidewater_types::machine::{Command, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId};

use crate::driver::{Driver, add_cpu_time};

/// A burst is over in 200 ms, so the links go at its start. They come back only once it is surely over.
const LEND_WINDOW_US: Micros = 10_000;
const RECALL_WINDOW_US: Micros = 100_000;
const LEND_PERCENT: u64 = 50;
const RECALL_PERCENT: u64 = 30;
/// With this many of its turns unread, the I/O thread reads no more from its sockets.
const MOST_TURNS: usize = 1024;

enum Input {
    Message(NodeId, Message),
    Link(NodeId, bool),
    Status(Sender<Status>),
    Returned(Result<Box<(Driver, StandIn)>>),
}

/// The executor's end.
pub(crate) struct IoThread {
    lend: Sender<(Driver, StandIn)>,
    inputs: (Sender<Vec<Input>>, Receiver<Vec<Input>>),
    is_wanted: Arc<AtomicBool>,
    wake_driver: Wake,
}

impl IoThread {
    pub(crate) fn start(driver: &Driver) -> io::Result<Self> {
        let (lend, lent) = bounded(1);
        let (inputs, wake_driver) = (bounded(MOST_TURNS), driver.net.waker());
        let io_thread = Self { lend, inputs, is_wanted: Arc::default(), wake_driver };
        let (inputs, is_wanted) = (io_thread.inputs.0.clone(), io_thread.is_wanted.clone());
        let drive = move |(mut driver, mut stand_in): (Driver, StandIn)| {
            while is_wanted.load(SeqCst) {
                let deadline_us = driver.settle(&mut stand_in)?;
                driver.wait(&mut stand_in, deadline_us)?;
            }
            stand_in.pass_on();
            Ok(Box::new((driver, stand_in)))
        };
        let serve = move || lent.iter().for_each(|both| _ = inputs.send(vec![Input::Returned(drive(both))]));
        thread::Builder::new().name("executor-io".into()).spawn(serve).map(|_| io_thread)
    }

    /// Has the machine polled, wherever its links are.
    pub(crate) fn waker(&self) -> Wake {
        let (inputs, is_wanted, wake) =
            (self.inputs.0.clone(), self.is_wanted.clone(), self.wake_driver.clone());
        Arc::new(move || if is_wanted.load(SeqCst) { _ = inputs.try_send(Vec::new()) } else { wake() })
    }

    /// As [`Driver::run`].
    pub(crate) fn run(self, mut driver: Driver, mut machine: impl Machine) -> Result<()> {
        let mut busy = Busy::default();
        loop {
            let deadline_us = busy.time(LEND_WINDOW_US, || driver.settle(&mut machine))?;
            driver.wait(&mut machine, deadline_us)?;
            if busy.percent >= LEND_PERCENT {
                driver = self.run_without(driver, &mut machine, &mut busy)?;
            }
        }
    }

    fn run_without(&self, mut driver: Driver, machine: &mut impl Machine, busy: &mut Busy) -> Result<Driver> {
        self.is_wanted.store(true, SeqCst);
        let (sender, outputs) = unbounded();
        let stand_in = StandIn {
            gathered: Vec::new(),
            inputs: self.inputs.0.clone(),
            outputs,
            changes: 0,
            last_changes: BTreeMap::new(),
        };
        let (turns, mut woke_us) = (driver.turns.clone(), mono_us());
        driver.is_lent = true;
        self.lend.send((driver, stand_in)).expect("the I/O thread outlives this end");
        let (mut out, mut changes) = (Outbox::default(), 0);
        let post = |out: &mut Outbox, changes| {
            // An I/O thread that has failed says so.
            _ = sender.send((mem::take(out), changes));
            (self.wake_driver)();
        };
        loop {
            let deadline_us = busy.time(RECALL_WINDOW_US, || machine.poll(now(), &mut out))?;
            let recalls = busy.percent < RECALL_PERCENT && self.is_wanted.swap(false, SeqCst);
            if recalls || !out.0.is_empty() {
                post(&mut out, changes);
            }
            turns.record(mono_us() - woke_us);
            let first =
                self.inputs.1.recv_timeout(Duration::from_micros(deadline_us.saturating_sub(mono_us())));
            let (now, rest) = (now(), self.inputs.1.try_iter().take(MOST_TURNS));
            woke_us = now.mono_us;
            for input in first.into_iter().chain(rest).flatten() {
                match input {
                    Input::Message(from, message) => machine.handle_message(now, from, message, &mut out),
                    Input::Link(peer, up) => {
                        post(&mut out, changes);
                        changes += 1;
                        machine.handle_link(now, peer, up, &mut out);
                    }
                    Input::Status(answer) => {
                        let mut status = machine.status(now);
                        add_cpu_time(&mut status);
                        _ = answer.send(status);
                    }
                    Input::Returned(both) => {
                        let (mut driver, stand_in) = *both?;
                        stand_in.take_outputs(&mut driver.out);
                        driver.out.0.append(&mut out.0);
                        driver.is_lent = false;
                        return Ok(driver);
                    }
                }
            }
        }
    }
}

/// The part of the last window that polls took.
#[derive(Default)]
struct Busy {
    percent: u64,
    began_us: Micros,
    busy_us: Micros,
}

impl Busy {
    fn time<R>(&mut self, window_us: Micros, poll: impl FnOnce() -> R) -> R {
        let (before_us, result, now_us) = (mono_us(), poll(), mono_us());
        self.busy_us += now_us - before_us;
        if now_us >= self.began_us + window_us {
            *self =
                Self { percent: 100 * self.busy_us / (now_us - self.began_us), began_us: now_us, busy_us: 0 };
        }
        result
    }
}

/// The machine that the driver runs on the I/O thread's thread.
struct StandIn {
    gathered: Vec<Input>,
    inputs: Sender<Vec<Input>>,
    /// Each with the number of changes of links that the executor knew of.
    outputs: Receiver<(Outbox, u64)>,
    changes: u64,
    last_changes: BTreeMap<NodeId, u64>,
}

impl StandIn {
    /// What was meant for a link that has since gone down must not reach the next.
    fn take_outputs(&self, out: &mut Outbox) {
        for (Outbox { 0: mut commands, .. }, known) in self.outputs.try_iter() {
            let is_current = |peer: &NodeId| self.last_changes.get(peer).is_none_or(|&last| last <= known);
            commands.retain_mut(|command| {
                if let Command::Multicast(peers, _) = command {
                    peers.retain(is_current);
                }
                !matches!(command, Command::Send(peer, _) if !is_current(peer))
            });
            out.0.append(&mut commands);
        }
    }

    fn pass_on(&mut self) {
        // The executor is gone only while the process ends.
        if !self.gathered.is_empty() {
            _ = self.inputs.send(mem::take(&mut self.gathered));
        }
    }
}

impl Machine for StandIn {
    fn handle_message(&mut self, _: Now, from: NodeId, message: Message, _: &mut Outbox) {
        let message =
            if let Message::Executor(message) = message { message.unpacked().into() } else { message };
        self.gathered.push(Input::Message(from, message));
    }

    fn handle_link(&mut self, _: Now, peer: NodeId, up: bool, _: &mut Outbox) {
        self.changes += 1;
        self.last_changes.insert(peer, self.changes);
        self.gathered.push(Input::Link(peer, up));
    }

    fn poll(&mut self, _: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        self.pass_on();
        self.take_outputs(out);
        Ok(Micros::MAX)
    }

    fn status(&self, _: Now) -> Status {
        let (answer, answered) = bounded(1);
        _ = self.inputs.send(vec![Input::Status(answer)]);
        answered
            .recv()
            .unwrap_or_else(|_| Status { waiting_for: Some("its end".into()), ..Status::default() })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::GatewayId;
    use tidewater_types::peer::ToGateway;

    use super::*;

    #[test]
    fn nothing_that_was_meant_for_an_earlier_link_is_sent() {
        let ((sender, outputs), inputs) = (unbounded(), unbounded().0);
        let mut stand_in =
            StandIn { gathered: Vec::new(), inputs, outputs, changes: 0, last_changes: BTreeMap::new() };
        let peers @ [steady, renewed] = [0, 1].map(|number| NodeId::Gateway(GatewayId(number)));
        let mut out = Outbox::default();
        [false, true].into_iter().for_each(|up| stand_in.handle_link(Now::default(), renewed, up, &mut out));
        for known in 0..=2 {
            let mut sent = Outbox::default();
            sent.send(renewed, ToGateway::Fates(Vec::new()));
            sent.multicast(peers, ToGateway::Fates(Vec::new()));
            sender.send((sent, known)).unwrap();
        }
        stand_in.take_outputs(&mut out);
        let receivers = out.0.into_iter().flat_map(|command| match command {
            Command::Multicast(peers, _) => peers,
            Command::Send(peer, _) | Command::Dial(peer) | Command::HangUp(peer) => vec![peer],
            Command::Require(_) => Vec::new(),
        });
        assert_eq!(Vec::from_iter(receivers), [steady, steady, renewed, steady, renewed]);
    }
}
