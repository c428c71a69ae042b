//! A read that ends the node that serves it.

use tidewater_types::Height;
use tidewater_types::client::{Reply, Request};
use tidewater_types::peer::ToGateway;
use tidewater_types::query::{Answer, Query, QueryError};

use crate::rig::*;

/// Asks executors that report their blocks and answer nothing.
fn asked() -> Rig {
    let mut rig = Rig::new();
    rig.run_ms(100);
    rig.faults.extend((0..7).map(|replica| (executor(replica), Fault::Deaf)));
    rig.send(CLIENT, Request::Query { id: 1, asker: ALICE, query: Query::Header { height: None } });
    rig
}

#[test]
fn a_read_that_three_nodes_were_lost_with_in_turn_goes_to_no_fourth() {
    let mut rig = asked();
    for replica in [0, 1, 3] {
        assert_eq!(rig.take_replies(), []);
        rig.faults.insert(executor(replica), Fault::Down);
        rig.run_ms(40);
    }
    assert_eq!(rig.take_replies(), [Reply::Answer { id: 1, answer: Answer::Error(QueryError::Failed) }]);
}

#[test]
fn a_read_outlasts_nodes_that_die_together_and_whose_links_close_one_by_one() {
    let mut rig = asked();
    rig.faults = [0, 1, 3].map(|replica| (executor(replica), Fault::Silent)).into_iter().collect();
    for replica in [0, 1, 3] {
        rig.faults.insert(executor(replica), Fault::Down);
        rig.run_ms(15);
    }
    rig.run_ms(100);
    assert!(matches!(rig.take_replies()[..], [Reply::Answer { answer: Answer::Header(_), .. }]));
}

#[test]
fn a_read_that_one_node_has_held_for_long_still_goes_to_the_next() {
    let mut rig = asked();
    rig.faults.retain(|&node, _| node == executor(0));
    rig.run_ms(2_000);
    assert_eq!(rig.take_replies(), []);
    rig.faults.insert(executor(0), Fault::Down);
    rig.run_ms(40);
    assert!(matches!(rig.take_replies()[..], [Reply::Answer { answer: Answer::Header(_), .. }]));
}

#[test]
fn a_read_outlasts_nodes_that_died_together_though_their_last_blocks_come_late() {
    let mut rig = asked();
    let (height, time) = (rig.height(), rig.venue_ms());
    (rig.sealing, rig.clock_stands) = (false, true);
    for (replica, blocks) in [(0, 1), (1, 2), (3, 3)] {
        let (height, clock) = (Height(height.0 + blocks), Default::default());
        let late = ToGateway::Heartbeat { serving: true, height, time, clock, shards: 2 };
        rig.hear(executor(replica), late);
        rig.run_ms(5);
        rig.faults.insert(executor(replica), Fault::Down);
        rig.run_ms(15);
    }
    assert_eq!(rig.take_replies(), []);
}
