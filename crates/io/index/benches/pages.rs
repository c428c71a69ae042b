//! Archives and indexes 100 million messages in `$TMPDIR`, and times each kind of page, from the disk and from memory.
//!
//! The arguments, if any, are the millions of messages and the messages in a block.

#[path = "../tests/support/mod.rs"]
mod support;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use rustix::time::{ClockId, clock_gettime};
use support::{BLOCK_MS, MadeUp, START_MS};
use tidewater_archive::{Archive, NewPiece};
use tidewater_index::OnDisk;
use tidewater_past::{Blocks, Index};
use tidewater_store::Folder;
use tidewater_types::batch::Routed;
use tidewater_types::block::{Block, BlockHeader, Record};
use tidewater_types::dag::Anchor;
use tidewater_types::peer::{Replay, Step};
use tidewater_types::query::QueryError;
use tidewater_types::query::market::MarketQuery;
use tidewater_types::query::past::{Lines, PastQuery, Span};
use tidewater_types::{AccountId, GatewayId, Height, MarketId, codec};

const PAGES: u64 = 200;
const MESSAGES_PER_PIECE: u64 = 160_000;
const KINDS: [&str; 8] =
    ["fills", "orders", "ledger", "funding", "transfers", "payouts", "trades", "candles"];

/// Reads blocks as a node does.
struct Archived(Archive, BlockHeader);

impl Blocks for Archived {
    fn newest(&self) -> BlockHeader {
        self.1
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        Ok(self.0.block(Height(number)).unwrap())
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        Some(number)
    }
}

fn with_input(block: Block) -> (Block, Option<Arc<Replay>>) {
    let mut batch = Vec::new();
    for record in block.records() {
        if let Ok(Record::Ran { entry, .. }) = record {
            codec::append(&mut batch, &Routed::new(GatewayId(0), Default::default(), entry));
        }
    }
    let (steps, anchor) = (vec![Step::Apply(batch.into())], Arc::new(Anchor::genesis(1)));
    let replay = Replay { steps, anchor, header: block.header, dag: Default::default() };
    (block, Some(Arc::new(replay)))
}

fn archive(blocks: &MadeUp, folder: &Path) -> Archived {
    let numbers: Vec<u64> = (1..=blocks.newest).collect();
    for numbers in numbers.chunks(MESSAGES_PER_PIECE.div_ceil(2 * blocks.orders) as usize) {
        let run: Vec<_> = numbers.iter().map(|&number| with_input(blocks.block(number).unwrap())).collect();
        let input = NewPiece::input(run.iter().filter_map(|(_, replay)| replay.clone()).collect());
        for piece in [input, NewPiece::records(run)] {
            let mut file = File::create(folder.join(piece.piece.name())).unwrap();
            piece.write(&mut file).unwrap();
        }
    }
    Archived(Archive::open(Arc::new(Folder(folder.into()))).unwrap(), blocks.newest())
}

fn files(path: &Path) -> Vec<PathBuf> {
    let inside = path.read_dir().map(|entries| entries.flatten().flat_map(|it| files(&it.path())).collect());
    inside.unwrap_or_else(|_| vec![path.into()])
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn ask(index: &mut Index, blocks: &Archived, kind: &str, account: AccountId, span: Span) {
    let (market, ledger) = (MarketId(0), |lines| PastQuery::Ledger { account, lines, span });
    let query = match kind {
        "fills" => PastQuery::Fills { account, span },
        "orders" => PastQuery::Orders { account, span },
        "ledger" => ledger(Lines::All),
        "funding" => ledger(Lines::Funding),
        "transfers" => ledger(Lines::Transfers),
        "payouts" => PastQuery::TaggedWithdrawals { tag: None, span },
        "trades" => return drop(index.market_data(blocks, MarketQuery::Trades { market, span }).unwrap()),
        _ => {
            let Span { since, until, limit, .. } = span;
            let query = MarketQuery::Candles { market, minutes: 1, since, until, limit };
            return drop(index.market_data(blocks, query).unwrap());
        }
    };
    index.answer(blocks, query).unwrap();
}

fn main() {
    let mut numbers = std::env::args().filter_map(|word| word.parse().ok());
    let (messages, per_block) = (numbers.next().unwrap_or(100) * 1_000_000, numbers.next().unwrap_or(2_000));
    let made_up = MadeUp { newest: messages / per_block, accounts: 60_000, orders: per_block / 2 };
    let folder = tempfile::tempdir().unwrap();
    let (blocks, index_folder) = (archive(&made_up, folder.path()), folder.path().join("index"));
    let (open, start) = (|| Index::new(Box::new(OnDisk::new(index_folder.clone()))), cpu_time());
    open().advance(&blocks, usize::MAX);
    let bytes: u64 = files(&index_folder).iter().map(|file| file.metadata().unwrap().len()).sum();
    let [ns, bytes] = [(cpu_time() - start).as_nanos() as f64, bytes as f64].map(|it| it / messages as f64);
    println!("{messages} messages: each takes {ns:.0} ns of CPU to read and index, and {bytes:.1} bytes");

    let mut index = open();
    index.advance(&blocks, usize::MAX);
    let all_files = files(folder.path()).into_iter().map(|path| File::open(path).unwrap());
    all_files.for_each(|file| file.sync_all().unwrap());
    println!("median/p99 ms of 1,000 rows     from the disk     from memory        CPU");
    for (kind, (who, first)) in
        KINDS.into_iter().flat_map(|kind| [(kind, ("busy", 0)), (kind, ("quiet", 1_000))])
    {
        for file in files(folder.path()) {
            fadvise(File::open(file).unwrap(), 0, None, Advice::DontNeed).unwrap();
        }
        let mut time = |page: u64| {
            let (at, newest_first) = (START_MS + made_up.newest * BLOCK_MS * page / PAGES, page % 2 == 1);
            let (since, until) = (Some(at).filter(|_| !newest_first), Some(at).filter(|_| newest_first));
            let span = Span { since, until, newest_first, limit: 1_000, after: None };
            let start = (Instant::now(), cpu_time());
            ask(&mut index, &blocks, kind, AccountId(first + page as u32), span);
            (start.0.elapsed(), cpu_time() - start.1)
        };
        let cold: Vec<_> = (0..PAGES).map(|page| time(page).0).collect();
        let (warm, cpu): (Vec<_>, Vec<_>) = (0..PAGES).map(time).unzip();
        let [cold, warm, cpu] = [cold, warm, cpu].map(|mut times| {
            times.sort();
            let ms = |percent: usize| times[times.len() * percent / 100].as_secs_f64() * 1e3;
            format!("{:.1}/{:.1}", ms(50), ms(99))
        });
        println!("{:<30}{cold:>15}{warm:>16}{cpu:>11}", format!("{kind} of a {who} account"));
    }
}
