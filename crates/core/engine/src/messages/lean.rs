//! The short way through a commit, for nearly all orders, cancels and replaces. It uses several threads, and makes the
//! blocks that [`Engine::commit`] would make on one. A test of twins holds the two together.
//!
//! Plain entries that follow one another are a *wave*, which takes three steps:
//!
//! 1. All threads [`vet`] its entries against the state as it stands, and change nothing.
//! 2. One thread [`decide`]s them in order. It reads and writes only keys, shares and the orders' own rows.
//! 3. A *piece* behind it, the others bring one table each up to date: the stakes, the positions, the levels, and the
//!    block's records with the notices, which the [`scribe`] writes.
//!
//! An entry that needs any of those tables waits for them, and goes through the full rules.

mod decide;
mod scribe;
mod since;
mod vet;

use std::mem;

use tidewater_types::peer::Notice;
use tidewater_types::{GatewayId, Key, SenderId};

use self::decide::Decider;
use self::scribe::Piece;
use self::since::Since;
use self::vet::{Vetted, Vetter};
use super::desk::desk;
use super::intake::Reader;
use crate::books::{MOVES_PER_CHANGE, Part};
use crate::pipeline::pipeline;
use crate::{Crew, Engine};

/// The most grains in a piece, and pieces in a wave. One thread does best with what stays in its nearest cache, and
/// several with few handovers.
const SHAPE_ALONE: (usize, usize) = (1, 4);
const SHAPE_SHARED: (usize, usize) = (2, 32);
/// An order that is placed or cancelled, in a batch.
const ENTRY_BYTES: usize = 48;
/// No plain entry is shorter: a cancel has two keys and its sender.
const LEAST_ENTRY_BYTES: usize = 2 * size_of::<Key>() + size_of::<SenderId>();

/// None of it is state.
#[derive(Default)]
pub struct Lean {
    pub crew: Crew,
    /// Kept between waves for its allocations.
    scratch: Option<Box<Scratch>>,
    /// How many entries it has decided: in all, and by the start of this commit.
    decided: [u64; 2],
}

#[derive(Default)]
struct Scratch {
    wave: Vec<Vetted>,
    since: Since,
    piece: Piece,
}

impl Lean {
    /// Call at each commit. Returns about how many changes the last one let the index of liquidation prices take in.
    pub fn take_changes_followed(&mut self) -> usize {
        let [now, before] = &mut self.decided;
        (*now - mem::replace(before, *now)) as usize / MOVES_PER_CHANGE
    }
}

impl Engine {
    pub fn set_crew(&mut self, crew: Crew) {
        self.lean.crew = crew;
    }

    /// How many entries have gone the lean way, since this engine started.
    pub fn lean_total(&self) -> u64 {
        self.lean.decided[0]
    }

    /// A shorter one does not pay for its start and its end.
    pub(super) fn least_wave(&self) -> usize {
        self.lean.crew.grain().div_ceil(4)
    }

    /// Returns how many entries it had.
    pub(super) fn run_wave(
        &mut self,
        reader: &mut Reader,
        notify: &mut (impl FnMut(GatewayId, Notice) + Send),
    ) -> usize {
        let (grains, pieces) = if self.lean.crew.threads() > 1 { SHAPE_SHARED } else { SHAPE_ALONE };
        let size = grains * self.lean.crew.grain();
        self.lean.crew.expect(reader.bytes() / ENTRY_BYTES / size);
        let mut scratch = self.lean.scratch.take().unwrap_or_default();
        let Scratch { wave, since, piece } = &mut *scratch;
        let mut rest = self.vet(reader, (size, pieces), wave);
        let entries = rest.len();
        since.begin(self.markets.len());
        while !rest.is_empty() {
            let decided = self.decide(rest, size, (since, piece), notify);
            self.lean.decided[0] += decided as u64;
            // Where many entries need the full rules, they are best loaded together.
            let in_full = if decided < self.least_wave() / 2 { 2 * self.least_wave() } else { 1 };
            let (done, later) = rest.split_at(rest.len().min(decided + in_full));
            let decoded = Vec::from_iter(done[decided..].iter().map(Vetted::decode));
            self.run_each_in_full(&decoded, notify);
            done[decided..].iter().for_each(|entry| since.follow_full_rules(entry, &self.books));
            rest = later;
        }
        self.lean.scratch = Some(scratch);
        entries
    }

    /// Reads a wave of up to so many pieces of this size.
    fn vet<'a>(
        &mut self,
        reader: &mut Reader,
        (size, pieces): (usize, usize),
        storage: &'a mut Vec<Vetted>,
    ) -> &'a [Vetted] {
        let (crew, most, mut starts, mut entries) = (&self.lean.crew, size * pieces, Vec::new(), 0);
        storage.resize_with(storage.len().max(most), Vetted::default);
        let ahead = most.min(reader.bytes() / LEAST_ENTRY_BYTES) - 1;
        let (vetter, is_alone) = (self.vetter(ahead), crew.threads() == 1);
        for piece in storage[..most].chunks_mut(size) {
            // A piece can be shared only once it is known where it begins.
            starts.extend((!is_alone).then_some(*reader));
            let read = if is_alone { vetter.vet(reader, piece) } else { reader.skip(size) };
            entries += read;
            if read < size {
                break;
            }
        }
        let wave = &mut storage[..entries];
        crew.each(wave.chunks_mut(size).zip(starts), |(piece, start)| vetter.vet_shared(start, piece));

        // Appraising an account changes its cache, which the vetting could not.
        let pieces = wave.chunks_mut(size).filter(|piece| piece[0].is_any_unknown);
        let unknown = Vec::from_iter(pieces.flatten().filter(|entry| entry.part == Part::UNKNOWN));
        let accounts = Vec::from_iter(unknown.iter().map(|entry| entry.plain.order().account));
        pipeline(&mut self.accounts, &accounts, |all, _, &it, ()| _ = all.standing(&self.markets, it.into()));
        unknown.into_iter().for_each(|entry| self.vetter(ahead).vet_order(entry));
        wave
    }

    fn vetter(&self, ahead: usize) -> Vetter<'_> {
        let Self { clock, controls, keys, fences, .. } = self;
        Vetter { loader: self.loader(), clock, controls, keys, fences, ahead: ahead as u32 }
    }

    /// Runs the first of these entries, up to one that needs the full rules. Returns how many.
    fn decide(
        &mut self,
        entries: &[Vetted],
        size: usize,
        (since, spare): (&mut Since, &mut Piece),
        notify: &mut (impl FnMut(GatewayId, Notice) + Send),
    ) -> usize {
        let block = &mut self.block;
        let (crew, height, mut unwritten, mut decided) = (&self.lean.crew, block.height(), entries, 0);
        let mut scribe = move |piece: &Piece| piece.write(&mut unwritten, block, notify);
        self.books.write_behind(
            (&mut self.accounts, &self.markets),
            self.access.grants().version(),
            |rows, ticks, followers| {
                let desk = desk!(self, height, ticks);
                let (mut decider, [stakes, levels, sums]) = (Decider::new(desk, rows, since), followers);
                let most = entries.len().div_ceil(size);
                crew.relay(most, [stakes, &mut scribe, levels, sums], |hand_out| {
                    for end in (1..=most).map(|pieces| entries.len().min(pieces * size)) {
                        let piece = decider.decide(&entries[decided..end], mem::take(spare));
                        decided += piece.len();
                        *spare = hand_out(piece).unwrap_or_default();
                        if decided < end {
                            break;
                        }
                    }
                });
            },
        );
        decided
    }
}
