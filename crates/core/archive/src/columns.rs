//! Compresses rows of bytes by column.
//!
//! Encoded values of one length nearly always have one layout. So rows are grouped by length, and each byte
//! position of a group becomes a column. A constant column costs two bytes, the random bits of a key are copied as
//! they are, and only the rest goes through zstd. The format knows no type, so it outlives changes to them.
//!
//! The encoding is a [`Packed`]. Its shared frame holds:
//!
//! | content | |
//! |---|---|
//! | `Vec<(u32, u32)>` | each group's row length and number of rows. Group 0 holds the rows of rare lengths |
//! | `Vec<u32>` | the length of each row of group 0 |
//! | | the rows of group 0 |
//! | a tag for each column | first the column that gives each row's group, and then every other group's |

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::codec;
use zstd::bulk;

use crate::table::invalid;
use crate::transpose::{SIDE, transpose};

pub const LEVEL: i32 = 1;
/// A group with fewer rows would not pay for its columns' tables.
const LEAST_ROWS: u32 = 48;
/// This also keeps a group's number within a byte.
const LONGEST_ROW_BYTES: usize = 255;

/// A shorter column would not pay for a frame, with a Huffman table, of its own.
const LEAST_FRAME_BYTES: usize = 512;
/// A column is taken for random if a sample of this many bytes has that many different ones. Uniform bytes
/// give 57 on average, and bytes of seven random bits 50.
const SAMPLE_BYTES: usize = 64;
const RANDOM_DISTINCT: usize = 51;

/// Where a column is. After `CONSTANT` comes its byte, and after `SHARED` all of it.
const CONSTANT: u8 = 0;
const SHARED: u8 = 1;
const RAW: u8 = 2;
const FRAME: u8 = 3;
/// Before another tag. That column holds each byte less the one above it.
const STEPS: u8 = 4;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Packed {
    shared: Vec<u8>,
    raw: Vec<u8>,
    frames: Vec<Vec<u8>>,
}

/// Keeps zstd's tables from one call to the next.
pub struct Compressor {
    zstd: bulk::Compressor<'static>,
    columns: Vec<u8>,
    /// It would save 0.8 bytes a message in pieces too. But those would need a new version, and every replica would pay for
    /// it while it trades. See `journal/history-in-the-store.md`.
    pub tries_steps: bool,
}

impl Compressor {
    pub fn new() -> io::Result<Self> {
        let mut zstd = bulk::Compressor::new(LEVEL)?;
        // Short matches in a column are chance. They take time to find, and more room than Huffman codes.
        zstd.set_parameter(zstd::zstd_safe::CParameter::MinMatch(7))?;
        Ok(Self { zstd, columns: Vec::new(), tries_steps: false })
    }

    fn compress(&mut self, Rows { bytes, lengths, .. }: &Rows) -> io::Result<Vec<u8>> {
        let mut counts = [0u32; LONGEST_ROW_BYTES + 1];
        for &length in lengths.iter().filter(|&&length| length as usize <= LONGEST_ROW_BYTES) {
            counts[length as usize] += 1;
        }
        let (mut groups, mut group_of) = (vec![(0u32, 0u32)], [0u8; LONGEST_ROW_BYTES + 1]);
        for (length, &count) in counts.iter().enumerate().skip(1).filter(|(_, count)| **count >= LEAST_ROWS) {
            group_of[length] = groups.len() as u8;
            groups.push((length as u32, count));
        }
        let mut starts: Vec<Vec<u32>> =
            groups.iter().map(|&(_, count)| Vec::with_capacity(count as usize)).collect();
        let (mut order, mut rare_lengths, mut start) = (vec![0; lengths.len()], Vec::new(), 0);
        for (group, &length) in order.iter_mut().zip(lengths) {
            *group = group_of.get(length as usize).copied().unwrap_or(0);
            starts[usize::from(*group)].push(start);
            rare_lengths.extend((*group == 0).then_some(length));
            start += length;
        }
        groups[0].1 = rare_lengths.len() as u32;

        let mut packed = Packed { shared: codec::encode(&(&groups, &rare_lengths)), ..Packed::default() };
        for (&start, length) in starts[0].iter().zip(rare_lengths) {
            packed.shared.extend_from_slice(&bytes[start as usize..][..length as usize]);
        }
        self.add(&order, &mut packed)?;
        let mut columns = std::mem::take(&mut self.columns);
        for (starts, &(width, _)) in starts.iter().zip(&groups).skip(1) {
            let length = starts.len() * width as usize;
            columns.resize(columns.len().max(length), 0);
            transpose(bytes, starts, width as usize, &mut columns[..length]);
            columns[..length].chunks(starts.len()).try_for_each(|column| self.add(column, &mut packed))?;
        }
        self.columns = columns;
        packed.shared = self.zstd.compress(&packed.shared)?;
        Ok(codec::encode(&packed))
    }

    fn add(&mut self, column: &[u8], packed: &mut Packed) -> io::Result<()> {
        match column {
            [first, rest @ ..] if *rest == column[..rest.len()] => packed.shared.extend([CONSTANT, *first]),
            _ if self.tries_steps
                && variety(column, 2, |pair| pair[1].wrapping_sub(pair[0])) * 5
                    < variety(column, 1, |it| it[0]) * 4 =>
            {
                let mut steps = column[..1].to_vec();
                steps.extend(column[1..].iter().zip(column).map(|(byte, above)| byte.wrapping_sub(*above)));
                packed.shared.push(STEPS);
                self.store(&steps, packed)?;
            }
            _ => self.store(column, packed)?,
        }
        Ok(())
    }

    fn store(&mut self, column: &[u8], packed: &mut Packed) -> io::Result<()> {
        match column {
            _ if variety(column, 1, |it| it[0]) >= RANDOM_DISTINCT => {
                packed.shared.push(RAW);
                packed.raw.extend_from_slice(column);
            }
            _ if column.len() < LEAST_FRAME_BYTES => {
                packed.shared.push(SHARED);
                packed.shared.extend_from_slice(column);
            }
            _ => {
                packed.shared.push(FRAME);
                packed.frames.push(self.zstd.compress(column)?);
            }
        }
        Ok(())
    }
}

/// How many different bytes `of` gives for a sample of `width` neighbours. It samples a few stretches, so that a column of long runs
/// is not taken for random.
#[inline]
fn variety(column: &[u8], width: usize, of: impl Fn(&[u8]) -> u8) -> usize {
    const STRETCHES: usize = 4;
    let mut seen = [false; 256];
    for part in column.chunks(column.len() / STRETCHES + 1) {
        part.windows(width)
            .take(SAMPLE_BYTES / STRETCHES)
            .for_each(|pair| seen[usize::from(of(pair))] = true);
    }
    seen.iter().filter(|&&seen| seen).count()
}

fn take<'a>(bytes: &mut &'a [u8], length: usize) -> io::Result<&'a [u8]> {
    bytes.split_off(..length).ok_or_else(|| invalid("its columns end early"))
}

/// Gives `visit` each row, in order.
pub fn each_row(bytes: &[u8], mut visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    let Packed { shared, raw, frames } = borsh::from_slice(bytes)?;
    let shared = zstd::decode_all(&shared[..])?;
    let (mut shared, mut raw, mut frames) = (&shared[..], &raw[..], frames.iter());
    let (groups, rare_lengths) = <(Vec<(u32, u32)>, Vec<u32>)>::deserialize(&mut shared)?;
    let mut members =
        vec![take(&mut shared, rare_lengths.iter().map(|&length| length as usize).sum())?.to_vec()];
    let mut zstd = bulk::Decompressor::new()?;
    let mut columns = |number: u32, length: usize| {
        let mut columns = Vec::with_capacity(number as usize * length);
        for _ in 0..number {
            let (start, has_steps) = (columns.len(), shared.first() == Some(&STEPS));
            match (take(&mut shared, 1 + usize::from(has_steps))?[usize::from(has_steps)], frames.as_slice())
            {
                (CONSTANT, _) => columns.resize(columns.len() + length, take(&mut shared, 1)?[0]),
                (SHARED, _) => columns.extend_from_slice(take(&mut shared, length)?),
                (RAW, _) => columns.extend_from_slice(take(&mut raw, length)?),
                (FRAME, [frame, ..]) => {
                    columns.extend(zstd.decompress(frame, length)?);
                    frames.next();
                }
                _ => return Err(invalid("a column is nowhere")),
            }
            if has_steps {
                columns[start..].iter_mut().fold(0, |above, byte| {
                    *byte = byte.wrapping_add(above);
                    *byte
                });
            }
        }
        Ok(columns)
    };
    let order = columns(1, groups.iter().map(|&(_, count)| count as usize).sum())?;
    for &(length, count) in groups.iter().skip(1) {
        let (mut columns, mut rows) =
            (columns(length, count as usize)?, vec![0; length as usize * count as usize]);
        if columns.len() != rows.len() || rows.is_empty() {
            return Err(invalid("a column has the wrong length"));
        }
        let end = u32::try_from(columns.len()).map_err(|_| invalid("its columns are too long"))?;
        columns.extend([0; SIDE]);
        transpose(&columns, &Vec::from_iter((0..end).step_by(count as usize)), count as usize, &mut rows);
        members.push(rows);
    }
    let (mut members, mut rare_lengths): (Vec<&[u8]>, _) =
        (members.iter().map(Vec::as_slice).collect(), rare_lengths.into_iter());
    for group in order.into_iter().map(usize::from) {
        let length = if group == 0 { rare_lengths.next() } else { groups.get(group).map(|group| group.0) };
        let length = length.ok_or_else(|| invalid("a row is in no group"))?;
        visit(take(&mut members[group], length as usize)?)?;
    }
    Ok(())
}

/// The rows, laid end to end.
pub fn decompress(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut rows = Vec::with_capacity(4 * bytes.len());
    each_row(bytes, |row| io::Write::write_all(&mut rows, row))?;
    Ok(rows)
}

/// Rows, laid end to end.
#[derive(Clone, Default)]
pub struct Rows {
    pub bytes: Vec<u8>,
    lengths: Vec<u32>,
    /// Of the last row.
    end: usize,
}

impl Rows {
    /// What has been added to `bytes` since the last row is the next.
    #[inline]
    pub fn end_row(&mut self) {
        self.lengths.push((self.bytes.len() - std::mem::replace(&mut self.end, self.bytes.len())) as u32);
    }

    /// Adds `bytes` as rows. `split_off` takes the first off those that are left.
    #[inline]
    pub fn push_all(&mut self, bytes: &[u8], split_off: impl Fn(&mut &[u8])) {
        self.bytes.extend_from_slice(bytes);
        let mut rest = &self.bytes[std::mem::replace(&mut self.end, self.bytes.len())..];
        while let length @ 1.. = rest.len() {
            split_off(&mut rest);
            self.lengths.push((length - rest.len()) as u32);
        }
    }

    /// Adds `bytes` as rows of these `lengths`.
    pub fn extend(&mut self, bytes: &[u8], lengths: &[u32]) {
        self.bytes.extend_from_slice(bytes);
        self.lengths.extend_from_slice(lengths);
        self.end = self.bytes.len();
    }

    #[inline]
    pub fn push(&mut self, row: &[u8]) {
        self.bytes.extend_from_slice(row);
        self.end_row();
    }

    /// Leaves it empty.
    pub fn compress(&mut self, compressor: &mut Compressor) -> io::Result<Vec<u8>> {
        u32::try_from(self.bytes.len()).map_err(|_| io::Error::other("the rows of one part exceed 4 GiB"))?;
        self.bytes.extend([0; SIDE]);
        let packed = compressor.compress(self);
        self.bytes.clear();
        self.lengths.clear();
        self.end = 0;
        packed
    }
}
