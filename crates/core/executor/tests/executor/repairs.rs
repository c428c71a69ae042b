//! The archive under heavy load, and the repair of old snapshots and of fates.

use std::sync::Arc;

use tidewater_archive::{Kind, Piece};
use tidewater_archivist::Backlog;
use tidewater_executor::{Retention, Role};
use tidewater_types::query::market::{MarketAnswer, MarketQuery};
use tidewater_types::query::past::{PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;
use tidewater_verify::{VerifyError, verify};

use crate::history::remove;
use crate::snapshots::{damage, prune};
use crate::venue::{ALICE, frequent};
use crate::world::{World, executor};

const NODE: NodeId = executor(0);
/// Cancels in each block, for 310,000 messages a second.
const HEAVY: usize = 3_100;

fn restart_with(world: &mut World, retention: Retention, change: impl FnOnce(&tidewater_store::FakeDisk)) {
    let disk = world.kill(NODE);
    change(&disk);
    world.start_replica(0, retention, disk);
}

fn stop_at_a_snapshot(world: &mut World, node: NodeId) {
    while world.metric(node, "snapshot_height") < world.header(node).height.0 as f64 {
        world.run_ms(10);
    }
}

#[test]
fn under_heavy_load_records_fates_and_the_index_keep_up() {
    let mut world = World::with_venue(1, frequent());
    world.backlog = Backlog { run_bytes: 2 << 20, derived_bytes: 16 << 20, ..Backlog::default() };
    restart_with(&mut world, frequent(), |_| {});
    world.trade_ms(3_200, HEAVY);
    world.assert_agreed();
    assert!(world.metric(NODE, "index_lag_blocks") < 20.0);
    assert_eq!(world.metric(NODE, "archive_deferred_blocks_total"), 0.0);
    assert_eq!(world.files(NODE, "records").len(), world.files(NODE, "input").len());
    world.assert_whole(NODE);
}

#[test]
fn a_replica_that_jumps_under_heavy_load_fetches_all_that_it_lacks() {
    let mut world = World::with_venue(2, frequent());
    world.backlog = Backlog { run_bytes: 2 << 20, derived_bytes: 4 << 20, ..Backlog::default() };
    let disk = world.kill(NODE);
    world.trade_ms(1_500, 2);
    prune(&mut world);
    world.tamper = |_, message| {
        if let peer::Message::Executor(repair @ peer::ToExecutor::Repair(_)) = message {
            *repair = peer::ToExecutor::ReplaysEnded;
        }
    };
    world.start_replica(0, frequent(), disk);
    world.trade_ms(1_500, HEAVY);
    assert!(world.node(NODE).reported_unarchived > 0);
    world.tamper = |_, _| {};
    world.trade_ms(4_500, HEAVY);
    assert_eq!(world.node(NODE).reported_unarchived, 0);
    world.trade_ms(8_000, HEAVY);
    assert_eq!(world.metric(NODE, "archive_gaps"), 0.0);
    assert!(world.metric(NODE, "index_lag_blocks") < 20.0);
}

#[test]
fn a_replica_that_jumps_while_the_venue_stands_still_fetches_its_input() {
    let mut world = World::with_venue(2, frequent());
    let disk = world.kill(NODE);
    world.trade_ms(1_500, 2);
    world.base = world.node(executor(1)).reported_snapshot;
    world.active = false;
    world.start_replica(0, frequent(), disk);
    world.wait_ms(3_000);
    assert!(world.node(NODE).reported_snapshot >= world.base);
    assert_eq!(world.node(NODE).reported_unarchived, 0);
}

#[test]
fn a_nearly_full_disk_fetches_the_input_that_the_logs_wait_for_and_no_more() {
    let mut world = World::with_venue(2, frequent());
    let disk = world.kill(NODE);
    world.trade_ms(3_500, 2);
    world.base = world.node(executor(1)).reported_snapshot;
    let pruned = world.chain[world.base as usize].height.number();
    world.trade_ms(2_000, 2);
    disk.set_free_bytes(1 << 30);
    world.start_replica(0, frequent(), disk);
    world.run_ms(3_000);
    assert!(world.node(NODE).reported_unarchived > pruned);
    world.send(NODE, peer::ToExecutor::InputAwaited(Some(pruned + 1)));
    world.run_ms(3_000);
    assert!((1..=pruned).contains(&world.node(NODE).reported_unarchived));
}

#[test]
fn a_replica_that_jumped_fetches_fates_before_records_though_it_has_retired_no_key() {
    let mut world = World::with_venue(2, frequent());
    world.trade_ms(13_000, 1);
    world.kill(NODE);
    stop_at_a_snapshot(&mut world, executor(1));
    world.base = world.node(executor(1)).reported_snapshot;
    world.start_replica(0, frequent(), Default::default());
    world.wait_ms(3_000);
    assert_eq!(world.metric(NODE, "archive_fetching"), 0.0);
    assert_eq!(world.files(NODE, "fates"), world.files(executor(1), "fates"));
    assert_eq!(
        verify(Arc::new(world.node(NODE).disk.copy()), None, None, |_| {}).unwrap().unrecorded_blocks,
        0
    );
}

#[test]
fn a_restarted_replica_misses_its_newest_fates_before_it_runs_a_block() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(3_000, 1);
    stop_at_a_snapshot(&mut world, NODE);
    restart_with(&mut world, frequent(), |disk| remove(disk, "fates"));
    world.wait_ms(3_000);
    assert!(!world.files(NODE, "fates").is_empty());
    world.assert_whole(NODE);
}

#[test]
fn a_gap_in_the_fates_alone_is_made_again_by_replay() {
    let mut world = World::with_venue(1, frequent());
    world.run_ms(3_000);
    let (ran, never_sent) = (world.junk(1, 1), world.key());
    world.run_ms(20_000);
    let outcome = world.fate(NODE, ran);
    assert!(matches!(outcome, Fate::Ran { .. }));
    restart_with(&mut world, frequent(), |disk| remove(disk, "fates"));
    world.run_ms(5_000);
    assert_eq!((world.fate(NODE, ran), world.fate(NODE, never_sent)), (outcome, Fate::NeverRan));
    world.assert_whole(NODE);
}

#[test]
fn fates_that_no_replay_reaches_are_tried_once() {
    let mut world = World::with_venue(1, frequent());
    world.run_ms(20_000);
    restart_with(&mut world, frequent(), |disk| {
        remove(disk, "fates");
        remove(disk, "snapshot-0000000000000000");
    });
    world.run_ms(5_000);
    let replayed = world.metric(NODE, "archive_replayed_blocks_total");
    world.run_ms(15_000);
    assert_eq!(world.metric(NODE, "archive_replayed_blocks_total"), replayed);
    assert_eq!(world.metric(NODE, "archive_gaps"), 1.0);
}

#[test]
fn damage_to_the_oldest_of_many_pieces_is_found_though_nobody_reads_it() {
    let mut world = World::with_venue(2, frequent());
    world.trade_ms(40_000, 1);
    let oldest = world.files(NODE, "input").remove(0);
    damage(&world.node(NODE).disk, &oldest);
    world.wait_ms(120_000);
    assert_eq!(world.metric(NODE, "archive_damage_found_total"), 1.0);
    world.assert_whole(NODE);
}

#[test]
fn a_damaged_first_snapshot_is_made_again() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(3_500, 2);
    let first = world.files(NODE, "snapshot").remove(0);
    damage(&world.node(NODE).disk, &first);
    let copy = Arc::new(world.node(NODE).disk.copy());
    assert!(matches!(verify(copy, Some(Height(1)), None, |_| {}), Err(VerifyError::Mismatch(_))));
    world.run_ms(30_000);
    assert_eq!(world.metric(NODE, "archive_replaced_snapshots_total"), 1.0);
    world.assert_whole(NODE);
}

#[test]
fn a_damaged_old_snapshot_gives_way_to_a_sound_one_from_a_peer() {
    let mut world = World::with_venue(3, frequent());
    world.trade_ms(3_500, 2);
    // As after an upgrade, the oldest are from after the first block, and each replica's is another.
    for replica in 0..3 {
        let disk = world.kill(executor(replica));
        remove(&disk, "snapshot-0000000000000000");
        world.start_replica(replica, frequent(), disk);
    }
    world.trade_ms(3_000, 2);
    let oldest = [0, 1, 2].map(|replica| world.files(executor(replica), "snapshot").remove(0));
    damage(&world.node(NODE).disk, &oldest[0]);
    damage(&world.node(executor(1)).disk, &oldest[1]);
    let verified = |world: &mut World| verify(Arc::new(world.node(NODE).disk.copy()), None, None, |_| {});
    assert!(matches!(verified(&mut world), Err(VerifyError::Mismatch(_))));
    world.run_ms(60_000);
    assert_eq!(world.metric(NODE, "archive_replaced_snapshots_total"), 1.0);
    assert!(!world.files(NODE, "snapshot").contains(&oldest[0]));
    assert!(verified(&mut world).unwrap().hashed_blocks < 350, "{:?}", world.files(NODE, "snapshot"));
}

#[test]
fn what_lies_before_many_lasting_gaps_is_fetched() {
    let often = Retention { snapshot_every_ms: 20, ..Retention::default() };
    let mut world = World::with_venue(2, often);
    world.trade_ms(6_000, 1);
    world.kill(NODE);
    let disk = world.kill(executor(1));
    let input = disk.handle().list().unwrap().into_iter().filter(|(name, _)| name.starts_with("input"));
    assert!(input.skip(2).step_by(2).map(|(name, _)| remove(&disk, &name)).count() > 2 * 64);
    prune(&mut world);
    world.base -= 3;
    world.start_replica(1, often, disk);
    world.start_replica(0, often, Default::default());
    world.wait_ms(5_000);
    assert_eq!(world.files(NODE, "input").first(), world.files(executor(1), "input").first());
}

#[test]
fn fates_are_not_too_old_while_a_follower_that_may_have_them_is_silent() {
    let [near, archive] = [0, 1].map(|number| NodeId::Follower(FollowerId(number)));
    let follow = |world: &mut World, id, upstream, disk| {
        world.start(id, Role::Follower { upstreams: vec![upstream] }, frequent(), disk);
    };
    let mut world = World::with_venue(1, frequent());
    follow(&mut world, near, NODE, Default::default());
    follow(&mut world, archive, near, Default::default());
    let key = world.junk(1, 1);
    world.run_ms(20_000);
    let lose_the_start = |disk: &tidewater_store::FakeDisk| {
        let names = disk.handle().list().unwrap().into_iter().map(|(name, _)| name);
        let is_early = |piece: Piece| {
            piece.kind == Kind::Input && piece.start < 500 || piece.range().contains(&key.created())
        };
        names.filter(|name| Piece::parse(name).is_some_and(is_early)).for_each(|name| remove(disk, &name));
    };
    let disk = world.kill(near);
    restart_with(&mut world, frequent(), lose_the_start);
    lose_the_start(&disk);
    world.silent.insert(archive);
    follow(&mut world, near, NODE, disk);
    for _ in 0..10 {
        world.run_ms(1_000);
        assert_eq!(world.query(near, ALICE, Query::Fate { key }), Answer::Error(QueryError::Unavailable));
    }
    world.silent.clear();
    world.run_ms(10_000);
    assert!(matches!(world.query(near, ALICE, Query::Fate { key }), Answer::Fate(Fate::Ran { .. })));
}

/// Each read must be whole, fail, or say that there is more. Returns how many were not whole.
fn read_the_past(world: &mut World, trades: usize) -> usize {
    let (account, market, mut unfinished) = (AccountId(0), MarketId(0), 0);
    for newest_first in [false, true] {
        let span = Span { newest_first, limit: 1_000, ..Span::default() };
        let candles = MarketQuery::Candles { market, minutes: 60, since: None, until: None, limit: 9 };
        let queries = [
            Query::Past(PastQuery::Fills { account, span }),
            Query::Past(PastQuery::Orders { account, span }),
            Query::Market(MarketQuery::Trades { market, span }),
            Query::Market(candles),
            Query::Market(MarketQuery::Days { market: None }),
        ];
        for query in queries {
            let (count, more) = match world.query(NODE, ALICE, query.clone()) {
                Answer::Past(PastAnswer::Fills(page)) => (page.rows.len(), page.more),
                Answer::Past(PastAnswer::Orders(page)) => (page.rows.len(), page.more),
                Answer::Market(MarketAnswer::Trades(page)) => (page.rows.len(), page.more),
                Answer::Market(MarketAnswer::Candles { candles, .. }) => (candles[0].trades as usize, false),
                Answer::Market(MarketAnswer::Days(days)) => (days[0].1.trades as usize, false),
                Answer::Error(QueryError::Busy | QueryError::Unavailable) => {
                    unfinished += 1;
                    continue;
                }
                other => panic!("{query:?}: {other:?}"),
            };
            // Only a page of orders ends early by itself.
            let may_be_short = matches!(query, Query::Past(PastQuery::Orders { .. }));
            assert!(
                count == trades || more && (may_be_short || !newest_first),
                "{query:?}: {count} of {trades}"
            );
            unfinished += usize::from(count != trades && !may_be_short);
        }
    }
    unfinished
}

#[test]
fn under_heavy_load_every_read_of_the_past_is_answered() {
    let mut world = World::with_venue(1, frequent());
    for trades in [200, 400, 600] {
        world.trade_ms(2_000, HEAVY);
        assert_eq!(read_the_past(&mut world, trades), 0);
    }
}

#[test]
fn while_the_index_lags_a_read_of_the_past_fails_or_says_that_there_is_more() {
    let mut world = World::with_venue(1, frequent());
    world.backlog = Backlog { run_bytes: 20_000, derived_bytes: 200_000, ..Backlog::default() };
    restart_with(&mut world, frequent(), |_| {});
    let mut unfinished = 0;
    for trades in [200, 400, 600] {
        world.node(NODE).disk_stalled = true;
        world.trade_ms(2_000, 40);
        world.node(NODE).disk_stalled = false;
        unfinished += read_the_past(&mut world, trades);
    }
    assert!(unfinished > 0, "the index kept up, so nothing was tried");
}
