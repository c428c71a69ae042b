//! What each part of the archive costs a message, in CPU time and in bytes, for the blocks in a node's data folder:
//! `MIMALLOC_PURGE_DELAY=-1 cargo bench -p tidewater-archivist -- FOLDER`.
//!
//! It holds them all in memory, so give it a run of some seconds.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use nix::time::{ClockId, clock_gettime};
use tidewater_archive::spans::{Cache, InMemory, Mark, Reading, RowsWriter};
use tidewater_archive::{Archive, Kind, NewPiece, SPANS, Store};
use tidewater_past::{Blocks, Index, index_span};
use tidewater_store::FakeBucket;
use tidewater_types::block::{Block, BlockHeader, Record};
use tidewater_types::peer::{Notice, Replay};
use tidewater_types::query::QueryError;
use tidewater_types::{Fate, Height, Outcome};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS_PER_PIECE: usize = 16;

struct Sealed {
    replay: Arc<Replay>,
    block: Block,
    fates: Vec<Notice>,
}

/// From the first block on.
struct Chain<'a>(&'a [Sealed]);

impl Blocks for Chain<'_> {
    fn newest(&self) -> BlockHeader {
        self.0[self.0.len() - 1].block.header
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        Ok(self.0[number as usize - 1].block.clone())
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        (number <= self.0.len() as u64).then_some(number)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let Some(folder) = std::env::args().skip(1).find(|word| !word.starts_with('-')) else {
        println!("name a node's data folder to time its archive");
        return Ok(());
    };
    let archive = Archive::open(Arc::new(tidewater_store::Folder(folder.into())))?;
    let numbers = archive.catalog.held(Kind::Records);
    let mut chain = Vec::new();
    for height in numbers.get(&1).cloned().ok_or("it lacks the first block")?.map(Height) {
        let block = archive.block(height)?;
        let notice = |record| {
            let Ok(Record::Ran { entry, effect, .. }) = record else { return None };
            let fate = Fate::Ran { content: entry.action.fingerprint(), outcome: Outcome { height, effect } };
            Some(Notice { sender: entry.sender, key: entry.key, fate })
        };
        let fates = block.records().filter_map(notice).collect();
        chain.push(Sealed { replay: archive.replay(height)?.into(), block, fates });
    }
    println!("{} blocks, {} messages", chain.len(), messages(&chain));

    let write = |blocks: &[Sealed], piece: &dyn Fn(&[Sealed]) -> NewPiece| -> io::Result<u64> {
        blocks.chunks(BLOCKS_PER_PIECE).map(|run| piece(run).write(&mut io::sink())).sum()
    };
    time("input", &chain, |blocks| {
        write(blocks, &|run| NewPiece::input(run.iter().map(|it| it.replay.clone()).collect()))
    })?;
    time("records", &chain, |blocks| {
        write(blocks, &|run| {
            NewPiece::records(run.iter().map(|it| (it.block.clone(), Some(it.replay.clone()))).collect())
        })
    })?;
    time("fates", &chain, |blocks| {
        write(blocks, &|run| {
            let notices = Vec::from_iter(run.iter().flat_map(|it| it.fates.iter().cloned()));
            let count = notices.len();
            NewPiece::fates(0..1, || vec![Box::new(notices)], count, numbers.clone())
        })
    })?;
    time("index", &chain, |blocks| {
        let scratch = tempfile::tempdir()?;
        let mut index = Index::new(Box::new(tidewater_index::OnDisk::new(scratch.path().into())));
        while index.advance(&Chain(blocks), usize::MAX) {}
        index.write_through(index.last());
        drop(index);
        bytes_in(scratch.path())
    })?;
    time("in a span", &chain, |blocks| {
        let (store, cache) = (FakeBucket::default(), Arc::new(Cache::new(Box::new(InMemory), 0)));
        let put = |name: &str, mut file: &[u8]| store.put(SPANS, name, &mut file);
        let mut writers = [RowsWriter::new(&put)?, RowsWriter::new(&put)?];
        let blocks = blocks.iter().map(|it| Ok(Some(it.block.clone())));
        index_span((&Reading::new(cache, Mark::default()), &store), blocks, &InMemory, &mut writers)?;
        writers.into_iter().try_for_each(|writer| writer.finish().map(drop))?;
        Ok(store.files().values().map(|file| file.len() as u64).sum())
    })?;
    Ok(())
}

fn messages(blocks: &[Sealed]) -> u64 {
    blocks.iter().map(|it| u64::from(it.block.header.executed)).sum()
}

/// `work` returns how many bytes it made. Only those of the last third count, which leaves a workload's set-up out. The time is
/// that of all threads.
fn time(name: &str, chain: &[Sealed], work: impl Fn(&[Sealed]) -> io::Result<u64>) -> io::Result<()> {
    let cpu = || clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map(Duration::from);
    let (start, rest) = chain.split_at(chain.len() * 2 / 3);
    let (before, began, bytes) = (work(start)?, cpu()?, work(chain)?);
    let ns = (cpu()? - began).as_nanos() as f64 / messages(chain) as f64;
    println!("{name:9} {ns:5.0} ns {:5.1} bytes", (bytes as f64 - before as f64) / messages(rest) as f64);
    Ok(())
}

fn bytes_in(path: &Path) -> io::Result<u64> {
    if path.is_dir() {
        fs::read_dir(path)?.map(|entry| bytes_in(&entry?.path())).sum()
    } else {
        Ok(path.metadata()?.len())
    }
}
