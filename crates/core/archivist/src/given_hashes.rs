//! Notes the hashes that this node gives out, so that a replay after a restart can be held to them.
//!
//! After a cold start every replica runs the last blocks again. If they all came out differently, no vote would show
//! it. The archive has the headers up to about the newest snapshot, and the file `hashes` has those since.
//!
//! That file is a ring of sectors. Each holds, in Borsh, a list of heights with the first 8 bytes of their headers'
//! hashes, and ends with its CRC-32. It is only ever evidence: a sector that is lost or damaged says nothing. A start waits
//! for one that cannot be read, until that counts as a bad sector. No block waits for a write, so the file may lack the last
//! tenth of a second before a crash.

use std::collections::BTreeSet;
use std::io;

use borsh::BorshDeserialize;
use tidewater_types::block::BlockHeader;
use tidewater_types::disk::{Disk, Files, SECTOR_BYTES, Ticket};
use tidewater_types::{Height, Micros, codec};

use crate::watched::{Attempts, Watched};

const FILE: &str = "hashes";
const PER_SECTOR: usize = 255;
/// More blocks than lie between two snapshots.
const SECTORS: usize = 32;
const CHECKED_BYTES: usize = SECTOR_BYTES - size_of::<u32>();
const WRITE_EVERY_US: Micros = 100_000;

type Slot = (Height, [u8; 8]);

pub struct GivenHashes {
    disk: Box<dyn Disk>,
    slots: Vec<Slot>,
    /// `None` once the file has been read.
    reads: Option<Attempts>,
    has_file: bool,
    unwritten: BTreeSet<usize>,
    /// The last write, and when the next may start.
    written: (Ticket, Micros),
}

impl GivenHashes {
    pub fn new(disk: &dyn Disk) -> Self {
        Self {
            disk: disk.second_queue(),
            slots: vec![Slot::default(); SECTORS * PER_SECTOR],
            reads: Some(Attempts::default()),
            has_file: true,
            unwritten: BTreeSet::new(),
            written: (0, 0),
        }
    }

    pub fn is_read(&self) -> bool {
        self.reads.is_none()
    }

    /// Tries to read the file, if that is due. It gives the hashes once, and must have before any is noted.
    pub fn read(&mut self, now_us: Micros) -> Option<Served> {
        let reads = self.reads.as_mut().filter(|reads| reads.is_due(now_us))?;
        let mut has_failed = false;
        for (offset, slots) in (0..).step_by(SECTOR_BYTES).zip(self.slots.chunks_mut(PER_SECTOR)) {
            let files = Watched::new(self.disk.files());
            match files.read(FILE, offset, SECTOR_BYTES) {
                Ok(sector) if sector.len() == SECTOR_BYTES => {
                    decode(&sector).inspect(|read| slots.copy_from_slice(read));
                }
                _ if files.has_failed() => has_failed = true,
                _ => self.has_file = false,
            }
        }
        if has_failed && !reads.are_spent(now_us) {
            reads.note_failure(now_us);
            return None;
        }
        // A new file takes the place of one with a bad sector.
        if has_failed {
            (self.has_file, self.unwritten) = (false, (0..SECTORS).collect());
        }
        self.reads = None;
        Some(Served(self.slots.clone()))
    }

    pub fn note(&mut self, header: &BlockHeader) {
        let place = place_of(header.height);
        if self.slots[place].0 < header.height {
            self.slots[place] = slot_of(header);
            self.unwritten.insert(place / PER_SECTOR);
        }
    }

    pub fn poll(&mut self, now_us: Micros) -> io::Result<()> {
        let (ticket, due_us) = self.written;
        if self.disk.completed()? < ticket || now_us < due_us || self.unwritten.is_empty() {
            return Ok(());
        }
        if !std::mem::replace(&mut self.has_file, true) {
            self.disk.prepare(FILE, (SECTORS * SECTOR_BYTES) as u64);
        }
        while let Some(sector) = self.unwritten.pop_first() {
            let bytes = encode(&self.slots[sector * PER_SECTOR..][..PER_SECTOR]);
            self.written =
                (self.disk.write(FILE, (sector * SECTOR_BYTES) as u64, bytes), now_us + WRITE_EVERY_US);
        }
        Ok(())
    }
}

/// The hashes that this node gave out before it restarted.
#[derive(Default)]
pub struct Served(Vec<Slot>);

impl Served {
    pub fn contradicts(&self, header: &BlockHeader) -> bool {
        let served = self.0.get(place_of(header.height));
        served.is_some_and(|&it| it.0 == header.height && it != slot_of(header))
    }
}

fn place_of(height: Height) -> usize {
    height.number() as usize % (SECTORS * PER_SECTOR)
}

fn slot_of(header: &BlockHeader) -> Slot {
    (header.height, *header.digest().0.first_chunk().expect("32 bytes"))
}

fn encode(slots: &[Slot]) -> Vec<u8> {
    let mut sector = codec::encode(&slots);
    sector.resize(CHECKED_BYTES, 0);
    sector.extend(crc32fast::hash(&sector).to_le_bytes());
    sector
}

fn decode(sector: &[u8]) -> Option<Vec<Slot>> {
    let (mut content, sum) = sector.split_at(CHECKED_BYTES);
    let is_whole = sum == crc32fast::hash(content).to_le_bytes();
    Vec::deserialize(&mut content).ok().filter(|slots| is_whole && slots.len() == PER_SECTOR)
}
