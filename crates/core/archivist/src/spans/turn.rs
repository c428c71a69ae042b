//! One turn of work on the spans, on a thread of its own: find or make the next, and read one back.

use std::cell::Cell;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use tidewater_archive::spans::{Cache, Manifest, Mark, Reading, Span, StoredPiece};
use tidewater_archive::{Archive, Fault, Kind, Piece, Ranges, SPANS, Store, attempt_prefix, check};
use tidewater_types::block::BlockHeader;
use tidewater_types::key::{KEY_LIFETIME_MS, shift};
use tidewater_types::{Epoch, Height};

use super::sources::Sources;
use crate::epochs::Forks;
use crate::repair::{Attempt, Intruded, check_snapshot, is_off_chain, put_snapshot};
use crate::snapshot::{KEEP_EVERY_BLOCKS, Name};

/// Under all rules since the first, a block retires the keys that are this much older.
pub const SETTLED_MS: u64 = KEY_LIFETIME_MS + 3_000;

/// At most, so that short spans also mean a short replay in a restore.
const SPANS_PER_SNAPSHOT: u64 = 8;

pub struct Turn {
    pub store: Arc<dyn Store>,
    pub cache: Arc<Cache>,
    /// This history's epoch and attempt in the store, once those are known.
    pub folder: Option<(Epoch, u32)>,
    pub local: Archive,
    pub forks: Forks,
    pub snapshots: Vec<Name>,
    /// What this node lacks, and no peer will give it.
    pub gone: [Ranges; 3],
    /// The first block of the fullest archive follower, which will upload all from there on.
    pub archive_from: Option<u64>,
    pub span_blocks: u64,
    pub rank: u64,
    pub mark: Mark,
    pub newest: Height,
    pub may_make: bool,
    /// What this node holds before the mark, and has yet to read back.
    pub unread: [Ranges; 3],
    /// The index has been read back up to here.
    pub checked: Mark,
    /// The end of a span in which damage was met.
    pub suspect: Cell<Option<Mark>>,
    pub failed_deletes: Cell<u64>,
    /// What was last needed, and found nowhere.
    pub lacked: Cell<Option<Piece>>,
    /// See [`Outcome::again_from`].
    pub again_from: Option<u64>,
    /// The number of the newest mark whose span the store has lost.
    pub lost_until: u64,
    /// What this node has no room to fetch. Its peers will have given that to the store.
    pub unfetched: [Ranges; 3],
}

#[derive(Default)]
pub struct Outcome {
    /// With whether this node made it.
    pub next: Option<(Mark, bool)>,
    pub checked: Option<Checked>,
    /// The store has lost the spans after this one.
    pub back_to: Option<Mark>,
    /// Blocks have turned up, so the spans from this number on are to be made again.
    pub again_from: Option<u64>,
    pub mended: u64,
    /// The last span that was suspected, and what is needed from peers to mend it.
    pub looked_at: Option<Mark>,
    pub wanted: Vec<Piece>,
    pub failed_deletes: u64,
    pub failure: Option<io::Error>,
    pub is_store_down: bool,
    /// This node's folder, if another history's file was met there.
    pub intruded: Option<(Epoch, u32)>,
}

pub struct Checked {
    pub until: Mark,
    pub examined: [Ranges; 3],
    pub confirmed: [Ranges; 3],
}

/// What a span's pieces hold of it.
fn held(manifest: &Manifest, kind: Kind) -> Ranges {
    let pieces = manifest.pieces.iter().filter(|it| it.piece.kind == kind);
    &pieces.map(|it| it.piece.range()).collect() & &whole(manifest, kind)
}

fn lacking(manifest: &Manifest, kind: Kind) -> Ranges {
    held(manifest, kind).gaps(&manifest.span.range(kind)).collect()
}

fn whole(manifest: &Manifest, kind: Kind) -> Ranges {
    Some(manifest.span.range(kind)).filter(|range| !range.is_empty()).into_iter().collect()
}

/// `None` if the file is damaged or gone.
pub fn if_sound<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if Fault::of(&error).needs_another_copy() => Ok(None),
        read => read.map(Some),
    }
}

impl Turn {
    /// No part holds up another.
    pub fn run(self) -> Outcome {
        let mut outcome = Outcome::default();
        let next =
            self.find_next().inspect_err(|_| outcome.is_store_down = true).and_then(|found| match found {
                None if self.may_make => self.make_next(),
                found => Ok(found.zip(Some(false))),
            });
        let again_from = match (self.again_from, &next) {
            (Some(number), _) => self.make_again(number),
            (None, &Ok(Some((made, true)))) => self.turned_up(made),
            (None, _) => Ok(None),
        };
        let again = again_from.map(|it| outcome.again_from = it);
        let checked = self.read_next_back();
        if let Ok(Some((adopted, _))) = next {
            self.suspect.update(|it| it.or_else(|| self.span_to_scrub(adopted)));
        }
        let mended = self.mend_all(&mut outcome);
        let results =
            [again, next.map(|it| outcome.next = it), checked.map(|it| outcome.checked = it), mended];
        outcome.intruded =
            self.folder.filter(|_| results.iter().any(|it| it.as_ref().is_err_and(Intruded::is)));
        outcome.failed_deletes = self.failed_deletes.get();
        Outcome { failure: results.into_iter().filter_map(Result::err).next_back(), ..outcome }
    }

    pub fn get(&self, name: &str) -> io::Result<Vec<u8>> {
        self.store.get(SPANS, name)
    }

    /// Stores a file, and reads it back.
    pub fn put(&self, folder: Epoch, name: &str, file: &[u8]) -> io::Result<()> {
        self.store.put(folder, name, &mut &*file)?;
        let is_same = self.store.get(folder, name)? == file;
        if is_same {
            Ok(())
        } else {
            Err(io::Error::other(format!("{name} did not come back as it was sent")))
        }
    }

    pub fn manifest(&self, level: u8, end: Mark) -> io::Result<Manifest> {
        self.manifest_named(&end.manifest_name(level))
    }

    pub fn manifest_of(&self, branch: Span) -> io::Result<Manifest> {
        let manifest = self.manifest(branch.level, branch.until)?;
        manifest.check_is_of(branch).map(|()| manifest)
    }

    pub fn manifest_named(&self, name: &str) -> io::Result<Manifest> {
        Manifest::decode(name, &self.get(name)?)
    }

    /// Has that span mended if `read` failed for damage.
    pub fn blaming<T>(&self, span: Mark, read: io::Result<T>) -> io::Result<T> {
        read.inspect_err(|error| {
            if Fault::of(error).needs_another_copy() {
                self.suspect.set(Some(span));
            }
        })
    }

    /// The file, unless it is damaged or has a block up to `last` that is not of this node's chain.
    pub fn piece(&self, stored: StoredPiece, last: u64) -> io::Result<Vec<u8>> {
        let file = self.store.get(stored.epoch, &stored.name())?;
        self.check(stored, &file, last).map(|()| file)
    }

    pub fn check(
        &self,
        StoredPiece { piece, length, .. }: StoredPiece,
        file: &[u8],
        last: u64,
    ) -> io::Result<()> {
        check(piece, file).map_err(|error| io::Error::new(error.kind(), format!("{piece}: {error}")))?;
        if file.len() as u64 != length
            || self.forks.disowns(piece, file, last)
            || is_off_chain(&self.local, piece, file, last + 1)
        {
            return Err(io::Error::new(ErrorKind::InvalidData, format!("another file has the name {piece}")));
        }
        Ok(())
    }

    fn ends(&self) -> impl Iterator<Item = u64> {
        let first = (self.mark.number() + 1).next_multiple_of(self.span_blocks);
        (first..=self.newest.number()).step_by(self.span_blocks as usize)
    }

    fn span_ending_with(&self, last: &BlockHeader) -> io::Result<Option<Mark>> {
        Ok(if_sound(self.manifest(0, Mark::new(last, 0)))?.map(|manifest| manifest.span.until))
    }

    /// Looks for the first span after the mark whose last block is here.
    fn find_next(&self) -> io::Result<Option<Mark>> {
        let numbers = self.local.numbers();
        let last =
            self.ends().find(|end| numbers.contains(end)).and_then(|end| self.local.any_header(end).ok()?);
        last.map_or(Ok(None), |last| self.span_ending_with(&last))
    }

    /// The span that follows the mark, if there is one. This node would end it with `last`, but a node that lacked other blocks
    /// may have ended it elsewhere. There must not be both.
    fn made_by_another(&self, last: &BlockHeader) -> io::Result<Option<Mark>> {
        if let Some(found) = self.span_ending_with(last)? {
            return Ok(Some(found));
        }
        for (name, _) in self.store.list(SPANS, Mark::SPAN_PREFIX, Some(&self.mark.manifest_name(0)))? {
            let Some(number) =
                Mark::height_of_span(&name).map(Height::number).filter(|&it| it > self.mark.number())
            else {
                continue;
            };
            match self.local.any_header(number).map_err(io::Error::other)? {
                Some(own) if own != *last && Mark::new(&own, 0).manifest_name(0) == name => {
                    return self.manifest(0, Mark::new(&own, 0)).map(|manifest| Some(manifest.span.until));
                }
                None if number < last.height.number() && number.is_multiple_of(self.span_blocks) => {
                    return Err(io::Error::other(format!(
                        "{name} ends with a block that this node cannot find"
                    )));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// A span whose last block is gone runs on to the next end.
    fn make_next(&self) -> io::Result<Option<(Mark, bool)>> {
        let is_ready = |kind: Kind, end: u64| {
            let known =
                &(self.local.catalog.held(kind) | &self.gone[kind as usize]) | &self.unfetched[kind as usize];
            known.gaps(&(self.mark.end(kind)..end)).next().is_none()
        };
        let gone = Kind::ALL.map(|kind| match (self.archive_from, &self.gone[kind as usize]) {
            (Some(0 | 1), _) => Ranges::new(),
            (Some(first), gone) if kind != Kind::Fates => gone & &std::iter::once(0..first).collect(),
            (_, gone) => gone.clone(),
        });
        let Some(mut sources) = Sources::new(self, Vec::new(), gone) else { return Ok(None) };
        for end in
            self.ends().take_while(|end| is_ready(Kind::Input, end + 1) && is_ready(Kind::Records, end + 1))
        {
            // A peer that is still at a lost span would take this one for it, and not know what it lacks.
            if end <= self.lost_until
                && self.gone[Kind::Input as usize].overlaps(&(self.mark.number() + 1..end + 1))
            {
                continue;
            }
            let Some(last) = sources.header(end)? else { continue };
            let until = Mark::new(&last, self.fates_end(last).max(self.mark.fates_end));
            if let Some(found) = self.made_by_another(&last)? {
                return Ok(Some((found, false)));
            } else if !is_ready(Kind::Fates, until.fates_end) {
                break;
            }
            let manifest = self.make(sources, self.mark, until)?;
            // Of two that made it at once, only one goes on to the next.
            return match self.made_by_another(&last)? {
                Some(found) => Ok(Some((found, false))),
                None => self.publish(&manifest).map(|()| Some((until, true))),
            };
        }
        Ok(None)
    }

    pub fn fates_end(&self, last: BlockHeader) -> u64 {
        let newest = self.local.catalog.held(Kind::Fates).last().map_or(0, |times| times.end);
        // Each later epoch may have set the clock back once more.
        let later_epochs = self.newest.epoch().0 - last.height.epoch().0;
        (newest - newest % shift(1)).saturating_sub(shift(later_epochs.into()))
            + last.time.saturating_sub(SETTLED_MS)
    }

    /// Reads back this node's part of the oldest span of which it has some unread.
    fn read_next_back(&self) -> io::Result<Option<Checked>> {
        let oldest =
            Kind::ALL.into_iter().find_map(|kind| Some((kind, self.unread[kind as usize].first()?.start)));
        let (Some((kind, point)), Some(folder)) = (oldest, self.folder) else { return Ok(None) };
        let reading = Reading::new(self.cache.clone(), self.mark);
        let span = reading.patiently(&*self.store, || reading.span_at(kind, point));
        let until = span.inspect_err(|_| self.suspect.update(|it| reading.damaged().or(it)))?.span.until;
        let mut manifest = self.blaming(until, self.manifest(0, until))?;
        let examined = Kind::ALL.map(|kind| &self.unread[kind as usize] & &whole(&manifest, kind));
        self.blaming(until, self.read_back(&manifest, &examined, until > self.checked))?;
        self.secure_snapshots(&manifest, folder)?;
        self.add_own_pieces(&mut manifest)?;
        let confirmed = Kind::ALL.map(|kind| &examined[kind as usize] & &held(&manifest, kind));
        Ok(Some(Checked { until, examined, confirmed }))
    }

    pub fn read_back(&self, manifest: &Manifest, ranges: &[Ranges; 3], with_index: bool) -> io::Result<()> {
        let until = manifest.span.until;
        for &stored in &manifest.pieces {
            if ranges[stored.piece.kind as usize].overlaps(&stored.piece.range()) {
                self.piece(stored, until.number())?;
            }
        }
        let mut next = manifest.branches.last().copied().filter(|_| with_index);
        while let Some(branch) = next {
            let Manifest { index, lists, branches, .. } = self.manifest_of(branch)?;
            next = branches.last().copied().filter(|it| it.level < branch.level);
            index.iter().chain(&lists).try_for_each(|rows| rows.check(&self.get(&rows.name())?))?;
        }
        Ok(())
    }

    /// This node may have some of what the span's maker took for gone, as when it has discarded less.
    fn add_own_pieces(&self, manifest: &mut Manifest) -> io::Result<()> {
        let Some(mut sources) = Sources::new(self, Vec::new(), Default::default()) else { return Ok(()) };
        let (before, last) = (manifest.clone(), manifest.span.until.number());
        for kind in Kind::ALL {
            while let Some(own) = (self.local.catalog.held(kind) & &lacking(manifest, kind)).first() {
                manifest.pieces.extend(sources.take(kind, own.start, last)?.map(|(stored, _)| stored));
            }
        }
        if *manifest == before { Ok(()) } else { self.replace(&before, manifest) }
    }

    /// This node's snapshots go with the span's input. So the store must have one from which a replay soon reaches each.
    fn secure_snapshots(&self, manifest: &Manifest, (epoch, attempt): (Epoch, u32)) -> io::Result<()> {
        let store = Attempt { store: self.store.clone(), prefix: attempt_prefix(attempt) };
        let is_sound = |name: Name| {
            Ok(if_sound(store.open(epoch, &name.file()).and_then(check_snapshot))?
                .is_some_and(|it| it.is_ok()))
        };
        let has_gap = !lacking(manifest, Kind::Input).is_empty();
        for &own in
            self.snapshots.iter().filter(|it| manifest.span.numbers().contains(&(it.height.number() + 1)))
        {
            let number = own.height.number();
            let near = number.saturating_sub(if has_gap {
                0
            } else {
                KEEP_EVERY_BLOCKS.min(SPANS_PER_SNAPSHOT * self.span_blocks)
            })..=number;
            let listing = store.list(epoch, "snapshot", None)?;
            let stored = listing
                .iter()
                .filter_map(|(file, _)| Name::parse(file))
                .rfind(|it| near.contains(&it.height.number()));
            if !stored.map_or(io::Result::Ok(false), is_sound)?
                && put_snapshot(&store, epoch, &*self.local.files, own)?
                && !is_sound(own)?
            {
                return Err(io::Error::other(format!("{} did not come back as it was sent", own.file())));
            }
        }
        Ok(())
    }
}
