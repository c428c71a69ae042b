//! Makes a span again, once some of it has been found damaged or gone.

use std::io::{self, ErrorKind};

use tidewater_archive::Piece;
use tidewater_archive::spans::{Mark, Reading, StoredPiece};

use super::sources::Sources;
use super::turn::{Outcome, Turn, if_sound};

/// A node scrubs one old span for so many new ones, which it reads back in any case.
const SPANS_PER_SCRUB: u64 = 4;
/// The golden ratio's fraction, whose multiples cover any length evenly with nothing to remember.
const SCRUB_STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

impl Turn {
    /// The old span to check, now that this one is `adopted`.
    pub fn span_to_scrub(&self, adopted: Mark) -> Option<Mark> {
        let turn = adopted.number() / self.span_blocks + self.rank;
        if !turn.is_multiple_of(SPANS_PER_SCRUB) || self.checked == Mark::default() {
            return None;
        }
        let fraction = (turn / SPANS_PER_SCRUB + (self.rank << 32)).wrapping_mul(SCRUB_STRIDE);
        let number = ((u128::from(fraction) * u128::from(self.checked.number())) >> u64::BITS) as u64;
        let reading = Reading::new(self.cache.clone(), self.mark);
        let span = reading.patiently(&*self.store, || reading.first_span(|it| number < it.until.number()));
        span.map_or_else(|_| reading.damaged(), |span| Some(span?.until))
    }

    /// A span is made from those before it, which may need mending first.
    pub fn mend_all(&self, outcome: &mut Outcome) -> io::Result<()> {
        let mut spans = Vec::from_iter(self.suspect.take());
        while let Some(span) = spans.pop() {
            outcome.looked_at = Some(span);
            self.lacked.take();
            match (self.mend(span, &mut outcome.wanted), self.suspect.take()) {
                (Err(_), Some(earlier)) if earlier.height < span.height => spans.extend([span, earlier]),
                (Ok(false), _) => {
                    if outcome.again_from.is_none() && self.is_misnamed(span) {
                        outcome.again_from = Some(span.number() + 1);
                    }
                    break;
                }
                (Ok(true), _) => outcome.mended += 1,
                (Err(error), _) => {
                    if let Some(lacked) = self.lacked.take() {
                        // Going back may leave a hole.
                        let is_mark_lost = if_sound(self.manifest(0, self.mark))?.is_none();
                        outcome.back_to =
                            is_mark_lost.then(|| self.newest_span_left()).transpose()?.flatten();
                        outcome.wanted.extend((!is_mark_lost && outcome.wanted.is_empty()).then_some(lacked));
                    }
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Whether later spans take a summary that ends with this sound span for one that begins elsewhere. They were made before
    /// another store's files were copied in, and must be made again on top of those.
    fn is_misnamed(&self, until: Mark) -> bool {
        let look = || {
            let reading = Reading::new(self.cache.clone(), self.mark);
            _ = reading.patiently(&*self.store, || reading.first_span(|it| it.until.height >= until.height));
            reading.misfit().is_some_and(|it| it.until == until).then_some(reading)
        };
        // Another node may have done so since they were cached.
        look()
            .inspect(|reading| reading.renew(until.number() - 1, Mark::default()))
            .and_then(|_| look())
            .is_some()
    }

    /// Makes a span again if any of it is damaged or gone, and says whether it did. It adds to `wanted` the pieces of which
    /// neither this node nor the store has a sound copy.
    fn mend(&self, until: Mark, wanted: &mut Vec<Piece>) -> io::Result<bool> {
        let manifest = if_sound(self.manifest(0, until))?;
        let reading = Reading::new(self.cache.clone(), self.mark);
        let named = match reading
            .patiently(&*self.store, || reading.first_span(|it| it.until.height >= until.height))
        {
            Ok(Some(span)) if span.until.height != until.height => return Ok(false),
            Err(error) if reading.damaged().is_none() => return Err(error),
            found => found.ok().flatten(),
        };
        let span = named.or(manifest.as_ref().map(|it| it.span));
        let sources = match manifest.as_ref().zip(span) {
            Some((manifest, span)) => Sources::of(self, manifest, span),
            None => Sources::new(self, Vec::new(), Default::default()),
        };
        let Some(mut sources) = sources else { return Ok(false) };
        if let Some(manifest) = &manifest {
            let mut is_sound = span.is_some_and(|it| it.numbers() == manifest.span.numbers())
                && if_sound(self.read_back(manifest, &Default::default(), true))?.is_some();
            for &stored @ StoredPiece { piece, .. } in &manifest.pieces {
                if if_sound(self.piece(stored, until.number()))?.is_none() {
                    is_sound = false;
                    sources.list(piece)?;
                    let first = piece.start.max(manifest.span.range(piece.kind).start);
                    wanted.extend(
                        if_sound(sources.take(piece.kind, first, until.number()))?.is_none().then_some(piece),
                    );
                }
            }
            if is_sound {
                return Ok(false);
            } else if let Some(piece) = wanted.first() {
                return Err(io::Error::other(format!(
                    "the store's {piece} is damaged or gone, so peers are asked for it"
                )));
            }
        }
        let after = span.map_or_else(|| self.start_of(until, &mut sources), |it| Ok(it.after))?;
        self.publish(&self.make(sources, after, until)?)?;
        tracing::warn!(last = %until.height, "made a span of the store again, since some of it was damaged or gone");
        Ok(true)
    }

    /// Of a span whose manifest is lost, with all those that name it. It goes by today's length.
    fn start_of(&self, until: Mark, sources: &mut Sources) -> io::Result<Mark> {
        if until.number() <= self.span_blocks {
            return Ok(Mark::default());
        }
        let last = sources.header(until.number() - self.span_blocks)?.ok_or(ErrorKind::NotFound)?;
        Ok(Mark::new(&last, self.fates_end(last).min(until.fates_end)))
    }
}
