//! Moves the packets of connections on lossy or capped paths.

use std::ops::Range;

use rand::Rng;
use tidewater_types::Micros;
use tidewater_types::peer::Message;

use super::connection::{Connection, Flight};
use super::{Network, Session};
use crate::node::Index;

/// Ethernet, IP, TCP and TLS.
const HEADER_BYTES: u64 = 88;
/// A lost packet with none behind it is sent again after a round trip and this, as `tidewater-net` asks of the kernel.
const LEAST_RETRANSMISSION_US: Micros = 30_000;
const LONGEST_RETRANSMISSION_US: Micros = 1_000_000;

/// Names a connection.
#[derive(Clone, Copy)]
pub struct Flow {
    pub from: Index,
    pub to: Index,
    pub channel: usize,
    pub session: Session,
}

/// What happens to a connection in the kernels, which no pause of a program delays.
pub enum Step {
    Send,
    Reach(Flight),
    Ack(Flight),
    GiveUp {
        serial: u64,
    },
    /// A datagram with these bytes of the connection reaches the receiver.
    Copy(Range<u64>),
}

pub enum Due {
    Step(Step),
    Message(Message),
}

impl Network {
    /// Adds to `due` what follows from this step, and when.
    pub fn step(&mut self, now_us: Micros, flow: Flow, step: Step, due: &mut Vec<(Micros, Due)>) {
        let Flow { from, to, .. } = flow;
        if self.connection(flow).session != flow.session {
            return;
        }
        let (near, far) = if matches!(step, Step::Ack(_)) { (to, from) } else { (from, to) };
        let severed_us = &self.path(near, far).severed_us;
        if severed_us.contains(&now_us) {
            return due.extend((!matches!(step, Step::Copy(_))).then_some((severed_us.end, Due::Step(step))));
        }
        let congestion = self.congestion;
        match step {
            Step::Send => {}
            Step::Reach(flight) => return self.reach(now_us, flow, flight, due),
            Step::Copy(bytes) => return self.take_copy(now_us, flow, bytes, due),
            Step::Ack(flight) => {
                let at_us = now_us + self.round_trip_us(from, to) / 4;
                let doubted = self.connection(flow).acknowledge(flight, congestion);
                due.extend(doubted.into_iter().map(|serial| (at_us, Due::Step(Step::GiveUp { serial }))));
            }
            Step::GiveUp { serial } => self.connection(flow).give_up(serial, congestion),
        }
        let written = self.connection(flow).write(now_us);
        while let Some(flight) = self.connection(flow).transmit() {
            self.launch(now_us, flow, flight, due);
        }
        if !written.is_empty() {
            self.copy(now_us, flow, written, due);
        }
    }

    pub(super) fn connection(&mut self, flow: Flow) -> &mut Connection {
        &mut self.path(flow.from, flow.to).connections[flow.channel]
    }

    fn launch(&mut self, now_us: Micros, flow: Flow, flight: Flight, due: &mut Vec<(Micros, Due)>) {
        let Some(queued_us) = self.ports[flow.from][0].pass(now_us, flight.bytes + HEADER_BYTES) else {
            return self.lose(now_us, flow, Flight { met_a_full_queue: true, ..flight }, due);
        };
        let share = self.loss(now_us, flow.from, flow.to);
        if self.random.random_bool(share) {
            return self.lose(now_us, flow, flight, due);
        }
        let jitter_us = super::jitter_us(self.jitter_us, &mut self.random);
        let at_us = self.path(flow.from, flow.to).travel(now_us + queued_us, flow.channel, jitter_us);
        let delayed_us = self.path(flow.from, flow.to).unsteady.delay_us(now_us + queued_us);
        due.push((at_us, Due::Step(Step::Reach(Flight { queued_us, delayed_us, ..flight }))));
    }

    fn reach(&mut self, now_us: Micros, flow: Flow, flight: Flight, due: &mut Vec<(Micros, Due)>) {
        let Some(queued_us) = self.ports[flow.to][1].pass(now_us, flight.bytes + HEADER_BYTES) else {
            return self.lose(now_us, flow, Flight { met_a_full_queue: true, ..flight }, due);
        };
        let (at_us, messages) = self.connection(flow).arrive(now_us + queued_us, flight);
        due.extend(messages.into_iter().map(|message| (at_us, Due::Message(message))));
        let flight = Flight { queued_us: flight.queued_us + queued_us, ..flight };
        due.push((self.path(flow.to, flow.from).soonest_us(at_us), Due::Step(Step::Ack(flight))));
    }

    fn lose(&mut self, now_us: Micros, flow: Flow, flight: Flight, due: &mut Vec<(Micros, Due)>) {
        self.connection(flow).lose(flight);
        self.lost_packets += 1;
        let wait_us =
            (self.round_trip_us(flow.from, flow.to) + LEAST_RETRANSMISSION_US) << flight.repeats.min(6);
        let step = Step::GiveUp { serial: flight.serial };
        due.push((now_us + wait_us.min(LONGEST_RETRANSMISSION_US), Due::Step(step)));
    }
}
