//! Turns rows of bytes into columns, sixteen by sixteen.

use wide::u8x16;

const SIDE: usize = 16;

/// Fills `columns` with each column of `rows` in turn. The rows have one length.
pub fn transpose(rows: &[&[u8]], columns: &mut [u8]) {
    let (height, width) = (rows.len(), rows.first().map_or(0, |row| row.len()));
    assert_eq!(columns.len(), height * width);
    if height < SIDE || width < SIDE {
        for (place, column) in columns.chunks_exact_mut(height.max(1)).enumerate() {
            column.iter_mut().zip(rows).for_each(|(cell, row)| *cell = row[place]);
        }
        return;
    }
    for top in starts(height) {
        let rows: &[&[u8]; SIDE] = rows[top..].first_chunk().expect("a tile is whole");
        for left in starts(width) {
            let mut tile = [u8x16::default(); SIDE];
            for at in 0..SIDE {
                tile[at] = u8x16::from_array(*rows[at][left..].first_chunk().expect("a tile is whole"));
            }
            let mut place = left * height + top;
            for column in &interleave(interleave(interleave(interleave(tile)))) {
                columns[place..][..SIDE].copy_from_slice(column.as_array());
                place += height;
            }
        }
    }
}

/// The last tile overlaps the one before it.
fn starts(length: usize) -> impl Iterator<Item = usize> {
    (0..length.div_ceil(SIDE)).map(move |tile| (tile * SIDE).min(length - SIDE))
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
        for (height, width) in (0..50).flat_map(|height| (1..50).map(move |width| (height, width))) {
            let matrix: Vec<u8> = (0..height * width).map(|at| (at % 251) as u8).collect();
            let (rows, mut columns) = (Vec::from_iter(matrix.chunks(width)), vec![0; matrix.len()]);
            transpose(&rows, &mut columns);
            assert!(
                columns.into_iter().eq((0..width).flat_map(|place| rows.iter().map(move |row| row[place])))
            );
        }
    }
}
