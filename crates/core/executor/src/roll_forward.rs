//! Readies a copy of an archive to be the start of a new chain.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_archive::{Archive, Kind};
use tidewater_types::Height;
use tidewater_types::dag::Anchor;
use tidewater_types::disk::Files;
use tidewater_types::key::{KEY_LIFETIME_MS, shift};
use tidewater_types::venue::Genesis;

use crate::Replayer;
use crate::snapshot::{self, Name};

/// The height of the newest snapshot among the files of these names.
pub fn newest_snapshot<'a>(names: impl IntoIterator<Item = &'a String>) -> Option<Height> {
    names.into_iter().filter_map(|name| Name::parse(name)).map(|name| name.height).max()
}

/// Runs all the input that follows the newest snapshot in `folder`, whose `files` these are, and stores a
/// snapshot at its end. It removes what speaks of later blocks, and returns the last block's anchor.
pub fn roll_forward(folder: &Path, files: Arc<dyn Files>, genesis: &Genesis) -> io::Result<Arc<Anchor>> {
    let newest = files.list()?.iter().filter_map(|(name, _)| Name::parse(name)).max();
    let newest = newest.ok_or_else(|| io::Error::other("it holds no snapshot"))?;
    let (found, runner) = snapshot::load(|| files.open(&newest.file()))
        .map_err(|error| io::Error::other(format!("{}: {error}", newest.file())))?;
    if found != *genesis {
        return Err(io::Error::other("it is of another venue"));
    }
    let (mut replayer, archive) = (Replayer { runner }, Archive::open(files)?);
    while archive.catalog.covering(Kind::Input, replayer.next().number()).is_some() {
        let replay = archive.replay(replayer.next()).map_err(io::Error::other)?;
        replayer.run(replay).map_err(io::Error::other)?;
    }
    let anchor = replayer.runner.anchor.clone();
    if anchor.height == Height(0) {
        return Err(io::Error::other("it holds no block"));
    }
    let (end, name) = (anchor.height.number() + 1, Name::of(&anchor));
    if let Some((piece, _)) = archive.catalog.pieces(Kind::Input).find(|(piece, _)| piece.end > end) {
        return Err(io::Error::other(format!("it lacks the input of block {end}, so {piece} cannot be run")));
    }
    if name != newest {
        let mut file = File::create(folder.join(name.file()))?;
        snapshot::write(&mut file, genesis, &anchor, replayer.runner.engine.snapshot())?;
        file.sync_all()?;
    }
    // A replay makes again what is lost with these.
    let records = archive.catalog.pieces(Kind::Records).filter(|(piece, _)| piece.end > end);
    let settled = shift(replayer.engine().set_backs()) + anchor.time;
    let fates =
        archive.catalog.pieces(Kind::Fates).filter(|(piece, _)| piece.end + KEY_LIFETIME_MS > settled);
    records.chain(fates).try_for_each(|(piece, _)| fs::remove_file(folder.join(piece.name())))?;
    Ok(anchor)
}
