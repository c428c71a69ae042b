//! Works out each anchor of a term from the one before, and from the vertices in its history.
//!
//! An anchor carries its cut, height, members and absent workers, and the constants that went into them, so
//! no replica's own settings enter the order. All of that is a pure function of the DAG, but for the time and
//! how far the leader held the lanes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::batch::LaneKind;
use tidewater_types::clock::ClockState;
use tidewater_types::dag::{Anchor, AnchorId, Constants, Cut, Proof, Replicas, Standing, Start, WorkerTips};
use tidewater_types::epoch::EpochTag;
use tidewater_types::seal::{Rules, Seal};
use tidewater_types::vertex::Vertex;
use tidewater_types::{Epoch, Height, Micros, QUORUM, REPLICAS, ReplicaId, UnixMillis};

use crate::cut::{Linked, certified, is_proved, moved};
use crate::quorum::{Ballot, Roll, is_few};
use crate::seal::Watermarks;
use crate::upgrade::{RulesStage, Upgrade};

/// All that is left to the leader. Its anchor shows what it chose.
pub struct Choices<'a> {
    pub time: UnixMillis,
    pub constants: Constants,
    pub successors: [ReplicaId; REPLICAS],
    /// Whom it strikes out, besides those that are struck already.
    pub strikes: Replicas,
    pub shards: Shards,
    pub stage: RulesStage,
    /// These three go into the seal, if there is one.
    pub capacity: Option<u32>,
    pub blocked_ms: u32,
    pub clock: ClockState,
    /// How far it would take each lane. That is as far as its replica holds it, and for a heavy lane no further than the
    /// executors have room for.
    pub wanted: &'a Cut,
}

/// How many shards an anchor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shards {
    /// Those with lanes in the cut.
    pub open: u8,
    /// Those of them that holders are dealt to.
    pub dealt: u8,
}

impl Shards {
    pub fn of(anchor: &Anchor) -> Self {
        Self { open: anchor.cut.shards(), dealt: anchor.dealt() }
    }
}

/// What an anchor found of the block that was open before it.
#[derive(Clone, Copy, Debug, Default)]
pub struct OpenBlock {
    /// It has all that its seal must wait for.
    pub has_watermarks: bool,
    /// It has no batches, and no take waits for its seal.
    pub is_idle: bool,
    /// The place in the cut of the worker that its seal waits for most.
    pub awaited: Option<u16>,
}

/// What one term's anchors hand on to each other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sequencer {
    start: Start,
    /// The lowest epoch in which this term may seal.
    epoch: Epoch,
    /// When the open block began, by the leader's rounds.
    sealed_us: Micros,
    /// What counted as an outage when it began. The gap that is judged may itself have made the venue seem slow.
    outage_ms: u32,
    /// The open block has batches.
    is_busy: bool,
    /// No take that has been ordered has a later stamp.
    ordered: UnixMillis,
    /// The last anchor that changed each replica's primary or workers.
    changed: [u64; REPLICAS],
    upgrade: Upgrade,
    watermarks: Watermarks,
}

impl Sequencer {
    /// For a term that was won under `start`, and whose first anchor follows `parent`.
    pub fn new(start: Start, epoch: Epoch, sealed_us: Micros, parent: &Anchor) -> Self {
        Self {
            start,
            epoch,
            sealed_us,
            outage_ms: parent.seal.outage_ms,
            is_busy: true,
            ordered: parent.time,
            changed: [0; REPLICAS],
            upgrade: Upgrade::default(),
            watermarks: Watermarks::default(),
        }
    }

    /// As a leader of the release with these rules would have made it.
    pub fn of_rules(self, rules: Rules) -> Self {
        Self { upgrade: Upgrade::to(rules), ..self }
    }

    /// Whether it has worked nothing out yet, and was made to follow `parent`.
    pub(crate) fn is_new(&self, parent: &Anchor) -> bool {
        let new = Self::new(self.start, self.epoch, self.sealed_us, parent);
        !self.upgrade.has_begun() && *self == Self { upgrade: self.upgrade, ..new }
    }

    pub fn start(&self) -> Start {
        self.start
    }

    pub fn sealed_us(&self) -> Micros {
        self.sealed_us
    }

    /// The anchor that `own` makes. `history` holds the vertices that no earlier anchor has brought, and `linked`
    /// the newest of each replica, `own` included.
    pub fn next(
        &mut self,
        parent: &Anchor,
        history: &[Arc<Vertex>],
        own: &Vertex,
        linked: &Linked,
        choices: Choices,
    ) -> (Anchor, OpenBlock) {
        history
            .iter()
            .map(|it| &**it)
            .chain([own])
            .for_each(|vertex| self.watermarks.observe(vertex, parent));
        let mut anchor = Anchor {
            id: AnchorId { term: own.term, index: parent.id.index + 1 },
            parent: parent.id.term,
            time: choices.time,
            successors: choices.successors,
            constants: choices.constants,
            proof: Proof::default(),
            ..parent.clone()
        };
        self.strike(choices.strikes, own, &mut anchor);
        self.admit_members(own, linked, &mut anchor);
        let strike = AnchorId {
            term: own.term,
            index: anchor.struck.iter().map(|it| self.changed[it]).max().unwrap_or(0),
        };
        anchor.is_few = is_few(&linked.map(|it| it.map(Ballot::of)), Roll::of(parent), anchor.struck, strike);
        let (rules, is_leaving) = self.upgrade.next(parent);
        anchor.rules = rules;
        if is_leaving {
            // That block ends as of before the stop, and the new rules then see the outage. Its takes wait for them,
            // since the cancels that were on their way are lost. Under the first rules no take could wait.
            anchor.time = parent.time;
            let complete = if parent.rules == Rules::V1 { parent.time } else { parent.seal.complete };
            self.seal(own, linked, complete, &mut anchor);
            return (anchor, OpenBlock::default());
        }
        if anchor.rules >= Rules::V4 {
            anchor.time = anchor.time.max(parent.time);
        }
        let may_order = anchor.time >= parent.time || self.follow_set_back(parent, &mut anchor);
        // The first anchor of a venue or of an epoch shows how many shards that began with.
        if self.start == Start::Warm && parent.id.index > 0 && parent.height.epoch() >= self.epoch {
            self.reshard(choices.shards, linked, &mut anchor);
            choices.stage.enter(&mut anchor);
        }
        let mut furthest = anchor.cut.clone();
        if self.start == Start::Warm && may_order {
            advance_lanes(parent, linked, choices.wanted, &mut anchor, &mut furthest);
            self.open_lanes(own, linked, &mut anchor);
        }
        for (lane, _) in moved(parent, &anchor) {
            self.is_busy = true;
            self.ordered = if lane.kind != LaneKind::Cancels { anchor.time } else { self.ordered };
        }

        let coverage = self.watermarks.cover(own.round, &anchor, &furthest, linked);
        let Constants { shortest_block_us, idle_block_us, longest_block_us, .. } = anchor.constants;
        let is_idle = !self.is_busy && self.ordered <= parent.seal.complete;
        let least_us = match (coverage.is_enough, is_idle) {
            (true, false) => shortest_block_us,
            (true, true) => idle_block_us,
            (false, _) => longest_block_us,
        };
        anchor.absent = coverage.absent;
        // A cold start makes no blocks, but for the one that begins an epoch.
        let is_due = self.start == Start::Warm && own.round >= self.sealed_us + least_us;
        if is_due || parent.height.epoch() < self.epoch {
            // A worker that is waited for again takes nothing back, unless old rules have set the clock back.
            let before = Some(parent.seal.complete).filter(|&before| before <= anchor.time);
            self.seal(own, linked, coverage.complete.max(before.unwrap_or(0)), &mut anchor);
            let Choices { capacity, blocked_ms, clock, .. } = choices;
            anchor.seal = Seal { capacity, blocked_ms, clock, ..anchor.seal };
        }
        let awaited = coverage.last.filter(|_| !coverage.is_enough);
        (anchor, OpenBlock { has_watermarks: coverage.is_enough, is_idle, awaited })
    }

    /// Stored DAGs of rules 2 and 3 may set the clock back, at a seal that begins an epoch. Under rules 3 that block is
    /// empty, and an open one that is not is sealed first. Returns whether `anchor` may order batches.
    fn follow_set_back(&mut self, parent: &Anchor, anchor: &mut Anchor) -> bool {
        let ends_empty = anchor.rules == Rules::V3 && self.start == Start::Warm;
        if ends_empty && self.is_busy {
            anchor.time = parent.time;
            anchor.constants =
                Constants { shortest_block_us: 0, idle_block_us: 0, longest_block_us: 0, ..anchor.constants };
            return true;
        }
        self.epoch = self.epoch.max(parent.height.epoch().next());
        !ends_empty
    }

    fn seal(&mut self, own: &Vertex, linked: &Linked, complete: UnixMillis, anchor: &mut Anchor) {
        let with_room = linked.iter().flatten().filter(|vertex| !vertex.disk_low).count();
        let outage_ms = (anchor.constants.outage_us / 1_000) as u32;
        let draw = own.links.iter().fold(0, |draw, link| draw ^ link.digest);
        let tag = match anchor.epoch_tag() {
            _ if anchor.rules < Rules::V4 || self.epoch == Epoch(0) => 0,
            EpochTag { epoch, tag: tag @ 1.. } if epoch == self.epoch => tag,
            _ => ((draw ^ anchor.time) as u32).max(1),
        };
        anchor.height = Height(anchor.height.0 + 1).in_epoch(self.epoch);
        anchor.seal = Seal {
            complete,
            draw,
            tag,
            trading: self.start == Start::Warm,
            outage_ms: std::mem::replace(&mut self.outage_ms, outage_ms).min(outage_ms),
            disks_full: with_room < QUORUM.min(linked.iter().flatten().count()),
            ..Seal::default()
        };
        (self.sealed_us, self.is_busy) = (own.round, false);
        self.ordered = self.ordered.min(anchor.time);
    }

    /// A leader never strikes itself, nor so many that no quorum is left, nor anyone in a cold start.
    fn strike(&mut self, strikes: Replicas, own: &Vertex, anchor: &mut Anchor) {
        let new = strikes - anchor.struck - Replicas::of(own.author.index());
        if self.start == Start::Warm && (anchor.struck | new).count() <= REPLICAS - QUORUM {
            new.iter().for_each(|replica| self.changed[replica] = anchor.id.index);
            anchor.struck = anchor.struck | new;
        }
    }

    /// Names each restarted primary's new incarnation, and ends a cold start once four are caught up. A struck
    /// incarnation keeps its place among the members, which is what keeps it from being named again.
    fn admit_members(&mut self, own: &Vertex, linked: &Linked, anchor: &mut Anchor) {
        let mut active = 0;
        for vertex in linked.iter().flatten().filter(|vertex| vertex.term == own.term) {
            let (replica, is_active) = (vertex.author.index(), vertex.standing == Standing::Active);
            if anchor.members[replica] != vertex.incarnation && (!is_active || vertex.author == own.author) {
                (anchor.members[replica], self.changed[replica]) = (vertex.incarnation, anchor.id.index);
                anchor.struck = anchor.struck - Replicas::of(replica);
            }
            active += usize::from(is_active && Roll::of(anchor).counts(replica, vertex.incarnation));
        }
        if active >= QUORUM {
            self.start = Start::Warm;
        }
        anchor.start = self.start;
    }

    /// Holders are dealt only to shards that the parent had. A shard is dropped only if the parent dealt none to it, and
    /// all its batches have their certificates.
    fn reshard(&mut self, wanted: Shards, linked: &Linked, anchor: &mut Anchor) {
        let (before, places) = (Shards::of(anchor), usize::from(wanted.open) * REPLICAS);
        let may_drop = || (places..anchor.cut.0.len()).all(|place| is_proved(linked, place, &anchor.cut));
        if wanted.open != before.open && wanted.open >= before.dealt && may_drop() {
            anchor.cut.0.resize(places, WorkerTips::default());
            self.changed = [anchor.id.index; REPLICAS];
        }
        let open = anchor.cut.shards();
        anchor.undealt = open - wanted.dealt.max(1).min(before.open).min(open);
    }

    /// Gives each restarted worker new lanes. Its old ones end where the anchor before left them.
    ///
    /// A primary stops announcing a worker once its chain has ended that worker's lanes. So one that is behind is
    /// not listened to, or a lane could open twice.
    fn open_lanes(&mut self, own: &Vertex, linked: &Linked, anchor: &mut Anchor) {
        for vertex in linked.iter().flatten() {
            let replica = vertex.author.index();
            let is_current = vertex.vote.term == own.term && vertex.vote.index >= self.changed[replica];
            if vertex.incarnation != anchor.members[replica] || !(is_current || vertex.author == own.author) {
                continue;
            }
            for (place, &incarnation) in (replica..anchor.cut.0.len()).step_by(REPLICAS).zip(&vertex.workers)
            {
                let is_new = incarnation.0 != 0 && incarnation != anchor.cut.0[place].incarnation;
                if is_new && is_proved(linked, place, &anchor.cut) {
                    anchor.cut.0[place] = WorkerTips { incarnation, tips: Default::default() };
                    self.changed[replica] = anchor.id.index;
                }
            }
        }
    }
}

/// Cancels and orders go at least as far as they are certified. `furthest` also takes the heavy batches that are
/// certified and held back.
fn advance_lanes(parent: &Anchor, linked: &Linked, wanted: &Cut, anchor: &mut Anchor, furthest: &mut Cut) {
    for (lane, _) in parent.cut.lanes() {
        let certified = certified(linked, lane, &parent.cut);
        let wanted = wanted.tip(lane).unwrap_or_default();
        let tip = match lane.kind {
            _ if wanted.seq > certified.seq && anchor.overlaps(lane.kind) => wanted,
            LaneKind::Heavy if wanted.seq < certified.seq => wanted,
            _ => certified,
        };
        anchor.cut.raise(lane, tip);
        furthest.raise(lane, if tip.seq > certified.seq { tip } else { certified });
    }
}
