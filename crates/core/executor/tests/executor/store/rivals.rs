//! A drill and a restore that begin the same epoch, with one store.

mod drawn;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tidewater_archive::{Archive, Kind, NewPiece, Piece, SPANS, Store};
use tidewater_archivist::{Named, Which, join_epochs, join_recent, stored_folders};
use tidewater_executor::{Retention, Role};
use tidewater_store::{FakeBucket, FakeDisk};
use tidewater_types::block::BlockHeader;
use tidewater_types::disk::Files;
use tidewater_types::epoch::Plan;
use tidewater_types::query::market::MarketQuery;
use tidewater_types::query::past::{Cursor, Lines, PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;
use tidewater_verify::verify;

use crate::spans::in_spans;
use crate::venue::{ALICE, frequent};
use crate::world::{World, executor};

const NODE: NodeId = executor(0);
const ARCHIVE: NodeId = NodeId::Follower(FollowerId(0));
const EPOCH: Epoch = Epoch(10);

struct Restored {
    world: World,
    plan: Plan,
    /// Until its node starts.
    backup: Option<FakeDisk>,
    /// What it has answered in the new epoch.
    keys: Vec<Key>,
    headers: Vec<BlockHeader>,
    inherited: Vec<BlockHeader>,
}

impl Restored {
    /// A venue trades for 12 s. Each of two restores then goes back to a backup from so many seconds into them.
    fn twice(backups_s: [u64; 2]) -> (Arc<FakeBucket>, [Self; 2]) {
        Self::twice_in([EPOCH; 2], backups_s)
    }

    fn twice_in(epochs: [Epoch; 2], backups_s: [u64; 2]) -> (Arc<FakeBucket>, [Self; 2]) {
        let (mut before, store) = (World::with_venue(1, in_spans()), Arc::new(FakeBucket::default()));
        before.store = Some(store.clone());
        restart(&mut before);
        let mut headers = Vec::new();
        let backups = Vec::from_iter((0..12).map(|_| {
            headers.push(before.header(NODE));
            before.trade_ms(1_000, 1);
            (before.node(NODE).disk.copy(), before.node(NODE).reported_snapshot)
        }));
        let restore = |(epoch, backup_s): (Epoch, u64)| {
            let (mut world, (disk, index)) = (World::new(0, in_spans()), &backups[backup_s as usize - 1]);
            (world.chain, world.batches, world.store) =
                (before.chain.clone(), before.batches.clone(), before.store.clone());
            // The tag is drawn from the time.
            world.now_us = before.now_us + 2_000 * backup_s;
            world.begin_epoch(*index, epoch.0);
            world.now_us = before.now_us + 30_000;
            let plan = Plan { epoch, id: backup_s as u32, ..Plan::default() };
            world.lineage = plan.lineage();
            let last = before.chain[*index as usize].height;
            let inherited = headers.iter().copied().filter(|it| it.height <= last).collect();
            Self { world, plan, backup: Some(disk.copy()), keys: Vec::new(), headers: Vec::new(), inherited }
        };
        (store, [0, 1].map(|at| restore((epochs[at], backups_s[at]))))
    }

    fn trade(&mut self) {
        if let Some(disk) = self.backup.take() {
            self.world.start_replica(0, in_spans(), disk);
        }
        self.keys.push(self.world.junk(1, 1));
        self.world.trade_ms(500, 1);
        self.headers.push(self.world.header(NODE));
    }

    /// Asks again while a span is being mended.
    #[track_caller]
    fn assert_served_by(&mut self, node: NodeId) {
        for (&key, header) in self.keys.iter().cycle().zip(self.headers.iter().chain(&self.inherited)) {
            for query in [Query::Fate { key }, Query::Block { height: header.height }] {
                let ask = |_| {
                    self.world.run_ms(100);
                    let asker = if matches!(query, Query::Fate { .. }) { ALICE } else { SenderId::OPERATOR };
                    self.world.query(node, asker, query.clone())
                };
                match (0..100).map(ask).find(|it| !matches!(it, Answer::Error(_))) {
                    Some(Answer::Fate(Fate::Ran { .. })) => {}
                    Some(Answer::Block(block)) => assert_eq!(block.header, *header),
                    other => panic!("{query:?} got {other:?}"),
                }
            }
        }
    }

    #[track_caller]
    fn assert_is_in(&self, files: Arc<dyn Files>) {
        let verified = verify(files.clone(), None, None, |_| {}).unwrap();
        let archive = Archive::open(files).unwrap();
        assert_eq!(archive.tag_of(verified.last.height).unwrap(), self.world.next.epoch_tag());
        let held = self.headers.iter().filter(|it| verified.heights().contains(&it.height));
        held.for_each(|it| assert_eq!(archive.any_header(it.height.number()).unwrap(), Some(*it)));
    }

    fn start_archive(&mut self) {
        let everything = Retention { everything: true, ..frequent() };
        self.world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, everything, FakeDisk::default());
        self.world.run_ms(20_000);
    }
}

fn restart(world: &mut World) {
    let disk = world.kill(NODE);
    world.start_replica(0, in_spans(), disk);
    world.run_ms(2_000);
}

/// The drill is the first to reach the store, and then both trade side by side.
fn drill_and_venue(backups_s: [u64; 2]) -> (Arc<FakeBucket>, Restored, Restored) {
    let (store, [mut drill, mut venue]) = Restored::twice(backups_s);
    for _ in 0..90 {
        drill.trade();
        venue.trade();
    }
    (store, drill, venue)
}

fn read(store: &Arc<FakeBucket>, which: Which, is_recent: bool) -> io::Result<Arc<dyn Files>> {
    let (store, named): (Arc<dyn Store>, _) = (store.clone(), Named::ByClusterFile(EPOCH));
    let folders = |from| stored_folders(&store, [EPOCH, Epoch(0)], which, from);
    match is_recent {
        true => join_recent(folders, named, |name| store.get(SPANS, name), in_spans().span_blocks()),
        false => join_epochs(&folders([0; 3])?, named),
    }
}

fn refusal(store: &Arc<FakeBucket>, which: Which, is_recent: bool) -> String {
    read(store, which, is_recent).err().expect("a history was guessed").to_string()
}

fn of_the_epoch(store: &FakeBucket) -> BTreeMap<String, Vec<u8>> {
    let files = store.files().clone().into_iter().filter(|((folder, _), _)| *folder == EPOCH);
    files.map(|((_, name), file)| (name, file)).collect()
}

#[test]
fn a_drill_and_a_restore_in_one_epoch_each_keep_their_past_and_are_read_apart() {
    for backups in [[3, 11], [11, 3]] {
        let (store, drill, venue) = drill_and_venue(backups);
        for mut history in [venue, drill] {
            restart(&mut history.world);
            history.assert_served_by(NODE);
            for is_recent in [false, true] {
                assert!(refusal(&store, Which::Only, is_recent).contains("2 histories"));
                history.assert_is_in(read(&store, Which::Planned(history.plan), is_recent).unwrap());
            }
            assert_eq!(history.world.metric(NODE, "archive_store_damage_found_total"), 0.0);
        }
    }
}

#[test]
fn a_drill_is_not_read_for_a_restore_that_has_yet_to_reach_the_store() {
    let (store, [mut drill, venue]) = Restored::twice([3, 11]);
    (0..8).for_each(|_| drill.trade());
    let planned = Which::Planned(venue.plan);
    assert!(refusal(&store, planned, false).contains("no block of epoch 10 yet"));
}

#[test]
fn an_attempt_that_the_last_release_began_is_claimed_by_its_own_history_alone() {
    let (store, [mut first, mut second]) = Restored::twice([3, 11]);
    (0..8).for_each(|_| first.trade());
    store.files().retain(|(_, name), _| !name.starts_with("owner-"));
    let before = of_the_epoch(&store);
    (0..8).for_each(|_| second.trade());
    let mut after = of_the_epoch(&store);
    after.retain(|name, _| !name.starts_with("attempt-1-") && !name.starts_with("owner-1-"));
    assert!(after == before);

    restart(&mut first.world);
    (0..8).for_each(|_| first.trade());
    assert!(!of_the_epoch(&store).keys().any(|name| name.starts_with("attempt-2-")));
    first.assert_is_in(read(&store, Which::Attempt(0), false).unwrap());
    second.assert_is_in(read(&store, Which::Attempt(1), false).unwrap());
}

/// Puts both histories in one attempt, as release 0.4.0 did.
fn mix(store: &FakeBucket) {
    // Of two pieces with one name, the drill's has taken the other's place.
    store.files().retain(|(_, name), _| !name.starts_with("owner-"));
    for (name, file) in of_the_epoch(store) {
        let (mut files, Some(bare)) = (store.files(), name.strip_prefix("attempt-1-")) else { continue };
        let prefix = if files.contains_key(&(EPOCH, bare.into())) { "abandoned-" } else { "" };
        files.insert((EPOCH, format!("{prefix}{bare}")), file);
        files.remove(&(EPOCH, name));
    }
}

#[test]
fn a_later_epoch_inherits_only_its_own_history_from_a_mixed_attempt() {
    for backups in [[3, 11], [11, 3]] {
        let (store, _, mut venue) = drill_and_venue(backups);
        mix(&store);
        venue.world.lineage.epoch = EPOCH.next();
        venue.world.begin_epoch(venue.world.next.id.index, EPOCH.next().0);
        venue.world.run_ms(3_000);
        restart(&mut venue.world);
        venue.start_archive();
        [ARCHIVE, NODE].into_iter().for_each(|node| venue.assert_served_by(node));
    }
}

#[test]
fn an_attempt_in_which_the_last_release_mixed_two_histories_is_told_apart() {
    for backups in [[3, 11], [11, 3]] {
        let (store, drill, mut venue) = drill_and_venue(backups);
        mix(&store);
        for is_recent in [false, true] {
            for which in [Which::Planned(venue.plan), Which::Attempt(0)] {
                let name = format!("history-{:08x}", venue.world.next.seal.tag);
                assert!(refusal(&store, which, is_recent).contains(&name));
            }
            for history in [&drill, &venue] {
                history
                    .assert_is_in(read(&store, Which::Tag(history.world.next.seal.tag), is_recent).unwrap());
            }
        }
        let mixed = of_the_epoch(&store);
        restart(&mut venue.world);
        venue.start_archive();
        venue.assert_served_by(ARCHIVE);
        venue.assert_is_in(Arc::new(venue.world.nodes[&ARCHIVE].disk.copy()));
        venue.assert_served_by(NODE);
        venue.assert_is_in(read(&store, Which::Planned(venue.plan), false).unwrap());
        let now = of_the_epoch(&store);
        assert!(mixed.iter().all(|(name, file)| now.get(name) == Some(file)));
    }
}

#[test]
fn fates_that_a_drill_of_the_last_release_wrote_over_are_not_believed_nor_written_over_in_turn() {
    let (store, drill, mut venue) = drill_and_venue([3, 11]);
    let theirs = Archive::open(Arc::new(drill.world.nodes[&NODE].disk.copy())).unwrap();
    let replay = Arc::new(theirs.replay(theirs.newest_header().unwrap().unwrap().height).unwrap());
    let mut written = Vec::new();
    for ((_, name), file) in store.files().iter_mut() {
        let piece = name.strip_prefix("attempt-1-").and_then(Piece::parse);
        if let Some(piece) = piece.filter(|it| it.kind == Kind::Fates && it.end > venue.keys[0].created()) {
            file.clear();
            NewPiece::fates_alone(piece.range(), Vec::new()).settled_by([&replay]).write(file).unwrap();
            written.push((name.clone(), file.clone()));
        }
    }
    restart(&mut venue.world);
    for &key in &venue.keys {
        venue.world.run_ms(100);
        assert_ne!(venue.world.query(NODE, ALICE, Query::Fate { key }), Answer::Fate(Fate::NeverRan));
    }
    let now = of_the_epoch(&store);
    assert!(written.iter().all(|(name, file)| now.get(name) == Some(file)));
    assert!(now.keys().any(|name| name.starts_with("attempt-2-input-")));
}

fn fills(world: &mut World, span: Span) -> Answer {
    world.query(NODE, ALICE, Query::Past(PastQuery::Fills { account: AccountId(0), span }))
}

/// Two restores, and the cursor of the first one's last fill. The second has so many other records at the start of each block.
fn rivals_cursor(epochs: [Epoch; 2], others: usize) -> (Cursor, [World; 2]) {
    let (_, [mut first, mut second]) = Restored::twice_in(epochs, [4, 3]);
    (0..40).for_each(|_| first.trade());
    (0..36).for_each(|_| second.trade());
    for _ in 0..600 {
        (0..others).for_each(|_| _ = second.world.junk(1, 1));
        second.world.trade_ms(10, 1);
    }
    let newest = fills(&mut first.world, Span { newest_first: true, ..Span::default() });
    let Answer::Past(PastAnswer::Fills(page)) = newest else { panic!("{newest:?}") };
    assert_eq!(page.rows[0].cursor.height.epoch(), epochs[0]);
    (page.rows[0].cursor, [first.world, second.world])
}

#[test]
fn a_cursor_at_which_this_history_has_no_such_row_is_a_rivals() {
    let (cursor, [mut own, mut rival]) = rivals_cursor([EPOCH; 2], 20);
    let (account, span) = (AccountId(0), Span { after: Some(cursor), ..Span::default() });
    for query in [
        Query::Past(PastQuery::Fills { account, span }),
        Query::Past(PastQuery::Orders { account, span }),
        Query::Past(PastQuery::Ledger { account, lines: Lines::All, span }),
        Query::Market(MarketQuery::Trades { market: MarketId(0), span }),
    ] {
        let [own, rivals] = [&mut own, &mut rival].map(|world| {
            world.run_ms(100);
            world.query(NODE, ALICE, query.clone())
        });
        assert!(!matches!(own, Answer::Error(_)), "{query:?} got {own:?}");
        assert!(rivals == Answer::Error(QueryError::EpochEnded), "{query:?}");
    }
    let orders = Query::Past(PastQuery::Orders { account, span: Span { newest_first: true, ..span } });
    let Answer::Past(PastAnswer::Orders(page)) = own.query(NODE, ALICE, orders) else { panic!() };
    own.run_ms(100);
    let after_an_order = Span { after: Some(page.rows[0].cursor), ..span };
    assert!(matches!(fills(&mut own, after_an_order), Answer::Past(_)));
}

/// Two copies of the operator's folder give both one epoch, if the second is told a false `--after-epoch`.
#[test]
#[should_panic(expected = "a rival's cursor is taken")]
fn known_issue_a_fills_cursor_is_taken_by_a_rival_that_has_given_the_same_one() {
    let (cursor, [_, mut rival]) = rivals_cursor([EPOCH; 2], 0);
    let answer = fills(&mut rival, Span { after: Some(cursor), ..Span::default() });
    assert!(answer == Answer::Error(QueryError::EpochEnded), "a rival's cursor is taken");
}

/// The operator's folder gives each an epoch of its own.
#[test]
fn a_fills_cursor_is_refused_by_a_second_forced_start_that_has_a_fill_at_the_same_place() {
    let (cursor, [_, mut rival]) = rivals_cursor([Epoch(1), Epoch(2)], 0);
    let own = Cursor { height: cursor.height.in_epoch(Epoch(2)), ..cursor };
    assert!(matches!(fills(&mut rival, Span { after: Some(own), ..Span::default() }), Answer::Past(_)));
    rival.run_ms(100);
    let answer = fills(&mut rival, Span { after: Some(cursor), ..Span::default() });
    assert!(answer == Answer::Error(QueryError::EpochEnded), "a rival's cursor is taken");
}
