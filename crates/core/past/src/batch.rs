//! The rows that have been filed since the store was last written.
//!
//! They lie in the order that they came, and are found through short sorted runs. So adding one touches only
//! memory that is in the cache, which a table of lists would not.

use borsh::BorshSerialize;
use tidewater_types::codec;

use crate::StoreKey;
use crate::lists::{List, ListId, Spot};
use crate::packed::Packed;

/// A page reads at most two chunks beyond its rows.
const CHUNK_BYTES: usize = 8 << 10;
const RUN_ROWS: usize = 4_096;
const SPOT_BYTES: usize = 12;
const OFFSET_BITS: u32 = 22;
const LENGTH_BITS: u32 = 20;
const PLACE_BITS: u32 = 56;

/// From the top: a row's list, its run, and its offset and length there. These sort by list, and within one by age.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Slot(u128);

impl Slot {
    fn list(self) -> ListId {
        ListId(self.0 >> PLACE_BITS)
    }

    fn field(self, from_bit: u32, until_bit: u32) -> usize {
        ((self.0 & ((1 << until_bit) - 1)) >> from_bit) as usize
    }
}

#[derive(Default)]
struct Run {
    /// Each row, after its spot.
    log: Vec<u8>,
    slots: Vec<Slot>,
}

#[derive(Default)]
pub struct Batch {
    sorted: Vec<Run>,
    sorted_bytes: usize,
    open: Run,
    packed: foldhash::HashMap<ListId, Packed>,
    packed_bytes: usize,
}

impl Batch {
    pub(crate) fn bytes(&self) -> usize {
        self.packed_bytes + self.sorted_bytes + self.open.log.len() + size_of_val(&self.open.slots[..])
    }

    pub(crate) fn push(&mut self, list: List, spot: Spot, row: &impl BorshSerialize) {
        let Run { log, slots } = &mut self.open;
        let offset = log.len();
        codec::append(log, &(spot, row));
        let (run, length) = (self.sorted.len(), log.len() - offset);
        assert!(run < 1 << (PLACE_BITS - OFFSET_BITS - LENGTH_BITS) && length < 1 << LENGTH_BITS);
        let place = (run << OFFSET_BITS | offset) << LENGTH_BITS | length;
        slots.push(Slot(list.id().0 << PLACE_BITS | place as u128));
        if slots.len() == RUN_ROWS || log.len() >= 1 << OFFSET_BITS {
            slots.sort_unstable();
            self.sorted.push(Run { log: log.clone(), slots: slots.clone() });
            self.sorted_bytes += log.len() + size_of_val(&slots[..]);
            log.clear();
            slots.clear();
        }
    }

    #[inline]
    pub(crate) fn push_packed(
        &mut self,
        list: List,
        spot: Spot,
        number: u64,
        rest: impl FnOnce(&mut Vec<u8>),
    ) {
        let packed = self.packed.entry(list.id()).or_insert_with(|| Packed::new(spot));
        self.packed_bytes += packed.push(spot, number, rest);
    }

    fn row(&self, slot: Slot) -> (Spot, &[u8]) {
        let run = self.sorted.get(slot.field(LENGTH_BITS + OFFSET_BITS, PLACE_BITS)).unwrap_or(&self.open);
        let row =
            &run.log[slot.field(LENGTH_BITS, LENGTH_BITS + OFFSET_BITS)..][..slot.field(0, LENGTH_BITS)];
        let (spot, row) = row.split_at(SPOT_BYTES);
        (borsh::from_slice(spot).expect("a row begins with its spot"), row)
    }

    fn slots_of(&self, list: List) -> impl Iterator<Item = Slot> {
        let list = list.id();
        let older = self.sorted.iter().flat_map(move |Run { slots, .. }| {
            slots[slots.partition_point(|it| it.list() < list)..]
                .iter()
                .take_while(move |it| it.list() == list)
        });
        older.chain(self.open.slots.iter().filter(move |it| it.list() == list)).copied()
    }

    /// The spot of the list's first row here.
    pub(crate) fn first(&self, list: List) -> Option<Spot> {
        let packed = self.packed.get(&list.id()).map(|packed| packed.first);
        packed.or_else(|| self.slots_of(list).next().map(|slot| self.row(slot).0))
    }

    /// One list's chunks, each with the spot of its last row.
    pub(crate) fn chunks_of(&self, list: List) -> Vec<(Spot, Vec<u8>)> {
        let mut chunks = Vec::from_iter(self.packed.get(&list.id()).map(|it| (it.last, it.chunk.clone())));
        let Ok(()) = self.cut::<std::convert::Infallible>(self.slots_of(list), |_, last, rows| {
            chunks.push((last, rows.to_vec()));
            Ok(())
        });
        chunks
    }

    /// Gives `visit` every chunk, in order of key.
    pub fn each_chunk<E>(&self, mut visit: impl FnMut(StoreKey, &[u8]) -> Result<(), E>) -> Result<(), E> {
        let mut slots =
            self.sorted.iter().chain([&self.open]).map(|run| &run.slots[..]).collect::<Vec<_>>().concat();
        slots.sort_unstable();
        let mut packed: Vec<_> =
            self.packed.iter().map(|(list, it)| (list.key(it.last), &it.chunk)).collect();
        packed.sort_unstable();
        let mut packed = packed.into_iter().peekable();
        self.cut(slots.into_iter(), |list, last, rows| {
            let key = list.key(last);
            while let Some((earlier, chunk)) = packed.next_if(|(other, _)| *other < key) {
                visit(earlier, chunk)?;
            }
            visit(key, rows)
        })?;
        packed.try_for_each(|(key, chunk)| visit(key, chunk))
    }

    /// Rows that share a spot stay in one chunk.
    fn cut<E>(
        &self,
        slots: impl Iterator<Item = Slot>,
        mut visit: impl FnMut(ListId, Spot, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut chunk, mut open) = (Vec::new(), None);
        for slot in slots {
            let (spot, row) = self.row(slot);
            if let Some((list, last)) = open.replace((slot.list(), spot))
                && (list != slot.list() || chunk.len() >= CHUNK_BYTES && spot != last)
            {
                visit(list, last, &chunk)?;
                chunk.clear();
            }
            chunk.extend_from_slice(row);
        }
        open.map_or(Ok(()), |(list, last)| visit(list, last, &chunk))
    }
}
