//! All that one replica knows. The election and the leader read it; the primary changes it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_policy::planted::Bug;
use tidewater_policy::timers::Timers;
use tidewater_types::dag::{Anchor, Cut, Standing, Start};
use tidewater_types::venue::Layout;
use tidewater_types::vertex::Pressure;
use tidewater_types::{Incarnation, Micros, ReplicaId};

use crate::chain::Chain;
use crate::commits::{Commits, SLACK_US, round_trip_us};
use crate::forcing::Forcing;
use crate::heavy_lanes::HeavyBacklog;
use crate::history::History;
use crate::holdings::Holdings;
use crate::load::Load;
use crate::losses::Losses;
use crate::outage::Outage;
use crate::pace::Narrowness;
use crate::peers::Peers;
use crate::stalls::Stalls;
use crate::stuck::StuckWorkers;
use crate::trail::Trail;
use crate::upgrading::OwnRules;
use tidewater_dag::quorum::{Ballot, Roll, commits};

pub struct View {
    pub me: ReplicaId,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub layout: Layout,
    /// Every batch is certified before this replica proposes it.
    pub is_strict: bool,
    /// See [`crate::pruning`].
    pub is_left_behind: bool,
    pub most_anchors: u64,
    /// See [`crate::preference`].
    pub leader_region: Option<u8>,
    /// A quorum's syncs take longer than its links.
    waits_for_disks: bool,
    /// The round trip that links and disks account for, if they have proved slower than the cluster file says. Unlike the timers,
    /// it owes nothing to commits, and so is put right without one.
    pub slow_round_trip_us: Option<Micros>,
    pub timers: Timers,
    /// What its host and the links afford just now. It may be less than the timers' pace, or more.
    pub pace_us: Micros,
    pub(crate) narrowness: Narrowness,
    /// A longer gap between blocks is an outage, if it is also over a second. Only slow links and disks at four replicas excuse one.
    pub outage_us: Micros,
    /// The operator has said that no shorter one is.
    pub least_outage_us: Micros,
    pub outage: Outage,
    pub stuck: StuckWorkers,
    /// What a quorum's syncs take, while that is too little to set the timers.
    pub unheeded_syncs_us: Micros,
    pub losses: Losses,
    pub commits: Commits,
    pub stalls: Stalls,
    /// While the link to the leader is closed: until when this replica still votes for the anchors that it has.
    pub last_votes_until_us: Option<Micros>,
    /// How long this replica's disks take to sync: the primary's, or the quickest worker's if that is longer.
    pub sync_us: Micros,
    pub chain: Chain,
    pub(crate) history: History,
    /// In a forced start: the first anchor of the chain with batches that nobody in reach is known to hold.
    pub unheld: Option<u64>,
    /// In a forced start or a restore: a snapshot in reach may be of an anchor that the chain lacks.
    pub may_trail_a_snapshot: bool,
    pub(crate) forcing: Forcing,
    pub peers: Peers,
    pub trail: Trail,
    pub holdings: Holdings,
    pub rules: OwnRules,
    pub(crate) load: Load,
    pub(crate) heavy_backlog: HeavyBacklog,
}

impl View {
    pub fn new(
        me: ReplicaId,
        incarnation: Incarnation,
        standing: Standing,
        layout: Layout,
        chain: Chain,
    ) -> Self {
        let timers = Timers::of(&layout);
        Self {
            me,
            incarnation,
            standing,
            is_strict: false,
            is_left_behind: false,
            most_anchors: crate::pruning::MOST_ANCHORS,
            leader_region: None,
            waits_for_disks: false,
            slow_round_trip_us: None,
            timers,
            pace_us: timers.pace_us,
            narrowness: Narrowness::default(),
            outage_us: timers.stall_us(),
            least_outage_us: 0,
            outage: Outage::default(),
            stuck: StuckWorkers::default(),
            unheeded_syncs_us: 0,
            losses: Losses::default(),
            commits: Commits::new(0, &chain),
            stalls: Stalls::default(),
            last_votes_until_us: None,
            sync_us: 0,
            trail: Trail::default(),
            peers: Peers::new(me, incarnation, timers),
            holdings: Holdings::new(layout.shards),
            rules: OwnRules::default(),
            load: Load::new(layout.shards),
            heavy_backlog: HeavyBacklog::default(),
            history: History::default(),
            forcing: Forcing::default(),
            unheld: None,
            may_trail_a_snapshot: false,
            layout,
            chain,
        }
    }

    /// This replica's own ballot, as far as it is on the disk.
    pub fn ballot(&self) -> Ballot {
        let unsynced = (self.chain.term(), self.chain.accepted().id);
        let (term, vote) = if Bug::VoteBeforeSync.is_planted() { unsynced } else { self.chain.synced() };
        Ballot { incarnation: self.incarnation, standing: self.standing, term, vote }
    }

    /// Whether the leader's link has closed, and this replica has cast all the votes that it will.
    ///
    /// Successors are chosen by the votes that come with suspicions, so none may follow. But the leader's last anchors wait for a
    /// worker's sync. If those were left out, luck would give one replica the highest vote, however far away it is.
    pub fn has_lost_its_leader(&self, now_us: Micros) -> bool {
        let (chain, leader) = (&self.chain, self.chain.term().leader);
        let may_vote = self.last_votes_until_us.is_some_and(|until_us| now_us < until_us);
        leader != self.me
            && !self.peers.is_linked(leader)
            && !(may_vote && chain.accepted().id != chain.tip().id)
    }

    /// Whose promises count, going by this replica's newest vote.
    pub fn roll(&self) -> Roll<'_> {
        self.chain.roll(self.chain.accepted())
    }

    /// This replica's receipts for the lanes of the newest anchor. Until it has caught up, its workers may lack what comes
    /// before the batches in custody, and a forced start must know that.
    pub fn receipts(&self) -> Cut {
        let mut receipts = self.holdings.receipts(&self.chain.tip().cut);
        if self.standing == Standing::Active {
            self.chain.custody().add_receipts(&mut receipts);
        }
        receipts
    }

    /// How many replicas in reach are caught up and not struck, with this one.
    pub fn caught_up(&self, now_us: Micros) -> usize {
        let others =
            self.peers.active(now_us).filter(|it| !self.chain.tip().struck.contains(it.author.index()));
        others.count() + usize::from(self.standing == Standing::Active)
    }

    /// The open block's anchors, newest first, back to the last seal.
    pub fn open_block(&self) -> impl Iterator<Item = &Arc<Anchor>> {
        let tip = self.chain.tip();
        let anchors = (0..=tip.id.index).rev().map_while(|index| self.chain.get(index));
        anchors.take_while(|anchor| anchor.height == tip.height)
    }

    /// Whether a cold start has begun, and the venue has sealed no block since it ended.
    pub fn is_starting_cold(&self) -> bool {
        self.open_block().any(|it| it.start != Start::Warm)
    }

    /// No anchor after this may be run or passed on.
    pub fn last_held(&self) -> u64 {
        self.unheld.map_or(u64::MAX, |index| index - 1)
    }

    pub fn may_lead(&self) -> bool {
        self.history.may_lead(&self.chain) && self.unheld.is_none() && !self.may_trail_a_snapshot
    }

    pub fn quorum_pressure(&self, now_us: Micros) -> Pressure {
        let others = self.peers.active(now_us).map(|it| it.gossip.pressure);
        crate::load::of_quorum(others.chain([self.load.pressure(now_us)]))
    }

    /// Makes the timers for a venue as slow as this one has proved to be.
    pub fn measure(&mut self, now_us: Micros) {
        let votes_us = self.peers.quorum_vote_us(now_us, self.sync_us);
        let links_us = self.peers.quorum_round_trip_us(now_us);
        let syncs_us = votes_us.zip(links_us).map_or(0, |(votes_us, links_us)| votes_us - links_us);
        // Between continents, the nearest links can slow down a lot and still be quicker than the longest.
        let slow_us =
            self.peers.quorum_delay_us(now_us, &self.layout).filter(|&us| us > SLACK_US).unwrap_or(0);
        self.slow_round_trip_us = Some(round_trip_us(&self.layout, votes_us))
            .filter(|&us| slow_us > 0 || us > self.layout.longest_round_trip_us());
        let shared_us = round_trip_us(&self.layout, self.peers.shared_vote_us(now_us, self.sync_us));
        self.outage_us = Timers::new(self.layout.pace_us, shared_us).stall_us().max(self.least_outage_us);
        self.waits_for_disks = syncs_us
            > self.layout.longest_round_trip_us().max(links_us.unwrap_or(0)) + self.timers.heartbeat_us;
        self.timers = self
            .commits
            .timers(&self.layout, votes_us, syncs_us)
            .with_slow_links(slow_us.max(self.narrowness.lumps_us));
        self.unheeded_syncs_us = if self.waits_for_disks { 0 } else { syncs_us };
        if self.waits_for_disks {
            self.timers = self.timers.with_syncs(syncs_us);
        }
        self.peers.timers = self.timers;
    }

    /// Whether batches are proposed before they are certified. That saves a round trip. But votes go in order, so
    /// each then waits for a worker's sync before its own, and where disks are what is slow, seals would too. On narrow links
    /// every vote would wait for the slowest batch.
    pub fn overlaps(&self) -> bool {
        !self.is_strict && !self.waits_for_disks && self.narrowness.pace_us == 0
    }

    /// Whether the leader writes an anchor only to seal a block. A sync waits for the one under way, so other anchors
    /// would hold up each seal, and the promises of a takeover, by as much again.
    pub fn spares_the_disks(&self) -> bool {
        self.waits_for_disks
    }

    /// Whether votes wait to be synced with that for a seal, whose batches the workers are still syncing. As disks slow
    /// down, that vote would otherwise wait for two syncs of a worker's and two of the primary's.
    pub fn awaits_a_seal(&self) -> bool {
        let (chain, (term, vote)) = (&self.chain, self.chain.synced());
        let height = chain.accepted().height;
        self.waits_for_disks
            && term == chain.term()
            && chain.tip().height > height
            && chain.get(vote.index).is_some_and(|voted| voted.height == height)
    }

    /// The commit rule: the newest anchor of the leader's chain that the vertices show to be committed.
    pub fn newest_committed(&self) -> u64 {
        let (term, matched) = (self.chain.term(), self.chain.matched());
        let ballots = self.peers.ballots(self.ballot());
        // What was committed in this term or before it is in this leader's chain.
        let claimed = self.peers.all().filter(|it| it.term <= term).map(|it| it.gossip.committed).max();
        let known = claimed.unwrap_or(0).min(matched).max(self.chain.committed().id.index);
        self.committed_by(&ballots, known + 1..=matched).map(|anchor| anchor.id.index).max().unwrap_or(known)
    }

    /// The newest anchor of an earlier term that this replica has voted for, if votes that were on their way when it
    /// promised have committed it since. Every later leader's chain then has it.
    pub fn late_commit(&self) -> Option<u64> {
        let (ballots, committed) = (self.peers.ballots(self.ballot()), self.chain.committed().id.index);
        self.committed_by(&ballots, committed + 1..=self.chain.accepted().id.index)
            .filter(|anchor| anchor.id.term < self.chain.term() && anchor.start == Start::Warm)
            .map(|anchor| anchor.id.index)
            .max()
    }

    /// Anchors among these `indexes` that `ballots` commit. Votes are cumulative, so only those that they name need
    /// testing, and the last that three who are caught up can commit.
    fn committed_by(
        &self,
        ballots: &[Option<Ballot>],
        indexes: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &Arc<Anchor>> {
        let follows_few = |index: u64| self.chain.get(index - 1).is_some_and(|parent| parent.is_few);
        let last_after_few = indexes.clone().rfind(|&index| follows_few(index));
        let last = *indexes.end();
        let voted = ballots.iter().flatten().map(move |ballot| ballot.vote.index.min(last));
        (voted.filter(move |index| indexes.contains(index)).chain(last_after_few))
            .filter_map(|index| self.chain.get(index))
            .filter(move |anchor| {
                commits(ballots, self.chain.roll(anchor), anchor.id, follows_few(anchor.id.index))
            })
    }
}
