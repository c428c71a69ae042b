//! Fetching the batches that this worker lacks, from any replica that has them.
//!
//! A link loses nothing while it is up. So a batch whose author is still heard is *queued*, however late it is, and a fetch
//! only brings a second copy. That hides a lost packet or one slow link. But where all links are slow it would slow them
//! more, so second copies are held to a share of the first. Any other batch is fetched without limit.

use std::collections::BTreeMap;

use tidewater_policy::failover::CopyBudget;
use tidewater_policy::reorder::weight;
use tidewater_types::batch::{Batch, LaneId};
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{LaneProgress, ToWorker};
use tidewater_types::send_queue::longest_gap_us;
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId};

use crate::batch_store::BatchStore;

/// A proposed batch is usually on its way from its author. Ask for it only after this long.
const GRACE_US: Micros = 8_000;
/// The same for one that others hold and no anchor proposes yet. It cannot be certified until it is fetched.
const UNPROPOSED_GRACE_US: Micros = 100_000;
/// An author that has sent nothing for this long is not sending that one either.
const SILENT_US: Micros = 20_000;
/// On top of the round trip.
const TIMEOUT_US: Micros = 60_000;
/// The turns that a request and its answer wait for, at both ends.
const LATE_TURNS: Micros = 4;
/// For each kind of lane, so many bytes from authors earn one of second copies, and so many of those can be saved up.
const BYTES_PER_COPIED_BYTE: i64 = 8;
const SAVED_BYTES: u32 = 128 << 10;

/// A lane that lacks batches up to `through`.
struct Need {
    through: u64,
    ask_us: Micros,
    /// The sources that have been asked, each with whether it had given a receipt by then. One that has given it
    /// since is worth asking again before any that has given none.
    tried: Vec<(ReplicaId, bool)>,
}

pub struct Repair {
    /// The other replicas, nearest first, with the round trip to each.
    nearest: Vec<(ReplicaId, Micros)>,
    /// Added to every wait.
    slack_us: Micros,
    linked: [bool; REPLICAS],
    /// When a batch last came from each author.
    heard_us: [Micros; REPLICAS],
    /// The batches of each lane after this one come by the present link to its author.
    streamed_after: BTreeMap<LaneId, u64>,
    /// By kind of lane.
    second_copies: [CopyBudget; 3],
    needs: BTreeMap<LaneId, Need>,
    /// The requests that have had no answer, and whether each is for second copies. None is made twice.
    unanswered: BTreeMap<(LaneId, ReplicaId), bool>,
    /// When another source is asked for each lane, unless an answer comes first.
    asked: BTreeMap<LaneId, Micros>,
}

impl Repair {
    pub fn new(me: ReplicaId, layout: &Layout) -> Self {
        let nearest =
            layout.nearest(me)[1..].iter().map(|&other| (other, layout.round_trip_us(me, other))).collect();
        Self {
            nearest,
            slack_us: 0,
            linked: Default::default(),
            heard_us: Default::default(),
            streamed_after: BTreeMap::new(),
            second_copies: [CopyBudget::one_in(BYTES_PER_COPIED_BYTE, SAVED_BYTES, SAVED_BYTES); 3],
            needs: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            asked: BTreeMap::new(),
        }
    }

    pub fn set_link(&mut self, replica: ReplicaId, up: bool) {
        self.linked[replica.index()] = up;
        self.streamed_after.retain(|lane, _| lane.replica != replica);
        self.unanswered.retain(|&(_, source), _| source != replica);
    }

    /// It has come from its author, and has been offered to the store.
    pub fn note_batch(&mut self, now_us: Micros, batch: &Batch, batch_store: &BatchStore) {
        let (lane, seq) = (batch.lane, batch.tip.seq);
        self.heard_us[lane.replica.index()] = now_us;
        self.second_copies[lane.kind as usize].earn(weight(batch) as u32);
        let streamed_after = self.streamed_after.entry(lane).or_insert(seq - 1);
        if !batch_store.has(lane, seq) {
            *streamed_after = seq.max(*streamed_after);
        }
    }

    fn is_queued(&self, now_us: Micros, lane: LaneId, seq: u64) -> bool {
        let author = self.nearest.iter().find(|(other, _)| *other == lane.replica);
        let gap_us = author.map_or(0, |&(_, round_trip_us)| longest_gap_us(round_trip_us));
        self.streamed_after.get(&lane).is_some_and(|&after| seq > after)
            && now_us <= self.heard_us[lane.replica.index()] + gap_us + self.slack_us
    }

    /// What a late worker lacks is most likely unread in its own sockets, and its peers are as slow to answer.
    /// `slow_us` is how much longer round trips have proved than the layout says.
    pub fn set_lateness(&mut self, late_us: Micros, slow_us: Micros) {
        self.slack_us = LATE_TURNS * late_us + slow_us;
    }

    pub fn is_linked_to_all(&self) -> bool {
        self.nearest.iter().all(|(other, _)| self.linked[other.index()])
    }

    pub fn note_answer(&mut self, now_us: Micros, source: ReplicaId, lane: LaneId, batches: &[Batch]) {
        if self.unanswered.remove(&(lane, source)) == Some(true) {
            self.second_copies[lane.kind as usize].spend(batches.iter().map(weight).sum::<usize>() as u32);
        }
        self.asked.remove(&lane);
        match self.needs.get_mut(&lane) {
            Some(need) if batches.is_empty() => need.ask_us = now_us + GRACE_US / 2,
            // That source is asked for the rest too.
            Some(need) => _ = need.tried.pop(),
            None => {}
        }
    }

    pub fn ask(
        &mut self,
        now_us: Micros,
        lanes: &[LaneProgress],
        batch_store: &BatchStore,
        out: &mut Outbox,
    ) {
        self.asked.retain(|_, until_us| *until_us > now_us);
        self.needs.retain(|&lane, need| {
            batch_store.tip(lane) < need.through && lanes.iter().any(|listed| listed.lane == lane)
        });
        self.streamed_after.retain(|&lane, _| lanes.iter().any(|listed| listed.lane == lane));
        for listed in lanes.iter().filter(|_| batch_store.has_room()) {
            let (lane, from) = (listed.lane, batch_store.tip(listed.lane) + 1);
            let gap_end = batch_store.gap_end(lane);
            let held = self.nearest.iter().filter(|(other, _)| self.linked[other.index()]);
            let held = held.map(|(other, _)| listed.held[other.index()]).max().unwrap_or(0);
            let is_proposed = listed.proposed >= from;
            let to = gap_end.unwrap_or(if is_proposed { listed.proposed } else { held });
            if to < from {
                continue;
            }
            // Small batches overtake large ones, so a gap shows a loss only where the link has not carried the lane.
            let is_queued = self.is_queued(now_us, lane, from);
            let coming = is_queued || gap_end.is_none() && self.linked[lane.replica.index()];
            let is_silent = now_us > self.heard_us[lane.replica.index()] + SILENT_US + self.slack_us;
            let grace_us = if is_proposed || is_silent { GRACE_US } else { UNPROPOSED_GRACE_US };
            let ask_us = now_us + if coming { grace_us + self.slack_us } else { 0 };
            let need = self.needs.entry(lane).or_insert(Need { through: to, ask_us, tried: Vec::new() });
            if need.tried.is_empty() {
                need.ask_us = need.ask_us.min(ask_us);
            }
            let may_ask = !is_queued || self.second_copies[lane.kind as usize].is_open();
            if now_us < need.ask_us || self.asked.contains_key(&lane) || !may_ask {
                continue;
            }
            // One that owes an answer, or whose link holds the first copy, could only send the same again behind that.
            let is_of_use = |other: ReplicaId| {
                self.linked[other.index()]
                    && !self.unanswered.contains_key(&(lane, other))
                    && !(is_queued && other == lane.replica)
            };
            let mut sources: Vec<_> = self.nearest.iter().filter(|(other, _)| is_of_use(*other)).collect();
            // The author has failed to deliver once already.
            sources.sort_by_key(|(other, _)| (listed.held[other.index()] < from, *other == lane.replica));
            let attempt = |source: ReplicaId| (source, listed.held[source.index()] >= from);
            if sources.iter().all(|(source, _)| need.tried.contains(&attempt(*source))) {
                need.tried.clear();
            }
            if let Some(&&(source, round_trip_us)) =
                sources.iter().find(|(it, _)| !need.tried.contains(&attempt(*it)))
            {
                need.tried.push(attempt(source));
                self.unanswered.insert((lane, source), is_queued);
                out.send(NodeId::Worker(source, lane.shard), ToWorker::Fetch { lane, from, to });
                self.asked.insert(lane, now_us + round_trip_us + TIMEOUT_US + self.slack_us);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_store::FakeDisk;
    use tidewater_types::batch::LaneKind;
    use tidewater_types::machine::Command;
    use tidewater_types::{Incarnation, Shard};

    use super::*;

    /// Replica 0 lacks the first batch of a lane of replica 6.
    fn lacking() -> (Repair, BatchStore, LaneProgress) {
        let layout =
            Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 2_000 };
        let (mut repair, store) =
            (Repair::new(ReplicaId(0), &layout), BatchStore::open(FakeDisk::default().handle()).unwrap());
        ReplicaId::all().for_each(|replica| repair.set_link(replica, true));
        let lane = LaneId {
            shard: Shard(0),
            replica: ReplicaId(6),
            kind: LaneKind::Cancels,
            incarnation: Incarnation(1),
        };
        let listed = LaneProgress {
            lane,
            floor: Default::default(),
            committed: Some(0),
            has_ended: false,
            proposed: 1,
            held: [0; REPLICAS],
        };
        (repair, store, listed)
    }

    #[test]
    fn a_batch_that_only_others_hold_is_waited_for_only_while_its_author_is_heard() {
        for (heard_until_ms, expected_ms) in [(0, 29), (200, 100)] {
            let ((mut repair, store, mut listed), mut out) = (lacking(), Outbox::default());
            (listed.proposed, listed.held[4]) = (0, 1);
            let asked_ms = (0..200).find(|&ms| {
                repair.heard_us[6] = 1_000 * ms.min(heard_until_ms);
                repair.ask(1_000 * ms, &[listed], &store, &mut out);
                !out.0.is_empty()
            });
            assert_eq!(asked_ms, Some(expected_ms));
        }
    }

    #[test]
    fn a_source_that_has_given_a_receipt_is_asked_next_however_many_have_failed() {
        let (mut repair, store, mut listed) = lacking();
        let mut out = Outbox::default();
        for turn in 0..4 {
            listed.held[4] = u64::from(turn == 3);
            repair.ask(turn * 2 * TIMEOUT_US, &[listed], &store, &mut out);
        }
        let asked = out.0.iter().map(|it| if let Command::Send(to, _) = it { to.replica() } else { None });
        assert_eq!(Vec::from_iter(asked), [1, 2, 4].map(|it| Some(ReplicaId(it))));
    }
}
