//! Keeps a connection's congestion control fit for its route.
//!
//! BBR carries a lossy link well, but it has three faults.
//!
//! - Every ten seconds it cuts a connection to four packets a round trip for 200 ms, to measure the path. Starting it afresh puts
//!   that off, and keeps the window.
//! - Its window is twice what is delivered in the shortest round trip that it knows. Once round trips take over twice as long, from
//!   a longer route or somebody else's queue, the window shrinks in every round. Left alone it learns better within ten seconds,
//!   and a fresh start takes the kernel's shortest of five minutes.
//! - It goes on overfilling a link that has a short buffer, which then drops a fifth of everybody's packets.
//!
//! So a connection that such a window holds back changes to Reno, which needs no round trip, until the kernel's figure is right
//! again. A lost packet there most likely says nothing of the route, so the window doubles again afterwards. Where that does not carry
//! the load, BBR returns and is left alone (`journal/whose-delay.md`). On a link that is full, plain Reno takes over while there is a
//! queue (`journal/overload.md`).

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

/// A link is full once it has a queue of this length, and loses so many packets of so few. Chance does not explain that.
const FULL_QUEUE_US: Micros = 8_000;
const FULL_LOST_PACKETS: u32 = 8;
const FULL_SENT_PACKETS: u32 = 48;
/// It is no longer full once it has shown no queue for this long. A longer route would pass for one, so BBR is also tried again
/// after the second time.
const CLEAR_US: Micros = 2_000_000;
const LONGEST_YIELDING_US: Micros = 20_000_000;
/// Reno does not carry a longer route's load if lost packets hold it back for this long without a break.
const LONGEST_HELD_US: Micros = 2_000_000;

/// What the kernel knows of a connection.
#[derive(Clone, Copy, Debug)]
struct Reading {
    round_trip_us: Micros,
    shortest_us: Micros,
    window_packets: u32,
    flying_packets: u32,
    has_unsent: bool,
    is_repairing: bool,
    /// A loss has ended the doubling of Reno's window.
    is_cautious: bool,
    loses_heavily: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Control {
    /// It is started afresh at that time.
    Bbr {
        restart_us: Micros,
    },
    /// Reno on a longer route. Its window doubles again after each loss. It last had room at that time.
    Reno {
        free_us: Micros,
    },
    /// Plain Reno, on a link that is full. It has had a queue until the second time.
    Yielding {
        since_us: Micros,
        queued_us: Micros,
    },
    BbrLeftAlone,
}

/// What to do at a look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Keep(Control),
    Start(Control),
}

impl Control {
    fn next(self, now_us: Micros, it: Reading) -> Step {
        let is_held_back = it.has_unsent && it.flying_packets >= it.window_packets;
        // BBR would take a queue of its own for the path, and forget the window at the end of a repair.
        let may_restart = !it.has_unsent && !it.is_repairing;
        let is_near_shortest = it.round_trip_us <= it.shortest_us * 3 / 2 + SLACK_US;
        let is_outdated = it.round_trip_us > 2 * it.shortest_us + SLACK_US;
        let has_queue = it.round_trip_us > it.shortest_us + FULL_QUEUE_US;
        let fresh = Step::Start(Self::Bbr { restart_us: now_us + RESTART_US });
        match self {
            Self::Yielding { since_us, queued_us } => {
                let queued_us = if has_queue { now_us } else { queued_us };
                let is_over = now_us >= (queued_us + CLEAR_US).min(since_us + LONGEST_YIELDING_US);
                if is_over && !it.is_repairing {
                    fresh
                } else {
                    Step::Keep(Self::Yielding { since_us, queued_us })
                }
            }
            _ if has_queue && it.loses_heavily => {
                Step::Start(Self::Yielding { since_us: now_us, queued_us: now_us })
            }
            Self::Bbr { .. } if is_held_back && !it.is_repairing && is_outdated => {
                Step::Start(Self::Reno { free_us: now_us })
            }
            Self::Bbr { restart_us } if may_restart && now_us >= restart_us => fresh,
            Self::Bbr { .. } => Step::Keep(self),
            _ if is_near_shortest && !it.is_repairing => fresh,
            Self::Reno { .. } if !it.has_unsent => Step::Keep(Self::Reno { free_us: now_us }),
            Self::Reno { free_us } if it.is_cautious && !it.is_repairing => {
                Step::Start(if now_us < free_us + LONGEST_HELD_US { self } else { Self::BbrLeftAlone })
            }
            Self::Reno { .. } | Self::BbrLeftAlone => Step::Keep(self),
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
    /// The totals of packets that were sent and lost, when the present count began.
    counted: [u32; 2],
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
            counted: [0; 2],
        })
    }

    pub(crate) fn note_written(&mut self) {
        self.is_in_use = true;
    }

    /// Whether its link has been found to be full.
    pub(crate) fn is_yielding(&self) -> bool {
        matches!(self.control, Control::Yielding { .. })
    }

    pub(crate) fn tend(&mut self, socket: &TcpStream, now_us: Micros) -> io::Result<()> {
        let is_due = matches!(self.control, Control::Bbr { restart_us } if now_us >= restart_us);
        if now_us < self.looked_us + LOOK_EVERY_US || !self.is_in_use && !is_due {
            return Ok(());
        }
        self.looked_us = now_us;
        let info = tcp_info(socket)?;
        let totals = [info.tcpi_data_segs_out, info.tcpi_total_retrans];
        let [sent, lost] = [0, 1].map(|it| totals[it].wrapping_sub(self.counted[it]));
        if sent >= FULL_SENT_PACKETS || lost == 0 {
            self.counted = totals;
        }
        let reading = Reading {
            round_trip_us: info.tcpi_rtt.into(),
            shortest_us: info.tcpi_min_rtt.into(),
            window_packets: info.tcpi_snd_cwnd,
            flying_packets: info.tcpi_unacked,
            has_unsent: info.tcpi_notsent_bytes > 0,
            is_repairing: info.tcpi_ca_state != 0,
            is_cautious: info.tcpi_snd_cwnd >= info.tcpi_snd_ssthresh,
            loses_heavily: lost >= FULL_LOST_PACKETS.max(sent / (FULL_SENT_PACKETS / FULL_LOST_PACKETS)),
        };
        self.is_in_use = reading.has_unsent;
        match self.control.next(now_us, reading) {
            Step::Keep(control) => self.control = control,
            Step::Start(control) => self.start(socket, control)?,
        }
        Ok(())
    }

    /// Choosing the present one does nothing, and every kernel allows Reno. That too follows a fresh BBR, which lifts the
    /// threshold at which its window would stop doubling.
    fn start(&mut self, socket: &TcpStream, control: Control) -> io::Result<()> {
        self.control = control;
        let socket = SockRef::from(socket);
        socket.set_tcp_congestion(b"reno")?;
        if self.is_yielding() {
            return Ok(());
        }
        socket.set_tcp_congestion(&self.bbr)?;
        if matches!(control, Control::Reno { .. }) { socket.set_tcp_congestion(b"reno") } else { Ok(()) }
    }
}
