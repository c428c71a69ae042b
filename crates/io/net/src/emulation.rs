//! Distance and faults for a venue whose nodes share one machine, and so one clock.
//!
//! The sender stamps each frame with the time that it is due, and the receiver holds it until then.
//! A cut is silent and loses nothing from the middle of a link, as with TCP: the receiver stops
//! reading, and gives the link up if the cut outlasts the silence limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use mio::Registry;
use tidewater_config::ClusterFile;
use tidewater_types::{Micros, NodeId};

use crate::poller::Poller;
use crate::{Readiness, mono_us};

/// What is wrong with one node and its links.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Faults {
    /// Nothing arrives from these peers.
    pub deaf_to: BTreeSet<NodeId>,
    /// Nothing reaches these peers. They are deaf to this node, which only has to stop dialling them.
    pub unheard_by: BTreeSet<NodeId>,
    /// Added to the delay of all that goes to these peers.
    pub lag_us: BTreeMap<NodeId, Micros>,
    pub limp: Option<Limp>,
}

/// The node's loop runs and stands still by turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Limp {
    pub run_us: Micros,
    pub stop_us: Micros,
}

/// The way between this node and one peer. The default is a real network, left as it is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Path {
    is_emulated: bool,
    /// One way, and the same both ways.
    pub delay_us: Micros,
    lag_us: Micros,
    pub deaf: bool,
    /// It is cut in at least one direction, so no handshake can complete.
    pub cut: bool,
}

impl Path {
    /// What the emulation adds to the kernel's.
    pub(crate) fn added_round_trip_us(&self) -> Micros {
        2 * self.delay_us + self.lag_us
    }

    /// The time to stamp on a frame that is sent now. A real network's frames have none.
    #[inline]
    pub(crate) fn due_us(&self, now_us: Micros) -> Option<Micros> {
        let delay_us = self.delay_us + self.lag_us;
        self.is_emulated.then_some(if delay_us == 0 { 0 } else { now_us + delay_us })
    }
}

#[derive(Default)]
pub(crate) struct Emulation {
    /// Empty unless the cluster file asks for emulation.
    delays_us: BTreeMap<NodeId, Micros>,
    pub faults: Faults,
    /// While it limps, when it last began to run.
    running_since_us: Option<Micros>,
}

impl Emulation {
    pub(crate) fn new(cluster: &ClusterFile, me: NodeId) -> Self {
        if !cluster.emulate {
            return Self::default();
        }
        let round_trips_us = &cluster.layout().round_trips_us[usize::from(cluster.region(me))];
        let delays_us =
            cluster.nodes().map(|peer| (peer, round_trips_us[usize::from(cluster.region(peer))] / 2));
        Self { delays_us: delays_us.collect(), ..Self::default() }
    }

    /// Stands still if a limp is due to. Returns when it next will be.
    #[inline]
    pub(crate) fn limp(&mut self) -> Micros {
        /// A turn of the loop cannot be cut short, so one that overruns is followed by a longer stop.
        const LONGEST_STOPS: u64 = 4;
        let Some(Limp { run_us, stop_us }) = self.faults.limp.filter(|_| !self.delays_us.is_empty()) else {
            self.running_since_us = None;
            return Micros::MAX;
        };
        let since_us = self.running_since_us.get_or_insert_with(mono_us);
        let ran_us = mono_us() - *since_us;
        if ran_us >= run_us {
            thread::sleep(Duration::from_micros(stop_us * (ran_us / run_us.max(1)).min(LONGEST_STOPS)));
            *since_us = mono_us();
        }
        *since_us + run_us
    }

    pub(crate) fn path(&self, peer: NodeId) -> Path {
        let is_emulated = !self.delays_us.is_empty();
        let Some(&delay_us) = self.delays_us.get(&peer) else {
            return Path { is_emulated, ..Path::default() };
        };
        let deaf = self.faults.deaf_to.contains(&peer);
        Path {
            is_emulated,
            delay_us,
            lag_us: self.faults.lag_us.get(&peer).copied().unwrap_or(0),
            deaf,
            cut: deaf || self.faults.unheard_by.contains(&peer),
        }
    }
}

/// The sockets of paths with a long delay. Nothing that lands in them is due soon, so they wake nobody:
/// the loop looks at them on its way past, and at the latest a little before the shortest such delay
/// has gone by. A message then costs one wake-up, when it is due, as it does on a real network.
#[derive(Default)]
pub(crate) struct Distant {
    /// With the shortest delay of its sockets.
    poller: Option<(Poller, Micros)>,
    polled_us: Micros,
}

impl Distant {
    const LEAST_DELAY_US: Micros = 4_000;

    /// Where to register the sockets of a path with this delay, if it is long enough.
    pub(crate) fn registry(&mut self, delay_us: Micros) -> io::Result<Option<&Registry>> {
        if delay_us < Self::LEAST_DELAY_US {
            return Ok(None);
        }
        let (poller, shortest_us) = match &mut self.poller {
            Some(poller) => poller,
            none => none.insert((Poller::new()?, delay_us)),
        };
        *shortest_us = delay_us.min(*shortest_us);
        Ok(Some(poller.registry()))
    }

    pub(crate) fn deadline_us(&self) -> Micros {
        self.poller.as_ref().map_or(Micros::MAX, |(_, shortest_us)| self.polled_us + shortest_us * 3 / 4)
    }

    pub(crate) fn poll(&mut self, now_us: Micros, ready: &mut Vec<Readiness>) -> io::Result<()> {
        match &mut self.poller {
            Some((poller, shortest_us)) if now_us >= self.polled_us + *shortest_us / 2 => {
                self.polled_us = now_us;
                poller.wait(0, ready)
            }
            _ => Ok(()),
        }
    }
}
