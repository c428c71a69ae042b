//! The pieces in this node's folder.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, OnceLock};

use tidewater_archive::{Catalog, Kind, Piece};
use tidewater_types::disk::{Disk, Ticket};

/// The pieces that are being written on one of the disk's queues.
#[derive(Default)]
pub struct Writes(VecDeque<(Ticket, Piece, Arc<OnceLock<u64>>)>);

impl Writes {
    /// `write` returns the file's length.
    pub fn start(
        &mut self,
        queue: &mut dyn Disk,
        piece: Piece,
        write: impl FnOnce(&mut dyn Write) -> io::Result<u64> + Send + 'static,
    ) -> Ticket {
        let length = Arc::new(OnceLock::new());
        let written = length.clone();
        let ticket =
            queue.put(&piece.name(), Box::new(move |file| write(file).map(|bytes| _ = written.set(bytes))));
        self.0.push_back((ticket, piece, length));
        ticket
    }

    pub fn start_file(&mut self, queue: &mut dyn Disk, piece: Piece, file: Vec<u8>) {
        self.start(queue, piece, move |output| output.write_all(&file).map(|()| file.len() as u64));
    }

    /// The next piece that is on the disk, with its length.
    pub fn next_done(&mut self, completed: Ticket) -> Option<(Piece, u64)> {
        let (_, piece, length) = self.0.pop_front_if(|(ticket, ..)| *ticket <= completed)?;
        Some((piece, *length.get().expect("a finished write has a length")))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, piece: Piece) -> bool {
        self.0.iter().any(|(_, other, _)| *other == piece)
    }
}

#[derive(Clone, Default)]
pub struct LocalPieces {
    pub sound: Catalog,
    /// Each stays until all of it is held anew, since its other parts may be the last copies.
    pub damaged: Catalog,
}

impl LocalPieces {
    pub fn bytes(&self) -> u64 {
        Kind::ALL.map(|kind| self.sound.bytes(kind)).iter().sum()
    }

    /// Returns the files that are no longer needed.
    pub fn add(&mut self, piece: Piece, bytes: u64) -> Vec<Piece> {
        let mut spare = self.sound.insert(piece, bytes);
        let reached = self.damaged.reaching_into(piece).map(|(damaged, _)| damaged);
        for replaced in reached.filter(|&damaged| self.sound.covers(damaged)).collect::<Vec<_>>() {
            self.damaged.remove(replaced);
            spare.extend((replaced != piece).then_some(replaced));
        }
        spare
    }

    /// Takes out a damaged piece if others hold all of it, since nothing will be fetched that could replace it.
    pub fn take_if_spare(&mut self, damaged: Piece) -> bool {
        let is_spare = self.sound.covers(damaged);
        if is_spare {
            self.damaged.remove(damaged);
        }
        is_spare
    }

    /// Says whether this is news. A reader may have come upon a piece that has just been removed.
    pub fn note_damage(&mut self, piece: Piece) -> bool {
        let is_news = self.sound.contains(piece);
        if is_news {
            self.sound.remove(piece);
            self.damaged.insert(piece, 0);
        }
        is_news
    }

    /// Takes out the oldest piece while there are more than `limit_bytes`, if `may_go` lets it. Input goes
    /// after the records that rest on it, and fates keep a tenth of the room once the first block has gone.
    pub fn next_to_discard(&mut self, limit_bytes: u64, may_go: impl FnOnce(Piece) -> bool) -> Option<Piece> {
        if self.bytes() <= limit_bytes {
            return None;
        }
        let [input, records, fates] = Kind::ALL.map(|kind| Some(self.sound.pieces(kind).next()?.0));
        let oldest = match (input, records) {
            _ if self.sound.bytes(Kind::Fates) > limit_bytes / 10 && input.is_none_or(|it| it.start > 1) => {
                fates
            }
            (Some(input), Some(records)) if input.end <= records.start => Some(input),
            _ => records.or(input),
        };
        oldest.filter(|&piece| may_go(piece)).inspect(|&piece| self.sound.remove(piece))
    }
}
