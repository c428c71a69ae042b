//! Decides when to dial each wanted peer, and at which of its addresses.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::net::SocketAddr;

use tidewater_config::ClusterFile;
use tidewater_types::{Micros, NodeId};

use crate::Wake;
use crate::address_book::AddressBook;

const FIRST_PAUSE_US: Micros = 5_000;
const LONGEST_PAUSE_US: Micros = 200_000;
/// Between two replicas, when the host is up and the process is not. The venue may be waiting for it, and a refusal costs little.
const REFUSED_PAUSE_US: Micros = 20_000;
/// A link that lasted this long was good, so the next dial need not back off.
const STEADY_US: Micros = 1_000_000;

enum Stage {
    Pausing { until_us: Micros },
    Connecting,
    Up { since_us: Micros },
}

struct Wanted {
    stage: Stage,
    pause_us: Micros,
    /// Counts the dials that failed, so that the next tries another address.
    attempt: usize,
    /// Each is logged once, however often it repeats, until there is a link.
    failures: HashSet<String>,
}

pub(crate) struct Dialler {
    wanted: BTreeMap<NodeId, Wanted>,
    /// No pause ends before this.
    next_us: Micros,
    book: AddressBook,
    is_replica: bool,
}

impl Dialler {
    pub(crate) fn new(cluster: &ClusterFile, me: NodeId, wake: Wake) -> io::Result<Self> {
        let (book, is_replica) = (AddressBook::new(cluster, wake)?, me.replica().is_some());
        Ok(Self { wanted: BTreeMap::new(), next_us: Micros::MAX, book, is_replica })
    }

    /// The cluster file, if it has changed.
    pub(crate) fn new_cluster_file(&mut self) -> Option<ClusterFile> {
        self.book.take_edit()
    }

    /// The first dial is at `at_us`, unless the peer has a link `up` already.
    pub(crate) fn want(&mut self, peer: NodeId, up: bool, at_us: Micros) {
        let stage = if up { Stage::Up { since_us: at_us } } else { Stage::Pausing { until_us: at_us } };
        self.wanted.entry(peer).or_insert(Wanted {
            stage,
            pause_us: FIRST_PAUSE_US,
            attempt: 0,
            failures: HashSet::new(),
        });
        self.next_us = self.next_us.min(at_us);
    }

    /// Returns whether the peer was wanted.
    pub(crate) fn forget(&mut self, peer: NodeId) -> bool {
        self.wanted.remove(&peer).is_some()
    }

    pub(crate) fn link_up(&mut self, peer: NodeId, now_us: Micros) {
        if let Some(wanted) = self.wanted.get_mut(&peer) {
            wanted.stage = Stage::Up { since_us: now_us };
            wanted.failures.clear();
        }
    }

    pub(crate) fn link_down(&mut self, peer: NodeId, now_us: Micros) {
        if let Some(wanted) = self.wanted.get_mut(&peer) {
            if matches!(wanted.stage, Stage::Up { since_us } if now_us > since_us + STEADY_US) {
                wanted.pause_us = FIRST_PAUSE_US;
            }
            self.next_us = self.next_us.min(wanted.pause(now_us));
        }
    }

    pub(crate) fn dial_failed(&mut self, peer: NodeId, error: &io::Error, now_us: Micros) {
        let Some(wanted) = self.wanted.get_mut(&peer) else { return };
        if matches!(wanted.stage, Stage::Connecting) {
            if wanted.failures.insert(error.to_string()) {
                tracing::info!(%peer, %error, "cannot reach a peer; will keep trying");
            }
            wanted.attempt += 1;
            if self.is_replica && peer.replica().is_some() && error.kind() == io::ErrorKind::ConnectionRefused
            {
                wanted.pause_us = wanted.pause_us.min(REFUSED_PAUSE_US);
            }
            self.next_us = self.next_us.min(wanted.pause(now_us));
        }
    }

    pub(crate) fn deadline_us(&self) -> Micros {
        self.next_us
    }

    /// The peers to connect to now. The caller reports how each ends.
    pub(crate) fn poll(&mut self, now_us: Micros) -> Vec<(NodeId, io::Result<SocketAddr>)> {
        let mut due = Vec::new();
        if now_us < self.next_us {
            return due;
        }
        self.next_us = Micros::MAX;
        for (&peer, wanted) in &mut self.wanted {
            let Stage::Pausing { until_us } = wanted.stage else { continue };
            if until_us > now_us {
                self.next_us = self.next_us.min(until_us);
            } else {
                wanted.stage = Stage::Connecting;
                due.push((peer, self.book.look_up(peer, wanted.attempt, now_us)));
            }
        }
        due
    }
}

impl Wanted {
    /// The jitter spreads a crowd that lost the same peer, and parts two nodes that dial each other.
    fn pause(&mut self, now_us: Micros) -> Micros {
        let until_us = now_us + rand::random_range(self.pause_us / 2..=self.pause_us);
        self.stage = Stage::Pausing { until_us };
        self.pause_us = (2 * self.pause_us).min(LONGEST_PAUSE_US);
        until_us
    }
}

#[cfg(test)]
mod tests {
    use tidewater_config::{Folder, HostList};
    use tidewater_types::{GatewayId, ReplicaId};

    use super::*;
    use crate::Poller;

    #[test]
    fn only_a_replica_keeps_dialling_often_and_only_while_it_is_refused() {
        let (dir, poller, mut ports) = (tempfile::tempdir().unwrap(), Poller::new().unwrap(), 7000..);
        let hosts =
            HostList::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/hosts.toml").as_ref());
        let cluster = hosts.unwrap().plan(&Folder::new(dir.path()), |_| Ok(ports.next().unwrap())).unwrap();
        let (replica, peer) = (NodeId::Primary(ReplicaId(1)), NodeId::Primary(ReplicaId(0)));
        for (me, error, is_often) in [
            (replica, io::ErrorKind::ConnectionRefused, true),
            (replica, io::ErrorKind::InvalidData, false),
            (NodeId::Gateway(GatewayId(0)), io::ErrorKind::ConnectionRefused, false),
        ] {
            let (mut dialler, mut now_us) = (Dialler::new(&cluster, me, poller.waker()).unwrap(), 0);
            dialler.want(peer, false, 0);
            for _ in 0..10 {
                now_us = dialler.deadline_us();
                dialler.wanted.get_mut(&peer).unwrap().stage = Stage::Connecting;
                dialler.next_us = Micros::MAX;
                dialler.dial_failed(peer, &error.into(), now_us);
            }
            assert_eq!(dialler.deadline_us() - now_us <= REFUSED_PAUSE_US, is_often, "{me}, {error}");
        }
    }
}
