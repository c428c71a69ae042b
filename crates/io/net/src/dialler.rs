//! Decides when to dial each wanted peer, and finds its address away from the loop's thread.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Instant;
use std::{io, thread};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use tidewater_config::ClusterFile;
use tidewater_types::{Micros, NodeId};

use crate::Wake;
use crate::address_book::{AddressBook, WATCH_EVERY};

const FIRST_PAUSE_US: Micros = 5_000;
const LONGEST_PAUSE_US: Micros = 200_000;
/// A link that lasted this long was good, so the next dial need not back off.
const STEADY_US: Micros = 1_000_000;
/// Each peer has one look-up out at most.
const MAX_LOOK_UPS: usize = 8192;

enum Stage {
    Pausing { until_us: Micros },
    LookingUp,
    Connecting,
    Up { since_us: Micros },
}

struct Wanted {
    stage: Stage,
    pause_us: Micros,
    /// Logged once, however often it repeats.
    last_failure: String,
}

pub(crate) struct Dialler {
    wanted: BTreeMap<NodeId, Wanted>,
    /// No pause ends before this.
    next_us: Micros,
    questions: Sender<NodeId>,
    answers: Receiver<(NodeId, io::Result<SocketAddr>)>,
    cluster_files: Receiver<ClusterFile>,
}

impl Dialler {
    pub(crate) fn new(cluster: &ClusterFile, wake: Wake) -> io::Result<Self> {
        let (questions, asked) = bounded(MAX_LOOK_UPS);
        let (answer, answers) = bounded(MAX_LOOK_UPS);
        let (publish, cluster_files) = bounded(1);
        let (mut book, mut watch_at) = (AddressBook::new(cluster), Instant::now());
        thread::Builder::new().name("addresses".to_owned()).spawn(move || {
            loop {
                if Instant::now() >= watch_at {
                    watch_at = Instant::now() + WATCH_EVERY;
                    if book.settled().is_some_and(|cluster| publish.send(cluster).is_ok()) {
                        wake();
                    }
                }
                match asked.recv_deadline(watch_at) {
                    Ok(peer) if answer.send((peer, book.look_up(peer))).is_ok() => wake(),
                    Err(RecvTimeoutError::Timeout) => {}
                    _ => return,
                }
            }
        })?;
        Ok(Self { wanted: BTreeMap::new(), next_us: Micros::MAX, questions, answers, cluster_files })
    }

    /// The cluster file, if it has changed.
    pub(crate) fn new_cluster_file(&self) -> Option<ClusterFile> {
        self.cluster_files.try_recv().ok()
    }

    /// The first dial is at `at_us`, unless the peer has a link `up` already.
    pub(crate) fn want(&mut self, peer: NodeId, up: bool, at_us: Micros) {
        let stage = if up { Stage::Up { since_us: at_us } } else { Stage::Pausing { until_us: at_us } };
        self.wanted.entry(peer).or_insert(Wanted {
            stage,
            pause_us: FIRST_PAUSE_US,
            last_failure: String::new(),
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
            wanted.last_failure.clear();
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
            let failure = error.to_string();
            if failure != wanted.last_failure {
                tracing::info!(%peer, %error, "cannot reach a peer; will keep trying");
                wanted.last_failure = failure;
            }
            self.next_us = self.next_us.min(wanted.pause(now_us));
        }
    }

    pub(crate) fn deadline_us(&self) -> Micros {
        self.next_us
    }

    /// The next peer to connect to. The caller reports how that ends.
    pub(crate) fn poll(&mut self, now_us: Micros) -> Option<(NodeId, io::Result<SocketAddr>)> {
        if now_us >= self.next_us {
            self.start_look_ups(now_us);
        }
        self.answers.try_iter().find(|(peer, _)| {
            let wanted = self.wanted.get_mut(peer).filter(|wanted| matches!(wanted.stage, Stage::LookingUp));
            wanted.map(|wanted| wanted.stage = Stage::Connecting).is_some()
        })
    }

    fn start_look_ups(&mut self, now_us: Micros) {
        self.next_us = Micros::MAX;
        for (&peer, wanted) in &mut self.wanted {
            let Stage::Pausing { until_us } = wanted.stage else { continue };
            if until_us > now_us {
                self.next_us = self.next_us.min(until_us);
            } else if self.questions.try_send(peer).is_ok() {
                wanted.stage = Stage::LookingUp;
            } else {
                self.next_us = self.next_us.min(wanted.pause(now_us));
            }
        }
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
