//! A piece's file: numbered parts, each of which can be read and checked alone.
//!
//! | bytes | content |
//! |---|---|
//! | 8 | `TWPIECE` and the version, 1 or 2 |
//! | 4 | the number of parts |
//! | 16 a part | its offset (8), its length (4) and a CRC-32 (4) |
//! | | the parts |
//!
//! The CRC covers the file's name, the number of parts, the part's number and its bytes, so a part
//! that is whole but is not the one asked for fails too.
//!
//! Version 2 has one more part at the end: the [tags](EpochTag) of its blocks' epochs, which say whose history it is.
//! A piece that has none to give, as in epoch 0, is written in version 1.
//!
//! The CRC does not cover the version. So every later version must keep this table, and store each CRC XORed with its
//! version. A file that names one is then judged by its first and last parts:
//!
//! | which pass | it is |
//! |---|---|
//! | Either, as it stands | of version 1, and read as such |
//! | Both, XORed | of that later version |
//! | Otherwise | damaged |

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::codec;
use tidewater_types::disk::Files;
use tidewater_types::epoch::EpochTag;

use crate::{Fault, Kind, Piece};

const MAGIC: [u8; 8] = *b"TWPIECE\x01";
const TAGGED: u8 = 2;
const VERSION_AT: usize = 7;
const HEADER_BYTES: usize = 12;
const PARTS_PER_FLUSH: usize = 8;
const SLOT_BYTES: usize = 16;

pub type Tags = BTreeSet<EpochTag>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Slot {
    offset: u64,
    length: u32,
    checksum: u32,
}

/// The damage of a file that names a later version, with all of that file.
#[derive(Debug, thiserror::Error)]
#[error("its version and its parts are damaged")]
pub struct UnknownLayout(pub Vec<u8>);

pub fn invalid(cause: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.into())
}

fn checksum(name: &str, count: u32, number: u32, part: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for bytes in [name.as_bytes(), &count.to_le_bytes(), &number.to_le_bytes(), part] {
        hasher.update(bytes);
    }
    hasher.finalize()
}

/// Returns the length.
pub fn write(mut file: &mut dyn Write, piece: Piece, parts: &[Vec<u8>], tags: &Tags) -> io::Result<u64> {
    let tags = (!tags.is_empty()).then(|| codec::encode(tags));
    let (parts, mut magic, mut mask): (Vec<_>, _, _) = (parts.iter().chain(&tags).collect(), MAGIC, 0);
    if tags.is_some() {
        (magic[VERSION_AT], mask) = (TAGGED, TAGGED.into());
    }
    let (name, count) = (piece.name(), parts.len() as u32);
    (magic, count).serialize(&mut file)?;
    let mut offset = (HEADER_BYTES + parts.len() * SLOT_BYTES) as u64;
    for (number, part) in (0..).zip(&parts) {
        Slot { offset, length: part.len() as u32, checksum: checksum(&name, count, number, part) ^ mask }
            .serialize(&mut file)?;
        offset += part.len() as u64;
    }
    for parts in parts.chunks(PARTS_PER_FLUSH) {
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.flush()?;
    }
    Ok(offset)
}

/// An open piece.
pub struct Table<'a> {
    files: &'a dyn Files,
    name: String,
    /// Without the part that holds the tags.
    pub count: u32,
    slots: u32,
    mask: u32,
    pub tags: Tags,
}

impl<'a> Table<'a> {
    pub fn open(files: &'a dyn Files, piece: Piece) -> io::Result<Self> {
        let name = piece.name();
        let (magic, count): ([u8; 8], u32) = borsh::from_slice(&files.read(&name, 0, HEADER_BYTES)?)?;
        let table = Self { files, name, count, slots: count, mask: 0, tags: Tags::new() };
        let version = magic[VERSION_AT];
        let is_later = magic[..VERSION_AT] == MAGIC[..VERSION_AT] && version > MAGIC[VERSION_AT];
        if is_later && version == TAGGED && count > 1 {
            return match table.masked_part((count - 1).into(), TAGGED.into()) {
                Ok(tags) => Ok(Self {
                    count: count - 1,
                    mask: TAGGED.into(),
                    tags: borsh::from_slice(&tags)?,
                    ..table
                }),
                Err(error) if !Fault::of(&error).needs_another_copy() => Err(error),
                Err(error) => table.ends_pass(0)?.contains(&true).then_some(table).ok_or(error),
            };
        }
        if is_later && !table.ends_pass(0)?.contains(&true) {
            if table.ends_pass(version.into())?.contains(&false) {
                let file = files.read(&table.name, 0, usize::MAX)?;
                return Err(io::Error::new(ErrorKind::InvalidData, UnknownLayout(file)));
            }
            let cause = format!("it has version {version}, and this build reads up to {TAGGED}");
            return Err(io::Error::new(ErrorKind::Unsupported, cause));
        } else if !is_later && (magic != MAGIC || count == 0) {
            return Err(invalid("its header is damaged"));
        }
        Ok(table)
    }

    /// Whether the first and the last part pass their checksums, XORed with `mask`.
    fn ends_pass(&self, mask: u32) -> io::Result<[bool; 2]> {
        let passes = |number: u32| match self.masked_part(number.into(), mask) {
            Err(error) if !Fault::of(&error).needs_another_copy() => Err(error),
            part => Ok(part.is_ok()),
        };
        Ok([passes(0)?, passes(self.count.saturating_sub(1))?])
    }

    fn slot(&self, number: u64) -> io::Result<Slot> {
        let offset = HEADER_BYTES as u64 + number * SLOT_BYTES as u64;
        borsh::from_slice(&self.files.read(&self.name, offset, SLOT_BYTES)?)
    }

    /// How much of the file a part takes.
    pub fn stored_bytes(&self, number: u64) -> io::Result<u64> {
        Ok(u64::from(self.slot(number)?.length) + SLOT_BYTES as u64)
    }

    pub fn part(&self, number: u64) -> io::Result<Vec<u8>> {
        self.masked_part(number, self.mask)
    }

    fn masked_part(&self, number: u64, mask: u32) -> io::Result<Vec<u8>> {
        let slot = self.slot(number)?;
        let part = self.files.read(&self.name, slot.offset, slot.length as usize)?;
        let is_whole = part.len() == slot.length as usize;
        if !is_whole || checksum(&self.name, self.slots, number as u32, &part) != slot.checksum ^ mask {
            return Err(invalid(format!("part {number} has the wrong checksum")));
        }
        Ok(part)
    }
}

/// Checks every byte of a piece's file.
pub fn check(piece: Piece, file: &[u8]) -> io::Result<()> {
    let file = Whole(file);
    let table = Table::open(&file, piece)?;
    (0..table.count).try_for_each(|number| table.part(number.into()).map(drop))
}

/// The file of a piece that holds the blocks of `piece` up to, but without, `end`. Fates cannot be cut.
pub fn cut(files: &dyn Files, piece: Piece, end: u64) -> io::Result<(Piece, Vec<u8>)> {
    assert!(piece.kind != Kind::Fates && (piece.start + 1..piece.end).contains(&end), "{piece} at {end}");
    let (table, shorter, mut file) = (Table::open(files, piece)?, Piece { end, ..piece }, Vec::new());
    let count = u64::from(table.count) / (piece.end - piece.start) * (end - piece.start);
    let parts: Vec<_> = (0..count).map(|number| table.part(number)).collect::<io::Result<_>>()?;
    write(&mut file, shorter, &parts, &table.tags)?;
    Ok((shorter, file))
}

/// One file in memory, under any name.
pub struct Whole<T>(pub T);

impl<T: AsRef<[u8]> + Send + Sync> Files for Whole<T> {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(Vec::new())
    }

    fn read(&self, _name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        Ok(tidewater_types::disk::slice(self.0.as_ref(), offset, length))
    }
}
