//! A starved venue delays one holder's copies unevenly. A worker must hold each to the floor as of its own arrival.

use tidewater_admission::Offer;
use tidewater_types::{Class, HolderId, ReplicaId, SenderId};

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;

const HOLDER: HolderId = HolderId(2);

/// Shares are under one message a second.
fn overloaded() -> Cluster {
    let mut cluster = Cluster::new(CONTINENTAL, 100, &[Load::new(10..310, 1_500.0, TAKES)]);
    cluster.run_until(4_000);
    cluster
}

fn is_passed(cluster: &mut Cluster, waited_ms: u32) -> bool {
    let offer =
        Offer { waited_us: 1_000 * waited_ms, ..Offer::new(HOLDER, SenderId(HOLDER.0), Class::Take, 1) };
    cluster.pass((ReplicaId(0), HOLDER.shard(2)), offer).is_some()
}

#[test]
fn a_copy_is_not_refused_for_those_that_overtook_it() {
    let cluster = &mut overloaded();
    assert!(![0; 6].map(|waited_ms| is_passed(cluster, waited_ms))[5]);
    assert_eq!([400; 3].map(|waited_ms| is_passed(cluster, waited_ms)), [true, false, false]);
}

#[test]
fn a_copy_is_not_refused_for_a_backlog_that_was_sent_over_a_second_before_it() {
    let cluster = &mut overloaded();
    assert!(![1_700; 6].map(|waited_ms| is_passed(cluster, waited_ms))[5]);
    assert_eq!([0; 3].map(|waited_ms| is_passed(cluster, waited_ms)), [true, false, false]);
}
