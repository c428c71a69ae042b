//! A node whose archive cannot be read says so in time for a gateway to ask another.

use tidewater_types::peer::{ToExecutor, ToGateway};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Fate, Height, Key, Micros, NodeId};

use crate::venue::{ALICE, frequent, holder};
use crate::world::{Node, World, executor};

const NODE: NodeId = executor(0);
const UNAVAILABLE: Answer = Answer::Error(QueryError::Unavailable);

fn venue_with_an_old_key() -> (World, Key) {
    let mut world = World::with_venue(1, frequent());
    let key = world.junk(1, 1);
    world.run_ms(15_000);
    let disk = world.kill(NODE);
    world.start_replica(0, frequent(), disk);
    world.run_ms(100);
    (world, key)
}

fn question(key: Key) -> ToExecutor {
    let (asker, generation) = (holder(ALICE), Default::default());
    ToExecutor::Query { id: 1, asker, generation, connection: 0, query: Query::Fate { key } }
}

#[test]
fn a_node_whose_archive_hangs_refuses_reads_promptly_and_is_not_ready() {
    let hangs: [fn(&mut Node, bool); 2] = [
        |node, hangs| node.disk_stalled = hangs,
        |node, hangs| node.machine.archivist_stuck_until_us = if hangs { Micros::MAX } else { 0 },
    ];
    for hang in hangs {
        let (mut world, key) = venue_with_an_old_key();
        hang(world.node(NODE), true);
        // The first reads are with the archivist before the hang shows.
        for wait_ms in [1_200, 10] {
            world.inbox.clear();
            world.send(NODE, question(key));
            world.send(NODE, ToExecutor::LookUp(vec![(ALICE, key)]));
            world.send(NODE, ToExecutor::StreamBlocks(Some(Height(1))));
            world.run_ms(wait_ms);
            let got = world.take_inbox();
            for expected in [
                ToGateway::Answer { id: 1, answer: UNAVAILABLE },
                ToGateway::FatesLacking(vec![(ALICE, key)]),
                ToGateway::BlocksEnded { next: Height(1), reason: QueryError::Unavailable },
            ] {
                assert!(got.contains(&expected), "no {expected:?} in {got:?}");
            }
        }
        world.run_ms(4_000);
        assert!(world.status(NODE).waiting_for.unwrap().contains("its archive's disk"));
        hang(world.node(NODE), false);
        world.run_ms(100);
        world.assert_agreed();
        assert!(matches!(world.fate(NODE, key), Fate::Ran { .. }));
    }
}

#[test]
fn a_stall_of_the_whole_venue_refuses_no_read() {
    let (mut world, key) = venue_with_an_old_key();
    world.node(NODE).disk_stalled = true;
    assert_eq!(world.ask(NODE, question(key)), []);
    world.wait_ms(3_000);
    world.run_ms(50);
    world.node(NODE).disk_stalled = false;
    world.run_ms(50);
    let got = world.take_inbox();
    assert!(matches!(got[..], [ToGateway::Answer { answer: Answer::Fate(Fate::Ran { .. }), .. }]), "{got:?}");
}
