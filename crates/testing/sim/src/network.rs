//! Links as TCP makes them: two ordered channels each way, which lose messages only when the link is
//! reset. A cut holds messages back. Each end learns of a link's coming and going in its own time.

use std::ops::Range;

use rand::Rng;
use tidewater_types::Micros;
use tidewater_types::peer::Message;

use crate::Random;
use crate::node::Index;

const LEAST_DELAY_US: Micros = 50;

/// Numbers the links of the whole run, from 1.
pub type Session = u64;

pub enum Packet {
    /// Only the run of the receiver that was there when the link was made may take it up.
    Up {
        boot: u32,
    },
    Message(Message),
    Down,
}

/// One direction between two nodes, and the link as the sender sees it.
#[derive(Clone, Default)]
pub struct Path {
    pub session: Option<Session>,
    /// The newest link that the sender has taken up. It never goes back to an older one.
    pub newest: Session,
    pub dialling: bool,
    /// An attempt to connect is on the agenda.
    pub connecting: bool,
    pub cut_until_us: Micros,
    /// While nothing arrives, not even what was on its way.
    pub severed_us: Range<Micros>,
    /// An extra delay, and when it ends and lets go of all that it holds.
    pub lag: (Micros, Micros),
    /// While it lags, it delivers only this often, and at this point of each period, as TCP does with a full window.
    pub lumps_us: Option<(Micros, Micros)>,
    delay_us: Micros,
    /// When the last packet of each channel arrives.
    last_us: [Micros; 2],
}

pub struct Network {
    nodes: usize,
    paths: Vec<Path>,
    sessions: Session,
    jitter_us: Micros,
}

impl Network {
    pub fn new(nodes: usize, jitter_us: Micros, round_trip_us: impl Fn(Index, Index) -> Micros) -> Self {
        let path =
            |place| Path { delay_us: round_trip_us(place / nodes, place % nodes) / 2, ..Path::default() };
        Self { nodes, paths: (0..nodes * nodes).map(path).collect(), sessions: 0, jitter_us }
    }

    pub fn path(&mut self, from: Index, to: Index) -> &mut Path {
        &mut self.paths[from * self.nodes + to]
    }

    /// Starts a link, whose packets do not queue behind those of the one before.
    pub fn open(&mut self, a: Index, b: Index) -> Session {
        self.path(a, b).last_us = [0; 2];
        self.path(b, a).last_us = [0; 2];
        self.sessions += 1;
        self.sessions
    }

    pub fn round_trip_us(&mut self, a: Index, b: Index) -> Micros {
        2 * (self.path(a, b).delay_us + LEAST_DELAY_US)
    }

    /// When a packet that leaves at `sent_us` arrives.
    pub fn arrival_us(
        &mut self,
        sent_us: Micros,
        from: Index,
        to: Index,
        packet: &Packet,
        random: &mut Random,
    ) -> Micros {
        // Most packets are quick, and a few are not.
        let jitter_us = if random.random_ratio(1, 8) { self.jitter_us } else { self.jitter_us / 8 };
        let path = self.path(from, to);
        let lag_us = path.lag.0.min(path.lag.1.saturating_sub(sent_us));
        let delay_us = LEAST_DELAY_US + path.delay_us + lag_us + random.random_range(0..=jitter_us);
        let channel = usize::from(matches!(packet, Packet::Message(message) if message.is_bulk()));
        let arrival_us = path.last_us[channel].max(sent_us.max(path.cut_until_us) + delay_us);
        let arrival_us = match path.lumps_us.filter(|_| lag_us > 0) {
            Some((every_us, phase_us)) => (arrival_us + phase_us).next_multiple_of(every_us) - phase_us,
            None => arrival_us,
        };
        path.last_us[channel] = arrival_us;
        if matches!(packet, Packet::Up { .. }) {
            path.last_us = [arrival_us; 2];
        }
        arrival_us
    }
}
