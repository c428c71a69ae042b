//! Compresses rows of bytes by column.
//!
//! Encoded values of one length nearly always have one layout. So rows are grouped by length, and each byte
//! position of a group becomes a column with a Huffman table of its own: a constant column costs four bytes, a
//! small number its entropy, and the random bits of a key just themselves. The format knows no type, so it
//! outlives changes to them.
//!
//! The encoding is one zstd frame:
//!
//! | content | |
//! |---|---|
//! | `Vec<(u32, u32)>` | each group's row length and number of rows. Group 0 holds the rows of rare lengths |
//! | `Vec<u32>` | the length of each row of group 0 |
//! | a byte a row | its group |
//! | | the rows of group 0, and then every other group's columns |

use std::io;

use borsh::BorshDeserialize;
use tidewater_types::codec;
use zstd::stream::raw::{Encoder, InBuffer, Operation, OutBuffer};

use crate::table::invalid;

pub const LEVEL: i32 = 1;
/// A group with fewer rows would not pay for its columns' tables.
const LEAST_ROWS: u32 = 48;
/// This also keeps a group's number within a byte.
const LONGEST_ROW_BYTES: usize = 255;

/// Keeps zstd's tables from one call to the next.
pub struct Compressor(Encoder<'static>);

impl Compressor {
    pub fn new() -> io::Result<Self> {
        Encoder::new(LEVEL).map(Self)
    }

    pub fn compress(&mut self, rows: &[&[u8]]) -> io::Result<Vec<u8>> {
        let mut counts = [0u32; LONGEST_ROW_BYTES + 1];
        rows.iter().filter(|row| row.len() <= LONGEST_ROW_BYTES).for_each(|row| counts[row.len()] += 1);
        let (mut groups, mut group_of) = (vec![(0u32, 0u32)], [0u8; LONGEST_ROW_BYTES + 1]);
        for (length, &count) in counts.iter().enumerate().skip(1).filter(|(_, count)| **count >= LEAST_ROWS) {
            group_of[length] = groups.len() as u8;
            groups.push((length as u32, count));
        }
        let mut members: Vec<Vec<u8>> = groups
            .iter()
            .map(|&(length, count)| Vec::with_capacity(length as usize * count as usize))
            .collect();
        let (mut order, mut rare_lengths) = (Vec::with_capacity(rows.len()), Vec::new());
        for row in rows {
            let group = group_of.get(row.len()).copied().unwrap_or(0);
            if group == 0 {
                rare_lengths.push(row.len() as u32);
            }
            order.push(group);
            members[usize::from(group)].extend_from_slice(row);
        }
        groups[0].1 = rare_lengths.len() as u32;

        let mut frame = Vec::new();
        self.0.reinit()?;
        for section in [&codec::encode(&(&groups, rare_lengths)), &order, &members[0]] {
            self.append(section, &mut frame)?;
        }
        for (&(length, count), rows) in groups.iter().zip(&members).skip(1) {
            for column in transpose(rows, length as usize).chunks(count as usize) {
                self.append(column, &mut frame)?;
            }
        }
        drain(&mut frame, |output| self.0.finish(output, true))?;
        Ok(frame)
    }

    /// Adds `bytes` as a block of their own.
    fn append(&mut self, bytes: &[u8], frame: &mut Vec<u8>) -> io::Result<()> {
        let mut input = InBuffer::around(bytes);
        drain(frame, |output| self.0.run(&mut input, output).map(|_| bytes.len() - input.pos()))?;
        drain(frame, |output| self.0.flush(output))
    }
}

/// Gives `step` room at the end of `frame` until it says that nothing is left.
fn drain(
    frame: &mut Vec<u8>,
    mut step: impl FnMut(&mut OutBuffer<Vec<u8>>) -> io::Result<usize>,
) -> io::Result<()> {
    loop {
        frame.reserve(4 << 10);
        let written = frame.len();
        if step(&mut OutBuffer::around_pos(frame, written))? == 0 {
            return Ok(());
        }
    }
}

/// Turns a matrix whose rows have `width` bytes into one whose rows are its columns.
fn transpose(matrix: &[u8], width: usize) -> Vec<u8> {
    const TILE: usize = 64;
    let height = matrix.len() / width;
    let mut turned = vec![0; matrix.len()];
    for (tile, rows) in matrix.chunks(TILE * width).enumerate() {
        for (place, column) in turned.chunks_exact_mut(height).enumerate() {
            for (cell, row) in column[tile * TILE..].iter_mut().zip(rows.chunks_exact(width)) {
                *cell = row[place];
            }
        }
    }
    turned
}

fn take<'a>(bytes: &mut &'a [u8], length: usize) -> io::Result<&'a [u8]> {
    bytes.split_off(..length).ok_or_else(|| invalid("its columns end early"))
}

/// The rows, laid end to end.
pub fn decompress(frame: &[u8]) -> io::Result<Vec<u8>> {
    let content = zstd::decode_all(frame)?;
    let mut rest = &content[..];
    let (groups, rare_lengths) = <(Vec<(u32, u32)>, Vec<u32>)>::deserialize(&mut rest)?;
    let order = take(&mut rest, groups.iter().map(|&(_, count)| count as usize).sum())?;
    let mut members =
        vec![take(&mut rest, rare_lengths.iter().map(|&length| length as usize).sum())?.to_vec()];
    for &(length, count) in groups.iter().skip(1) {
        members.push(transpose(take(&mut rest, length as usize * count as usize)?, count as usize));
    }
    let mut members: Vec<&[u8]> = members.iter().map(Vec::as_slice).collect();
    let (mut rows, mut rare_lengths) = (Vec::with_capacity(content.len()), rare_lengths.into_iter());
    for group in order.iter().map(|&group| usize::from(group)) {
        let length = if group == 0 { rare_lengths.next() } else { groups.get(group).map(|group| group.0) };
        let length = length.ok_or_else(|| invalid("a row is in no group"))?;
        rows.extend_from_slice(take(&mut members[group], length as usize)?);
    }
    Ok(rows)
}
