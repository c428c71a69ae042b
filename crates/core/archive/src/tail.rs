//! The newest blocks' input, saved ahead of the piece that will hold it.
//!
//! A piece is cut every few seconds at best, since an archive of many small files would be slow to list and to upload.
//! Meanwhile input goes to small files called `tail-START-END`, which stay on their node. Each holds the bytes of
//! `input-START-END`, and is removed once a piece has its blocks.

use std::io;

use tidewater_types::disk::Files;

use crate::table::{self, Table, Whole};
use crate::{Catalog, Fault, Kind, Piece, input};

const PREFIX: &str = "tail";

impl Piece {
    /// The name under which this input waits for a longer piece.
    pub fn tail_name(self) -> String {
        self.name().replacen(Kind::Input.name(), PREFIX, 1)
    }

    pub fn parse_tail(name: &str) -> Option<Self> {
        Self::parse(&format!("{}{}", Kind::Input.name(), name.strip_prefix(PREFIX)?))
    }
}

/// The tail in `listing` as one piece, with its file. It follows the snapshot of the block `last` and any input after that, and ends at the first gap or
/// damage, since nothing could run what lies beyond.
pub fn join_tail(
    files: &dyn Files,
    listing: &[(String, u64)],
    last: u64,
) -> io::Result<Option<(Piece, Vec<u8>)>> {
    let held = Catalog::of(listing);
    let start = held.held(Kind::Input).get(&(last + 1)).map_or(last + 1, |run| run.end);
    let (mut joined, mut parts) = (Piece::new(Kind::Input, start..start), Vec::new());
    for piece in listing.iter().filter_map(|(name, _)| Piece::parse_tail(name)) {
        if !piece.range().contains(&joined.end) {
            continue;
        }
        match files
            .read(&piece.tail_name(), 0, usize::MAX)
            .and_then(|file| parts_from(joined.end, piece, file))
        {
            Ok(more) => parts.extend(more),
            Err(error) if Fault::of(&error).needs_another_copy() => {
                tracing::warn!(file = piece.tail_name(), %error, "passing over the newest input from here on");
                continue;
            }
            Err(error) => return Err(error),
        }
        joined.end = piece.end;
    }
    let mut file = Vec::new();
    (joined.start < joined.end)
        .then(|| table::write(&mut file, joined, &parts).map(|_| (joined, file)))
        .transpose()
}

fn parts_from(number: u64, piece: Piece, file: Vec<u8>) -> io::Result<Vec<Vec<u8>>> {
    let file = Whole(file);
    let table = Table::open(&file, piece)?;
    ((number - piece.start) * input::PARTS..(piece.end - piece.start) * input::PARTS)
        .map(|number| table.part(number))
        .collect()
}
