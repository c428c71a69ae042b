//! The index on a real disk answers as the one in memory does, whatever happens to its files.

mod support;

use std::fs;
use std::path::Path;
use std::process::Command;

use support::{BLOCK_MS, MadeUp, START_MS};
use tidewater_index::OnDisk;
use tidewater_past::{Blocks, Event, Index, Memory, Store, events};
use tidewater_types::block::{Block, BlockHeader, OrderRef, Record};
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{Cursor, OrderStatus, Page, PastAnswer, PastFill, PastQuery, Span};
use tidewater_types::{AccountId, Epoch};

const BLOCKS: MadeUp = MadeUp { newest: 7_000, accounts: 200, orders: 10 };
/// Enough writes for three merges and four eras.
const MANY_BLOCKS: MadeUp = MadeUp { newest: 72_000, accounts: 3_000, orders: 2 };

fn open(folder: &Path) -> Index {
    Index::new(Box::new(OnDisk::new(folder.join("index")).with_era_bytes(1)))
}

/// Asks again after an error, as a client does.
fn pages(index: &mut Index) -> Vec<PastAnswer> {
    let since = Some(START_MS + 2_000 * BLOCK_MS);
    let spans =
        [false, true].map(|newest_first| Span { since, newest_first, limit: 1_000, ..Span::default() });
    let accounts = [0, 77, 200].map(AccountId).into_iter();
    let queries = accounts.flat_map(|account| {
        spans
            .into_iter()
            .flat_map(move |span| [PastQuery::Fills { account, span }, PastQuery::Orders { account, span }])
    });
    let mut attempt = |query| -> Result<PastAnswer, QueryError> {
        while index.advance(&BLOCKS, usize::MAX) {}
        index.answer(&BLOCKS, query)
    };
    queries
        .map(|query| attempt(query).or_else(|_| attempt(query)).or_else(|_| attempt(query)).unwrap())
        .collect()
}

fn damage(folder: &Path) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            damage(&path);
        } else if folder.ends_with("tables") {
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().step_by(500).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn it_carries_on_after_a_restart_and_is_made_again_after_damage() {
    let folder = tempfile::tempdir().unwrap();
    let expected = pages(&mut Index::new(Box::new(Memory::default())));
    assert!(matches!(&expected[0], PastAnswer::Fills(page) if page.rows.len() > 100));
    assert!(pages(&mut open(folder.path())) == expected);

    let mut again = open(folder.path());
    again.advance(&BLOCKS, 0);
    assert!(again.last() > 6_000, "it starts from block {}", again.last());
    assert!(pages(&mut again) == expected);
    drop(again);

    damage(folder.path());
    let mut damaged = open(folder.path());
    damaged.advance(&BLOCKS, 0);
    assert_eq!(damaged.last(), 0);
    assert!(pages(&mut damaged) == expected);
}

#[test]
fn pages_cross_eras_and_restarts_at_any_cursor_and_old_files_are_merged() {
    let folder = tempfile::tempdir().unwrap();
    let (mut expected, mut index) = (Index::new(Box::new(Memory::default())), open(folder.path()));
    for newest in [5_000, 5_100, MANY_BLOCKS.newest] {
        let blocks = MadeUp { newest, ..MANY_BLOCKS };
        drop(index);
        index = open(folder.path());
        while index.advance(&blocks, usize::MAX) | expected.advance(&blocks, usize::MAX) {}
        for (account, newest_first) in [0, 1_234, 3_000].map(AccountId).into_iter().zip([false, true, true]) {
            for since in (0..newest).step_by(1_021).map(|number| Some(START_MS + number * BLOCK_MS)) {
                let (since, until) = if newest_first { (None, since) } else { (since, None) };
                let span = Span { since, until, newest_first, limit: 30, ..Span::default() };
                for query in [PastQuery::Fills { account, span }, PastQuery::Orders { account, span }] {
                    assert!(
                        index.answer(&blocks, query).unwrap() == expected.answer(&blocks, query).unwrap()
                    );
                }
            }
        }
    }
    drop(index);
    let files = fs::read_dir(folder.path().join("index/past-4/tables")).unwrap().count();
    assert!(files < 16, "{files} files for 35 writes");
}

#[test]
fn an_order_has_its_status_however_long_it_rested() {
    struct Slow(MadeUp, u64);
    impl Blocks for Slow {
        fn newest(&self) -> BlockHeader {
            self.0.newest()
        }

        fn block(&self, number: u64) -> Result<Block, QueryError> {
            let mut block = self.0.block(number)?;
            block.header.time += self.1;
            Ok(block)
        }

        fn first_from(&self, number: u64) -> Option<u64> {
            self.0.first_from(number)
        }
    }
    for rested_ms in [0, 3_600_000] {
        let (folder, blocks) = (tempfile::tempdir().unwrap(), Slow(BLOCKS, rested_ms));
        let mut index = open(folder.path());
        while index.advance(&blocks, usize::MAX) {}
        let query = PastQuery::Orders { account: AccountId(0), span: Span::default() };
        let Ok(PastAnswer::Orders(page)) = index.answer(&blocks, query) else { panic!("no page") };
        assert!(page.rows.len() > 8 && page.rows.iter().all(|row| row.item.status != OrderStatus::Open));
    }
}

#[test]
fn no_damage_to_any_file_gives_a_wrong_page() {
    let blocks = MadeUp { newest: 4_200, accounts: 2, orders: 1 };
    let query = PastQuery::Fills { account: AccountId(0), span: Span { limit: 1_000, ..Span::default() } };
    let page = |index: &mut Index| {
        let mut attempt = || {
            // The first may only find the damage.
            index.advance(&blocks, usize::MAX);
            index.advance(&blocks, usize::MAX);
            index.answer(&blocks, query)
        };
        attempt().or_else(|_| attempt()).or_else(|_| attempt()).unwrap()
    };
    let sound = tempfile::tempdir().unwrap();
    let (expected, tree) = (page(&mut open(sound.path())), sound.path().join("index/past-4"));
    let inside = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = inside(&tree).chain(inside(&tree.join("tables"))).filter(|it| it.is_file()).collect();
    for file in &files {
        let bytes = fs::read(file).unwrap();
        let ends = (0..bytes.len()).filter(|&at| at < 24 || at + 200 > bytes.len() && at % 5 == 0);
        let flipped = ends.map(|at| Some([&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat()));
        for damaged in flipped.chain([None, Some(Vec::new()), Some(bytes[..bytes.len() / 2].to_vec())]) {
            let copy = tempfile::tempdir().unwrap();
            let place = |file: &Path| copy.path().join(file.strip_prefix(sound.path()).unwrap());
            fs::create_dir_all(place(&tree.join("tables"))).unwrap();
            files.iter().filter(|&other| other != file).for_each(|it| _ = fs::copy(it, place(it)).unwrap());
            damaged.inspect(|damaged| fs::write(place(file), damaged).unwrap());
            assert!(page(&mut open(copy.path())) == expected, "{}", file.display());
        }
    }
}

/// `BLOCKS`, as this function changes them.
struct Changed(fn(Block) -> Result<Block, QueryError>);

impl Blocks for Changed {
    fn newest(&self) -> BlockHeader {
        self.block(BLOCKS.newest).unwrap().header
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        self.0(BLOCKS.block(number)?)
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        BLOCKS.first_from(number)
    }
}

fn oldest_fills(index: &mut Index, blocks: &dyn Blocks) -> Page<PastFill> {
    while index.advance(blocks, usize::MAX) {}
    let query = PastQuery::Fills { account: AccountId(0), span: Span { limit: 1_000, ..Span::default() } };
    let Ok(PastAnswer::Fills(page)) = index.answer(blocks, query) else { panic!("no page") };
    page
}

#[test]
fn a_block_that_is_held_and_cannot_be_read_is_a_hole_until_it_can() {
    let mut index = Index::new(Box::new(Memory::default()));
    let blocks =
        Changed(|block| if block.header.height.0 == 9 { Err(QueryError::TooOld) } else { Ok(block) });
    assert!(oldest_fills(&mut index, &blocks).incomplete);
    assert_eq!(index.last(), BLOCKS.newest);
    assert!(!oldest_fills(&mut index, &BLOCKS).incomplete);
}

#[test]
fn it_forgets_the_blocks_that_were_undone_while_it_was_closed() {
    let folder = tempfile::tempdir().unwrap();
    oldest_fills(&mut open(folder.path()), &BLOCKS);
    let forked = Changed(|mut block| {
        block.header.height = block.header.height.in_epoch(Epoch(u16::from(block.header.height.0 > 5)));
        Ok(block)
    });
    let page = oldest_fills(&mut open(folder.path()), &forked);
    assert!(page.rows.len() > 100 && page.rows.iter().all(|row| row.cursor.height.epoch() == Epoch(1)));
}

#[test]
fn a_full_disk_does_not_cost_it_what_it_has_stored() {
    const ENOSPC: i32 = 28;
    let folder = tempfile::tempdir().unwrap();
    oldest_fills(&mut open(folder.path()), &BLOCKS);
    let mut store = OnDisk::new(folder.path().join("index"));
    store.recover(&std::io::Error::from_raw_os_error(ENOSPC)).unwrap();
    let mut index = Index::new(Box::new(store));
    index.advance(&BLOCKS, 0);
    assert!(index.last() > 6_000);
}

#[test]
fn an_order_that_may_have_ended_in_a_hole_is_on_an_incomplete_page() {
    let mut index = Index::new(Box::new(Memory::default()));
    let blocks = Changed(|block| {
        if (200..6_000).contains(&block.header.height.0) { Err(QueryError::TooOld) } else { Ok(block) }
    });
    while index.advance(&blocks, usize::MAX) {}
    let span = Span { until: Some(START_MS + 195 * BLOCK_MS), limit: 1_000, ..Span::default() };
    let pages = (0..200)
        .map(|account| index.answer(&blocks, PastQuery::Orders { account: AccountId(account), span }));
    let is_incomplete = pages.filter_map(|page| match page.unwrap() {
        PastAnswer::Orders(page) => {
            page.rows.iter().any(|row| row.item.status == OrderStatus::Open).then_some(page.incomplete)
        }
        _ => panic!("no page"),
    });
    assert_eq!(is_incomplete.min(), Some(true));
}

/// Every order of the account with its status, or every change of one, page by page.
fn orders(
    index: &mut Index,
    blocks: &MadeUp,
    account: AccountId,
    mut span: Span,
    changes: bool,
) -> Vec<Listed> {
    let mut all = Vec::new();
    loop {
        let query = if changes {
            PastQuery::OrderChanges { account, span }
        } else {
            PastQuery::Orders { account, span }
        };
        let page = match index.answer(blocks, query).unwrap() {
            PastAnswer::Orders(page) => page.map(|it| (it.name, Some(it.status))),
            PastAnswer::OrderNames(page) => page.map(|name| (name, None)),
            other => panic!("got {other:?}"),
        };
        all.extend(page.rows.iter().map(|row| (row.cursor, row.item)));
        if !page.more {
            return all;
        }
        span.after = all.last().map(|it| it.0);
    }
}

type Listed = (Cursor, (OrderRef, Option<OrderStatus>));

/// Compares with a plain reading of all the blocks.
fn assert_lists_the_orders(index: &mut Index, blocks: &MadeUp, account: AccountId) {
    while index.advance(blocks, usize::MAX) {}
    let (mut placed, mut changed): (Vec<Listed>, Vec<Listed>) = Default::default();
    for number in 1..=blocks.newest {
        events(&blocks.block(number).unwrap(), |of, row| {
            let (name, status) = match row.item {
                _ if of != account => return,
                Event::Placed(it) => {
                    return placed.push((row.cursor, (it.order.name, Some(it.order.status))));
                }
                Event::Ended(name, _, status) => (name, status),
                Event::Fill(fill) => (fill.order.unwrap(), OrderStatus::Filled),
                _ => return,
            };
            placed.iter_mut().rfind(|it| it.1.0 == name).unwrap().1.1 = Some(status);
            changed.push((row.cursor, (name, None)));
        })
        .unwrap();
    }
    assert!(!changed.is_empty(), "{account:?} did nothing");
    for (mut expected, changes) in [(placed, false), (changed, true)] {
        for newest_first in [false, true] {
            let span = Span { newest_first, limit: 7, ..Span::default() };
            assert!(orders(index, blocks, account, span, changes) == expected, "{account:?}, {span:?}");
            expected.reverse();
        }
    }
}

#[test]
fn busy_and_quiet_accounts_that_share_lists_each_get_their_own_orders_across_restarts() {
    let folder = tempfile::tempdir().unwrap();
    for newest in [10_000, 10_500, 30_000] {
        let (mut index, blocks) = (open(folder.path()), MadeUp { newest, accounts: 6_000, orders: 2 });
        let quiet = blocks.block(9).unwrap().records().nth(1).unwrap().unwrap();
        let Record::Ran { account: Some(quiet), .. } = quiet else { panic!("got {quiet:?}") };
        let is_beside_a_busy_one = |it: &AccountId| it.0 > 256 && it.0.is_multiple_of(256);
        let accounts = (1..).flat_map(|number| Vec::from_iter(blocks.block(number).unwrap().records()));
        let mut accounts =
            accounts.filter_map(|it| if let Ok(Record::Ran { account, .. }) = it { account } else { None });
        for account in [AccountId(0), quiet, accounts.find(is_beside_a_busy_one).unwrap()] {
            assert_lists_the_orders(&mut index, &blocks, account);
        }
    }
}

/// The file holds an index of version 3 of the first 300 of these blocks.
#[test]
fn the_index_of_0_3_0_goes_on_where_it_was() {
    let (folder, blocks) = (tempfile::tempdir().unwrap(), MadeUp { newest: 2_500, accounts: 20, orders: 4 });
    let (archive, inside) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/past-3.tar.xz"), folder.path().join("index"));
    fs::create_dir(&inside).unwrap();
    assert!(Command::new("tar").args(["-xJmf", archive, "-C"]).arg(inside).status().unwrap().success());
    for filed in [300, 2_349] {
        let mut index = open(folder.path());
        index.advance(&blocks, 0);
        assert_eq!(index.last(), filed);
        [0, 7]
            .into_iter()
            .for_each(|account| assert_lists_the_orders(&mut index, &blocks, AccountId(account)));
    }
}

#[test]
fn a_kill_while_a_volume_is_begun_costs_no_other_its_rows() {
    let folder = tempfile::tempdir().unwrap();
    pages(&mut open(folder.path()));
    fs::create_dir_all(folder.path().join("index/past-4-from-7001/tables")).unwrap();
    let mut again = open(folder.path());
    again.advance(&BLOCKS, 0);
    assert!(again.last() > 6_000, "it starts from block {}", again.last());
}
