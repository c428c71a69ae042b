//! Chooses one of several nodes that could do the same job, and keeps links to a few spares.

use std::mem;

use tidewater_types::machine::Outbox;
use tidewater_types::{Height, Micros, NodeId};

/// A nearer node must have been good for this long before traffic goes back to it.
const PROBATION_US: Micros = 1_000_000;

#[derive(Clone, Copy)]
pub struct Timing {
    /// A node reports at least twice in this time, and is left if it has not.
    pub silence_us: Micros,
    /// A node is left once it is this late with a block that another has.
    pub lag_us: Micros,
    /// How long a new link gets to prove itself before one more is dialled.
    pub dial_us: Micros,
    /// How long both nodes are told of this gateway, before and after a move that is not forced.
    pub overlap_us: Micros,
}

struct Peer {
    node: NodeId,
    /// Dialled even while all is well.
    warm: bool,
    dialled: bool,
    /// What it last said of itself, on a link that is still up.
    fit: bool,
    heard_us: Micros,
    height: Height,
    /// A block that it lacks, and since when another has had it.
    behind: Option<(Height, Micros)>,
    good_since_us: Option<Micros>,
    used_us: Option<Micros>,
    /// It has been in use, and may hold work that would need sending again.
    owes: bool,
    /// Its link went down, and may be up again by now.
    dropped: bool,
}

impl Peer {
    fn has_been_good(&self, now_us: Micros, for_us: Micros) -> bool {
        self.good_since_us.is_some_and(|since_us| now_us >= since_us + for_us)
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
    /// It is silent or unhealthy, and may yet finish its work.
    Slow,
}

pub struct Peers {
    /// Best first.
    peers: Vec<Peer>,
    current: Option<usize>,
    timing: Timing,
    widen_at_us: Option<Micros>,
}

impl Peers {
    /// `nodes` are in order of preference, each with whether to keep a link to it at all times.
    pub fn new(nodes: impl IntoIterator<Item = (NodeId, bool)>, timing: Timing) -> Self {
        let peers = nodes.into_iter().map(|(node, warm)| Peer {
            node,
            warm,
            dialled: false,
            fit: false,
            heard_us: 0,
            height: Height(0),
            behind: None,
            good_since_us: None,
            used_us: None,
            owes: false,
            dropped: false,
        });
        Self { peers: peers.collect(), current: None, timing, widen_at_us: None }
    }

    pub fn current(&self) -> Option<NodeId> {
        self.current.map(|index| self.peers[index].node)
    }

    /// The best good node besides the one in use.
    pub fn standby(&self) -> Option<NodeId> {
        let good = self.peers.iter().filter(|peer| peer.good_since_us.is_some());
        good.map(|peer| peer.node).find(|&node| Some(node) != self.current())
    }

    /// The node in use, and any good one that was in use just now or soon will be.
    pub fn engaged(&self, now_us: Micros) -> impl Iterator<Item = NodeId> + Clone {
        let overlap_us = self.timing.overlap_us;
        let engaged = self.peers.iter().enumerate().filter(move |&(index, peer)| {
            let was_used = peer.used_us.is_some_and(|used_us| now_us <= used_us + overlap_us);
            let is_better = self.current.is_some_and(|current| index < current);
            was_used && peer.good_since_us.is_some()
                || is_better && peer.has_been_good(now_us + overlap_us, PROBATION_US)
        });
        engaged.map(|(_, peer)| peer.node)
    }

    fn find(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.node == node && peer.dialled)
    }

    pub fn heard(&mut self, now_us: Micros, node: NodeId) {
        if let Some(peer) = self.find(node) {
            peer.heard_us = now_us;
        }
    }

    pub fn set_fit(&mut self, node: NodeId, fit: bool) {
        if let Some(peer) = self.find(node) {
            peer.fit = fit;
        }
    }

    pub fn set_height(&mut self, node: NodeId, height: Height) {
        if let Some(peer) = self.find(node) {
            peer.height = height;
        }
    }

    pub fn link_down(&mut self, node: NodeId) {
        if let Some(peer) = self.find(node) {
            (peer.fit, peer.dropped) = (false, true);
        }
    }

    /// This process did not run for a while, so the silence was its own.
    pub fn excuse(&mut self, now_us: Micros, gap_us: Micros) {
        for peer in &mut self.peers {
            peer.heard_us = (peer.heard_us + gap_us).min(now_us);
            peer.behind = peer.behind.map(|(height, since_us)| (height, since_us + gap_us));
        }
    }

    /// Picks the node to use. `newest` is the highest block known from elsewhere.
    pub fn review(&mut self, now_us: Micros, newest: Height, out: &mut Outbox) -> Change {
        self.judge(now_us, newest);
        self.adjust_links(now_us, out);

        let before = self.current();
        let kept = self.current.filter(|&index| self.peers[index].good_since_us.is_some());
        self.current = match kept {
            Some(index) => {
                self.peers[..index].iter().position(|peer| peer.has_been_good(now_us, PROBATION_US)).or(kept)
            }
            // After an outage all recover within a round trip or so, and the first is not the best.
            None => self.peers.iter().enumerate().position(|(index, peer)| {
                peer.has_been_good(now_us, if index == 0 || peer.owes { 0 } else { self.timing.overlap_us })
            }),
        };

        let mut change = Change::default();
        for (index, peer) in self.peers.iter_mut().enumerate() {
            // With nowhere else to go, work stays with a slow node: sending it again would only add load.
            let replaced = peer.good_since_us.is_none() && self.current.is_some();
            let gone = mem::take(&mut peer.dropped);
            if (gone || replaced) && mem::take(&mut peer.owes) {
                change.failed.push((peer.node, if gone { Failure::Gone } else { Failure::Slow }));
            }
            if self.current == Some(index) {
                (peer.owes, peer.used_us) = (true, Some(now_us));
            }
        }
        if before != self.current() {
            (change.left, change.joined) = (before, self.current());
        }
        change
    }

    fn judge(&mut self, now_us: Micros, newest: Height) {
        let newest = self.peers.iter().filter(|peer| peer.fit).map(|peer| peer.height).fold(newest, Ord::max);
        for peer in &mut self.peers {
            peer.behind = peer.behind.filter(|&(height, _)| peer.height < height);
            if peer.behind.is_none() && peer.height < newest {
                peer.behind = Some((newest, now_us));
            }
            let good = peer.fit
                && !peer.dropped
                && now_us < peer.heard_us + self.timing.silence_us
                && peer.behind.is_none_or(|(_, since_us)| now_us < since_us + self.timing.lag_us);
            peer.good_since_us = good.then(|| peer.good_since_us.unwrap_or(now_us));
        }
    }

    /// Dials one more node at a time while there is no good spare, and hangs up on the extra ones
    /// once the warm nodes have one again.
    fn adjust_links(&mut self, now_us: Micros, out: &mut Outbox) {
        let good = self.peers.iter().filter(|peer| peer.good_since_us.is_some()).count();
        // With nothing to use at all, whichever node is first to recover must be found soon.
        let wait_us = if good == 0 { self.timing.dial_us / 2 } else { self.timing.dial_us };
        self.widen_at_us = (good < 2).then(|| self.widen_at_us.unwrap_or(now_us + wait_us));
        let mut widen = self.widen_at_us.take_if(|at_us| now_us >= *at_us).is_some();
        let settled =
            self.peers.iter().filter(|peer| peer.warm && peer.has_been_good(now_us, PROBATION_US)).count()
                >= 2;
        for (index, peer) in self.peers.iter_mut().enumerate() {
            if !peer.dialled && (peer.warm || mem::take(&mut widen)) {
                peer.dialled = true;
                out.dial(peer.node);
            } else if peer.dialled && !peer.warm && settled && self.current != Some(index) {
                (peer.dialled, peer.fit, peer.dropped, peer.good_since_us) = (false, false, true, None);
                out.hang_up(peer.node);
            }
        }
    }
}
