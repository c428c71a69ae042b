//! Reads an archive's blocks in order. Those that have only their input, as a node's newest do, are run again.

use std::ops::RangeInclusive;

use tidewater_archive::{Archive, Kind, Piece, ReadError};
use tidewater_runner::Replayer;
use tidewater_runner::snapshot::Name;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::{Digest, Height};

use crate::VerifyError;

/// Fails unless `block` has this number and its header's body, and follows from `parent`.
pub(crate) fn check_link(block: &Block, number: u64, parent: Option<BlockHeader>) -> Result<(), VerifyError> {
    if Digest::of(&block.body) != block.header.body || block.header.height.number() != number {
        Err(VerifyError::Mismatch(format!("block {number} is not what its header says")))
    } else if parent.is_some_and(|parent| block.header.parent != parent.digest()) {
        Err(VerifyError::Mismatch(format!("block {number} does not follow from the block before")))
    } else {
        Ok(())
    }
}

/// Each is checked against its header and the block before.
pub fn read_blocks(
    archive: &Archive,
    numbers: RangeInclusive<u64>,
) -> impl Iterator<Item = Result<Block, VerifyError>> {
    let (mut replayer, mut parent) = (None, None);
    numbers.map(move |number| {
        let block = match archive.block(Height(number)) {
            Err(ReadError::Missing(Kind::Records, _)) => run_to(archive, number, &mut replayer)?,
            block => block?,
        };
        check_link(&block, number, parent.replace(block.header)).map(|()| block)
    })
}

/// Goes on with `replayer`, unless a snapshot is nearer to the block.
fn run_to(archive: &Archive, number: u64, replayer: &mut Option<Replayer>) -> Result<Block, VerifyError> {
    let next = replayer.as_ref().map(|it| it.next().number());
    if next != Some(number) {
        let leads_there = |name: &Name| {
            let first = name.height.number() + 1;
            next < Some(first)
                && first <= number
                && archive.catalog.covers(Piece::new(Kind::Input, first..number))
        };
        let listing = archive.files.list().map_err(VerifyError::Folder)?;
        if let Some(nearest) =
            listing.iter().filter_map(|(file, _)| Name::parse(file)).filter(leads_there).max()
        {
            *replayer = Some(Replayer::load(&*archive.files, &nearest.file())?);
        }
    }
    let replayer = replayer.as_mut().ok_or(VerifyError::Missing(Height(number)))?;
    loop {
        let block = replayer.run(archive.replay(replayer.next())?)?.block;
        if block.header.height.number() >= number {
            return Ok(block);
        }
    }
}
