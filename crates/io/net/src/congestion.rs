//! Keeps a connection's congestion control fit for its route.
//!
//! BBR carries a lossy link well, but it has two faults.
//!
//! - Every ten seconds it cuts a connection to four packets a round trip for 200 ms, to measure the path. Starting it afresh puts
//!   that off, and keeps the window.
//! - Its window is twice what is delivered in the shortest round trip that it knows. Once round trips take over twice as long, from
//!   a longer route or somebody else's queue, the window shrinks in every round. Left alone it learns better within ten seconds,
//!   and a fresh start takes the kernel's shortest of five minutes.
//!
//! So a connection that such a window holds back changes to Reno, which needs no round trip, until the kernel's figure is right
//! again. Where lost packets leave Reno no better off, BBR returns and is left alone (`journal/whose-delay.md`).

#[cfg(test)]
mod tests;

use std::io;

use mio::net::TcpStream;
use socket2::SockRef;
use tidewater_types::Micros;

use crate::socket::{tcp_info, tolerates_loss};

/// Half of BBR's own period.
const RESTART_US: Micros = 5_000_000;
/// A connection that is in use is looked at this often.
const LOOK_EVERY_US: Micros = 20_000;
/// A short link's round trips are this much longer on a busy host. BBR allows for that.
const SLACK_US: Micros = 4_000;

/// What the kernel knows of a connection.
#[derive(Clone, Copy, Debug)]
struct Reading {
    round_trip_us: Micros,
    shortest_us: Micros,
    window_packets: u32,
    flying_packets: u32,
    has_unsent: bool,
    is_repairing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Control {
    /// It is started afresh at that time.
    Bbr {
        restart_us: Micros,
    },
    /// BBR had come down to that window.
    Reno {
        bbr_packets: u32,
    },
    BbrLeftAlone,
}

impl Control {
    /// What to start now, if anything.
    fn next(self, now_us: Micros, it: Reading) -> Option<Self> {
        let is_held_back = it.has_unsent && it.flying_packets >= it.window_packets;
        // BBR would take a queue of its own for the path, and forget the window at the end of a repair.
        let may_restart = !it.has_unsent && !it.is_repairing;
        let is_near_shortest = it.round_trip_us <= it.shortest_us * 3 / 2 + SLACK_US;
        let fresh = Self::Bbr { restart_us: now_us + RESTART_US };
        match self {
            Self::Bbr { .. }
                if is_held_back && !it.is_repairing && it.round_trip_us > 2 * it.shortest_us + SLACK_US =>
            {
                Some(Self::Reno { bbr_packets: it.window_packets })
            }
            Self::Bbr { restart_us } => (may_restart && now_us >= restart_us).then_some(fresh),
            _ if is_near_shortest && !it.is_repairing => Some(fresh),
            Self::Reno { bbr_packets } => {
                (is_held_back && !it.is_repairing && it.window_packets < bbr_packets)
                    .then_some(Self::BbrLeftAlone)
            }
            Self::BbrLeftAlone => None,
        }
    }
}

pub(crate) struct Congestion {
    /// Later versions of BBR have longer names.
    bbr: Vec<u8>,
    control: Control,
    looked_us: Micros,
    /// It had bytes unsent at the last look, or has been written to since.
    is_in_use: bool,
}

impl Congestion {
    /// `None` unless the connection has BBR.
    pub(crate) fn new(socket: &TcpStream, now_us: Micros) -> Option<Self> {
        let bbr = SockRef::from(socket).tcp_congestion().ok().filter(|_| tolerates_loss(socket))?;
        Some(Self {
            bbr,
            control: Control::Bbr { restart_us: now_us + RESTART_US },
            looked_us: now_us,
            is_in_use: false,
        })
    }

    pub(crate) fn note_written(&mut self) {
        self.is_in_use = true;
    }

    pub(crate) fn tend(&mut self, socket: &TcpStream, now_us: Micros) -> io::Result<()> {
        let is_due = matches!(self.control, Control::Bbr { restart_us } if now_us >= restart_us);
        if now_us < self.looked_us + LOOK_EVERY_US || !self.is_in_use && !is_due {
            return Ok(());
        }
        self.looked_us = now_us;
        let info = tcp_info(socket)?;
        let reading = Reading {
            round_trip_us: info.tcpi_rtt.into(),
            shortest_us: info.tcpi_min_rtt.into(),
            window_packets: info.tcpi_snd_cwnd,
            flying_packets: info.tcpi_unacked,
            has_unsent: info.tcpi_notsent_bytes > 0,
            is_repairing: info.tcpi_ca_state != 0,
        };
        self.is_in_use = reading.has_unsent;
        self.control.next(now_us, reading).map_or(Ok(()), |control| self.start(socket, control))
    }

    /// Choosing the present one does nothing, and every kernel allows Reno. That too follows a fresh BBR, which lifts the
    /// threshold at which its window would stop doubling.
    fn start(&mut self, socket: &TcpStream, control: Control) -> io::Result<()> {
        self.control = control;
        let socket = SockRef::from(socket);
        socket.set_tcp_congestion(b"reno")?;
        socket.set_tcp_congestion(&self.bbr)?;
        if matches!(control, Control::Reno { .. }) { socket.set_tcp_congestion(b"reno") } else { Ok(()) }
    }
}
