//! A file of numbered parts, each of which can be read and checked alone.
//!
//! | bytes | content |
//! |---|---|
//! | 8 | `TWTABLE` and the version, 2 |
//! | 4 | the number of parts |
//! | 16 a part | its offset (8), its length (4) and a CRC-32 (4) |
//! | | the parts |
//!
//! The CRC covers the file's name, the number of parts, the part's number and its bytes, so a part
//! that is whole but is not the one asked for fails too.

use std::io::{self, ErrorKind, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::disk::Disk;

const MAGIC: [u8; 7] = *b"TWTABLE";
/// Also raised with each change to the encoding of blocks, replays or fates, which the parts hold.
const VERSION: u8 = 2;
const HEADER_BYTES: usize = 12;
const SLOT_BYTES: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Slot {
    offset: u64,
    length: u32,
    checksum: u32,
}

fn checksum(name: &str, count: u32, number: u32, part: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for bytes in [name.as_bytes(), &count.to_le_bytes(), &number.to_le_bytes(), part] {
        hasher.update(bytes);
    }
    hasher.finalize()
}

pub fn write(mut file: &mut dyn Write, name: &str, parts: &[Vec<u8>]) -> io::Result<()> {
    let count = parts.len() as u32;
    (MAGIC, VERSION, count).serialize(&mut file)?;
    let mut offset = (HEADER_BYTES + parts.len() * SLOT_BYTES) as u64;
    for (number, part) in (0..).zip(parts) {
        Slot { offset, length: part.len() as u32, checksum: checksum(name, count, number, part) }
            .serialize(&mut file)?;
        offset += part.len() as u64;
    }
    parts.iter().try_for_each(|part| file.write_all(part))
}

/// Reads the part whose number is `place` modulo the number of parts.
pub fn read(disk: &dyn Disk, name: &str, place: u64) -> io::Result<Vec<u8>> {
    let (magic, version, count): ([u8; 7], u8, u32) =
        borsh::from_slice(&disk.read(name, 0, HEADER_BYTES)?)?;
    if magic != MAGIC || count == 0 {
        return Err(io::Error::new(ErrorKind::InvalidData, "it is not a table"));
    }
    if version != VERSION {
        let cause = format!("the table has version {version}; this build reads {VERSION}");
        return Err(io::Error::new(ErrorKind::InvalidData, cause));
    }
    let number = (place % u64::from(count)) as u32;
    let slot_offset = (HEADER_BYTES + number as usize * SLOT_BYTES) as u64;
    let slot: Slot = borsh::from_slice(&disk.read(name, slot_offset, SLOT_BYTES)?)?;
    let part = disk.read(name, slot.offset, slot.length as usize)?;
    if checksum(name, count, number, &part) != slot.checksum {
        return Err(io::Error::new(ErrorKind::InvalidData, "wrong checksum"));
    }
    Ok(part)
}
