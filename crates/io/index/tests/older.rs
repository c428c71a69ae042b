//! An index that 0.2.0 wrote of `BLOCKS` stands in for those that have been discarded since.

mod support;

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use support::{BLOCK_MS, MadeUp, START_MS};
use tempfile::TempDir;
use tidewater_index::OnDisk;
use tidewater_past::{Blocks, Index, Memory};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::query::market::MarketQuery;
use tidewater_types::query::past::{Lines, PastAnswer, PastQuery, Row, Span, TaggedCursor};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::{AccountId, Height, MarketId};

/// The older index has stored the first 6,147.
const BLOCKS: MadeUp = MadeUp { newest: 7_000, accounts: 200, orders: 2 };

/// `BLOCKS`, without these.
struct Without(Range<u64>);

impl Blocks for Without {
    fn newest(&self) -> BlockHeader {
        BLOCKS.newest()
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        if self.0.contains(&number) { Err(QueryError::TooOld) } else { BLOCKS.block(number) }
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        BLOCKS.first_from(if self.0.contains(&number) { self.0.end } else { number })
    }
}

fn released() -> TempDir {
    let (folder, archive) =
        (tempfile::tempdir().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/past-2.tar.xz"));
    assert!(
        Command::new("tar").args(["-xJmf", archive, "-C"]).arg(folder.path()).status().unwrap().success()
    );
    folder
}

fn open(folder: &Path, may_discard: bool) -> Index {
    Index::new(Box::new(OnDisk::new(folder.into()).discarding(may_discard)))
}

fn withdrawal_in(number: u64) -> TaggedCursor {
    let (mut index, blocks) = (Index::new(Box::new(Memory::default())), MadeUp { newest: number, ..BLOCKS });
    while index.advance(&blocks, usize::MAX) {}
    let span = Span { newest_first: true, ..Span::default() };
    match index.answer(&blocks, PastQuery::TaggedWithdrawals { tag: None, span }) {
        Ok(PastAnswer::TaggedWithdrawals(page)) => page.rows.first().map(Row::tagged_cursor).unwrap(),
        other => panic!("got {other:?}"),
    }
}

fn answers(index: &mut Index, blocks: &dyn Blocks) -> Vec<Result<Answer, QueryError>> {
    while index.advance(blocks, usize::MAX) {}
    let (account, market, mut answers) = (AccountId(0), MarketId(0), Vec::new());
    let TaggedCursor { cursor, tag } = withdrawal_in(2_799);
    let time = |number: u64| Some(START_MS + number * BLOCK_MS);
    for (since, until) in [(None, None), (time(700), time(2_900)), (time(2_950), None), (None, time(3_100))] {
        for newest_first in [false, true] {
            let span = Span { since, until, newest_first, limit: 1_000, after: None };
            let past = [
                PastQuery::Fills { account, span },
                PastQuery::Ledger { account, lines: Lines::All, span },
                PastQuery::TaggedWithdrawals { tag: None, span },
                PastQuery::TaggedWithdrawals { tag, span: Span { after: Some(cursor), ..span } },
            ];
            answers.extend(past.map(|query| index.answer(blocks, query).map(Answer::Past)));
            answers.push(index.market_data(blocks, MarketQuery::Trades { market, span }).map(Answer::Market));
        }
        let candles = MarketQuery::Candles { market, minutes: 1, since, until, limit: 100 };
        answers.push(index.market_data(blocks, candles).map(Answer::Market));
    }
    answers.push(index.market_data(blocks, MarketQuery::Days { market: None }).map(Answer::Market));
    answers.push(index.fills_from(blocks, account, Height(1)));
    answers
}

fn whole() -> Vec<Result<Answer, QueryError>> {
    let answers = answers(&mut Index::new(Box::new(Memory::default())), &BLOCKS);
    assert!(answers.iter().all(Result::is_ok));
    answers
}

/// Whether a page of fills, and one of orders, is incomplete.
fn incomplete(index: &mut Index, blocks: &dyn Blocks) -> [bool; 2] {
    while index.advance(blocks, usize::MAX) {}
    let (account, span) = (AccountId(0), Span::default());
    [PastQuery::Fills { account, span }, PastQuery::Orders { account, span }].map(|query| {
        match index.answer(blocks, query).unwrap() {
            PastAnswer::Fills(page) => page.incomplete,
            PastAnswer::Orders(page) => page.incomplete,
            other => panic!("{other:?}"),
        }
    })
}

#[test]
fn discarded_blocks_are_listed_as_before_wherever_the_node_is_killed() {
    let (whole, left) = (whole(), Without(1..3_000));
    // The limit may have been lifted since.
    for (steps, may_discard) in
        [(0, true), (1, false), (2, true), (3, false), (2_500, true), (usize::MAX, false)]
    {
        let folder = released();
        let mut index = open(folder.path(), may_discard);
        (0..steps).take_while(|_| index.advance(&left, 1)).for_each(drop);
        assert_eq!(
            index.needs_from(),
            [1, 6_148, u64::MAX][usize::from(steps > 0) + usize::from(steps > 7_000)]
        );
        drop(index);
        let mut index = open(folder.path(), may_discard);
        assert!(answers(&mut index, &left) == whole, "killed after {steps} steps");
        assert_eq!(incomplete(&mut index, &left), [false, true]);
    }
}

#[test]
fn blocks_that_go_while_the_new_index_is_made_are_listed_too() {
    let folder = released();
    let mut index = open(folder.path(), true);
    index.advance(&BLOCKS, 1 << 20);
    assert!((1..2_000).contains(&index.last()));
    assert!(answers(&mut index, &Without(1..5_000)) == whole());
}

#[test]
fn it_goes_once_nothing_needs_it() {
    for may_discard in [false, true] {
        let folder = released();
        let mut index = open(folder.path(), may_discard);
        index.advance(&BLOCKS, 1);
        assert_eq!(folder.path().join("past-2").exists(), may_discard);
        while index.advance(&BLOCKS, usize::MAX) {}
        drop(index);
        assert!(answers(&mut open(folder.path(), may_discard), &BLOCKS) == whole());
        assert!(!folder.path().join("past-2").exists());
    }
}

#[test]
fn what_it_does_not_list_is_incomplete() {
    let folder = released();
    assert_eq!(incomplete(&mut open(folder.path(), true), &Without(1..6_500)), [true, true]);

    let (folder, left) = (released(), Without(1..3_000));
    assert_eq!(incomplete(&mut open(folder.path(), true), &left), [false, true]);
    fs::write(folder.path().join("past-2/current"), "damaged").unwrap();
    assert_eq!(incomplete(&mut open(folder.path(), true), &left), [true, true]);
    fs::remove_dir_all(folder.path().join("past-2")).unwrap();
    assert_eq!(incomplete(&mut open(folder.path(), true), &left), [true, true]);
}
