//! Indexes 100 million records, or as many millions as the argument says, and times pages of 100 rows.

#[path = "../tests/support/mod.rs"]
mod support;

use std::path::Path;
use std::time::Instant;

use support::{BLOCK_MS, MadeUp, START_MS};
use tidewater_index::OnDisk;
use tidewater_past::Index;
use tidewater_types::AccountId;
use tidewater_types::query::past::{Lines, PastQuery, Span};

const PAGES: u64 = 200;

fn bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

fn main() {
    let millions: u64 = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(100);
    let blocks = MadeUp { newest: millions * 500, accounts: 60_000, orders: 1_000 };
    let folder = tempfile::tempdir().unwrap();
    let (mut index, start) = (Index::new(Box::new(OnDisk::new(folder.path().into()))), Instant::now());
    while index.advance(&blocks, usize::MAX) {}
    let each = |total: f64| total / (millions as f64 * 1e6);
    let (ns, size) = (each(start.elapsed().as_nanos() as f64), each(bytes(folder.path()) as f64));
    println!("{millions} million messages: {ns:.0} ns to make up and file each, and {size:.1} bytes");

    for (who, first_account) in [("busy", 0), ("quiet", 1_000)] {
        for what in ["fills", "orders", "ledger"] {
            let mut time = |page: u64| {
                let since = Some(START_MS + blocks.newest * BLOCK_MS * page / PAGES);
                let span = Span { since, newest_first: page.is_multiple_of(2), ..Span::default() };
                let account = AccountId(first_account + page as u32);
                let query = match what {
                    "fills" => PastQuery::Fills { account, span },
                    "orders" => PastQuery::Orders { account, span },
                    _ => PastQuery::Ledger { account, lines: Lines::All, span },
                };
                let start = Instant::now();
                index.answer(&blocks, query).unwrap();
                start.elapsed()
            };
            let mut times: Vec<_> = (0..PAGES).map(&mut time).collect();
            times.sort();
            println!(
                "{what} of a {who} account: median {:.1?}, longest {:.1?}",
                times[times.len() / 2],
                times[times.len() - 1]
            );
        }
    }
}
