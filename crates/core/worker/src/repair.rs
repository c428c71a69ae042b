//! Fetching the batches that this worker lacks, from any replica that has them.

use std::collections::BTreeMap;

use tidewater_types::batch::LaneId;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{LaneProgress, ToWorker};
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
    needs: BTreeMap<LaneId, Need>,
    /// When each lane's request in flight is given up.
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
            needs: BTreeMap::new(),
            asked: BTreeMap::new(),
        }
    }

    pub fn set_link(&mut self, replica: ReplicaId, up: bool) {
        self.linked[replica.index()] = up;
    }

    pub fn note_batch(&mut self, now_us: Micros, author: ReplicaId) {
        self.heard_us[author.index()] = now_us;
    }

    /// What a late worker lacks is most likely unread in its own sockets, and its peers are as slow to answer.
    /// `slow_us` is how much longer round trips have proved than the layout says.
    pub fn set_lateness(&mut self, late_us: Micros, slow_us: Micros) {
        self.slack_us = LATE_TURNS * late_us + slow_us;
    }

    pub fn is_linked_to_all(&self) -> bool {
        self.nearest.iter().all(|(other, _)| self.linked[other.index()])
    }

    pub fn note_answer(&mut self, now_us: Micros, lane: LaneId, empty: bool) {
        self.asked.remove(&lane);
        match self.needs.get_mut(&lane) {
            Some(need) if empty => need.ask_us = now_us + GRACE_US / 2,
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
            // A batch behind a gap, or from an author out of reach, is not on its way.
            let coming = gap_end.is_none() && self.linked[lane.replica.index()];
            let is_silent = now_us > self.heard_us[lane.replica.index()] + SILENT_US + self.slack_us;
            let grace_us = if is_proposed || is_silent { GRACE_US } else { UNPROPOSED_GRACE_US };
            let ask_us = now_us + if coming { grace_us + self.slack_us } else { 0 };
            let need = self.needs.entry(lane).or_insert(Need { through: to, ask_us, tried: Vec::new() });
            if need.tried.is_empty() {
                need.ask_us = need.ask_us.min(ask_us);
            }
            if now_us < need.ask_us || self.asked.contains_key(&lane) {
                continue;
            }
            let mut sources: Vec<_> =
                self.nearest.iter().filter(|(other, _)| self.linked[other.index()]).collect();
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
                repair.note_batch(1_000 * ms.min(heard_until_ms), ReplicaId(6));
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
