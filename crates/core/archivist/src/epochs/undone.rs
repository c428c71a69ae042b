//! Finds the files in a node's own folder that are of a history that an epoch undid, such as an old archive's.
//!
//! Epochs only rise along a chain, so a few of its heights rule out all undone blocks: this node's own, and those on
//! both sides of each fork. Pieces that one node cut follow each other end to start, in *strands*. Undone ones lie
//! together, at a fork or at the end of a strand, so a start reads a few headers of each strand and not of each piece.
//!
//! A *rival* history has one of the chain's epochs, and so heights that look true. Its files' tags give it away.
//!
//! Nothing records a fork under rules 2. If the blocks around one are gone, any older block may be undone or true. Such
//! *unproven* files are left where they are, and not counted, unless a folder that was set aside shows them to be true.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidewater_archive::{Archive, Kind, Piece, cut};
use tidewater_types::block::BlockHeader;
use tidewater_types::disk::Files;
use tidewater_types::epoch::EpochTag;
use tidewater_types::key::{KEY_LIFETIME_MS, shift};
use tidewater_types::{Epoch, Height, UnixMillis};

use super::Forks;
use crate::history::History;
use crate::snapshot::{Name, Origin, Snapshots};

/// A take that waits its turn runs after its deadline, so the fates of this much earlier may name an undone block.
const LONGEST_WAIT_MS: u64 = 60_000;

/// The greatest height that a piece in the folder ends with.
pub(super) fn newest_height(files: Arc<dyn Files>, listing: &[(String, u64)]) -> Option<Height> {
    let folder = Folder::of(files, listing);
    let ends = folder.strands.iter().filter_map(|strand| strand.last());
    ends.filter_map(|&piece| Some(folder.header(piece, piece.end - 1)?.height)).max()
}

#[derive(Default)]
pub struct Undone {
    snapshots: Vec<Name>,
    pieces: BTreeSet<Piece>,
    /// The starts of those that begin before their fork.
    pub cut: Vec<(Piece, Vec<u8>)>,
    unproven: BTreeSet<Piece>,
    unproven_snapshots: Vec<Name>,
}

/// What is known of this node's chain.
struct Chain {
    heights: Vec<Height>,
    tags: Vec<EpochTag>,
}

/// Reads each piece alone, whatever others overlap it. One that cannot be read proves nothing.
struct Folder {
    files: Arc<dyn Files>,
    /// Of input and of records.
    strands: Vec<Vec<Piece>>,
}

impl Undone {
    /// Judges by the chain that leads to `height`. The `forks` are of that chain and epoch.
    pub fn find(
        files: Arc<dyn Files>,
        listing: &[(String, u64)],
        origin: &Origin,
        height: Height,
        forks: Option<&Forks>,
    ) -> Self {
        let pieces = listing.iter().filter_map(|(name, _)| Piece::parse(name));
        let fates: Vec<_> = pieces.filter(|piece| piece.kind == Kind::Fates).collect();
        let folder = Folder::of(files, listing);
        let chain = Chain::trace(&folder, height, forks);
        let snapshots = listing.iter().filter_map(|(file, _)| Name::parse(file));
        let (snapshots, others): (Vec<_>, Vec<_>) = snapshots.partition(|it| chain.rules_out(it.height));
        let mut undone = Self { snapshots, ..Self::default() };

        undone.find_unproven(&folder, &fates, others.clone(), origin, chain.oldest(), forks);

        // For each epoch, the number and the time of its first undone block, and the time of its last.
        let mut spans = BTreeMap::<Epoch, (u64, UnixMillis, UnixMillis)>::new();
        let mut rivalled = BTreeSet::new();
        for (piece, last) in folder.strands.iter().flat_map(|strand| folder.undone_in(strand, &chain)) {
            undone.pieces.insert(piece);
            rivalled.extend(folder.is_rivals(piece, last, &chain).then_some(last.height.epoch()));
            let fork = first_where(piece.range(), |number| {
                folder
                    .header(piece, number)
                    .is_none_or(|it| !chain.holds(it.height) || folder.is_rivals(piece, it, &chain))
            });
            if (piece.start + 1..piece.end).contains(&fork) {
                undone.cut.extend(cut(&*folder.files, piece, fork).ok());
            }
            let from = folder.header(piece, fork).unwrap_or(last).time;
            let span = spans.entry(last.height.epoch()).or_insert((fork, from, last.time));
            *span = (span.0.min(fork), span.1.min(from), span.2.max(last.time));
        }
        let is_rivals = |name: &Name| {
            let loaded = origin.load(|| folder.files.open(&name.file()));
            loaded.is_ok_and(|it| it.anchor.epoch_tag().has_rival_in(&chain.tags))
        };
        let suspects = others.into_iter().filter(|name| rivalled.contains(&name.height.epoch()));
        undone.snapshots.extend(suspects.filter(is_rivals));
        for (fork, from, until) in spans.into_values() {
            let expired = from.saturating_sub(KEY_LIFETIME_MS);
            let may_be_theirs = |piece: &&Piece| {
                (expired.saturating_sub(LONGEST_WAIT_MS)..=until).contains(&(piece.end % shift(1)))
            };
            // That a key never ran is as much an undone chain's word, so only a key of a later block clears a piece.
            let is_theirs = |&&piece: &&Piece| {
                let tags = folder.alone(piece).tags_at(Kind::Fates, piece.start).unwrap_or_default();
                match tags.last() {
                    Some(tag) if tag.has_rival_in(&chain.tags) => return true,
                    Some(tag) if chain.tags.last() == Some(tag) => return false,
                    _ => {}
                }
                let last = folder.last_block_in(piece);
                chain.rules_out(last) || piece.end % shift(1) > expired && last.number() < fork
            };
            undone.pieces.extend(fates.iter().filter(may_be_theirs).filter(is_theirs));
        }
        undone
    }

    fn find_unproven(
        &mut self,
        folder: &Folder,
        fates: &[Piece],
        mut snapshots: Vec<Name>,
        origin: &Origin,
        oldest: Height,
        forks: Option<&Forks>,
    ) {
        let (runs, times): (Vec<_>, Vec<_>) = folder.before(oldest).unzip();
        let Some(until) = times.into_iter().max() else { return };
        snapshots.retain(|it| it.height.epoch() < oldest.epoch());
        snapshots.sort_unstable();
        // Setting the clock back undoes nothing, so the epochs that only it began need no proof.
        let load = |name: &Name| origin.load(|| folder.files.open(&name.file())).ok();
        let undoings_then =
            || snapshots.iter().rev().find_map(load).map_or(0, |it| Forks::of(&it.engine).undoings);
        if forks.is_some_and(|forks| forks.undoings == undoings_then()) {
            return;
        }
        let is_theirs = |&&piece: &&Piece| {
            piece.end % shift(1) <= until && folder.last_block_in(piece).epoch() < oldest.epoch()
        };
        self.unproven = runs.into_iter().flatten().chain(fates.iter().filter(is_theirs)).copied().collect();
        self.unproven_snapshots = snapshots;
    }

    /// Whether the file is not shown to be of the chain.
    pub fn leaves_out(&self, file: &str) -> bool {
        Piece::parse(file).is_some_and(|it| self.pieces.contains(&it) || self.unproven.contains(&it))
            || Name::parse(file)
                .is_some_and(|it| self.snapshots.contains(&it) || self.unproven_snapshots.contains(&it))
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.unproven.is_empty() && self.snapshots.is_empty()
    }

    /// For a node's own folder. Returns the unproven files.
    pub fn set_aside(self, history: &mut History, snapshots: &mut Snapshots) -> BTreeSet<String> {
        self.snapshots.iter().chain(&self.unproven_snapshots).for_each(|&name| _ = snapshots.set_aside(name));
        if let Some(newest) = self.unproven.iter().rfind(|piece| piece.kind != Kind::Fates) {
            tracing::warn!(%newest, "not serving old pieces, since nothing here shows that no restore undid them");
        }
        let pieces = self.unproven.difference(&self.pieces).map(|piece| piece.name());
        let unproven = pieces.chain(self.unproven_snapshots.iter().map(|name| name.file())).collect();
        self.put_aside(history);
        unproven
    }

    /// Renames the files to `undone-NAME`. Only the blocks show which fates are undone, so they go last.
    fn put_aside(self, history: &mut History) {
        let pieces = [Kind::Fates, Kind::Records, Kind::Input]
            .into_iter()
            .flat_map(|kind| self.pieces.iter().filter(move |piece| piece.kind == kind));
        self.cut.into_iter().for_each(|(piece, file)| history.adopt_file(piece, file));
        for name in self.snapshots.iter().map(|name| name.file()).chain(pieces.map(|piece| piece.name())) {
            tracing::warn!(name, "setting aside a file of a history that was undone");
            history.background.rename(&name, &format!("undone-{name}"));
            // A shelf may have an older file of that name.
            history.background.remove(&name);
        }
    }
}

impl Chain {
    fn trace(folder: &Folder, height: Height, forks: Option<&Forks>) -> Self {
        let (epoch_ends, tags) = forks.map_or((&[][..], Vec::new()), |it| (&it.epoch_ends, it.tags.clone()));
        let mut known = vec![height];
        for &end in epoch_ends.iter().rev() {
            let next_epoch = known[known.len() - 1].epoch();
            known.extend([Height(end.number() + 1).in_epoch(next_epoch), end]);
        }
        // The engine has no record of the forks under rules 2, which only hashes can show.
        let mut epoch = known[known.len() - 1].epoch();
        while epoch > Epoch(0)
            && let Some(first) = folder.first_of(epoch)
        {
            known.push(first.height);
            let Some(parent) = folder.parent_of(first).filter(|it| it.height.epoch() < epoch) else { break };
            known.push(parent.height);
            epoch = parent.height.epoch();
        }
        Self { heights: known, tags }
    }

    /// Nothing is known of the epochs before this height's.
    fn oldest(&self) -> Height {
        self.heights[self.heights.len() - 1]
    }

    fn rules_out(&self, height: Height) -> bool {
        self.heights.iter().any(|known| {
            known.epoch() > height.epoch() && known.number() <= height.number()
                || known.epoch() < height.epoch() && known.number() >= height.number()
        })
    }

    /// Unless the block is a rival's.
    fn holds(&self, height: Height) -> bool {
        !self.rules_out(height)
            && self.heights.iter().any(|&known| known.epoch() == height.epoch() && known >= height)
    }
}

impl Folder {
    fn of(files: Arc<dyn Files>, listing: &[(String, u64)]) -> Self {
        let pieces = listing.iter().filter_map(|(name, _)| Piece::parse(name));
        Self { files, strands: strands(pieces.filter(|piece| piece.kind != Kind::Fates).collect()) }
    }

    /// The start of each strand that is of earlier epochs than `oldest`, with the time of its last block.
    fn before(&self, oldest: Height) -> impl Iterator<Item = (&[Piece], UnixMillis)> {
        self.strands.iter().filter(move |_| oldest.epoch() > Epoch(0)).filter_map(move |strand| {
            let run = &strand[..place_in(strand, oldest.number())];
            let last = run.last().and_then(|&last| self.header(last, last.end - 1))?;
            (last.height.epoch() < oldest.epoch()).then_some((run, last.time))
        })
    }

    fn last_block_in(&self, fates: Piece) -> Height {
        self.alone(fates).last_block_in(fates).unwrap_or_default()
    }

    fn alone(&self, piece: Piece) -> Archive {
        Archive::of_one(self.files.clone(), piece)
    }

    fn header(&self, piece: Piece, number: u64) -> Option<BlockHeader> {
        self.alone(piece).any_header(number).ok().flatten()
    }

    fn is_rivals(&self, piece: Piece, block: BlockHeader, chain: &Chain) -> bool {
        self.alone(piece).tag_of(block.height).is_ok_and(|tag| tag.has_rival_in(&chain.tags))
    }

    /// The oldest block of `epoch` that is here.
    fn first_of(&self, epoch: Epoch) -> Option<BlockHeader> {
        let first_in = |strand: &Vec<Piece>| {
            let header = |number| self.header(*strand.get(place_in(strand, number))?, number);
            let numbers = strand[0].start..strand[strand.len() - 1].end;
            header(first_where(numbers, |number| header(number).is_some_and(|it| it.height.epoch() >= epoch)))
        };
        let firsts = self.strands.iter().filter_map(first_in);
        firsts.filter(|it| it.height.epoch() == epoch).min_by_key(|it| it.height)
    }

    fn parent_of(&self, child: BlockHeader) -> Option<BlockHeader> {
        let number = child.height.number() - 1;
        let pieces = self.strands.iter().filter_map(|strand| strand.get(place_in(strand, number)));
        pieces.filter_map(|&piece| self.header(piece, number)).find(|it| it.digest() == child.parent)
    }

    /// The pieces whose last block is undone, with that block's header.
    fn undone_in(&self, strand: &[Piece], chain: &Chain) -> Vec<(Piece, BlockHeader)> {
        let at_forks = chain.heights.iter().map(|known| place_in(strand, known.number()));
        let mut suspects: Vec<usize> = at_forks.chain([0, strand.len() - 1]).collect();
        let (mut read, mut undone) = (BTreeSet::new(), Vec::new());
        while let Some(place) = suspects.pop() {
            let Some(&piece) = strand.get(place).filter(|_| read.insert(place)) else { continue };
            match self.header(piece, piece.end - 1) {
                Some(last) if !chain.rules_out(last.height) && !self.is_rivals(piece, last, chain) => {
                    continue;
                }
                last => undone.extend(last.map(|last| (piece, last))),
            }
            suspects.extend([place.saturating_sub(1), place + 1]);
        }
        undone
    }
}

pub(super) fn strands(mut pieces: Vec<Piece>) -> Vec<Vec<Piece>> {
    pieces.sort_unstable();
    let (mut strands, mut by_end) = (Vec::<Vec<Piece>>::new(), BTreeMap::new());
    for piece in pieces {
        let at = by_end.remove(&(piece.kind, piece.start)).unwrap_or_else(|| {
            strands.push(Vec::new());
            strands.len() - 1
        });
        strands[at].push(piece);
        by_end.insert((piece.kind, piece.end), at);
    }
    strands
}

/// The place of the first piece that ends after the block `number`.
fn place_in(strand: &[Piece], number: u64) -> usize {
    strand.partition_point(|piece| piece.end <= number)
}

/// The first of `numbers` that `is_reached`, as all later ones must be, or else their end.
fn first_where(mut numbers: Range<u64>, is_reached: impl Fn(u64) -> bool) -> u64 {
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end - 1);
        if is_reached(middle) { numbers.end = middle } else { numbers.start = middle + 1 }
    }
    numbers.start
}
