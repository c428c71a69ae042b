//! Whether what a store holds is of this node's history.

use std::cmp::Reverse;
use std::sync::Arc;
use std::{fmt, io};

use tidewater_archive::{Archive, Catalog, Kind, Piece, Store, Whole, check};
use tidewater_types::block::BlockHeader;
use tidewater_types::seal::Rules;
use tidewater_types::{Epoch, Height};

use crate::epochs::Forks;

/// Begins the name of a piece that an abandoned upgrade left, once it has been moved out of readers' sight.
pub const ABANDONED: &str = "abandoned-";

/// Each start reads at most so much of the store in search of an abandoned upgrade.
const MOST_SUSPECTS: usize = 256;
const MOST_SUSPECT_BYTES: u64 = 1 << 30;

/// The cause of a failure that makes a history move on to another attempt.
#[derive(Debug)]
pub struct Intruded(Piece);

impl fmt::Display for Intruded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "another history has written {} among this one's files", self.0)
    }
}

impl std::error::Error for Intruded {}

impl Intruded {
    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

/// What a node in `epoch` judges the files of its attempt by. Release 0.4.0 heeded no claim, so some may be a rival's only copy.
#[derive(Clone, Copy)]
pub struct OwnChain<'a> {
    pub epoch: Epoch,
    pub local: &'a Archive,
    pub forks: &'a Forks,
}

impl OwnChain<'_> {
    fn has_claim(self) -> bool {
        self.forks.history_of(self.epoch).tag != 0
    }

    /// Fails with [`Intruded`] if this sound file is another history's.
    pub fn check(self, piece: Piece, file: &[u8]) -> io::Result<()> {
        let is_anothers =
            || self.forks.disowns(piece, file, u64::MAX) || is_off_chain(self.local, piece, file, piece.end);
        if self.has_claim() && is_anothers() { Err(io::Error::other(Intruded(piece))) } else { Ok(()) }
    }

    /// Likewise for what an upload of `piece` would replace in that `attempt`.
    pub fn check_name(self, attempt: &dyn Store, piece: Piece) -> io::Result<()> {
        match self.has_claim().then(|| attempt.get(self.epoch, &piece.name())) {
            Some(Ok(file)) if check(piece, &file).is_ok() => self.check(piece, &file),
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

/// The header of a block in a piece's file.
pub fn header_in(piece: Piece, file: &[u8], number: u64) -> Option<BlockHeader> {
    Archive::of_one(Arc::new(Whole(file.to_vec())), piece).any_header(number).ok().flatten()
}

/// The newest of `stored`'s blocks that `local` holds, or whose child it holds, and the piece that has it.
pub fn newest_comparable(stored: &Catalog, local: &Archive) -> Option<(Piece, u64)> {
    let (theirs, ours) = (stored.held(Kind::Input) | stored.held(Kind::Records), local.numbers());
    let known = ours.iter().map(|run| run.start.saturating_sub(1)..run.end).collect();
    let number = (&theirs & &known).last()?.end - 1;
    [Kind::Records, Kind::Input].into_iter().find_map(|kind| stored.covering(kind, number)).zip(Some(number))
}

/// Whether that block is on the `local` chain, if it can tell.
pub fn is_on_chain(local: &Archive, theirs: BlockHeader) -> Option<bool> {
    let header = |number| local.any_header(number).ok().flatten();
    let number = theirs.height.number();
    header(number).map(|ours| ours == theirs).or_else(|| Some(header(number + 1)?.parent == theirs.digest()))
}

/// Whether the piece's file is shown to hold a block before `end` that is not on the `local` chain.
pub fn is_off_chain(local: &Archive, piece: Piece, file: &[u8], end: u64) -> bool {
    let start = Piece { end: piece.end.min(end), ..piece };
    let comparable = newest_comparable(&Catalog::of(&[(start.name(), 0)]), local);
    comparable.and_then(|(_, number)| is_on_chain(local, header_in(piece, file, number)?)) == Some(false)
}

/// The stored pieces that an abandoned upgrade may have left among the blocks of commit 4d97630, likeliest last.
///
/// That build takes them for its own, and uploads only from their end on. Its first piece then nearly always overlaps.
pub fn suspects(stored: &Catalog, local: &Archive) -> Vec<Piece> {
    let input: Vec<Piece> = local.catalog.pieces(Kind::Input).map(|(piece, _)| piece).collect();
    let is_released = |it: &Piece| local.replay(Height(it.start)).is_ok_and(|it| it.anchor.rules < Rules::V3);
    let released = &input[..input.partition_point(is_released)];
    let Some((first, last)) = released.first().zip(released.last()) else { return Vec::new() };
    let mut suspects: Vec<_> = [Kind::Input, Kind::Records]
        .into_iter()
        .flat_map(|kind| stored.reaching_into(Piece::new(kind, first.start..last.end)))
        .collect();
    suspects
        .sort_by_cached_key(|&(it, _)| Reverse((stored.covering(it.kind, it.end - 1) != Some(it), it.end)));
    let mut bytes = 0;
    let fits = |&(_, length): &(Piece, u64)| {
        bytes += length;
        bytes <= MOST_SUSPECT_BYTES
    };
    let mut chosen: Vec<_> =
        suspects.into_iter().take(MOST_SUSPECTS).take_while(fits).map(|it| it.0).collect();
    chosen.reverse();
    chosen
}
