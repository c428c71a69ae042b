//! A DAG in which every vertex is an anchor, built only far enough to be measured.
//!
//! With `TIDEWATER_LEADERLESS=1` a new venue starts under a leader, which stops after 30 blocks. From then on each
//! primary proposes its own workers' batches in every round, and a round runs once its seven slots are decided.
//! Votes are synced before they are sent or counted. Nothing recovers: a node that restarts, or loses a link,
//! never runs another round. Heavy cancels are not paced, and `verify` does not know these anchors.

mod rounds;
mod slot;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_store::Position;
use tidewater_types::batch::{LaneId, Tip};
use tidewater_types::dag::{Anchor, Link, Start};
use tidewater_types::peer::Receipt;
use tidewater_types::timers::Timers;
use tidewater_types::vertex::Vertex;
use tidewater_types::{Micros, REPLICAS, ReplicaId, codec};

use self::rounds::Rounds;
use self::slot::{LAST_BALLOT, Proposal, Slot, Stance};
use crate::view::View;

const LED_BLOCKS: u64 = 30;
/// The first round comes this long after the leader's last anchor.
const PAUSE_US: Micros = 60_000;
const OVERDUE_US: Micros = 12_000;
/// After this many skips in a row, a silent author's slots are refused two round trips ahead.
const MOST_SKIPS: u32 = 3;
/// Rounds that are kept after they have run, for replicas that lack one of their vertices.
const KEPT_ROUNDS: u64 = 200;

/// Whether the leader writes nothing after this anchor.
pub fn is_last(anchor: &Anchor) -> bool {
    tidewater_types::is_leaderless()
        && anchor.start == Start::Warm
        && anchor.height.number() >= LED_BLOCKS
        && anchor.cut.0.iter().all(|worker| worker.incarnation.0 != 0)
}

type Stances = Vec<(u64, ReplicaId, Stance)>;

/// What goes beside a vertex.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Note {
    /// The vertex fills its author's slots from the first of these rounds up to the second.
    rounds: (u64, u64),
    tips: Vec<(LaneId, Tip)>,
    stances: Stances,
    relayed: Vec<(u64, Arc<Proposal>)>,
}

pub struct Leaderless {
    timers: Timers,
    slots: BTreeMap<u64, [Slot; REPLICAS]>,
    rounds: Rounds,
    /// The next round to run, and the next to propose in.
    running: u64,
    proposing: u64,
    skips: [u32; REPLICAS],
    tips: BTreeMap<LaneId, Tip>,
    unsynced: VecDeque<(Position, Stances)>,
    unsent: Note,
}

impl Leaderless {
    pub fn new(last: &Anchor, timers: Timers) -> Self {
        let first = (1_000 * last.time + PAUSE_US) / timers.pace_us;
        Self {
            timers,
            slots: BTreeMap::new(),
            rounds: Rounds::new(1_000 * last.time, last, timers),
            running: first,
            proposing: first,
            skips: [0; REPLICAS],
            tips: BTreeMap::new(),
            unsynced: VecDeque::new(),
            unsent: Note::default(),
        }
    }

    fn slot(&mut self, round: u64, author: ReplicaId) -> &mut Slot {
        &mut self.slots.entry(round).or_default()[author.index()]
    }

    pub fn note_arrivals(&mut self, me: ReplicaId, receipts: &[Receipt]) {
        for receipt in receipts.iter().filter(|it| it.lane.replica == me) {
            let tip = self.tips.entry(receipt.lane).or_default();
            *tip = if receipt.tip.seq > tip.seq { receipt.tip } else { *tip };
        }
    }

    pub fn receive(&mut self, vertex: Arc<Vertex>, link: Link, note: &[u8]) {
        let Ok(Note { rounds, tips, stances, relayed }) = borsh::from_slice(note) else { return };
        let (from, proposal) = (vertex.author, Arc::new(Proposal { vertex, link, tips }));
        for (round, proposal) in (rounds.0..rounds.1).map(|round| (round, proposal.clone())).chain(relayed) {
            self.slot(round, proposal.vertex.author).proposal.get_or_insert(proposal.clone());
        }
        for (round, author, stance) in stances {
            let slot = self.slot(round, author);
            slot.stances[from.index()] = stance;
            let is_lacking = stance.joined > 0 && stance.votes == 0;
            if let Some(proposal) = slot.proposal.clone().filter(|_| is_lacking && !slot.is_relayed) {
                slot.is_relayed = true;
                self.unsent.relayed.push((round, proposal));
            }
        }
    }

    /// How long after `clock_us`, by the stamp clock, the next round begins.
    pub fn until_beat_us(&self, clock_us: Micros) -> Micros {
        (self.proposing * self.timers.pace_us).saturating_sub(clock_us)
    }

    pub fn has_votes(&self) -> bool {
        !self.unsent.stances.is_empty()
    }

    /// The note for this replica's next vertex, which fills all of its slots that have come due.
    pub fn write(&mut self, clock_us: Micros, vertex: Arc<Vertex>, link: Link) -> Bytes {
        let mut note = std::mem::take(&mut self.unsent);
        note.rounds = (self.proposing, self.proposing.max(clock_us / self.timers.pace_us + 1));
        note.tips = self.tips.iter().map(|(&lane, &tip)| (lane, tip)).collect();
        let (author, proposal) =
            (vertex.author, Arc::new(Proposal { vertex, link, tips: note.tips.clone() }));
        for round in note.rounds.0..note.rounds.1 {
            self.slot(round, author).proposal = Some(proposal.clone());
        }
        self.proposing = note.rounds.1;
        codec::encode(&note).into()
    }

    pub fn vote(&mut self, now_us: Micros, clock_us: Micros, view: &mut View) {
        let Timers { pace_us, round_trip_us, .. } = self.timers;
        let ahead = (clock_us + 2 * round_trip_us) / pace_us;
        let (mut stances, mut held) = (Stances::new(), Vec::new());
        for author in ReplicaId::all() {
            let late_us = view.layout.round_trip_us(view.me, author) / 2 + OVERDUE_US;
            let is_dead = author != view.me
                && self.skips[author.index()] >= MOST_SKIPS
                && now_us > view.peers.received_us(author) + OVERDUE_US;
            for round in self.running..=if is_dead { ahead } else { clock_us / pace_us + 1 } {
                let slot = self.slot(round, author);
                if slot.decision().is_some_and(|is_kept| !is_kept || slot.proposal.is_some()) {
                    continue;
                }
                let holds = slot.proposal.as_ref().is_some_and(|it| {
                    it.tips.iter().all(|&(lane, tip)| view.holdings.tip(lane).seq >= tip.seq)
                });
                // What reached a replica while it was stalled is not late.
                let due_us = (round * pace_us).max((clock_us + view.stalls.woke_us()).saturating_sub(now_us));
                let overdue_us = clock_us.checked_sub(due_us + late_us);
                let due =
                    overdue_us.map_or(u64::from(is_dead), |us| 1 + us / (2 * round_trip_us + OVERDUE_US));
                let had_voted = slot.own.votes != 0;
                if slot.step(holds, due.min(LAST_BALLOT.into()) as u8) {
                    stances.push((round, author, slot.own));
                    held.extend(slot.proposal.clone().filter(|_| holds && !had_voted));
                }
            }
        }
        if !stances.is_empty() {
            let position = view.chain.write_slots(codec::encode(&(&stances, held)));
            self.unsynced.push_back((position, stances));
        }
        while let Some((_, stances)) = self.unsynced.pop_front_if(|(it, _)| *it <= view.chain.durable()) {
            for &(round, author, stance) in &stances {
                self.slot(round, author).stances[view.me.index()] = stance;
            }
            self.unsent.stances.extend(stances);
        }
    }

    pub fn has_unsynced_votes(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Commits every round whose slots are all decided.
    pub fn run(&mut self, view: &mut View) {
        let is_ready = |slot: &Slot| slot.decision().is_some_and(|kept| !kept || slot.proposal.is_some());
        while let Some(slots) = self.slots.get(&self.running).filter(|slots| slots.iter().all(is_ready)) {
            let at_us = self.running * self.timers.pace_us;
            for (slot, skips) in slots.iter().zip(&mut self.skips) {
                let kept = slot.proposal.clone().filter(|_| slot.decision() == Some(true));
                *skips = if kept.is_some() { 0 } else { skips.saturating_add(1) };
                kept.into_iter().for_each(|proposal| self.rounds.keep(at_us, proposal));
            }
            if let Some(anchor) = self.rounds.close(at_us, view.chain.tip()) {
                let index = anchor.id.index;
                assert!(matches!(view.chain.offer(anchor), Ok(true)), "a round follows the one before");
                view.chain.commit(index);
            }
            self.running += 1;
        }
        while self.slots.first_key_value().is_some_and(|(&round, _)| round + KEPT_ROUNDS < self.running) {
            self.slots.pop_first();
        }
    }
}
