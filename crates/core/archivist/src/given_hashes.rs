//! Notes the hashes that this node gives out, so that a replay after a restart can be held to them.
//!
//! After a cold start every replica runs the last blocks again. If they all came out differently, no vote would show
//! it. The archive has the headers up to about the newest snapshot, and the file `hashes` has those since.
//!
//! That file is a ring of sectors. Each holds, in Borsh, a list of heights with the first 8 bytes of their headers'
//! hashes, and ends with its CRC-32. It is only ever evidence: a sector that is lost or damaged says nothing. No block
//! waits for it, so it may lack the last tenth of a second before a crash.

use std::collections::BTreeSet;
use std::io;

use borsh::BorshDeserialize;
use tidewater_types::block::BlockHeader;
use tidewater_types::disk::{Disk, SECTOR_BYTES, Ticket};
use tidewater_types::{Height, Micros, codec};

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
    has_file: bool,
    unwritten: BTreeSet<usize>,
    /// The last write, and when the next may start.
    written: (Ticket, Micros),
}

impl GivenHashes {
    pub fn open(disk: &dyn Disk) -> Self {
        let file = disk.read(FILE, 0, usize::MAX).unwrap_or_default();
        let mut slots = vec![Slot::default(); SECTORS * PER_SECTOR];
        for (slots, sector) in slots.chunks_mut(PER_SECTOR).zip(file.chunks_exact(SECTOR_BYTES)) {
            if let Some(read) = decode(sector) {
                slots.copy_from_slice(&read);
            }
        }
        let has_file = file.len() == SECTORS * SECTOR_BYTES;
        Self { disk: disk.second_queue(), slots, has_file, unwritten: BTreeSet::new(), written: (0, 0) }
    }

    pub fn served(&self) -> Served {
        Served(self.slots.clone())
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
pub struct Served(Vec<Slot>);

impl Served {
    pub fn contradicts(&self, header: &BlockHeader) -> bool {
        let served = self.0[place_of(header.height)];
        served.0 == header.height && served != slot_of(header)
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
