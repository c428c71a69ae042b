//! The bytes of a log segment.
//!
//! Sector 0 holds one record, the [`Header`]. Records follow, each a `u32` length, a `u32` CRC and its
//! content. A group of records is padded with zeros to a whole sector, so no write touches a sector
//! that is already synced. The CRC also covers the segment's number and the record's offset, so what a
//! reused file held before never passes for a record.
//!
//! A segment is a file `log-NUMBER` of 8 MiB, written ahead or reserved, and then overwritten in place and
//! reused. A sector is 4,096 bytes.
//!
//! | where | content |
//! |---|---|
//! | First 4,096 bytes | One record: the version, the segment's number, the number of the one before and where that ends, and the number of the oldest that is needed |
//! | A primary's records | Its promised term, the newest committed index, and sometimes an anchor that it votes for, with the lanes that the vote took on trust; or batches that it holds in a worker's place |
//! | A worker's records | A packed batch, or each lane's tip below which batches have been dropped |

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_policy::planted::Bug;
use tidewater_types::codec;
use tidewater_types::disk::SECTOR_BYTES;

/// Also raised with each change to what primaries and workers put in records, such as an action's encoding.
pub const VERSION: u32 = 6;
/// Its header ends before `oldest`. Its records, and those of every version since, are read as today's.
const VERSION_WITHOUT_OLDEST: u32 = 4;
pub const FILE_PREFIX: &str = "log-";
pub const FRAME_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Header {
    pub version: u32,
    /// From 1.
    pub number: u64,
    /// The segment before, or 0, and where its records end.
    pub previous: u64,
    pub previous_end: u64,
    /// The log begins with this segment, so a lost file is not taken for a trimmed one. 0 if that is not known.
    pub oldest: u64,
}

impl Header {
    /// The version of the log that a header's `content` belongs to.
    pub(crate) fn version_of(mut content: &[u8]) -> io::Result<u32> {
        u32::deserialize(&mut content)
            .map(|it| if (VERSION_WITHOUT_OLDEST..VERSION).contains(&it) { VERSION } else { it })
    }

    pub(crate) fn parse(mut content: &[u8]) -> io::Result<Self> {
        let version = Self::version_of(content)?;
        let (written, number, previous, previous_end) = <(u32, _, _, _)>::deserialize(&mut content)?;
        let oldest = if written > VERSION_WITHOUT_OLDEST { borsh::from_slice(content)? } else { 0 };
        Ok(Self { version, number, previous, previous_end, oldest })
    }
}

fn checksum(segment: u64, offset: u64, content: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&segment.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.update(content);
    hasher.finalize()
}

/// Appends `value` to `buffer` as the record at `offset` of `segment`.
pub fn append_record<T: BorshSerialize>(buffer: &mut Vec<u8>, segment: u64, offset: u64, value: &T) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; FRAME_BYTES]);
    codec::append(buffer, value);
    let (frame, content) = buffer[start..].split_at_mut(FRAME_BYTES);
    frame[..4].copy_from_slice(&(content.len() as u32).to_le_bytes());
    frame[4..].copy_from_slice(&checksum(segment, offset, content).to_le_bytes());
}

/// The content of the record that `bytes` starts with, if it is whole and belongs at this place.
pub fn parse_record(bytes: &[u8], segment: u64, offset: u64) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let content = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let is_whole = checksum(segment, offset, content) == u32::from_le_bytes(*crc);
    (!content.is_empty() && (is_whole || offset > 0 && Bug::IgnoreChecksums.is_planted())).then_some(content)
}

pub fn pad(buffer: &mut Vec<u8>) {
    buffer.resize(buffer.len().next_multiple_of(SECTOR_BYTES), 0);
}
