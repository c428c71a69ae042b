//! The newest blocks' input, saved ahead of the piece that will hold it.
//!
//! A piece is cut every few seconds at best, since an archive of many small files would be slow to list and to upload.
//! Meanwhile input goes to small files called `tail-START-END`, which stay on their node. Each holds the bytes of
//! `input-START-END`, and is removed once a piece has its blocks.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_types::Height;
use tidewater_types::disk::Files;

use crate::table::{self, Table, Tags, Whole};
use crate::{Archive, Catalog, Fault, Kind, Piece, input};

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

/// The tail in `listing` as one piece, with its file. It follows the snapshot at `snapshot` and any input after that.
/// It ends at the first gap or damage, since nothing could run what lies beyond.
pub fn join_tail(
    files: Arc<dyn Files>,
    listing: &[(String, u64)],
    snapshot: Height,
) -> io::Result<Option<(Piece, Vec<u8>)>> {
    let tail: Vec<_> = listing.iter().filter_map(|(name, _)| Piece::parse_tail(name)).collect();
    if tail.is_empty() {
        return Ok(None);
    }
    let (archive, next) = (Archive { files, catalog: Catalog::of(listing) }, snapshot.number() + 1);
    let start = archive.catalog.held(Kind::Input).get(&next).map_or(next, |run| run.end);
    let archived = archive.any_header(start - 1).ok().flatten().map(|header| header.height);
    let (mut last, mut parts) = (archived.map_or(snapshot, |it| it.max(snapshot)), Vec::new());
    let mut joined = Piece::new(Kind::Input, start..start);
    let mut tags = Tags::new();
    for piece in tail {
        if !piece.range().contains(&joined.end) {
            continue;
        }
        let file = archive.files.read(&piece.tail_name(), 0, usize::MAX);
        match file.and_then(|file| blocks_from(joined.end, piece, file)) {
            // A power cut can bring back a file that was removed, after a new epoch has undone its blocks.
            Ok(Stretch { heights, .. }) if *heights.start() < last => {}
            Ok(Stretch { heights, parts: more, tags: theirs }) => {
                (last, joined.end) = (*heights.end(), piece.end);
                parts.extend(more);
                tags.extend(theirs);
            }
            // A running node has put its blocks in a piece since the listing.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) if Fault::of(&error).needs_another_copy() => {
                tracing::warn!(file = piece.tail_name(), %error, "passing over the newest input from here on");
            }
            Err(error) => return Err(error),
        }
    }
    let mut file = Vec::new();
    (joined.start < joined.end)
        .then(|| table::write(&mut file, joined, &parts, &tags).map(|_| (joined, file)))
        .transpose()
}

struct Stretch {
    heights: RangeInclusive<Height>,
    parts: Vec<Vec<u8>>,
    tags: Tags,
}

/// The blocks in `piece`, from that `number` on.
fn blocks_from(number: u64, piece: Piece, file: Vec<u8>) -> io::Result<Stretch> {
    let file = Whole(file);
    let (table, places) = (Table::open(&file, piece)?, number - piece.start..piece.end - piece.start);
    let height = |place| input::outline(&table, place).map(|(replay, _)| replay.header.height);
    let parts = (places.start * input::PARTS..places.end * input::PARTS).map(|number| table.part(number));
    let heights = height(places.start)?..=height(places.end - 1)?;
    Ok(Stretch { heights, parts: parts.collect::<io::Result<_>>()?, tags: table.tags.clone() })
}
