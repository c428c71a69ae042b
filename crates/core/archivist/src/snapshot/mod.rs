//! The snapshots on this node's disk, and which to keep.
//!
//! A snapshot is the whole state at a seal. The executor captures it between two blocks. Once the archive has the input
//! of its blocks, a thread of its own encodes and writes it, since that may take seconds and later blocks must not pile up
//! behind it. The primary hears of it only when it is on disk, because anchors and batches are deleted on the strength of it.
//!
//! A node that is asked for a snapshot takes a new one, so that little remains to be run, or sends its
//! stored one if no blocks are being made. It sends at most 375 MB/s. The other checks the whole file before
//! using it, and goes to the next peer if the file is damaged or the sender falls silent. So that `verify`
//! has somewhere to start, a node keeps its first snapshot and one for every 100,000 blocks.

mod download;
mod server;

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::sync::{Arc, OnceLock};

use tidewater_archive::{Fault, Kind, Piece};
use tidewater_rules::AnyEngine;
use tidewater_runner::Runner;
use tidewater_types::Micros;
use tidewater_types::dag::Anchor;
use tidewater_types::disk::{Disk, Producer, Ticket};
use tidewater_types::venue::Genesis;

pub use self::download::Download;
pub use self::server::SnapshotServer;
use crate::history::History;
use crate::transfer::Downloaded;
pub use tidewater_runner::snapshot::{LoadError, Name, check, load, write};

/// An old snapshot is kept about this often, for replays to start from. That is about once an hour.
pub const KEEP_EVERY_BLOCKS: u64 = 100_000;
const READ_AGAIN_US: Micros = 1_000_000;

/// How the venue began, which tells its snapshots from another's.
#[derive(Clone)]
pub struct Origin {
    pub genesis: Genesis,
    shards: u8,
}

impl Origin {
    /// The state before the first block.
    pub fn runner(&self) -> Runner {
        Runner::new(AnyEngine::new(&self.genesis), Arc::new(Anchor::genesis(self.shards)))
    }

    /// Loads a snapshot, if it is of this venue.
    pub fn load<R: io::Read>(&self, open: impl Fn() -> io::Result<R>) -> Result<Runner, LoadError> {
        let (genesis, runner) = load(open)?;
        if genesis != self.genesis {
            return Err(LoadError::Unusable(io::Error::other(
                "it is of a venue with other operator or oracle keys",
            )));
        }
        Ok(runner)
    }
}

struct Writing {
    /// Of the input's queue while it waits, and then of the snapshots' own.
    ticket: Ticket,
    name: Name,
    length: Arc<OnceLock<u64>>,
}

pub struct Snapshots {
    pub origin: Origin,
    pub queue: Box<dyn Disk>,
    /// Each with its length.
    stored: BTreeMap<Name, u64>,
    /// Found damaged at the start. Each file stays until a snapshot that is as new has been stored.
    damaged: Vec<Name>,
    /// Those that the disk would not give at the start, newest first, and when to try one again.
    unread: (VecDeque<Name>, Micros),
    /// When the newest was stored, if in this run.
    stored_us: Option<Micros>,
    waiting: VecDeque<(Writing, Producer)>,
    writing: VecDeque<Writing>,
    /// How many have been stored in this run.
    pub stored_total: u64,
}

impl Snapshots {
    /// Loads the newest snapshot that is whole, or else starts from the genesis. It removes nothing.
    pub fn open(
        disk: &mut dyn Disk,
        listing: &[(String, u64)],
        genesis: &Genesis,
        shards: u8,
    ) -> io::Result<(Self, Runner)> {
        let mut snapshots = Self {
            origin: Origin { genesis: genesis.clone(), shards },
            queue: disk.second_queue(),
            stored: listing.iter().filter_map(|(file, length)| Some((Name::parse(file)?, *length))).collect(),
            damaged: Vec::new(),
            unread: Default::default(),
            stored_us: None,
            waiting: VecDeque::new(),
            writing: VecDeque::new(),
            stored_total: 0,
        };
        while let Some((name, _)) = snapshots.newest() {
            let file = name.file();
            match snapshots.origin.load(|| disk.open(&file)) {
                Ok(runner) => return Ok((snapshots, runner)),
                Err(LoadError::Damaged(error)) => {
                    tracing::warn!(file, %error, "passing over a damaged snapshot");
                    snapshots.damaged.push(name);
                }
                Err(LoadError::Unreadable(error)) if Fault::of(&error) == Fault::Lost => {
                    tracing::warn!(file, %error, "passing over a snapshot that the disk cannot read");
                    snapshots.unread.0.push_back(name);
                }
                Err(error) => return Err(io::Error::other(format!("{file}: {error}"))),
            }
            snapshots.stored.remove(&name);
        }
        let runner = snapshots.origin.runner();
        Ok((snapshots, runner))
    }

    /// One of this node's own that could not be read at the start, and covers that anchor. A failure that passes may have struck
    /// every replica, so that no peer has one to lend.
    pub fn read_again(
        &mut self,
        disk: &dyn Disk,
        covering: u64,
        now_us: Micros,
    ) -> Option<(Runner, Downloaded)> {
        let newest = self.newest().map(|(name, _)| name);
        let (names, due_us) = &mut self.unread;
        names.retain(|&name| name.index >= covering && Some(name) > newest);
        let name = *names.front().filter(|_| now_us >= *due_us)?;
        names.rotate_left(1);
        *due_us = now_us + READ_AGAIN_US;
        let file = Downloaded::from(disk.read(&name.file(), 0, usize::MAX).ok()?);
        Some((self.origin.load(|| Ok(file.clone())).ok()?, file))
    }

    /// The newest that is safely on disk, and its length.
    pub fn newest(&self) -> Option<(Name, u64)> {
        self.stored.last_key_value().map(|(&name, &length)| (name, length))
    }

    /// Those that are on disk, oldest first.
    pub fn names(&self) -> Vec<Name> {
        self.stored.keys().copied().collect()
    }

    /// Stops counting on a damaged snapshot, and leaves its file. Returns its length, if it was still kept.
    pub fn set_aside(&mut self, name: Name) -> Option<u64> {
        self.stored.remove(&name)
    }

    /// Counts an old snapshot that is on the disk.
    pub fn adopt(&mut self, name: Name, length: u64) {
        self.stored.insert(name, length);
    }

    pub fn is_writing(&self) -> bool {
        self.coming().next().is_some()
    }

    /// Those that are on their way to the disk.
    fn coming(&self) -> impl Iterator<Item = Name> {
        self.writing.iter().chain(self.waiting.iter().map(|(next, _)| next)).map(|it| it.name)
    }

    /// Stores the snapshot at `anchor` that `write` makes, after all that is queued on `input`. `write` returns the file's length.
    pub fn store(
        &mut self,
        input: &mut dyn Disk,
        anchor: &Anchor,
        write: impl FnOnce(&mut dyn Write) -> io::Result<u64> + Send + 'static,
    ) {
        let (name, length) = (Name::of(anchor), Arc::new(OnceLock::new()));
        let written = length.clone();
        let producer = move |output: &mut dyn Write| write(output).map(|bytes| _ = written.set(bytes));
        // An empty task, so that there is a ticket to wait for.
        self.waiting
            .push_back((Writing { ticket: input.run(Box::new(|| {})), name, length }, Box::new(producer)));
    }

    /// Starts the writes whose `input` has completed, and notes finished ones. Only then do older snapshots go.
    pub fn settle(&mut self, input: Ticket, history: &History, now_us: Micros) -> io::Result<()> {
        while let Some((next, producer)) = self.waiting.pop_front_if(|(next, _)| next.ticket <= input) {
            self.writing.push_back(Writing { ticket: self.queue.put(&next.name.file(), producer), ..next });
        }
        let completed = self.queue.completed()?;
        while let Some(done) = self.writing.pop_front_if(|writing| writing.ticket <= completed) {
            self.stored.insert(done.name, *done.length.get().expect("a finished write has a length"));
            (self.stored_us, self.stored_total) = (Some(now_us), self.stored_total + 1);
            for name in self.damaged.extract_if(.., |name| *name <= done.name) {
                if !self.stored.contains_key(&name) {
                    self.queue.remove(&name.file());
                }
            }
            self.prune(history);
        }
        // Beside a later first block, the genesis would say that blocks are missing.
        if history.has_shed(1)
            && self.stored.len() > 2
            && self.stored.keys().next().is_some_and(|name| name.height.0 == 0)
        {
            self.prune(history);
        }
        Ok(())
    }

    /// Keeps the newest two, and the older ones that a replay needs: to reach any block within
    /// [`KEEP_EVERY_BLOCKS`], and to reach missing records at once.
    fn prune(&mut self, history: &History) {
        let (names, catalog) = (self.names(), history.catalog());
        let next_block = |name: &Name| name.height.number() + 1;
        let mut kept: Option<u64> = None;
        for pair in names[..names.len() - 1].windows(2) {
            let (first, next) = (next_block(&pair[0]), next_block(&pair[1]));
            let has_records = |range| catalog.covers(Piece::new(Kind::Records, range));
            let is_needed = kept.is_none_or(|kept| {
                first - kept >= KEEP_EVERY_BLOCKS
                    || !catalog.covers(Piece::new(Kind::Input, kept..first))
                    || has_records(kept..first) && !has_records(first..next)
            });
            if is_needed && !history.has_shed(first) {
                kept = Some(first);
            } else {
                self.queue.remove(&pair[0].file());
                self.stored.remove(&pair[0]);
            }
        }
    }
}
