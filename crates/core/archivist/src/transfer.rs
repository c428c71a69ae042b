//! Copies one file from a peer, in chunks. It ends on a link of any speed, so long as bytes keep coming.
//!
//! | what happens | the transfer |
//! |---|---|
//! | The link is slow | Asks for smaller chunks and fewer, so that each comes soon and little waits behind them |
//! | The peer falls silent | Waits as long again as it has taken so far, which is what starting over would cost |
//! | The link drops | Goes on from where it was, once the link is back |
//! | The peer removes the file | Goes on, since the peer [holds it open](Loans) |

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read, SeekFrom, Write};
use std::ops::RangeInclusive;

use bytes::{Buf, Bytes};
use tidewater_types::disk::{Files, Seekable};
use tidewater_types::{Micros, NodeId};

const CHUNK_BYTES: RangeInclusive<u64> = 1 << 10..=256 << 10;
/// So many are asked for at once, or up to [`MOST_WINDOW_BYTES`] of the largest.
const CHUNKS_PER_WINDOW: u64 = 8;
const MOST_WINDOW_BYTES: u64 = 8 << 20;
/// A borrower may be silent for this long, and for as long again as its loan has lasted.
const LOAN_US: Micros = 10_000_000;

/// A whole file, not yet checked.
#[derive(Clone, Default)]
pub struct Downloaded(VecDeque<Bytes>);

impl Downloaded {
    /// Returns the length.
    pub fn write_to(mut self, output: &mut dyn Write) -> io::Result<u64> {
        io::copy(&mut self, output)
    }

    pub fn into_vec(self) -> Vec<u8> {
        Vec::from(self.0).concat()
    }
}

impl From<Vec<u8>> for Downloaded {
    fn from(file: Vec<u8>) -> Self {
        Self([file.into()].into())
    }
}

impl Read for Downloaded {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(chunk) = self.0.front_mut() else { return Ok(0) };
        let length = chunk.reader().read(buffer)?;
        self.0.pop_front_if(|chunk| chunk.is_empty());
        Ok(length)
    }
}

pub enum Arrival {
    More,
    Whole(Downloaded),
    /// The peer cannot read the rest.
    Failed,
}

pub struct Transfer {
    pub length: u64,
    pub received: u64,
    requested: u64,
    file: Downloaded,
    /// How long the first chunk may take.
    patience_us: Micros,
    /// The time for which chunks have been awaited, up to `heard_us`.
    spent_us: Micros,
    /// When a chunk last came, or was asked for while none was awaited.
    heard_us: Micros,
    is_awaiting: bool,
}

impl Transfer {
    pub fn new(length: u64, patience_us: Micros, now_us: Micros) -> Self {
        let file = Downloaded::default();
        Self {
            length,
            received: 0,
            requested: 0,
            file,
            patience_us,
            spent_us: 0,
            heard_us: now_us,
            is_awaiting: false,
        }
    }

    /// Fills the window. `ask` is given each chunk's offset and length.
    pub fn request(&mut self, now_us: Micros, mut ask: impl FnMut(u64, u32)) {
        if !std::mem::replace(&mut self.is_awaiting, true) {
            self.heard_us = now_us;
        }
        // What has come, on average, in the time that a chunk may take.
        let window = self.received.saturating_mul(self.patience_us) / self.spent_us.max(1);
        let window = window.clamp(CHUNKS_PER_WINDOW * CHUNK_BYTES.start(), MOST_WINDOW_BYTES);
        let chunk = (window / CHUNKS_PER_WINDOW).min(*CHUNK_BYTES.end());
        while self.requested < self.length.min(self.received + window) {
            let length = chunk.min(self.length - self.requested);
            ask(self.requested, length as u32);
            self.requested += length;
        }
    }

    /// Call when the link has come back. What was on its way is lost.
    pub fn resume(&mut self) {
        self.requested = self.received;
    }

    pub fn receive(&mut self, now_us: Micros, offset: u64, bytes: Bytes) -> Arrival {
        if offset != self.received {
            return Arrival::More;
        } else if bytes.is_empty() {
            return Arrival::Failed;
        }
        self.spent_us += now_us - std::mem::replace(&mut self.heard_us, now_us);
        self.received += bytes.len() as u64;
        self.requested = self.requested.max(self.received);
        self.is_awaiting = self.requested > self.received;
        self.file.0.push_back(bytes);
        if self.received < self.length {
            Arrival::More
        } else {
            Arrival::Whole(std::mem::take(&mut self.file))
        }
    }

    /// When to give up on the peer. Call [`Self::request`] first, so that a rest of this node's own does not count.
    pub fn deadline_us(&self) -> Micros {
        self.heard_us + self.patience_us + self.spent_us
    }
}

struct Loan {
    name: String,
    file: Box<dyn Seekable>,
    began_us: Micros,
    read_us: Micros,
}

/// The file that each peer is copying. It is held open, and so stays whole however soon this node removes it.
#[derive(Default)]
pub struct Loans(BTreeMap<NodeId, Loan>);

impl Loans {
    /// The name of the file that `borrower` has.
    pub fn lent_to(&self, borrower: NodeId) -> Option<&str> {
        self.0.get(&borrower).map(|loan| &*loan.name)
    }

    /// Empty unless all of the chunk can be read. It blocks.
    pub fn read(
        &mut self,
        files: &dyn Files,
        (borrower, name): (NodeId, &str),
        (offset, length): (u64, u32),
        now_us: Micros,
    ) -> Bytes {
        let mut read = || {
            // A file that was damaged may have been replaced since the last loan.
            let held = self.0.remove(&borrower).filter(|loan| loan.name == name && offset > 0);
            let open = || {
                let file = files.open_seekable(name)?;
                io::Result::Ok(Loan { name: name.to_owned(), file, began_us: now_us, read_us: now_us })
            };
            let mut loan = held.map_or_else(open, Ok)?;
            let mut chunk = vec![0; u64::from(length).min(*CHUNK_BYTES.end()) as usize];
            loan.file.seek(SeekFrom::Start(offset))?;
            loan.file.read_exact(&mut chunk)?;
            self.0.insert(borrower, Loan { read_us: now_us, ..loan });
            io::Result::Ok(chunk)
        };
        read().unwrap_or_default().into()
    }

    /// Closes the files that are no longer being read.
    pub fn expire(&mut self, now_us: Micros) {
        self.0.retain(|_, loan| now_us < loan.read_us + LOAN_US + (loan.read_us - loan.began_us));
    }
}
