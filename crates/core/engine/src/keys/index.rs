//! Finds the rows of one bucket of keys, in about seven bytes a key.
//!
//! Rows are only ever added, so a table needs no way to remove one. Nor does it grow, which would be a
//! pause: once it is full, a larger one joins it. A library's table cannot be prefetched.

use wide::u32x8;

use crate::limits::sized;
use crate::store::prefetch;

/// A cell is 0, or else some bits of the hash above the row's number in its table.
const ROW_BITS: u32 = 20;
const MOST_ROWS: usize = 1 << ROW_BITS;
const LEAST_ROWS: usize = sized(64, 2);
/// Of eight cells. At this load one group in fourteen overflows.
const ROWS_PER_GROUP: usize = 5;
/// How much larger each table is than the one before. A burst brings sixty times the usual keys, and each
/// table that a bucket has costs each of them a cache miss.
const GROWTH: usize = 64;
/// Beyond this a table only doubles. It holds a burst of six million a second.
const BURST_ROWS: usize = 200_000;

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Group([u32; 8]);

impl Group {
    /// A bit for each cell with this tag.
    #[inline(always)]
    fn matches(&self, tag: u32) -> u32 {
        (u32x8::from_array(self.0) >> ROW_BITS).simd_eq(u32x8::splat(tag)).to_bitmask()
    }
}

/// Never 0, which is the tag of an empty cell.
#[inline(always)]
fn tag(hash: u32) -> u32 {
    (hash % (1 << (u32::BITS - ROW_BITS))).max(1)
}

struct Table {
    groups: Box<[Group]>,
    /// It holds the rows from `first` on, and has room for those before `end`.
    first: u32,
    end: u32,
}

impl Table {
    fn new(first: u32, rows: usize) -> Self {
        let rows = rows.clamp(LEAST_ROWS, MOST_ROWS);
        let groups = vec![Group::default(); rows.div_ceil(ROWS_PER_GROUP)].into();
        Self { groups, first, end: first + rows as u32 }
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        (u64::from(hash).wrapping_mul(self.groups.len() as u64) >> u32::BITS) as usize
    }

    /// The row that `is_match` accepts, or else the empty cell that ends the search.
    #[inline(always)]
    fn search(&self, hash: u32, is_match: &impl Fn(u32) -> bool) -> Result<u32, Vacancy> {
        let mut at = self.home(hash);
        loop {
            let group = &self.groups[at];
            let mut cells = group.matches(tag(hash));
            while cells != 0 {
                let slot = self.first + group.0[cells.trailing_zeros() as usize] % MOST_ROWS as u32;
                if is_match(slot) {
                    return Ok(slot);
                }
                cells &= cells - 1;
            }
            match group.matches(0) {
                0 => at = if at + 1 == self.groups.len() { 0 } else { at + 1 },
                empty => return Err(Vacancy { hash, group: at, cell: empty.trailing_zeros() as usize }),
            }
        }
    }

    #[inline(always)]
    fn prefetch(&self, hash: u32) {
        let home = self.groups.as_ptr().wrapping_add(self.home(hash));
        prefetch(home);
        // A search that overflows goes on there.
        prefetch(home.wrapping_add(1));
    }

    #[inline(always)]
    fn fetch(&self, hash: u32) {
        std::hint::black_box(self.groups[self.home(hash)].0[0]);
    }
}

/// Where a new key belongs. Good until the next insertion.
pub struct Vacancy {
    hash: u32,
    group: usize,
    cell: usize,
}

pub struct KeyIndex {
    /// Never full.
    newest: Table,
    full: Vec<Table>,
}

impl KeyIndex {
    pub fn with_capacity(rows: usize) -> Self {
        Self { newest: Table::new(0, rows), full: Vec::new() }
    }

    #[inline(always)]
    pub fn find(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Result<u32, Vacancy> {
        for table in &self.full {
            if let Ok(slot) = table.search(hash, &is_match) {
                return Ok(slot);
            }
        }
        self.newest.search(hash, &is_match)
    }

    /// Slots must count up from 0.
    #[inline(always)]
    pub fn insert(&mut self, Vacancy { hash, group, cell }: Vacancy, slot: u32) {
        self.newest.groups[group].0[cell] = tag(hash) << ROW_BITS | (slot - self.newest.first);
        if slot + 1 == self.newest.end {
            self.add_table();
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        for table in &self.full {
            table.prefetch(hash);
        }
        self.newest.prefetch(hash);
    }

    /// Follows [`prefetch`](Self::prefetch), and waits for what that has not brought.
    #[inline(always)]
    pub fn fetch(&self, hash: u32) {
        for table in &self.full {
            table.fetch(hash);
        }
        self.newest.fetch(hash);
    }

    #[cold]
    fn add_table(&mut self) {
        let Table { first, end, .. } = self.newest;
        let rows = (end - first) as usize;
        let larger = Table::new(end, BURST_ROWS.clamp(2 * rows, GROWTH * rows));
        self.full.push(std::mem::replace(&mut self.newest, larger));
    }
}
