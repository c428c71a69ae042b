//! The index on a real disk answers as the one in memory does, whatever happens to its files.

mod support;

use std::fs;
use std::path::Path;

use support::{BLOCK_MS, MadeUp, START_MS};
use tidewater_index::OnDisk;
use tidewater_past::{Blocks, Index, Memory, Store};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{OrderStatus, Page, PastAnswer, PastFill, PastQuery, Span};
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
