//! All that one replica knows. The election and the leader read it; the primary changes it.

use tidewater_types::dag::Standing;
use tidewater_types::venue::Layout;
use tidewater_types::{Incarnation, Micros, ReplicaId};

use crate::chain::Chain;
use crate::history::History;
use crate::holdings::Holdings;
use crate::peers::Peers;
use crate::quorum::{Ballot, commits};
use crate::timing::Timing;

pub struct View {
    pub me: ReplicaId,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub layout: Layout,
    pub timing: Timing,
    pub chain: Chain,
    pub(crate) history: History,
    pub peers: Peers,
    pub holdings: Holdings,
    /// How far this replica's executor trails its commits.
    pub backlog_us: Micros,
}

impl View {
    /// This replica's own ballot, as far as it is on the disk.
    pub fn ballot(&self) -> Ballot {
        let (term, vote) = self.chain.synced();
        Ballot { incarnation: self.incarnation, standing: self.standing, term, vote }
    }

    /// The commit rule: the newest anchor of the leader's chain that the vertices show to be committed.
    pub fn newest_committed(&self) -> u64 {
        let (term, matched) = (self.chain.term(), self.chain.matched());
        let ballots = self.peers.ballots(self.ballot());
        // What was committed in this term or before it is in this leader's chain.
        let vertices = ReplicaId::all().filter_map(|replica| self.peers.vertex(replica));
        let claimed = vertices.filter(|vertex| vertex.term <= term).map(|vertex| vertex.committed).max();
        let known = claimed.unwrap_or(0).min(matched).max(self.chain.committed().id.index);
        // Votes are cumulative, so only the anchors that they name need testing.
        let voted = ballots.iter().flatten().map(|ballot| ballot.vote.index.min(matched));
        let anchors = voted.filter(|&index| index > known).filter_map(|index| self.chain.get(index));
        let committed = anchors.filter(|anchor| commits(&ballots, &anchor.members, anchor.id, anchor.start));
        committed.map(|anchor| anchor.id.index).max().unwrap_or(known)
    }
}
