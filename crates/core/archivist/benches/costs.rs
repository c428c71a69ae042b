//! What each part of the archive costs a message, in CPU time and in bytes, for the blocks in a node's data folder:
//! `MIMALLOC_PURGE_DELAY=-1 cargo bench -p tidewater-archivist -- FOLDER`.
//!
//! It replays them from the oldest snapshot and holds them all in memory, so give it a run of some seconds.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use nix::time::{ClockId, clock_gettime};
use tidewater_archive::spans::{Cache, InMemory, Mark, Reading, RowsWriter};
use tidewater_archive::{Archive, Kind, NewPiece, SPANS, Store};
use tidewater_past::{Blocks, Index, index_span};
use tidewater_runner::snapshot::Name;
use tidewater_runner::{Replayer, Sealed};
use tidewater_store::FakeBucket;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::peer::Notice;
use tidewater_types::query::QueryError;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS_PER_PIECE: usize = 16;

/// From the first block on.
struct Chain(Vec<Sealed>);

impl Blocks for Chain {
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
    let oldest = archive.files.list()?.iter().filter_map(|(file, _)| Name::parse(file)).min();
    let mut replayer = Replayer::load(&*archive.files, &oldest.ok_or("it has no snapshot")?.file())?;
    let (mut chain, numbers) = (Chain(Vec::new()), archive.catalog.held(Kind::Input));
    while numbers.contains(&replayer.next().number()) {
        chain.0.push(replayer.run(archive.replay(replayer.next())?)?);
    }
    let messages: u64 = chain.0.iter().map(|it| u64::from(it.block.header.executed)).sum();
    let keys = chain.0.iter().flat_map(|it| &it.retired).map(|keys| keys.len() as u64).sum();
    println!("{} blocks, {messages} messages", chain.0.len());

    let write = |piece: &dyn Fn(&[Sealed]) -> NewPiece| -> io::Result<u64> {
        chain.0.chunks(BLOCKS_PER_PIECE).map(|run| piece(run).write(&mut io::sink())).sum()
    };
    time("input", messages, || {
        write(&|run| NewPiece::input(run.iter().map(|it| it.replay.clone()).collect()))
    })?;
    time("records", messages, || {
        write(&|run| {
            NewPiece::records(run.iter().map(|it| (it.block.clone(), Some(it.replay.clone()))).collect())
        })
    })?;
    time("fates", keys, || {
        write(&|run| {
            let retired: Vec<_> = run.iter().flat_map(|it| it.retired.clone()).collect();
            let count = retired.iter().map(|keys| keys.len()).sum();
            let notices = retired.into_iter().flat_map(|keys| {
                Vec::from_iter(keys.iter().map(|(sender, key, fate)| Notice { sender, key, fate }))
            });
            NewPiece::fates(0..1, notices, count, numbers.clone())
        })
    })?;
    let scratch = tempfile::tempdir()?;
    time("index", messages, || {
        let mut index = Index::new(Box::new(tidewater_index::OnDisk::new(scratch.path().into())));
        while index.advance(&chain, usize::MAX) {}
        index.write_through(index.last());
        drop(index);
        bytes_in(scratch.path())
    })?;
    time("in a span", messages, || {
        let (store, cache) = (FakeBucket::default(), Arc::new(Cache::new(Box::new(InMemory), 0)));
        let put = |name: &str, mut file: &[u8]| store.put(SPANS, name, &mut file);
        let mut writers = [RowsWriter::new(&put)?, RowsWriter::new(&put)?];
        let blocks = chain.0.iter().map(|it| Ok(Some(it.block.clone())));
        index_span((&Reading::new(cache, Mark::default()), &store), blocks, &InMemory, &mut writers)?;
        writers.into_iter().try_for_each(|writer| writer.finish().map(drop))?;
        Ok(store.files().values().map(|file| file.len() as u64).sum())
    })?;
    Ok(())
}

/// `work` returns how many bytes it made. The time is that of all threads.
fn time(name: &str, messages: u64, work: impl FnOnce() -> io::Result<u64>) -> io::Result<()> {
    let cpu = || clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map(Duration::from);
    let (began, bytes) = (cpu()?, work()?);
    let [ns, bytes] = [(cpu()? - began).as_nanos() as f64, bytes as f64].map(|all| all / messages as f64);
    println!("{name:9} {ns:5.0} ns {bytes:5.1} bytes");
    Ok(())
}

fn bytes_in(path: &Path) -> io::Result<u64> {
    if path.is_dir() {
        fs::read_dir(path)?.map(|entry| bytes_in(&entry?.path())).sum()
    } else {
        Ok(path.metadata()?.len())
    }
}
