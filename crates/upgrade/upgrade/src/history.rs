//! The released tables of blocks, replays and keys become pieces of the archive, one file at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_archive::NewPiece;
use tidewater_rules::AnchorOfRules1;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::peer::Notice;
use tidewater_types::replay::{Replay, Step};
use tidewater_types::{Fate, Key, SenderId, codec};

use crate::{Folder, table};

type Parts<'a> = [Option<&'a [u8]>];
type Convert = fn(Range<u64>, &Parts) -> io::Result<Vec<NewPiece>>;

const KINDS: [(&str, Convert); 3] = [("blocks", blocks), ("replays", replays), ("keys", keys)];

/// A table's name is its kind and its range of heights or times.
fn parse(name: &str) -> Option<(Convert, Range<u64>)> {
    let [kind, start, end] = name.split('-').collect::<Vec<_>>()[..] else { return None };
    let (_, convert) = KINDS.into_iter().find(|&(it, _)| it == kind)?;
    Some((convert, start.parse().ok()?..end.parse().ok()?))
}

/// Whether the file of this name is one of those tables.
pub fn is_table(name: &str) -> bool {
    parse(name).is_some()
}

pub fn archive(folder: &mut Folder) -> io::Result<()> {
    let (listing, _) = folder.disk.files().list_recent()?;
    let names = listing.into_iter().filter_map(|(name, length)| Some((parse(&name)?, name, length)));
    let tables: Vec<_> = names.collect();
    for (_, name, _) in &tables {
        table::check_version(name, |length| folder.disk.read(name, 0, length))?;
    }
    for (done, ((convert, range), name, length)) in tables.iter().enumerate() {
        if done.is_multiple_of(100) {
            tracing::info!(
                files_left = tables.len() - done,
                "moving the history of release 0.1.0 into the archive"
            );
        }
        let file = folder.disk.read(name, 0, *length as usize)?;
        let parts = table::parts(name, &file);
        let pieces =
            convert(range.clone(), &parts).map_err(|error| io::Error::other(format!("{name}: {error}")))?;
        for piece in pieces {
            folder.perform(|disk| {
                disk.put(&piece.piece.name(), Box::new(move |out| piece.write(out).map(drop)))
            })?;
        }
        if parts.is_empty() || parts.contains(&None) {
            tracing::warn!(name, "a history file is damaged; the archive gets the rest from other nodes");
            let kept = format!("damaged-{name}");
            folder.perform(|disk| disk.put(&kept, Box::new(move |out| out.write_all(&file))))?;
        }
        folder.perform(|disk| disk.remove(name))?;
    }
    Ok(())
}

/// The runs of consecutive parts that are whole.
fn runs<T: BorshDeserialize>(parts: &Parts) -> io::Result<Vec<Vec<T>>> {
    let runs = parts.split(Option::is_none).filter(|run| !run.is_empty());
    runs.map(|run| run.iter().flatten().map(|part| T::try_from_slice(part)).collect()).collect()
}

fn blocks(_heights: Range<u64>, parts: &Parts) -> io::Result<Vec<NewPiece>> {
    Ok(runs::<Block>(parts)?.into_iter().map(NewPiece::records_alone).collect())
}

fn replays(_heights: Range<u64>, parts: &Parts) -> io::Result<Vec<NewPiece>> {
    let replay = |(steps, anchor, header): (Vec<Step>, AnchorOfRules1, BlockHeader)| {
        Arc::new(Replay { steps, anchor: Arc::new(anchor.into()), header, dag: Default::default() })
    };
    Ok(runs(parts)?.into_iter().map(|run| NewPiece::input(run.into_iter().map(replay).collect())).collect())
}

/// A piece says that every other key of its times never ran, so a table that is damaged makes none.
fn keys(times: Range<u64>, parts: &Parts) -> io::Result<Vec<NewPiece>> {
    if parts.is_empty() || parts.contains(&None) {
        return Ok(Vec::new());
    }
    let rows = parts.iter().flatten().flat_map(|part| codec::sequence::<(SenderId, Key, Fate)>(part));
    let notices = rows.map(|row| row.map(|(sender, key, fate)| Notice { sender, key, fate }));
    Ok(vec![NewPiece::fates_alone(times, notices.collect::<io::Result<_>>()?)])
}
