//! One replica's vertex of one round, which is kept or skipped by Paxos with no coordinator. Even ballots can
//! only keep it, and odd ones can only skip it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::batch::{LaneId, Tip};
use tidewater_types::dag::Link;
use tidewater_types::vertex::Vertex;
use tidewater_types::{QUORUM, REPLICAS};

pub const LAST_BALLOT: u8 = 31;

/// A vertex, and how far it takes its author's own lanes.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub vertex: Arc<Vertex>,
    pub link: Link,
    pub tips: Vec<(LaneId, Tip)>,
}

/// What one replica has done about a slot.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stance {
    pub joined: u8,
    /// A bit for each ballot that it has voted in.
    pub votes: u32,
}

impl Stance {
    fn highest_vote_below(self, ballot: u8) -> Option<u32> {
        (self.votes & ((1 << ballot) - 1)).checked_ilog2()
    }
}

#[derive(Default)]
pub struct Slot {
    pub proposal: Option<Arc<Proposal>>,
    /// As far as each is on its replica's disk.
    pub stances: [Stance; REPLICAS],
    /// This replica's, synced or not.
    pub own: Stance,
    pub is_relayed: bool,
}

impl Slot {
    /// Whether it is kept, once four have voted in one ballot.
    pub fn decision(&self) -> Option<bool> {
        let voters = |ballot: u8| self.stances.iter().filter(|it| it.votes >> ballot & 1 == 1).count();
        (0..=self.highest_ballot()).find(|&ballot| voters(ballot) >= QUORUM).map(|ballot| ballot % 2 == 0)
    }

    fn highest_ballot(&self) -> u8 {
        self.stances.iter().map(|it| it.joined).max().unwrap_or(0)
    }

    /// Whether four have joined `ballot`, and the highest vote among them is none or has its parity.
    fn is_open(&self, ballot: u8) -> bool {
        let joined = self.stances.iter().filter(|it| it.joined >= ballot);
        let highest = joined.map(|it| it.highest_vote_below(ballot));
        let mut allowed = highest.clone().filter(|it| it.is_none_or(|it| it % 2 == u32::from(ballot % 2)));
        ballot == 0 || allowed.any(|top| highest.clone().filter(|&it| it <= top).count() >= QUORUM)
    }

    /// Votes where it may. `due` is the ballot that the slot's age calls for. Returns whether `own` has changed.
    pub fn step(&mut self, holds: bool, due: u8) -> bool {
        let before = self.own;
        let is_open = |&ballot: &u8| (holds || ballot % 2 == 1) && self.is_open(ballot);
        if let Some(ballot) = (self.own.joined..=self.highest_ballot()).rev().find(is_open) {
            self.own = Stance { joined: ballot, votes: self.own.votes | 1 << ballot };
        }
        // Joining ballot 1 is a refusal, and only for one that has not voted to keep.
        let wanted = due.max(Some(self.highest_ballot()).filter(|&it| it > 1).unwrap_or(0));
        if wanted > 1 || self.own.votes == 0 {
            self.own.joined = self.own.joined.max(wanted);
        }
        self.own != before
    }
}
