//! Readies a copy of an archive to be the start of a new chain.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_archive::{Archive, Fault, Kind, NewPiece, Piece, check, cut};
use tidewater_runner::snapshot::{self, LoadError, Name};
use tidewater_runner::{Replayer, Runner};
use tidewater_types::Height;
use tidewater_types::dag::Anchor;
use tidewater_types::disk::Files;
use tidewater_types::venue::Genesis;

/// The height of the newest snapshot among the files of these names.
pub fn newest_snapshot<'a>(names: impl IntoIterator<Item = &'a String>) -> Option<Height> {
    names.into_iter().filter_map(|name| Name::parse(name)).map(|name| name.height).max()
}

/// Checks every byte of the file, if it holds a piece or a snapshot.
pub fn check_file(files: &dyn Files, name: &str) -> io::Result<()> {
    match (Piece::parse(name).or(Piece::parse_tail(name)), Name::parse(name)) {
        (Some(piece), _) => check(piece, &files.read(name, 0, usize::MAX)?),
        (_, Some(_)) => snapshot::check(files.open(name)?),
        _ => Ok(()),
    }
}

/// The state at the end of an archive's input.
pub struct RolledForward {
    runner: Runner,
    genesis: Genesis,
    archive: Archive,
    /// The snapshot that it began from, and the damaged ones after that.
    start: Name,
    damaged: Vec<Name>,
}

impl RolledForward {
    /// Runs the input that follows the newest sound snapshot, up to the block of the number `last` at most. It
    /// changes nothing.
    pub fn run(files: Arc<dyn Files>, genesis: &Genesis, last: u64) -> io::Result<Self> {
        let files = crate::WithTail::of(files);
        let mut names: Vec<Name> = files.list()?.iter().filter_map(|(name, _)| Name::parse(name)).collect();
        names.sort_unstable();
        let mut damaged = Vec::new();
        let (start, (found, runner)) = loop {
            let name = names.pop().ok_or_else(|| io::Error::other("it holds no sound snapshot"))?;
            match snapshot::load(|| files.open(&name.file())) {
                Ok(loaded) => break (name, loaded),
                Err(LoadError::Damaged(_)) => damaged.push(name),
                Err(error) => return Err(io::Error::other(format!("{}: {error}", name.file()))),
            }
        };
        if found != *genesis {
            return Err(io::Error::other("it is of another venue"));
        }
        let (mut replayer, archive) = (Replayer { runner }, Archive::open(files)?);
        let input = archive.catalog.held(Kind::Input);
        while replayer.next().number() <= last && input.contains(&replayer.next().number()) {
            let replay = archive.replay(replayer.next()).map_err(io::Error::other)?;
            replayer.run(replay).map_err(io::Error::other)?;
        }
        if let Some(name) = damaged.first().filter(|name| name.height >= replayer.next()) {
            return Err(io::Error::other(format!("{} is damaged, and no input leads to it", name.file())));
        }
        Ok(Self { runner: replayer.runner, genesis: found, archive, start, damaged })
    }

    /// Of the last block.
    pub fn anchor(&self) -> &Arc<Anchor> {
        &self.runner.anchor
    }

    /// Fails unless a chain can begin here with no logs, and with all the input that there is.
    pub fn check_complete(&self) -> io::Result<()> {
        let end = self.anchor().height.number() + 1;
        match self.archive.catalog.pieces(Kind::Input).find(|(piece, _)| piece.end > end) {
            Some((piece, _)) => {
                Err(io::Error::other(format!("it lacks the input of block {end}, so {piece} cannot be run")))
            }
            None if end == 1 => Err(io::Error::other("it holds no block")),
            None => Ok(()),
        }
    }

    /// Stores the state as a snapshot in `folder`, where the archive is, and removes what speaks of later blocks. Its
    /// tail must have been [folded](crate::fold_tail).
    pub fn store(mut self, folder: &Path) -> io::Result<()> {
        let (anchor, genesis) = (self.anchor().clone(), &self.genesis);
        let (name, end) = (Name::of(&anchor), anchor.height.number() + 1);
        let create = |name: String, write: &mut dyn FnMut(&mut File) -> io::Result<u64>| {
            let mut file = File::create(folder.join(name))?;
            write(&mut file).and_then(|_| file.sync_all())
        };
        let of_rules_1 = self.runner.engine.snapshot_of_rules_1();
        let retired_until = self.runner.retired_until();
        // Also those that lie within another, which a catalog leaves out.
        for piece in self.archive.files.list()?.iter().filter_map(|(name, _)| Piece::parse(name)) {
            if piece.end <= if piece.kind == Kind::Fates { retired_until } else { end } {
                continue;
            } else if piece.kind != Kind::Fates && piece.start < end {
                match cut(&*self.archive.files, piece, end) {
                    Ok((shorter, bytes)) => {
                        create(shorter.name(), &mut |file| io::copy(&mut &bytes[..], file))?
                    }
                    // A replay makes them again.
                    Err(error) if Fault::of(&error) == Fault::Damaged && piece.kind == Kind::Records => {}
                    Err(error) => return Err(error),
                }
            }
            fs::remove_file(folder.join(piece.name()))?;
        }
        self.damaged.iter().try_for_each(|name| fs::remove_file(folder.join(name.file())))?;
        if let Some((times, ran)) =
            of_rules_1.as_ref().map(|it| &it.retired).filter(|(times, _)| !times.is_empty())
        {
            create(Piece::new(Kind::Fates, times.clone()).name(), &mut |file| {
                NewPiece::fates_alone(times.clone(), ran.clone()).write(file)
            })?;
        }
        if name != self.start {
            create(name.file(), &mut |file| match (self.runner.engine.snapshot(), &of_rules_1) {
                (Some(state), _) => snapshot::write(file, genesis, &anchor, state),
                (None, Some(old)) => snapshot::write_rules_1(file, genesis, &anchor, &old.state),
                (None, None) => unreachable!("all later rules have snapshots"),
            })?;
        }
        File::open(folder)?.sync_all()
    }
}
