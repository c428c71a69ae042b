//! The index on a real disk answers as the one in memory does, whatever happens to its files.

mod support;

use std::fs;
use std::path::Path;

use support::{BLOCK_MS, MadeUp, START_MS};
use tidewater_index::OnDisk;
use tidewater_past::{Index, Memory};
use tidewater_types::AccountId;
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{PastAnswer, PastQuery, Span};

const BLOCKS: MadeUp = MadeUp { newest: 7_000, accounts: 200, orders: 10 };

fn open(folder: &Path) -> Index {
    Index::new(Box::new(OnDisk::new(folder.join("index"))))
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
