//! Where two archives of one venue part ways.

use tidewater_types::Height;
use tidewater_types::block::BlockHeader;
use tidewater_types::epoch::EpochTag;

use crate::{Archive, Fault, Kind, Ranges, ReadError, input};

impl Archive {
    /// The numbers of the blocks whose input or records are here.
    pub fn numbers(&self) -> Ranges {
        self.catalog.held(Kind::Input) | self.catalog.held(Kind::Records)
    }

    /// The header of the block with this number, from its records or else from its input. `None` if neither is
    /// here and sound.
    pub fn any_header(&self, number: u64) -> Result<Option<BlockHeader>, ReadError> {
        let at = Height(number);
        match unless_lacking(self.header(at))? {
            None => {
                Ok(unless_lacking(self.read(Kind::Input, number, input::outline))?.map(|(it, _)| it.header))
            }
            header => Ok(header),
        }
    }

    /// Whose that block is, of the histories that have had its epoch.
    pub fn tag_of(&self, height: Height) -> Result<EpochTag, ReadError> {
        let mut found = EpochTag { epoch: height.epoch(), tag: 0 };
        for kind in [Kind::Input, Kind::Records] {
            let tags = unless_lacking(self.tags_at(kind, height.number()))?.unwrap_or_default();
            found = tags.into_iter().find(|it| it.epoch == found.epoch).unwrap_or(found);
        }
        Ok(found)
    }

    /// The history of the block with this number, or of the last that settled the piece of fates with this time. Fates from
    /// before any tag count as of epoch 0.
    pub fn history_at(&self, kind: Kind, point: u64) -> Result<EpochTag, ReadError> {
        match kind {
            Kind::Fates => Ok(self.tags_at(kind, point)?.pop().unwrap_or_default()),
            _ => self.tag_of(self.any_header(point)?.ok_or(ReadError::Missing(kind, point))?.height),
        }
    }

    /// The tags of the piece that holds `point`.
    pub fn tags_at(&self, kind: Kind, point: u64) -> Result<Vec<EpochTag>, ReadError> {
        self.read(kind, point, |table, _| Ok(table.tags.iter().copied().collect()))
    }

    /// The height that this chain has in place of `given`, if it holds that number in another epoch. A reader may go on
    /// from the height after the last that it read, so the first of a span may also be one that ended an epoch.
    pub fn in_place_of(&self, given: Height, is_first: bool) -> Result<Option<Height>, ReadError> {
        let height = |number| Ok(self.any_header(number)?.map(|header| header.height));
        let found = height(given.number())?.filter(|&found| found != given);
        let goes_on = found.is_some()
            && is_first
            && (given == Height(1) || height(given.number() - 1)? == Some(Height(given.0 - 1)));
        Ok(found.filter(|_| !goes_on))
    }

    pub fn newest_header(&self) -> Result<Option<BlockHeader>, ReadError> {
        self.numbers().last().map_or(Ok(None), |last| self.any_header(last.end - 1))
    }

    /// The number of the newest block here that is of the epoch of `end`, and not after it, or 0. Any chain that
    /// holds `end` and has these `tags` holds that block too.
    pub fn last_leading_to(&self, end: Height, tags: &[EpochTag]) -> Result<u64, ReadError> {
        let epoch = |number| Ok(self.any_header(number)?.map(|header| header.height.epoch()));
        for run in self.numbers().overlapping(0..end.number() + 1).rev() {
            let (mut last, mut later) = (run.start - 1, run.end.min(end.number() + 1));
            while later - last > 1 {
                let middle = last.midpoint(later);
                if epoch(middle)?.is_some_and(|it| it <= end.epoch()) {
                    last = middle
                } else {
                    later = middle
                }
            }
            if last >= run.start
                && epoch(last)? == Some(end.epoch())
                && !self.tag_of(Height(last).in_epoch(end.epoch()))?.has_rival_in(tags)
            {
                return Ok(last);
            }
        }
        Ok(0)
    }

    /// The number of the newest block of `other` that is shown to be on this archive's chain, or 0. All of its
    /// earlier blocks then are too.
    pub fn last_shared_with(&self, other: &Self) -> Result<u64, ReadError> {
        let (ours, theirs) = (self.numbers(), other.numbers());
        let is_shared = |number: u64| -> Result<bool, ReadError> {
            let Some(next) = ours.overlapping(number..u64::MAX).next().map(|run| run.start.max(number))
            else {
                return Ok(false);
            };
            let (Some(ours), Some(theirs)) = (self.any_header(next)?, other.any_header(number)?) else {
                return Ok(false);
            };
            Ok(match next - number {
                0 => ours == theirs,
                1 => ours.parent == theirs.digest(),
                // Each history of an epoch has one chain.
                _ => {
                    ours.height.epoch() == theirs.height.epoch()
                        && !self.tag_of(ours.height)?.is_rival_of(other.tag_of(theirs.height)?)
                }
            })
        };
        let mut last = 0;
        for run in (&ours & &theirs).iter() {
            let (mut shared, mut parted) = (run.start - 1, run.end);
            while parted - shared > 1 {
                let middle = shared.midpoint(parted);
                if is_shared(middle)? { shared = middle } else { parted = middle }
            }
            last = if shared >= run.start { shared } else { last };
        }
        let theirs_alone = theirs.iter().flat_map(|run| ours.gaps(run));
        for number in theirs_alone.map(|run| run.end - 1) {
            if number > last && is_shared(number)? {
                last = number;
            }
        }
        Ok(last)
    }
}

fn unless_lacking<T>(read: Result<T, ReadError>) -> Result<Option<T>, ReadError> {
    match read {
        Err(ReadError::Missing(..)) => Ok(None),
        Err(ReadError::Damaged(_, error)) if Fault::of(&error).needs_another_copy() => Ok(None),
        read => read.map(Some),
    }
}
