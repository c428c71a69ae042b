//! Under heavy load two replicas index the past, and all seven answer for it.

use tidewater_archivist::Backlog;
use tidewater_store::FakeDisk;
use tidewater_types::AccountId;
use tidewater_types::peer::{ToExecutor, ToGateway};
use tidewater_types::query::past::{PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query};

use crate::venue::{ALICE, frequent, holder};
use crate::world::{World, executor};

/// Cancels in each block.
const HEAVY: usize = 10;

fn under_heavy_load() -> World {
    let mut world = World::with_venue(0, frequent());
    world.heavy_per_s = Some(800);
    (0..7).for_each(|replica| world.start_replica(replica, frequent(), FakeDisk::default()));
    world.trade_ms(3_000, HEAVY);
    world
}

fn indexing(world: &World) -> Vec<u8> {
    let running = (0..7).filter(|&replica| world.nodes.contains_key(&executor(replica)));
    running.filter(|&replica| world.metric(executor(replica), "index_lag_blocks") < 30.0).collect()
}

#[track_caller]
fn assert_each_gives_the_newest_fill(world: &mut World) {
    for node in Vec::from_iter(world.nodes.keys().copied().filter(|node| !world.silent.contains(node))) {
        world.trade_ms(10, HEAVY);
        let query =
            PastQuery::Fills { account: AccountId(0), span: Span { newest_first: true, ..Span::default() } };
        match world.query(node, ALICE, Query::Past(query)) {
            Answer::Past(PastAnswer::Fills(page)) => {
                assert_eq!(page.rows[0].cursor.height, world.next.height)
            }
            other => panic!("{node} says {other:?}"),
        }
    }
}

#[test]
fn two_in_different_regions_index_for_all_and_the_others_catch_up_afterwards() {
    let mut world = under_heavy_load();
    assert_each_gives_the_newest_fill(&mut world);
    assert_eq!(indexing(&world), [2, 6]);
    world.trade_ms(2_000, 1);
    assert_eq!(indexing(&world).len(), 7);
    assert_each_gives_the_newest_fill(&mut world);
}

#[test]
fn another_takes_the_place_of_one_that_dies_or_freezes() {
    let mut world = under_heavy_load();
    world.kill(executor(6));
    assert_each_gives_the_newest_fill(&mut world);
    world.silent.insert(executor(2));
    world.trade_ms(3_000, HEAVY);
    assert_each_gives_the_newest_fill(&mut world);
    world.kill(executor(2));
    assert_eq!(indexing(&world).len(), 2);
}

#[test]
fn fills_are_read_though_a_slow_disk_has_made_a_node_give_its_records_up() {
    let mut world = World::with_venue(0, frequent());
    world.backlog = Backlog { run_bytes: 5_000, derived_bytes: 1, ..Backlog::default() };
    world.start_replica(0, frequent(), FakeDisk::default());
    world.node(executor(0)).disk_stalled = true;
    world.trade_ms(2_000, HEAVY);
    world.node(executor(0)).disk_stalled = false;
    assert!(world.metric(executor(0), "archive_deferred_blocks_total") > 100.0);
    assert_each_gives_the_newest_fill(&mut world);
}

#[test]
fn a_read_waits_for_an_index_that_is_some_large_blocks_behind() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(100, HEAVY);
    world.node(executor(0)).disk_stalled = true;
    world.trade_ms(400, 20_000);
    let (span, asked_at) = (Span { newest_first: true, ..Span::default() }, world.next.height);
    let query = Query::Past(PastQuery::Fills { account: AccountId(0), span });
    let (asker, generation) = (holder(ALICE), Default::default());
    world.ask(executor(0), ToExecutor::Query { id: 7, asker, generation, connection: 0, query });
    world.trade_ms(400, 20_000);
    world.node(executor(0)).disk_stalled = false;
    world.wait_ms(1);
    match &world.take_inbox()[..] {
        [ToGateway::Answer { answer: Answer::Past(PastAnswer::Fills(page)), .. }] => {
            // A wait for the blocks that came after the question might never end.
            assert!((asked_at..world.next.height).contains(&page.rows[0].cursor.height))
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn what_an_index_has_put_off_does_not_use_up_the_reserve() {
    let mut world = under_heavy_load();
    for (free_bytes, indexers) in [(1 << 30, 2), (50 << 30, 7)] {
        world.nodes.values().for_each(|node| node.disk.set_free_bytes(free_bytes));
        world.trade_ms(300, HEAVY);
        world.trade_ms(2_000, 1);
        assert_eq!(indexing(&world).len(), indexers);
        assert_each_gives_the_newest_fill(&mut world);
    }
}
