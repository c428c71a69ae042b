//! Rows that are forgotten when they fall idle, with a running checksum. Their places reach neither it nor any result.
//!
//! An id with no row has a *note* of 31 bits, which begins as 0, and lies in the index where its place would.

use std::collections::VecDeque;
use std::io;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::cache::{prefetch, prefetch_all};
use tidewater_types::{Class, codec};
use xxhash_rust::xxh3::xxh3_64;

/// How often a row is looked at, to see whether it has fallen idle.
const REVIEW_MS: u64 = 2_000;
/// Senders are numbered without gaps, so the index is an array, in pages of so many.
const PAGE: usize = 4_096;
/// How far ahead a pass over some rows starts loading them.
const AHEAD: usize = 8;

/// A holder or a sender, in a class.
#[derive(Clone, Copy, BorshSerialize)]
pub struct Id(u64);

impl Id {
    #[inline]
    pub fn new(number: u32, class: Class) -> Self {
        Self(u64::from(number) * 4 + class as u64)
    }

    #[inline]
    fn page(self) -> (usize, usize) {
        (self.0 as usize / PAGE, self.0 as usize % PAGE)
    }

    pub fn number(self) -> u32 {
        (self.0 / 4) as u32
    }

    pub fn class(self) -> usize {
        (self.0 % 4) as usize
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u32);

/// Added to a note in the index.
const NOTE: u32 = 1 << 31;

/// A note's part of the checksum.
#[inline]
fn hash_note(id: Id, note: u32) -> u64 {
    if note == 0 { 0 } else { xxh3_64(&(u128::from(id.0) << 32 | u128::from(note)).to_le_bytes()) }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Slot<R> {
    id: Id,
    reviewed_ms: u64,
    row: R,
    /// Its part of the checksum. It is 0 while it is listed as changed.
    #[borsh(skip)]
    hash: u64,
}

#[derive(Clone)]
pub struct Table<R> {
    slots: Vec<Slot<R>>,
    free: Vec<Place>,
    /// By id.
    places: Vec<Option<Box<[Place; PAGE]>>>,
    /// Every row, in order of review.
    reviews: VecDeque<Place>,
    /// These may since have been freed.
    changed: Vec<Place>,
    checksum: u64,
}

/// What a free slot has for its time of review.
const FREE: u64 = u64::MAX;

#[cold]
fn empty_page() -> Box<[Place; PAGE]> {
    Box::new([Place(NOTE); PAGE])
}

impl<R> Default for Table<R> {
    fn default() -> Self {
        let (slots, free, places, reviews, changed) = Default::default();
        Self { slots, free, places, reviews, changed, checksum: 0 }
    }
}

impl<R> Table<R> {
    pub fn len(&self) -> usize {
        self.reviews.len()
    }

    #[inline]
    fn cell(&self, id: Id) -> Option<&Place> {
        let (page, at) = id.page();
        Some(&self.places.get(page)?.as_ref()?[at])
    }

    #[inline]
    fn set_place(&mut self, id: Id, place: Place) {
        let (page, at) = id.page();
        if page >= self.places.len() {
            self.places.resize(page + 1, None);
        }
        let cell = &mut self.places[page].get_or_insert_with(empty_page)[at];
        let hash = |cell: Place| hash_note(id, cell.0.saturating_sub(NOTE));
        self.checksum = self.checksum.wrapping_sub(hash(*cell)).wrapping_add(hash(place));
        *cell = place;
    }

    /// `None` if it has a row.
    #[inline]
    pub fn note(&self, id: Id) -> Option<u32> {
        self.cell(id).map_or(Some(0), |cell| cell.0.checked_sub(NOTE))
    }

    /// For an id that has no row.
    #[inline]
    pub fn set_note(&mut self, id: Id, note: u32) {
        self.set_place(id, Place(NOTE + note));
    }

    fn notes(&self) -> impl Iterator<Item = (Id, u32)> {
        let pages = (0..).step_by(PAGE).zip(&self.places);
        let cells = pages.flat_map(|(first, page)| (first..).zip(page.iter().flat_map(|it| it.iter())));
        cells.filter(|(_, cell)| cell.0 > NOTE).map(|(id, cell)| (Id(id), cell.0 - NOTE))
    }

    #[inline]
    pub fn find(&self, id: Id) -> Option<Place> {
        self.cell(id).copied().filter(|place| place.0 < NOTE)
    }

    #[inline]
    pub fn id(&self, place: Place) -> Id {
        self.slots[place.0 as usize].id
    }

    #[inline]
    pub fn get(&self, id: Id) -> Option<&R> {
        self.find(id).map(|place| &self[place])
    }

    #[inline]
    pub fn prefetch_place(&self, id: Id) {
        self.cell(id).inspect(|&cell| prefetch(cell));
    }

    #[inline]
    pub fn prefetch_row(&self, id: Id) {
        self.prefetch(self.find(id).as_ref());
    }

    #[inline]
    fn prefetch(&self, place: Option<&Place>) {
        place.inspect(|place| prefetch_all(&self.slots[place.0 as usize]));
    }

    #[inline]
    pub fn find_or_add(&mut self, id: Id, now_ms: u64, new: impl FnOnce() -> R) -> Place {
        self.find(id).unwrap_or_else(|| self.add(id, now_ms, new()))
    }

    fn add(&mut self, id: Id, now_ms: u64, row: R) -> Place {
        let slot = Slot { id, reviewed_ms: now_ms.min(FREE - 1), row, hash: 0 };
        let place = self.free.last().copied().unwrap_or(Place(self.slots.len() as u32));
        self.set_place(id, place);
        self.prefetch(self.free.iter().nth_back(AHEAD));
        if self.free.pop().is_some() {
            *self.change(place) = slot;
        } else {
            self.slots.push(slot);
            self.changed.push(place);
        }
        self.reviews.push_back(place);
        place
    }

    #[inline]
    fn change(&mut self, place: Place) -> &mut Slot<R> {
        let slot = &mut self.slots[place.0 as usize];
        if slot.hash != 0 {
            self.checksum = self.checksum.wrapping_sub(std::mem::take(&mut slot.hash));
            self.changed.push(place);
        }
        slot
    }

    /// For a change to a field that is not stored, and so leaves the checksum as it is.
    #[inline]
    pub fn unstored_mut(&mut self, place: Place) -> &mut R {
        &mut self.slots[place.0 as usize].row
    }

    /// Reviews the rows that are due, and replaces those for which a note will do.
    pub fn forget(&mut self, now_ms: u64, note_for: impl Fn(Id, &R) -> Option<u32>) {
        while let Some(place) =
            self.reviews.pop_front_if(|it| now_ms - self.slots[it.0 as usize].reviewed_ms >= REVIEW_MS)
        {
            self.prefetch(self.reviews.get(AHEAD));
            let slot = self.change(place);
            let id = slot.id;
            if let Some(note) = note_for(id, &slot.row) {
                slot.reviewed_ms = FREE;
                self.set_note(id, note);
                self.free.push(place);
            } else {
                slot.reviewed_ms = now_ms.min(FREE - 1);
                self.reviews.push_back(place);
            }
        }
    }

    /// In no order that a result may depend on.
    pub fn iter(&self) -> impl Iterator<Item = (Id, Place, &R)> {
        self.reviews.iter().map(|&place| (self.slots[place.0 as usize].id, place, &self[place]))
    }

    pub fn checksum(&mut self) -> u64
    where
        R: BorshSerialize,
    {
        let mut bytes = Vec::new();
        for at in 0..self.changed.len() {
            self.prefetch(self.changed.get(at + AHEAD));
            let slot = &mut self.slots[self.changed[at].0 as usize];
            bytes.clear();
            codec::append(&mut bytes, &*slot);
            // A free slot must not stay marked as listed, so it adds 1, which is taken off below.
            slot.hash = if slot.reviewed_ms == FREE { 1 } else { xxh3_64(&bytes).max(1) };
            self.checksum = self.checksum.wrapping_add(slot.hash);
        }
        self.changed.clear();
        self.checksum.wrapping_sub(self.free.len() as u64)
    }
}

impl<R> Index<Place> for Table<R> {
    type Output = R;

    #[inline]
    fn index(&self, place: Place) -> &R {
        &self.slots[place.0 as usize].row
    }
}

impl<R> IndexMut<Place> for Table<R> {
    #[inline]
    fn index_mut(&mut self, place: Place) -> &mut R {
        &mut self.change(place).row
    }
}

impl<R: BorshSerialize> BorshSerialize for Table<R> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.reviews.len() as u32).serialize(writer)?;
        self.reviews.iter().try_for_each(|place| self.slots[place.0 as usize].serialize(writer))?;
        Vec::from_iter(self.notes()).serialize(writer)
    }
}

impl<R: BorshDeserialize> BorshDeserialize for Table<R> {
    fn deserialize_reader<S: io::Read>(reader: &mut S) -> io::Result<Self> {
        let mut table = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            let Slot { id, reviewed_ms, row, .. } = Slot::deserialize_reader(reader)?;
            table.find_or_add(id, reviewed_ms, || row);
        }
        for (id, note) in Vec::<(Id, u32)>::deserialize_reader(reader)? {
            if !(1..NOTE).contains(&note) || table.note(id) != Some(0) {
                return Err(invalid("a note of the ledger is out of place"));
            }
            table.set_note(id, note);
        }
        Ok(table)
    }
}

impl BorshDeserialize for Id {
    fn deserialize_reader<S: io::Read>(reader: &mut S) -> io::Result<Self> {
        let id = u64::deserialize_reader(reader)?;
        u32::try_from(id / 4).map(|_| Self(id)).map_err(|_| invalid("a row of the ledger names no sender"))
    }
}

fn invalid(cause: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
