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
/// On top of the round trip.
const TIMEOUT_US: Micros = 60_000;
/// The turns that a request and its answer wait for, at both ends.
const LATE_TURNS: Micros = 4;

/// A lane that lacks batches up to `through`.
struct Need {
    through: u64,
    ask_us: Micros,
    /// Sources that have failed, and so which to try next.
    failures: usize,
}

pub struct Repair {
    /// The other replicas, nearest first, with the round trip to each.
    nearest: Vec<(ReplicaId, Micros)>,
    /// Added to every wait.
    slack_us: Micros,
    linked: [bool; REPLICAS],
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
            needs: BTreeMap::new(),
            asked: BTreeMap::new(),
        }
    }

    pub fn set_link(&mut self, replica: ReplicaId, up: bool) {
        self.linked[replica.index()] = up;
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
        if let Some(need) = self.needs.get_mut(&lane).filter(|_| empty) {
            (need.failures, need.ask_us) = (need.failures + 1, now_us + GRACE_US / 2);
        }
    }

    pub fn ask(
        &mut self,
        now_us: Micros,
        lanes: &[LaneProgress],
        batch_store: &BatchStore,
        out: &mut Outbox,
    ) {
        for (lane, _) in self.asked.extract_if(.., |_, until_us| *until_us <= now_us) {
            self.needs.entry(lane).and_modify(|need| need.failures += 1);
        }
        self.needs.retain(|&lane, need| {
            batch_store.tip(lane) < need.through && lanes.iter().any(|listed| listed.lane == lane)
        });
        for listed in lanes {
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
            let grace_us = if is_proposed { GRACE_US } else { UNPROPOSED_GRACE_US };
            let ask_us = now_us + if coming { grace_us + self.slack_us } else { 0 };
            let need = self.needs.entry(lane).or_insert(Need { through: to, ask_us, failures: 0 });
            if need.failures == 0 {
                need.ask_us = need.ask_us.min(ask_us);
            }
            if now_us < need.ask_us || self.asked.contains_key(&lane) {
                continue;
            }
            let mut sources: Vec<_> =
                self.nearest.iter().filter(|(other, _)| self.linked[other.index()]).collect();
            // The author has failed to deliver once already.
            sources.sort_by_key(|(other, _)| (listed.held[other.index()] < from, *other == lane.replica));
            if let Some(&&(source, round_trip_us)) = sources.get(need.failures % sources.len().max(1)) {
                out.send(NodeId::Worker(source, lane.shard), ToWorker::Fetch { lane, from, to });
                self.asked.insert(lane, now_us + round_trip_us + TIMEOUT_US + self.slack_us);
            }
        }
    }
}
