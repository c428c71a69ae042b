//! Turns rows of bytes into columns, sixteen by sixteen.

use tidewater_types::cache;
use wide::u8x16;

pub const SIDE: usize = 16;
/// So many rows stay in the first cache while all of their tiles are turned.
const STRIP: usize = 128;

/// Fills `columns` with each column in turn, of the rows of this `width` that begin at `starts`. A tile may reach beyond
/// its rows, so `bytes` must go on for [`SIDE`] after the last.
pub fn transpose(bytes: &[u8], starts: &[u32], width: usize, columns: &mut [u8]) {
    let height = starts.len();
    assert_eq!(columns.len(), height * width);
    if height < SIDE {
        for (place, column) in columns.chunks_exact_mut(height.max(1)).enumerate() {
            column.iter_mut().zip(starts).for_each(|(cell, &start)| *cell = bytes[start as usize + place]);
        }
        return;
    }
    for strip in (0..height).step_by(STRIP) {
        for left in (0..width).step_by(SIDE) {
            let (bytes, columns) = (&bytes[left..], &mut columns[left * height..]);
            for top in (strip..height.min(strip + STRIP)).step_by(SIDE) {
                for &start in starts.iter().skip(top + STRIP).take(SIDE) {
                    cache::prefetch(bytes.as_ptr().wrapping_add(start as usize + SIDE / 2));
                }
                // The last tile overlaps the one above it.
                let top = top.min(height - SIDE);
                let mut tile = [u8x16::default(); SIDE];
                let starts: &[u32; SIDE] = starts[top..].first_chunk().expect("a tile is whole");
                for at in 0..SIDE {
                    let start = starts[at] as usize;
                    tile[at] = u8x16::from_array(bytes[start..start + SIDE].try_into().expect("one side"));
                }
                let mut place = top;
                for column in &interleave(interleave(interleave(interleave(tile))))[..SIDE.min(width - left)]
                {
                    columns[place..place + SIDE].copy_from_slice(column.as_array());
                    cache::prefetch_to_write(columns.as_ptr().wrapping_add(place + STRIP));
                    place += height;
                }
            }
        }
    }
}

/// Rotates the eight bits of each byte's row and column by one, so four of these swap the two.
#[inline(always)]
fn interleave(tile: [u8x16; SIDE]) -> [u8x16; SIDE] {
    let mut mixed = tile;
    for at in 0..SIDE / 2 {
        mixed[2 * at] = tile[at].interleave_low(tile[at + SIDE / 2]);
        mixed[2 * at + 1] = tile[at].interleave_high(tile[at + SIDE / 2]);
    }
    mixed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shape_is_turned() {
        let heights = (0..50).chain(STRIP - 1..STRIP + SIDE + 2);
        for (height, width) in heights.flat_map(|height| (1..50).map(move |width| (height, width))) {
            let matrix: Vec<u8> = (0..height * width + SIDE).map(|at| (at % 251) as u8).collect();
            let starts: Vec<u32> = (0..height).rev().map(|row| (row * width) as u32).collect();
            let mut columns = vec![0; height * width];
            transpose(&matrix, &starts, width, &mut columns);
            let places = (0..width).flat_map(|place| starts.iter().map(move |&start| start as usize + place));
            assert!(columns.into_iter().eq(places.map(|place| matrix[place])));
        }
    }
}
