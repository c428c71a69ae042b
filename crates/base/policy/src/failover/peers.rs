//! Chooses one of several nodes that could do the same job, and keeps links to a few spares. Its owner
//! watches what they deliver, and tells it which have failed or limp.

use std::mem;

use super::Probation;
use crate::timers::Timers;
use tidewater_types::machine::Outbox;
use tidewater_types::{Micros, NodeId};

/// A nearer node must have been good for this long before traffic goes back to it.
const STEADY_US: Micros = Probation::FIRST_US;

struct Peer {
    node: NodeId,
    /// Dialled even while all is well.
    warm: bool,
    dialled: bool,
    /// What it last said of itself, on a link that is still up. It counts only against it.
    fit: bool,
    /// When it was last found wanting. Until it is pardoned, it is only a last resort.
    barred_us: Option<Micros>,
    /// What was found, for the log.
    fault: &'static str,
    probation: Probation,
    /// What it was sent must be sent again, once there is another node to take it.
    failed: bool,
    good_since_us: Option<Micros>,
    used_us: Option<Micros>,
    /// It has been in use, and may hold work that would need sending again.
    owes: bool,
    /// That work waits for a link that delivers, so it is not sent again yet.
    is_queued: bool,
    /// Its link went down, and may be up again by now.
    dropped: bool,
}

impl Peer {
    fn has_been_good(&self, now_us: Micros, for_us: Micros) -> bool {
        self.good_since_us.is_some_and(|since_us| now_us >= since_us + for_us)
    }

    fn drop_link(&mut self) {
        (self.fit, self.dropped, self.barred_us, self.good_since_us) = (false, true, None, None);
    }
}

/// What a review decided.
#[derive(Default)]
pub struct Change {
    pub left: Option<NodeId>,
    pub joined: Option<NodeId>,
    /// Nodes that can no longer be trusted with what they were sent.
    pub failed: Vec<(NodeId, Failure)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// Its link went down.
    Gone,
    /// It delivers nothing or is unhealthy, and may yet finish its work.
    Slow,
}

pub struct Peers {
    /// Best first. A node's place in this order is its rank.
    peers: Vec<Peer>,
    current: Option<usize>,
    overlap_us: Micros,
    /// How long a better node is engaged before traffic goes back to it. By then the leader has heard of that from
    /// any worker that its seals would wait for.
    notice_us: Micros,
    dial_us: Micros,
    widen_at_us: Option<Micros>,
}

impl Peers {
    /// `nodes` are in order of preference, each with whether to keep a link to it at all times.
    pub fn new(nodes: impl IntoIterator<Item = (NodeId, bool)>, timers: &Timers) -> Self {
        let peers = nodes.into_iter().map(|(node, warm)| Peer {
            node,
            warm,
            dialled: false,
            fit: false,
            barred_us: None,
            fault: "",
            probation: Probation::default(),
            failed: false,
            good_since_us: None,
            used_us: None,
            owes: false,
            is_queued: false,
            dropped: false,
        });
        let (overlap_us, dial_us) = (timers.overlap_us, timers.dial_us);
        let notice_us = overlap_us.max(timers.lane_patience_us).min(STEADY_US);
        Self { peers: peers.collect(), current: None, overlap_us, notice_us, dial_us, widen_at_us: None }
    }

    pub fn len(&self) -> usize {
        self.peers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    pub fn node(&self, rank: usize) -> NodeId {
        self.peers[rank].node
    }

    #[inline]
    pub fn rank(&self, node: NodeId) -> Option<usize> {
        self.peers.iter().position(|peer| peer.node == node && peer.dialled)
    }

    pub fn current_rank(&self) -> Option<usize> {
        self.current
    }

    pub fn current(&self) -> Option<NodeId> {
        self.current.map(|rank| self.node(rank))
    }

    /// The best good node besides this one.
    pub fn best_but(&self, but: Option<usize>) -> Option<usize> {
        (0..self.len()).find(|&rank| self.peers[rank].good_since_us.is_some() && Some(rank) != but)
    }

    /// How long a hiccup that all share takes to end.
    pub fn hiccup_us(&self) -> Micros {
        self.overlap_us
    }

    /// The other nodes that have been good for longer than a hiccup.
    pub fn steady_spares(&self, now_us: Micros, but: usize) -> impl Iterator<Item = usize> {
        (0..self.len())
            .filter(move |&rank| rank != but && self.peers[rank].has_been_good(now_us, self.overlap_us))
    }

    pub fn last_good(&self) -> Option<usize> {
        self.peers.iter().rposition(|peer| peer.warm && peer.good_since_us.is_some())
    }

    /// Whether the last review found nothing against it.
    pub fn is_good(&self, node: NodeId) -> bool {
        self.rank(node).is_some_and(|rank| self.peers[rank].good_since_us.is_some())
    }

    pub fn is_fit(&self, rank: usize) -> bool {
        self.peers[rank].fit
    }

    /// The node in use, and any that was in use just now or soon will be.
    pub fn engaged(&self, now_us: Micros) -> impl Iterator<Item = NodeId> + Clone {
        let engaged = self.peers.iter().enumerate().filter(move |&(rank, peer)| {
            let was_used = peer.used_us.is_some_and(|used_us| now_us <= used_us + self.overlap_us);
            let is_better = self.current.is_some_and(|current| rank < current);
            was_used && peer.fit && peer.owes
                || is_better && peer.has_been_good(now_us + self.notice_us, STEADY_US)
        });
        engaged.map(|(_, peer)| peer.node)
    }

    /// Counts a node as in use, beside the current one.
    pub fn engage(&mut self, now_us: Micros, rank: usize) {
        let peer = &mut self.peers[rank];
        (peer.owes, peer.used_us) = (true, Some(now_us));
    }

    pub fn set_fit(&mut self, node: NodeId, fit: bool) {
        if let Some(rank) = self.rank(node) {
            self.peers[rank].fit = fit;
        }
    }

    pub fn set_queued(&mut self, rank: usize, is_queued: bool) {
        self.peers[rank].is_queued = is_queued;
    }

    pub fn link_down(&mut self, node: NodeId) {
        if let Some(rank) = self.rank(node) {
            self.peers[rank].drop_link();
        }
    }

    /// Stops using a node that another outdoes. It may finish what it was sent.
    pub fn bar(&mut self, now_us: Micros, rank: usize, fault: &'static str) {
        let peer = &mut self.peers[rank];
        (peer.barred_us, peer.good_since_us, peer.fault) = (Some(now_us), None, fault);
        peer.probation.begin(now_us);
    }

    /// Stops using a node that delivers nothing.
    pub fn fail(&mut self, now_us: Micros, rank: usize, fault: &'static str) {
        self.bar(now_us, rank, fault);
        self.peers[rank].failed = true;
    }

    pub fn is_barred(&self, rank: usize) -> bool {
        self.peers[rank].barred_us.is_some()
    }

    /// Whether a barred node may be looked at again.
    pub fn has_served_probation(&self, now_us: Micros, rank: usize) -> bool {
        self.is_barred(rank) && self.peers[rank].probation.is_over(now_us)
    }

    /// A barred node has shown that it is sound. If it is the better one, traffic goes back
    /// after the notice.
    pub fn pardon(&mut self, now_us: Micros, rank: usize) {
        let peer = &mut self.peers[rank];
        (peer.barred_us, peer.good_since_us) =
            (None, Some(now_us.min((now_us + self.notice_us).saturating_sub(STEADY_US))));
    }

    /// Picks the node to use, and one that is `behind` only as a last resort. While `starved`, it dials more and more.
    pub fn review(
        &mut self,
        now_us: Micros,
        starved: bool,
        behind: impl Fn(usize) -> bool,
        out: &mut Outbox,
    ) -> Change {
        let is_usable = |peer: &Peer| peer.fit && !peer.dropped;
        for (rank, peer) in self.peers.iter_mut().enumerate() {
            let good = is_usable(peer) && peer.barred_us.is_none() && !behind(rank);
            peer.good_since_us = good.then(|| peer.good_since_us.unwrap_or(now_us));
        }
        self.adjust_links(now_us, starved, out);

        let before = self.current();
        let kept = self.current.filter(|&rank| self.peers[rank].good_since_us.is_some());
        let ranked = || self.peers.iter().enumerate();
        self.current = match kept {
            Some(rank) => {
                self.peers[..rank].iter().position(|peer| peer.has_been_good(now_us, STEADY_US)).or(kept)
            }
            // After an outage all recover within a round trip or so, and the first is not the best.
            None => ranked().position(|(rank, peer)| {
                peer.has_been_good(now_us, if rank == 0 || peer.owes { 0 } else { self.overlap_us })
            }),
        }
        .or_else(|| {
            // A lone follower is no last resort: the executor is.
            let doubtful =
                ranked().filter(|(_, it)| self.len() > 1 && is_usable(it) && it.good_since_us.is_none());
            doubtful.min_by_key(|&(rank, peer)| (behind(rank), peer.barred_us)).map(|(rank, _)| rank)
        });

        let mut change = Change::default();
        for (rank, peer) in self.peers.iter_mut().enumerate() {
            // With nowhere else to go, work stays with a slow node: sending it again would only add load.
            let elsewhere = self.current.is_some_and(|current| current != rank);
            let replaced = (mem::take(&mut peer.failed) || !peer.fit) && elsewhere && !peer.is_queued;
            let gone = mem::take(&mut peer.dropped);
            if (gone || replaced) && mem::take(&mut peer.owes) {
                change.failed.push((peer.node, if gone { Failure::Gone } else { Failure::Slow }));
            }
        }
        if let Some(rank) = self.current {
            self.engage(now_us, rank);
        }
        if before != self.current() {
            (change.left, change.joined) = (before, self.current());
            if let Some(left) = self.peers.iter().find(|peer| Some(peer.node) == before) {
                let why = match left.barred_us {
                    _ if !left.fit => "it is down, or says that it cannot serve",
                    Some(_) => left.fault,
                    None => "a nearer one is well again",
                };
                tracing::info!(left = %left.node, joined = change.joined.map(tracing::field::display), why, "moved");
            }
        }
        change
    }

    /// Dials one more node at a time while there is no good spare, and hangs up on the extra ones
    /// once the warm nodes have one again.
    fn adjust_links(&mut self, now_us: Micros, starved: bool, out: &mut Outbox) {
        let good = self.peers.iter().filter(|peer| peer.good_since_us.is_some() && !starved).count();
        // With nothing to use at all, whichever node is first to recover must be found soon.
        let wait_us = if good == 0 { self.dial_us / 2 } else { self.dial_us };
        self.widen_at_us = (good < 2).then(|| self.widen_at_us.unwrap_or(now_us + wait_us));
        let mut widen = self.widen_at_us.take_if(|at_us| now_us >= *at_us).is_some();
        let steady = self.peers.iter().filter(|peer| peer.warm && peer.has_been_good(now_us, STEADY_US));
        let settled = !starved && steady.count() >= 2;
        for (rank, peer) in self.peers.iter_mut().enumerate() {
            if !peer.dialled && (peer.warm || mem::take(&mut widen)) {
                peer.dialled = true;
                out.dial(peer.node);
            } else if peer.dialled && !peer.warm && settled && self.current != Some(rank) {
                peer.dialled = false;
                peer.drop_link();
                out.hang_up(peer.node);
            }
        }
    }
}
