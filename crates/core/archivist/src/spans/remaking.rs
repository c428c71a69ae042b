//! Makes the records or fates that the store lacks, or has damaged, from its own snapshots and input.

use std::io;

use tidewater_archive::{Archive, Catalog, Fault, Kind, Piece, ReadError};
use tidewater_runner::ReplayError;

use crate::repair::Rebuild;
use crate::snapshot::{LoadError, Name};

/// Gives `put` the files of pieces that hold `goal`, as far as a snapshot and the input in `stored` lead into it.
pub fn remake(
    stored: &Archive,
    goal: Piece,
    mut put: impl FnMut(Piece, Vec<u8>) -> io::Result<()>,
) -> io::Result<()> {
    let snapshots: Vec<Name> =
        stored.files.list()?.iter().filter_map(|(file, _)| Name::parse(file)).collect();
    let mut rebuild = match goal.kind {
        Kind::Input => None,
        Kind::Records => Rebuild::of_records(&[goal], &snapshots, stored),
        Kind::Fates => Rebuild::of_fates(goal, &snapshots, stored),
    };
    while let Some(unfinished) = rebuild {
        let (run, rest) = match unfinished.step(stored) {
            Ok(stepped) => stepped,
            Err(
                ReplayError::Read(ReadError::Damaged(_, error))
                | ReplayError::Snapshot(_, LoadError::Unreadable(error)),
            ) if Fault::of(&error) == Fault::Passing => {
                return Err(error);
            }
            Err(error) => {
                tracing::warn!(%goal, %error, "a piece cannot be made again from the store");
                break;
            }
        };
        let nothing = Catalog::default();
        let new = if goal.kind == Kind::Fates { run.new_fates(&nothing) } else { run.new_records(&nothing) };
        if let Some(new) = new.filter(|new| new.piece.overlaps(goal)) {
            let (piece, mut file) = (new.piece, Vec::new());
            new.write(&mut file)?;
            put(piece, file)?;
        }
        rebuild = rest;
    }
    Ok(())
}
