//! What the vertices that an anchor links to say of members and lanes.
//!
//! Receipts are cumulative, so a replica's newest vertex stands for its whole chain.
//!
//! A lane is named by its replica, its shard, its kind and its worker's incarnation. Receipts count only from
//! the incarnations that the anchor names, since an earlier one's disk may be gone.
//!
//! A restarted worker gets new lanes when an anchor names its new incarnation. Its old lanes end at the
//! previous cut, once that is certified. Whatever lay beyond was never acknowledged, and gateways send those
//! copies again.

use tidewater_policy::planted::Bug;
use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::dag::{Anchor, Cut, Standing, Start};
use tidewater_types::seal::Rules;
use tidewater_types::vertex::Vertex;
use tidewater_types::{QUORUM, REPLICAS};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An anchor's own vertex and those that it links to, by replica.
pub type Linked<'a> = [Option<&'a Vertex>; REPLICAS];

/// The highest value that four of `values` reach. There is at most one for each replica.
pub fn quorum_reaches<T: Ord + Copy>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut highest = [None; REPLICAS];
    highest.iter_mut().zip(values).for_each(|(place, value)| *place = Some(value));
    highest.sort_unstable();
    highest[REPLICAS - QUORUM]
}

/// A replica's receipt for `lane`. It counts only from the run of its worker that `cut` names, since an
/// earlier run's disk may have been lost.
pub fn receipt(vertex: &Vertex, lane: LaneId, cut: &Cut) -> Option<Tip> {
    let worker = cut.0[LaneId { replica: vertex.author, ..lane }.worker_index()].incarnation;
    let counts =
        vertex.standing == Standing::Active && vertex.workers.get(usize::from(lane.shard.0)) == Some(&worker);
    vertex.receipts.tip(lane).filter(|_| counts && worker.0 != 0)
}

/// The furthest tip of `lane` that has four receipts in `linked`.
pub fn certified(linked: &Linked, lane: LaneId, cut: &Cut) -> Tip {
    let receipts = linked.iter().flatten().filter_map(|vertex| receipt(vertex, lane, cut));
    let tips = receipts.map(|tip| (tip.seq, tip.digest));
    let spare = Bug::CertifyWithThree.is_planted().then(|| tips.clone().max()).flatten();
    quorum_reaches(spare.into_iter().chain(tips))
        .map_or_else(Tip::default, |(seq, digest)| Tip { seq, digest })
}

/// Whether four replicas have given receipts for all that `cut` takes of the worker at `place`, from whichever
/// runs. A worker's lanes end only then, so that the stored history has a certificate for each of their batches.
pub(crate) fn is_proved(linked: &Linked, place: usize, cut: &Cut) -> bool {
    let mut lanes = cut.lanes().skip(place * LaneKind::ALL.len()).take(LaneKind::ALL.len());
    lanes.all(|(lane, tip)| {
        let held = linked.iter().flatten().filter_map(|vertex| Some(vertex.receipts.tip(lane)?.seq));
        tip.seq <= quorum_reaches(held).unwrap_or(0)
    })
}

/// The lanes that `anchor` takes further than `parent` did, with their new tips.
pub fn moved<'a>(parent: &'a Anchor, anchor: &'a Anchor) -> impl Iterator<Item = (LaneId, Tip)> + 'a {
    anchor.cut.lanes().filter(|&(lane, tip)| tip.seq > parent.cut.tip(lane).map_or(0, |tip| tip.seq))
}

/// The same in the order that they run: cancel lanes before order lanes, and the workers shuffled, so that no
/// shard wins more ties than another. Release 0.1.0 had them take turns at being first.
pub fn batches(parent: &Anchor, anchor: &Anchor) -> Vec<(LaneId, Tip)> {
    let mut lanes: Vec<(LaneId, Tip)> = moved(parent, anchor).collect();
    let (workers, index) = (anchor.cut.0.len() as u64, anchor.id.index);
    lanes.sort_by_cached_key(|(lane, _)| {
        let worker = lane.worker_index() as u64;
        let turn = (worker + workers - index % workers) % workers;
        (
            lane.kind,
            if anchor.rules != Rules::V1 { xxh3_64_with_seed(&worker.to_le_bytes(), index) } else { turn },
        )
    });
    lanes
}

/// For a leader, before `own` makes `anchor` known. Once that has committed, every replica would have to run it.
pub fn assert_follows(parent: &Anchor, anchor: &Anchor, own: &Vertex) {
    let term = anchor.id.term;
    assert_eq!((term.leader, term.incarnation), (own.author, own.incarnation), "a term has one leader");
    assert!(term >= parent.id.term && anchor.height >= parent.height, "terms and heights never go back");
    for (lane, tip) in anchor.cut.lanes() {
        let before = parent.cut.tip(lane);
        let moves_on = anchor.start == Start::Warm && before.is_some_and(|it| tip.seq > it.seq);
        assert!(moves_on || tip == before.unwrap_or_default(), "an open lane moves on, once a start is over");
    }
}
