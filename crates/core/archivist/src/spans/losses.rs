//! A store may lose its newest spans, as a copy that lags does, and what was lost may turn up later.

use std::io;

use tidewater_archive::spans::{Mark, Reading};
use tidewater_archive::{Kind, Piece, SPANS};
use tidewater_past::holes_in_spans;

use super::sources::Sources;
use super::turn::{Turn, if_sound};

/// Each takes two listings, and release 0.1.0 left thousands.
const HOLES_PER_LOOK: usize = 8;

impl Turn {
    /// The end of the newest span before the mark that the store still has, and that is of this node's chain.
    pub fn newest_span_left(&self) -> io::Result<Option<Mark>> {
        for (name, _) in self.store.list(SPANS, Mark::SPAN_PREFIX, None)?.into_iter().rev() {
            let is_earlier = Mark::height_of_span(&name)
                .is_some_and(|it| it < self.mark.height && self.forks.leads_through(it));
            let Some(manifest) =
                is_earlier.then(|| if_sound(self.manifest_named(&name))).transpose()?.flatten()
            else {
                continue;
            };
            let until = manifest.span.until;
            // Where no tag says whose a piece is, its folder does.
            let has_tag = self.forks.history_of(until.height.epoch()).tag != 0;
            let last = manifest.pieces.iter().find(|it| {
                it.piece.kind != Kind::Fates
                    && it.piece.range().contains(&until.number())
                    && (has_tag
                        || self
                            .folder
                            .is_some_and(|(epoch, attempt)| it.epoch < epoch || it.attempt == attempt))
            });
            if last.map(|&last| if_sound(self.piece(last, until.number()))).transpose()?.flatten().is_some() {
                return Ok(Some(until));
            }
        }
        Ok(None)
    }

    /// The number of a block that the spans up to `mark` took for gone, and that the store now has. It looks into a few holes.
    pub fn turned_up(&self, mark: Mark) -> io::Result<Option<u64>> {
        let reading = Reading::new(self.cache.clone(), mark);
        let holes = reading.patiently(&*self.store, || holes_in_spans(&reading))?;
        let looks = holes.chunks(HOLES_PER_LOOK);
        let turn = (mark.number() / self.span_blocks) as usize % looks.len().max(1);
        let Some(mut sources) = Sources::new(self, Vec::new(), Default::default()) else { return Ok(None) };
        for hole in looks.skip(turn).take(1).flatten() {
            [Kind::Input, Kind::Records]
                .into_iter()
                .try_for_each(|kind| sources.list(Piece::new(kind, hole.clone())))?;
            let whole = &sources.listed(Kind::Input) & &sources.listed(Kind::Records);
            if let Some(run) = whole.overlapping(hole).next() {
                return Ok(Some(run.start.max(hole.start)));
            }
        }
        Ok(None)
    }

    /// Makes the span of this block again, and returns the number of the first block after it. Each span's index goes on from the
    /// last one's, so all that follow a hole must be.
    pub fn make_again(&self, number: u64) -> io::Result<Option<u64>> {
        let reading = Reading::new(self.cache.clone(), self.mark);
        let span =
            reading.patiently(&*self.store, || reading.first_span(|it| number <= it.until.number()))?;
        let Some(span) = span else { return Ok(None) };
        let manifest = self.blaming(span.until, self.manifest(0, span.until))?;
        let Some(sources) = Sources::of(self, &manifest, span) else { return Ok(None) };
        self.publish(&self.make(sources, span.after, span.until)?)?;
        Ok(Some(span.until.number() + 1))
    }
}
