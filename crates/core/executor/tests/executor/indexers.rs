//! Under heavy load two replicas index the past, and all seven answer for it.

use tidewater_archivist::Backlog;
use tidewater_store::FakeDisk;
use tidewater_types::peer::{ToExecutor, ToGateway};
use tidewater_types::query::past::{PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{AccountId, Height};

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
fn a_read_just_after_a_peers_snapshot_was_loaded_waits_for_an_indexer_that_is_behind_that() {
    let mut world = under_heavy_load();
    let followed = [0, 2, 6].map(|replica| world.node(executor(replica)).followed.take());
    world.trade_ms(100, HEAVY);
    world.stop_feeding(0, world.next.id.index);
    // The lender takes its snapshot at the next seal.
    world.wait_ms(200);
    world.trade_ms(10, HEAVY);
    world.wait_ms(200);
    assert_eq!(world.header(executor(0)).height, world.next.height);
    assert_a_read_waits_for_the_indexers(&mut world, [followed[1], followed[2]]);
}

#[test]
fn so_does_a_read_just_after_a_restart_with_no_block_to_replay() {
    let mut world = under_heavy_load();
    let followed = [2, 6].map(|replica| world.node(executor(replica)).followed.take());
    world.trade_ms(100, HEAVY);
    while world.node(executor(0)).reported_snapshot < world.next.id.index {
        world.trade_ms(10, HEAVY);
    }
    let disk = world.kill(executor(0));
    // Any load is heavy, so it rests before it has seen a block.
    world.heavy_per_s = Some(0);
    world.start_replica(0, frequent(), disk);
    world.wait_ms(400);
    assert_eq!(world.header(executor(0)).height, world.next.height);
    assert_a_read_waits_for_the_indexers(&mut world, followed);
}

/// Replicas 2 and 6 have not been fed since the anchors in `followed`.
#[track_caller]
fn assert_a_read_waits_for_the_indexers(world: &mut World, followed: [Option<u64>; 2]) {
    let span = Span { newest_first: true, ..Span::default() };
    let query = Query::Past(PastQuery::Fills { account: AccountId(0), span });
    let (asker, generation) = (holder(ALICE), Default::default());
    assert_eq!(
        world.ask(executor(0), ToExecutor::Query { id: 7, asker, generation, connection: 0, query }),
        []
    );
    (world.node(executor(2)).followed, world.node(executor(6)).followed) = followed.into();
    world.wait_ms(20);
    match &world.take_inbox()[..] {
        [ToGateway::Answer { answer: Answer::Past(PastAnswer::Fills(page)), .. }] => {
            assert_eq!(page.rows[0].cursor.height, world.next.height)
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_index_that_has_put_blocks_off_lets_reads_go_first_and_still_catches_up() {
    let mut world = under_heavy_load();
    world.trade_ms(200, 30_000);
    let read_for = |world: &mut World, span_ms| {
        for _ in 0..span_ms / 20 {
            world.query(executor(0), ALICE, Query::Header { height: Some(Height(1)) });
            world.commit(true);
        }
    };
    while indexing(&world).len() < 6 {
        read_for(&mut world, 20);
    }
    assert_eq!(indexing(&world), [1, 2, 3, 4, 5, 6]);
    read_for(&mut world, 10_000);
    assert_eq!(indexing(&world).len(), 7);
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
