//! When a block may end, going by the watermarks in the anchors' histories.
//!
//! A gateway that publishes block *g* then tells its workers so. That is its **watermark**. A worker's
//! watermark says: my gateways have forwarded all that reached them before they published block *g*, and all
//! that reached them before time *t*, and it is in my lanes up to these batches. A gateway that has sent
//! nothing for 10 ms counts as having had nothing to send until 10 ms ago.
//!
//! | rule | what it says |
//! |---|---|
//! | complete | A seal states the time up to which every present worker's input is in the cut. A take with a later stamp waits for the next, so it runs after every cancel that arrived before it |
//! | seal | Block *h* is sealed once the cut covers every present worker's watermark *h* − 2, and is complete past those watermarks. A message that arrived when *g* was the newest block is therefore in block *g* + 3 at the latest |
//! | length | A block lasts at least as long as its leader says, which is 10 ms or more. An empty one lasts 100 ms. Whatever the watermarks say, none lasts over 200 ms, or three round trips if that is more |
//! | absent | No seal waits for a replica or a worker that has been silent for 80 ms. Nor for one whose watermark trails the others' by `90 ms + 4 × pace + round trip`, or 400 ms more on full machines, until it has kept up for twice that, or 300 ms if that is less. A worker gives its gateways 20 ms less |
//! | clock | A worker whose newest time trails the others' by as much is taken to have a clock that is behind by that |
//!
//! Waiting delays only the seal, never a commit.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_policy::planted::Bug;
use tidewater_policy::watermarks::WatermarkTracker;
use tidewater_types::batch::LaneKind;
use tidewater_types::dag::{Anchor, Cut, WorkerTips};
use tidewater_types::seal::Rules;
use tidewater_types::stamp::TICK_MS;
use tidewater_types::vertex::{Vertex, Watermark};
use tidewater_types::{Height, Incarnation, Micros, REPLICAS, UnixMillis};

use crate::cut::Linked;

/// Block `h` holds all that arrived before its gateway published `h - 2`, so a message that arrived
/// after block `g` was published is in block `g + 3` at the latest.
const WATERMARK_DISTANCE: u64 = 2;
/// Watermarks remembered for a worker whose batches are not being ordered.
const MOST_PENDING: usize = 256;

/// The watermarks of one run of a worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Track {
    incarnation: Incarnation,
    /// Those whose batches the cut does not reach yet, oldest first.
    pending: VecDeque<Watermark>,
    /// The newest whose batches it does reach.
    covered: Watermark,
    /// The highest watermark that has been covered. It holds on while gateways leave the worker and come back.
    height: Height,
}

impl Track {
    fn newest(&self) -> &Watermark {
        self.pending.back().unwrap_or(&self.covered)
    }

    /// How far its time trails `front`, if that is more than a seal waits for. A worker whose heights keep up may
    /// still have such a clock: its replica hears the leader late, and takes half of that for the way back.
    fn behind_ms(&self, front: UnixMillis, anchor: &Anchor) -> UnixMillis {
        let behind_ms = front.saturating_sub(self.newest().time);
        let is_far = behind_ms > anchor.constants.lane_patience_us / 1_000;
        if is_far && anchor.rules >= Rules::V3 { behind_ms } else { 0 }
    }
}

fn reaches(worker: &WorkerTips, watermark: &Watermark, anchor: &Anchor) -> bool {
    let mut lanes = LaneKind::ALL.into_iter().zip(worker.tips).zip(watermark.seqs);
    lanes.all(|((kind, tip), seq)| tip.seq >= seq || kind == LaneKind::Heavy && anchor.constants.passes_heavy)
}

/// How far the present workers' input has been ordered.
pub(crate) struct Coverage {
    /// The end of the newest whole tick that every one of them is complete up to.
    pub complete: UnixMillis,
    /// Whether the open block holds all that it must.
    pub is_enough: bool,
    pub absent: Vec<u16>,
    /// The place of the present worker that is furthest behind. It is only for the operator.
    pub last: Option<u16>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Watermarks {
    /// By the worker's place in the cut.
    tracks: Vec<Track>,
    tracker: WatermarkTracker<u16>,
    /// For each recent watermark, the latest stamp of what it speaks of. Takes with that stamp run only once every
    /// worker is complete up to it.
    stamps: BTreeMap<Height, UnixMillis>,
}

impl Watermarks {
    /// Takes in a vertex of the history of the anchor that follows `parent`.
    pub(crate) fn observe(&mut self, vertex: &Vertex, parent: &Anchor) {
        self.tracks.resize_with(parent.cut.0.len(), Track::default);
        let places = (vertex.author.index()..parent.cut.0.len()).step_by(REPLICAS);
        for ((place, &incarnation), &watermark) in places.zip(&vertex.workers).zip(&vertex.watermarks) {
            let track = &mut self.tracks[place];
            if incarnation != parent.cut.0[place].incarnation {
                continue;
            }
            let is_first = track.incarnation != incarnation;
            if is_first {
                *track = Track { incarnation, ..Track::default() };
            }
            let first =
                track.newest().height.map_or(0, |height| height.0 + 1).max(needed_watermark(parent.height).0);
            for height in first..=watermark.height.map_or(0, |height| height.0).min(parent.height.0) {
                // A gateway that has just come to this worker gave the watermark to another, when it was new.
                let is_new = track.newest().height.is_some() || is_first;
                let stamp = self.stamps.entry(Height(height)).or_insert(watermark.stamp);
                *stamp = if is_new { watermark.stamp.max(*stamp) } else { *stamp };
            }
            track.pending.pop_back_if(|last| last.seqs == watermark.seqs);
            track.pending.truncate(MOST_PENDING - 1);
            track.pending.push_back(watermark);
        }
    }

    /// `anchor` has its cut and its time. `certified` is as far as it could have gone.
    pub(crate) fn cover(
        &mut self,
        now_us: Micros,
        anchor: &Anchor,
        certified: &Cut,
        linked: &Linked,
    ) -> Coverage {
        (anchor.cut.0.len()..self.tracks.len()).for_each(|dropped| self.tracker.set(dropped as u16, None));
        self.tracks.resize_with(anchor.cut.0.len(), Track::default);
        for (place, (track, worker)) in (0..).zip(self.tracks.iter_mut().zip(&anchor.cut.0)) {
            let (shard, replica) = (usize::from(place) / REPLICAS, usize::from(place) % REPLICAS);
            let running = track.incarnation == worker.incarnation
                && worker.incarnation.0 != 0
                && linked[replica]
                    .is_some_and(|vertex| vertex.workers.get(shard) == Some(&worker.incarnation));
            while let Some(watermark) = track.pending.pop_front_if(|first| reaches(worker, first, anchor)) {
                (track.covered, track.height) =
                    (watermark, track.height.max(watermark.height.unwrap_or_default()));
            }
            // A worker whose heavy batches the leader holds back is not late.
            let delivered =
                track.pending.iter().rev().find(|it| reaches(&certified.0[usize::from(place)], it, anchor));
            let height = delivered.and_then(|it| it.height).unwrap_or_default().max(track.height);
            // One that a gateway has just come to is late only with what it has had since.
            let joined =
                track.pending.iter().find_map(|it| it.height).filter(|_| track.covered.height.is_none());
            let height = joined.map_or(height, |joined| height.max(Height(joined.0.saturating_sub(1))));
            let has_gateways = track.newest().height.is_some() || track.covered.height.is_some();
            self.tracker.set(place, (running && has_gateways).then_some(height));
        }
        self.tracker.lowest(now_us, anchor.constants.lane_patience_us, anchor.rules);

        let tracks = (0..).zip(&self.tracks);
        let present = tracks.clone().filter(|(place, _)| self.tracker.waits_for(place)).map(|(_, it)| it);
        let front = present.clone().map(|it| it.newest().time).max().unwrap_or(0).min(anchor.time);
        let time = present.clone().map(|it| it.covered.time + it.behind_ms(front, anchor)).min();
        let time = time.unwrap_or(anchor.time).min(anchor.time);
        let complete = ((time + 1) / TICK_MS * TICK_MS).saturating_sub(1);
        let needed = needed_watermark(anchor.height);
        self.stamps = self.stamps.split_off(&needed);
        // A stamp this far ahead is of a leap that was never committed, or from before old rules set the clock back.
        let stamp = self.stamps.get(&needed).copied().filter(|&stamp| stamp <= anchor.time + 1_000);
        let has_reached = present.clone().all(|it| it.height >= needed);
        let awaited = tracks.clone().filter(|(place, _)| self.tracker.waits_for(place));
        let last =
            awaited.min_by_key(|(_, it)| (it.height.min(needed), it.covered.time)).map(|(place, _)| place);
        let absent =
            tracks.filter(|(place, it)| it.newest().height.is_some() && !self.tracker.waits_for(place));
        Coverage {
            complete,
            is_enough: has_reached && stamp.is_none_or(|stamp| stamp <= complete)
                || Bug::SealWithoutWatermarks.is_planted(),
            absent: absent.map(|(place, _)| place).collect(),
            last,
        }
    }
}

/// The watermark that the block after `height` waits for.
pub fn needed_watermark(height: Height) -> Height {
    Height((height.0 + 1).saturating_sub(WATERMARK_DISTANCE))
}
