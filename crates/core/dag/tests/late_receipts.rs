//! Certificates of cancels that committed just before their workers failed.

use std::cell::Cell;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use tidewater_dag::{History, certificates_of_block};
use tidewater_types::batch::{LaneKind, Tip};
use tidewater_types::dag::Anchor;
use tidewater_types::vertex::Vertex;
use tidewater_types::{Incarnation, ReplicaId};

const RUN: Incarnation = Incarnation(1);

/// Block 1 orders a cancel of workers 0 and 1, with four receipts for the second only. The first has its receipts in
/// the blocks of `receipts`, and its lane ends in block `end`. Returns how many receipts are found for each.
fn receipts_found(receipts: Range<u64>, end: u64, newest: u64) -> Vec<usize> {
    let mut parent = Anchor::genesis(1);
    parent.cut.0.iter_mut().for_each(|worker| worker.incarnation = RUN);
    let reads = Cell::new(0);
    let read = |block: u64| {
        reads.set(reads.get() + 1);
        let mut anchor = parent.clone();
        (0..2).for_each(|it| anchor.cut.0[it].tips[LaneKind::Cancels as usize] = Tip { seq: 1, digest: 0 });
        let mut held = anchor.cut.clone();
        if !receipts.contains(&block) {
            held.0[0].tips = Default::default();
        }
        if block >= end {
            anchor.cut.0[0].incarnation = Incarnation(2);
        }
        let vertex = |it: usize| {
            Arc::new(Vertex { receipts: held.clone(), ..Vertex::empty(ReplicaId(it as u8), RUN, 1) })
        };
        let (own, linked) = ((vertex(0), Default::default()), std::array::from_fn(|it| Some(vertex(it))));
        Ok::<_, Infallible>(vec![History { sequencer: None, vertices: Vec::new(), own, linked, anchor }])
    };
    let Ok(mut found) = certificates_of_block(&parent, 1..=newest, read);
    assert!(reads.get() < 40, "{} blocks were read", reads.get());
    found.sort_by_key(|it| it.lane.replica);
    found.iter().map(|it| it.replicas.len()).collect()
}

#[test]
fn receipts_are_found_however_long_the_workers_were_away() {
    for back in [2, 9, 10, 11, 65, 100, 864_000] {
        for newest in [back, back + 1, 1_000_000] {
            assert_eq!(receipts_found(back..back + 1, back, newest), [4, 4], "the lane ends in {back}");
            assert_eq!(receipts_found(back..u64::MAX, u64::MAX, newest), [4, 4], "receipts from {back}");
        }
    }
}

#[test]
fn a_batch_that_waits_for_receipts_hides_no_other() {
    assert_eq!(receipts_found(0..0, u64::MAX, 1_000), [0, 4]);
}
