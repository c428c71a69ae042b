//! Puts each block's input on the disk within a second, however long its piece takes to fill or to be written.
//!
//! A follower has no log, and a replica's batches may be on other machines. So this can be the only copy that a
//! survivor has of the venue's last blocks.

use std::collections::VecDeque;
use std::io;

use tidewater_archive::{Catalog, Input, NewPiece, Piece};
use tidewater_types::Micros;
use tidewater_types::disk::{Disk, Ticket};

pub struct Tail {
    /// Of its own, since the pieces may be seconds behind.
    pub queue: Box<dyn Disk>,
    /// In no file yet, each with the time at which its first block came.
    unsaved: VecDeque<(Micros, Input)>,
    files: Vec<Piece>,
    writing: Ticket,
}

impl Tail {
    pub fn new(queue: Box<dyn Disk>) -> Self {
        Self { queue, unsaved: VecDeque::new(), files: Vec::new(), writing: 0 }
    }

    pub fn push(&mut self, since_us: Micros, input: Input) {
        self.unsaved.push_back((since_us, input));
    }

    pub fn unsaved_since_us(&self) -> Option<Micros> {
        self.unsaved.front().map(|&(since_us, _)| since_us)
    }

    pub fn is_writing(&mut self) -> io::Result<bool> {
        Ok(self.queue.completed()? < self.writing)
    }

    /// Queues all that `catalog` lacks.
    pub fn save(&mut self, catalog: &Catalog) {
        let unsaved = self.unsaved.drain(..).map(|(_, input)| input);
        let unsaved: Vec<_> = unsaved.filter(|input| !catalog.covers(input.piece)).collect();
        for stretches in unsaved.chunk_by(|a, b| a.piece.end == b.piece.start) {
            let new = NewPiece::joined(stretches.to_vec());
            self.files.push(new.piece);
            self.writing = self.queue.put(&new.piece.tail_name(), Box::new(|file| new.write(file).map(drop)));
        }
    }

    /// Takes over the last run's files. Those with blocks that `catalog` lacks stay until this run has passed them, since the disk
    /// may yet give what it would not at the start.
    pub fn inherit(&mut self, files: &[Piece], catalog: &Catalog) {
        self.files.extend(files);
        self.remove(|piece| catalog.covers(piece));
    }

    /// Call when a new epoch begins at the block of this `number`.
    pub fn undo_from(&mut self, number: u64) {
        self.remove(|piece| piece.end > number);
    }

    /// Call once pieces on the disk hold all the input that was pushed before the block `end`.
    pub fn release(&mut self, end: u64) {
        self.unsaved.retain(|(_, input)| input.piece.end > end);
        self.remove(|piece| piece.end <= end);
    }

    fn remove(&mut self, may_go: impl Fn(Piece) -> bool) {
        for piece in self.files.extract_if(.., |piece| may_go(*piece)) {
            self.queue.remove(&piece.tail_name());
        }
    }
}
