//! A store that loses some of its files.

use std::sync::Arc;

use tidewater_archive::spans::Mark;
use tidewater_archive::{Kind, Piece, SPANS, Store};
use tidewater_archivist::{Named, Which, join_recent, stored_folders};
use tidewater_executor::{Retention, Role};
use tidewater_store::FakeDisk;
use tidewater_types::peer::{Message, Repair, ToExecutor};
use tidewater_types::query::past::{PastAnswer, Span};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Epoch, Height, NodeId};

use super::{NODE, UNAVAILABLE, Venue, WHOLE, fills, in_spans};
use crate::history::remove;
use crate::store::verified;
use crate::venue::frequent;
use crate::world::executor;

impl Venue {
    fn is_incomplete(&mut self, node: NodeId) -> bool {
        match self.ask(node, &fills(Span { limit: 1_000, ..Span::default() })) {
            Answer::Past(PastAnswer::Fills(page)) => page.incomplete,
            other => panic!("{node} says {other:?}"),
        }
    }
}

#[test]
fn damaged_records_and_fates_are_made_again_from_the_stores_own_input() {
    let mut venue = Venue::new(1);
    venue.trade(10);
    // It is only the model of what to answer.
    venue.world.tamper = |from, message| {
        if let (WHOLE, Message::Executor(ToExecutor::Repair(Repair::Have(names)))) = (from, message) {
            names.clear();
        }
    };
    let (key, height) = venue.orders[2];
    let holds = |it: Piece| {
        it.range().contains(&if it.kind == Kind::Fates { key.created() } else { height.number() })
    };
    venue.damage(|name| Piece::parse(name).is_some_and(|it| it.kind != Kind::Input && holds(it)));
    venue.restart(0, in_spans());
    venue.world.run_ms(2_000);
    venue.assert_same_once_mended();
    assert!(verified(&venue.store) > 2_500);
}

#[test]
fn the_spans_that_a_store_has_gone_back_on_are_made_again_from_a_follower() {
    let mut venue = Venue::new(1);
    venue.trade(8);
    let copy = venue.store.files().clone();
    venue.trade(4);
    *venue.store.files() = copy;
    venue.trade(8);
    venue.assert_flat(NODE);
    venue.assert_same_once_mended();
}

#[test]
fn what_a_store_has_gone_back_on_is_gone_only_until_it_turns_up() {
    let mut venue = Venue::new(7);
    venue.trade(8);
    let older = venue.store.files().clone();
    venue.trade(4);
    let (newer, follower) = (std::mem::replace(&mut *venue.store.files(), older), venue.world.kill(WHOLE));
    venue.trade(8);
    for node in [0, 6].map(executor) {
        venue.assert_flat(node);
        assert!(venue.is_incomplete(node));
    }
    venue.store.files().extend(newer);
    venue.trade(10);
    assert!(!venue.is_incomplete(executor(6)));
    let everything = Retention { everything: true, ..frequent() };
    venue.world.start(WHOLE, Role::Follower { upstreams: vec![NODE] }, everything, follower);
    venue.trade(4);
    [0, 6].into_iter().for_each(|replica| venue.assert_same(executor(replica)));
}

/// As when a store is moved: the new one has made a long span over what it lacked, and so its summary begins earlier.
#[test]
fn another_stores_summary_of_the_same_name_hides_no_rows() {
    let mut venue = Venue::new(1);
    venue.trade(8);
    let mut copied = std::mem::take(&mut *venue.store.files());
    copied.retain(|(_, name), _| Mark::height_of_manifest(name) <= Some(Height(1_600)));
    let (disk, long) = (venue.world.kill(NODE), Retention { span_blocks: Some(200), ..in_spans() });
    remove(&disk, "stored-");
    venue.world.start_replica(0, long, disk);
    venue.trade(6);
    let is_replaced = |(path, file): (&(_, String), _)| {
        path.1.starts_with("summary-") && venue.store.files().get(path).is_some_and(|it| it != file)
    };
    assert!(copied.iter().any(is_replaced));
    venue.store.files().extend(copied);
    venue.restart(0, long);
    for round in 0..12 {
        venue.trade(1);
        let [page, whole] = [NODE, WHOLE].map(|node| venue.ask(node, &fills(Span::default())));
        assert!(page == whole || page == UNAVAILABLE && round < 8, "round {round}");
    }
    venue.assert_same(NODE);
}

#[test]
fn a_past_that_is_larger_than_the_disk_goes_from_a_follower_to_a_new_store() {
    let retention = Retention { reserve_mb: Some(1), ..in_spans() };
    let mut venue = Venue::new(1);
    venue.world.trade_ms(30_000, 20);
    venue.trade(8);
    let (disk, past_bytes) = (venue.world.kill(NODE), venue.world.metric(WHOLE, "history_bytes") as usize);
    remove(&disk, "stored-");
    venue.store.files().clear();
    let size = disk.used_bytes() + 1_250_000 + past_bytes / 4;
    venue.world.start_replica(0, retention, disk.clone());
    venue.world.narrow = Some(crate::world::Narrow::new(NODE, 1_000_000));
    for _ in 0..3_000 {
        disk.set_free_bytes(size.saturating_sub(disk.used_bytes()) as u64);
        venue.world.run_ms(10);
    }
    assert_eq!(venue.world.metric(NODE, "disk_low"), 0.0);
    venue.assert_flat(NODE);
    venue.assert_same(NODE);
}

#[test]
fn an_archive_that_wakes_after_blocks_have_left_the_disks_fetches_them_from_the_store() {
    let mut venue = Venue::new(1);
    let everything = Retention { everything: true, ..frequent() };
    // Its rank leaves uploads to others, so it has no cause of its own to list the store.
    let archive = executor(6);
    venue.world.kill(WHOLE);
    venue.world.start_replica(6, everything, FakeDisk::default());
    venue.trade(2);
    venue.world.silent.insert(archive);
    venue.trade(4);
    crate::snapshots::prune(&mut venue.world);
    venue.world.silent.clear();
    venue.world.stop_feeding(6, venue.world.base);
    venue.trade(6);
    venue.world.assert_whole(archive);
}

#[test]
fn a_recent_copy_has_a_snapshot_that_leads_to_the_records_which_the_store_lacks() {
    let mut venue = Venue::new(1);
    venue.trade(12);
    let is_late = |piece: Piece| piece.kind == Kind::Records && piece.start > 1_300;
    venue.store.files().retain(|(_, name), _| {
        !Piece::parse(name).is_some_and(is_late) && Mark::height_of_span(name) < Some(Height(1_300))
    });
    let store: Arc<dyn Store> = venue.store.clone();
    let folders = |from| stored_folders(&store, [Epoch(0)], Which::Only, from);
    let copy = join_recent(folders, Named::ByPath, |name| store.get(SPANS, name), in_spans().span_blocks());
    let verified = tidewater_verify::verify(copy.unwrap(), None, None, |_| {}).unwrap();
    assert!(
        (500..1_300).contains(&verified.first.0) && verified.last.height.0 > 2_900,
        "{:?}",
        verified.heights()
    );
}

#[test]
fn a_new_disk_verifies_while_it_still_has_its_genesis() {
    let mut venue = Venue::new(1);
    venue.trade(8);
    let disk = venue.world.kill(NODE);
    let files = venue.store.files();
    let ((_, name), genesis) =
        files.iter().find(|((_, name), _)| name.starts_with("snapshot-0000000000000000")).unwrap();
    crate::failed_reads::store(&disk, name, genesis.clone());
    let verify = || tidewater_verify::verify(Arc::new(disk.copy()), None, None, |_| {});
    verify().unwrap();
    remove(&disk, "stored-");
    verify().unwrap_err();
}

#[test]
fn nearly_full_disks_that_each_have_a_gap_in_a_span_still_make_it() {
    let (mut venue, retention) = (Venue::new(2), Retention { span_blocks: Some(1_500), ..in_spans() });
    venue.store.set_down(true);
    for replica in 0..2 {
        let disk = venue.world.kill(executor(replica));
        disk.set_free_bytes(2 << 30);
        venue.trade(1);
        crate::snapshots::prune(&mut venue.world);
        venue.world.start_replica(replica, retention, disk);
        venue.trade(1);
        assert!(venue.world.metric(executor(replica), "archive_gaps") > 0.0);
    }
    venue.store.set_down(false);
    venue.trade(14);
    assert!(venue.world.metric(NODE, "archive_oldest_block") > 1_400.0);
}

#[test]
fn old_blocks_that_nobody_reads_are_mended_while_a_follower_still_has_them() {
    let mut venue = Venue::new(3);
    venue.trade(4);
    let is_hit =
        |name: &str| Piece::parse(name).is_some_and(|it| it.kind == Kind::Input && it.range().contains(&150));
    venue.trade(4);
    venue.damage(is_hit);
    venue.trade(60);
    assert!(verified(&venue.store) > 2_500);
}

#[test]
fn a_follower_is_asked_for_the_damaged_piece_of_a_span_whose_manifest_is_lost() {
    let mut venue = Venue::new(1);
    venue.trade(10);
    let number = venue.orders[2].1.number();
    let end = Height(number.next_multiple_of(100));
    venue.store.files().retain(|(_, name), _| Mark::height_of_span(name) != Some(end));
    venue.damage(|name| {
        Piece::parse(name).is_some_and(|it| it.kind == Kind::Input && it.range().contains(&number))
    });
    venue.restart(0, in_spans());
    venue.world.run_ms(2_000);
    assert_eq!(venue.ask(NODE, &Query::Block { height: Height(number) }), UNAVAILABLE);
    venue.world.run_ms(10_000);
    venue.assert_same_once_mended();
}
