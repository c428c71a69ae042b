//! Moves sealed blocks into the archive, in two steps.
//!
//! **Input** is all queued when a snapshot is taken, and that waits for it. So a snapshot that is on
//! the disk, which is what lets logs be pruned, never covers a block that ran here and is not archived. Until
//! its piece is there, it is also in the [`Tail`].
//!
//! **Records and fates** follow on a queue of low priority. When many wait for it the replica says so, and the venue admits
//! less once four do. When twice as many wait they are given up, and fetched or made again once it keeps up. Execution waits
//! only for a disk that cannot take even the input, which is less than the workers' logs ask of it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{io, mem};

use tidewater_archive::{Catalog, Input, Kind, NewPiece};
use tidewater_runner::Sealed;
use tidewater_types::Micros;
use tidewater_types::disk::{Disk, HUNG_US, Ticket};
use tidewater_types::peer::Replay;

use super::local::Writes;
use super::run::Run;
use super::tail::Tail;

/// At this backlog the rule for capacity goes down to 25,000 a second. More would cut the venue to a trickle for a disk that hangs.
const MOST_BEHIND_MS: usize = 1_000;

/// In bytes of memory.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// A run is cut at this size, or at four times this while the last one is being written.
    pub run_bytes: usize,
    /// Records and fates are given up beyond this. Beyond half of it, the venue is asked to admit less.
    pub derived_bytes: usize,
    /// Execution waits beyond this.
    pub input_bytes: usize,
    /// And beyond this much of all kinds, while the disk hangs.
    pub hung_bytes: usize,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { run_bytes: 32 << 20, derived_bytes: 1 << 30, input_bytes: 1 << 30, hung_bytes: 128 << 20 }
    }
}

pub struct Writer {
    pub backlog: Backlog,
    /// Its queue also compresses input ahead of the one that writes it, since at the highest rates one thread cannot
    /// do both.
    pub tail: Tail,
    open: Run,
    /// The input of `open`: the stretches that the tail has been given, and the rest with the time of its first block.
    stretches: Vec<Input>,
    newest: Option<(Micros, Vec<Arc<Replay>>)>,
    /// Each waits for that ticket of the input's queue.
    writing_input: VecDeque<(Ticket, Run)>,
    /// Their input is on the disk, and the rest waits for its turn.
    deferred: VecDeque<Run>,
    /// Each waits for that ticket of the background queue.
    writing_derived: VecDeque<(Ticket, Run)>,
    pub input: Writes,
    pub derived: Writes,
    /// Blocks whose records were left for a replay.
    pub given_up: u64,
    /// Since this was last cleared.
    pub has_given_up: bool,
    /// When the disk last took a piece of input, or had all of the tail that it was given.
    wrote_us: Option<Micros>,
    pub is_hung: bool,
}

impl Writer {
    pub fn new(disk: &dyn Disk) -> Self {
        Self {
            backlog: Backlog::default(),
            tail: Tail::new(disk.second_queue()),
            open: Run::default(),
            stretches: Vec::new(),
            newest: None,
            writing_input: VecDeque::new(),
            deferred: VecDeque::new(),
            writing_derived: VecDeque::new(),
            input: Writes::default(),
            derived: Writes::default(),
            given_up: 0,
            has_given_up: false,
            wrote_us: None,
            is_hung: false,
        }
    }

    pub fn push(&mut self, disk: &mut dyn Disk, catalog: &Catalog, sealed: Sealed, now_us: Micros) {
        // After a restart, the pieces of the blocks that have run again stay as they are.
        let (held, number) = (catalog.held(Kind::Input), sealed.block.header.height.number());
        let ends_a_rerun = held.contains(&(number - 1)) && !held.contains(&number);
        if ends_a_rerun || !self.open.leads_to(&sealed) || self.open.bytes() >= 4 * self.backlog.run_bytes {
            self.cut(disk, catalog);
        }
        self.newest.get_or_insert((now_us, Vec::new())).1.push(sealed.replay.clone());
        self.open.push(sealed);
    }

    fn end_stretch(&mut self) {
        if let Some((since_us, replays)) = self.newest.take() {
            let input = Input::new(replays);
            self.stretches.push(input.clone());
            self.tail.push(since_us, input);
        }
    }

    /// Writes the tail once some input has been only in memory for `wait_us`. Returns when to call again.
    pub fn save_tail(&mut self, catalog: &Catalog, wait_us: Micros, now_us: Micros) -> io::Result<Micros> {
        let since_us = self.tail.unsaved_since_us().or(self.newest.as_ref().map(|&(since_us, _)| since_us));
        let is_writing = self.tail.is_writing()?;
        self.wrote_us.take_if(|_| !is_writing);
        self.is_hung = now_us >= *self.wrote_us.get_or_insert(now_us) + HUNG_US;
        match (is_writing, since_us) {
            (false, Some(since_us)) if now_us < since_us + wait_us => return Ok(since_us + wait_us),
            (false, Some(_)) => {
                self.end_stretch();
                self.tail.save(catalog);
            }
            _ => {}
        }
        Ok(Micros::MAX)
    }

    /// Queues the input of every block so far.
    pub fn cut(&mut self, disk: &mut dyn Disk, catalog: &Catalog) {
        if self.open.replays.is_empty() {
            return;
        }
        self.end_stretch();
        let (mut run, stretches) = (mem::take(&mut self.open), mem::take(&mut self.stretches));
        // The oldest go first, since a stream that moves here from another node asks for the newest.
        while self.is_full()
            && let Some(oldest) = self.deferred.pop_front()
        {
            self.note_given_up(&oldest);
            self.free(oldest);
        }
        if self.is_full() {
            self.note_given_up(&run);
            run.give_up_derived();
        }
        // Blocks run again after a restart.
        let is_new = run.piece(Kind::Input).is_some_and(|piece| !catalog.covers(piece));
        let ticket = if is_new { self.write_input(disk, stretches) } else { 0 };
        self.writing_input.push_back((ticket, run));
    }

    pub fn bytes(&self) -> usize {
        self.runs().map(Run::bytes).sum()
    }

    /// See [`Done::archive_ms`](tidewater_types::peer::Done::archive_ms). It is at its most a quarter of the limit after it has
    /// begun, since the venue takes a second or so to slow down.
    pub fn behind_ms(&self) -> u16 {
        let (limit, excess) =
            (self.backlog.derived_bytes, self.bytes().saturating_sub(self.backlog.derived_bytes / 2));
        (excess.saturating_mul(4 * MOST_BEHIND_MS) / limit.max(1)).min(MOST_BEHIND_MS) as u16
    }

    fn is_full(&self) -> bool {
        self.bytes() > self.backlog.derived_bytes
    }

    fn note_given_up(&mut self, run: &Run) {
        self.given_up += run.blocks.len() as u64;
        self.has_given_up = true;
    }

    /// Freeing a run takes milliseconds.
    fn free(&mut self, run: Run) {
        self.tail.queue.run(Box::new(|| drop(run)));
    }

    /// Behind another piece, it is compressed by whichever thread comes to it first.
    fn write_input(&mut self, disk: &mut dyn Disk, stretches: Vec<Input>) -> Ticket {
        if let Some(last) = stretches.last().filter(|_| !self.writing_input.is_empty()).cloned() {
            self.tail.queue.run(Box::new(move || _ = last.compress()));
        }
        let new = NewPiece::joined(stretches);
        self.input.start(disk, new.piece, |output| new.write(output))
    }

    pub fn is_due(&self) -> bool {
        self.writing_input.is_empty() && self.open.bytes() >= self.backlog.run_bytes
    }

    /// Passes on the runs whose input is on the disk.
    pub fn settle_input(&mut self, completed: Ticket, background: &mut dyn Disk, catalog: &Catalog) {
        while let Some((_, run)) = self.writing_input.pop_front_if(|(ticket, _)| *ticket <= completed) {
            self.wrote_us = None;
            self.tail.release(run.piece(Kind::Input).expect("a run that was cut has a block").end);
            if run.blocks.is_empty() {
                self.free(run);
            } else {
                self.deferred.push_back(run);
            }
        }
        // One at a time, so that those behind it can still be given up.
        if self.writing_derived.is_empty()
            && let Some(run) = self.deferred.pop_front()
        {
            self.write_derived(background, catalog, run);
        }
    }

    /// For a run whose input is archived. Fates go first, so that whoever has the records has them too.
    pub fn write_derived(&mut self, background: &mut dyn Disk, catalog: &Catalog, run: Run) {
        for new in [run.new_fates(catalog), run.new_records(catalog)].into_iter().flatten() {
            self.derived.start(background, new.piece, |file| new.write(file));
        }
        // An empty task, so that the run has a ticket whatever it wrote.
        self.writing_derived.push_back((background.run(Box::new(|| {})), run));
    }

    pub fn settle_derived(&mut self, completed: Ticket, background: &mut dyn Disk) {
        while let Some((_, run)) = self.writing_derived.pop_front_if(|(ticket, _)| *ticket <= completed) {
            // Freeing a run takes milliseconds.
            background.run(Box::new(|| drop(run)));
        }
    }

    /// All that is only in memory, or has just been written.
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.writing_derived.iter().map(|(_, run)| run).chain(&self.deferred).chain(self.unarchived())
    }

    /// Those whose input may not be on the disk.
    pub fn unarchived(&self) -> impl Iterator<Item = &Run> {
        self.writing_input.iter().map(|(_, run)| run).chain([&self.open])
    }

    pub fn is_idle(&self) -> bool {
        self.writing_input.is_empty() && self.deferred.is_empty() && self.is_background_idle()
    }

    pub fn is_background_idle(&self) -> bool {
        self.writing_derived.is_empty() && self.derived.is_empty()
    }

    pub fn is_backed_up(&self) -> bool {
        self.writing_input.iter().map(|(_, run)| run.input_bytes).sum::<usize>() > self.backlog.input_bytes
            || self.is_hung && self.bytes() > self.backlog.hung_bytes
    }
}
