//! One reader's way through the spans.
//!
//! A reader must not wait for the store, since it holds the index. So it fails where the cache lacks something, and is run again
//! once that has been [fetched](Reading::fetch). A `Reading` keeps all that it has had, so each run gets further, however
//! small the cache is.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, iter};

use tidewater_types::disk::{self, Files};
use tidewater_types::epoch::EpochTag;

use super::read_ahead::ReadAhead;
use super::rows::{self, Page};
use super::{Cache, LIST_BYTES, Manifest, Mark, RowKey, RowsFile, Span};
use crate::table::invalid;
use crate::{Archive, Catalog, Extent, Fault, Kind, Piece, ReadError, SPANS, Store};

/// Pieces are fetched in stretches of this size, since a block takes several small reads.
const STRETCH_BYTES: u64 = 128 << 10;
/// A reader that has waited for the store this often is crossing many spans. Each further wait doubles how much it asks for.
const WAITS_IN_TURN: u32 = 12;
const MOST_DOUBLINGS: u32 = 6;

type Found<'a, T> = Box<dyn DoubleEndedIterator<Item = io::Result<T>> + 'a>;

/// The cause of every failure here. It says nothing of the reader's own files.
#[derive(Debug, thiserror::Error)]
#[error("some of the store has not been read")]
pub struct Unread;

impl Unread {
    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl From<Unread> for io::Error {
    fn from(cause: Unread) -> Self {
        Self::other(cause)
    }
}

/// Clones share what they have read.
#[derive(Clone)]
pub struct Reading {
    /// Where the spans end.
    pub mark: Mark,
    /// Of the reader's chain.
    tags: Arc<[EpochTag]>,
    cache: Arc<Cache>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    decoded: BTreeMap<Extent, Arc<dyn Any + Send + Sync>>,
    fetched: BTreeMap<Extent, Vec<u8>>,
    /// Each with the end of the span that names it.
    wanted: BTreeMap<Extent, Mark>,
    damaged: Option<Mark>,
    misfit: Option<Span>,
    /// The cache's, when it began.
    renewals: u64,
    waits: u32,
}

impl Reading {
    pub fn new(cache: Arc<Cache>, mark: Mark) -> Self {
        let state = State { renewals: cache.renewals(), ..State::default() };
        Self { mark, tags: Arc::default(), cache, state: Arc::new(state.into()) }
    }

    /// Takes a piece for damaged if a rival of one of these histories has written over it.
    pub fn on_chain(self, tags: &[EpochTag]) -> Self {
        Self { tags: tags.into(), ..self }
    }

    /// Makes later readers fetch anew the manifests that end after the block `number`, but for that of the span `known`.
    pub fn renew(&self, number: u64, known: Mark) {
        let known = known.manifest_name(0);
        self.cache.renew(|Extent { name, .. }| {
            Mark::height_of_manifest(name).is_some_and(|it| it.number() > number) && *name != known
        });
    }

    /// Call it before each run. A reader that has waited across a renewal gives up the manifests that it has had.
    pub fn follow_renewals(&self) {
        let (renewals, mut state) = (self.cache.renewals(), self.state());
        if std::mem::replace(&mut state.renewals, renewals) != renewals {
            state.decoded.retain(|it, _| Mark::height_of_manifest(&it.name).is_none());
            state.fetched.retain(|it, _| Mark::height_of_manifest(&it.name).is_none());
        }
    }

    pub fn wants_more(&self) -> bool {
        !self.state().wanted.is_empty()
    }

    /// The end of a span of which a file was found to be damaged or gone.
    pub fn damaged(&self) -> Option<Mark> {
        self.state().damaged
    }

    /// A branch whose manifest was found to begin elsewhere.
    pub fn misfit(&self) -> Option<Span> {
        self.state().misfit
    }

    /// Gets what the last run lacked, and returns the number of requests. It blocks.
    pub fn fetch(&self, store: &dyn Store) -> io::Result<usize> {
        let (wanted, mut lacking) = (std::mem::take(&mut self.state().wanted), Vec::new());
        self.state().waits += 1;
        for extent in wanted.keys().cloned() {
            // Another reader may have wanted the same.
            match self.cache.get(&extent) {
                Some(bytes) => _ = self.state().fetched.insert(extent, bytes),
                None => lacking.push(extent),
            }
        }
        let (mut result, renewals) = (Ok(lacking.len()), self.cache.renewals());
        for (read, extent) in store.read(&lacking).into_iter().zip(lacking) {
            match read {
                Ok(bytes) => {
                    self.cache.insert_as_of(renewals, extent.clone(), &bytes);
                    self.state().fetched.insert(extent, bytes);
                }
                Err(error) => {
                    self.note_failure(wanted[&extent], &extent.name, &error);
                    result = Err(error);
                }
            }
        }
        result
    }

    /// Runs `read` until it lacks nothing, for a thread that may wait for the store.
    pub fn patiently<T>(&self, store: &dyn Store, mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match read() {
                Err(_) if self.wants_more() => _ = self.fetch(store)?,
                result => return result,
            }
        }
    }

    fn note_failure(&self, span: Mark, file: &str, error: &io::Error) {
        if !Fault::of(error).needs_another_copy() {
            return;
        }
        tracing::debug!(file, %error, "a file of the store's spans is damaged or gone");
        let mut state = self.state();
        state.damaged = Some(span);
        // Another node may have mended the span, with other files.
        self.cache.forget(&Extent { folder: SPANS, name: span.manifest_name(0), bytes: None });
        state.decoded.extract_if(.., |it, _| it.name == file).for_each(|(it, _)| self.cache.forget(&it));
    }

    fn get<T: Any + Send + Sync>(
        &self,
        span: Mark,
        extent: Extent,
        decode: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<Arc<T>> {
        if let Some(known) = self.state().decoded.get(&extent) {
            return Ok(known.clone().downcast().expect("an extent has one type"));
        }
        let fetched = self.state().fetched.remove(&extent);
        let Some(bytes) = fetched.or_else(|| self.cache.get(&extent)) else {
            self.state().wanted.insert(extent, span);
            return Err(Unread.into());
        };
        let decoded = Arc::new(decode(&bytes).map_err(|error| {
            self.cache.forget(&extent);
            self.note_failure(span, &extent.name, &error);
            Unread
        })?);
        self.state().decoded.insert(extent, decoded.clone());
        Ok(decoded)
    }

    pub fn manifest(&self, level: u8, end: Mark) -> io::Result<Arc<Manifest>> {
        let name = end.manifest_name(level);
        self.get(end, Extent { folder: SPANS, name: name.clone(), bytes: None }, |it| {
            Manifest::decode(&name, it)
        })
    }

    fn manifest_of(&self, span: Span) -> io::Result<Arc<Manifest>> {
        let manifest = self.manifest(span.level, span.until)?;
        if let Err(error) = manifest.check_is_of(span) {
            self.note_failure(span.until, &span.until.manifest_name(span.level), &error);
            self.state().misfit = Some(span);
            return Err(Unread.into());
        }
        Ok(manifest)
    }

    /// From the roots down, takes the first branch that `is_reached`, if any is.
    pub fn first_span(&self, is_reached: impl Fn(&Span) -> bool) -> io::Result<Option<Span>> {
        let mut above = self.manifest(0, self.mark)?;
        loop {
            match above.branches.iter().copied().find(&is_reached) {
                Some(summary) if summary.level > 0 => above = self.manifest_of(summary)?,
                span => return Ok(span),
            }
        }
    }

    /// The span of this block's number or this time, which must lie before the mark.
    pub fn span_at(&self, kind: Kind, point: u64) -> io::Result<Arc<Manifest>> {
        let span = self.first_span(|span| point < span.until.end(kind))?.ok_or(Unread)?;
        let manifest = self.manifest_of(span)?;
        if manifest.span.range(kind).contains(&point) { Ok(manifest) } else { Err(Unread.into()) }
    }

    /// Reads the pieces of that span. `None` if they lack what `read` needs, which is then gone for good.
    pub fn read_pieces<T>(
        &self,
        kind: Kind,
        point: u64,
        read: impl FnOnce(&Archive) -> Result<T, ReadError>,
    ) -> io::Result<Option<T>> {
        let (manifest, mut catalog) = (self.span_at(kind, point)?, Catalog::default());
        for stored in manifest.pieces.iter().filter(|it| it.piece.range().contains(&point)) {
            catalog.insert(stored.piece, stored.length);
        }
        let archive = Archive { files: Arc::new(Pieces(self.clone(), manifest.clone())), catalog };
        match self.check_history(&archive, manifest.span.until, kind, point).and_then(|()| read(&archive)) {
            Ok(found) => Ok(Some(found)),
            Err(ReadError::Missing(..)) => Ok(None),
            Err(ReadError::Damaged(piece, error)) => {
                for stored in manifest.pieces.iter().filter(|it| it.piece == piece) {
                    self.note_failure(manifest.span.until, &stored.name(), &error);
                }
                Err(Unread.into())
            }
        }
    }

    /// A span before a fork is shared, so its pieces may go on into any history of a later epoch.
    fn check_history(&self, pieces: &Archive, span: Mark, kind: Kind, point: u64) -> Result<(), ReadError> {
        let tags = &self.tags[..self.tags.partition_point(|it| it.epoch <= span.height.epoch())];
        let Some(piece) = pieces.catalog.covering(kind, point).filter(|_| !tags.is_empty()) else {
            return Ok(());
        };
        match pieces.history_at(kind, point) {
            Ok(history) if history.has_rival_in(tags) => {
                Err(ReadError::Damaged(piece, invalid("it is of another history")))
            }
            Ok(_) | Err(ReadError::Missing(..)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// The spans that have some of the blocks `numbers`, without those that a summary shows to lack the list of `key`.
    /// Each is looked for only once it is reached, and the rest follow a failure.
    pub fn spans_with(&self, mut key: RowKey, numbers: Range<u64>) -> Found<'_, Span> {
        if numbers.is_empty() {
            return Box::new(iter::empty());
        }
        key[LIST_BYTES..].fill(0);
        let is_stored = numbers.end <= self.mark.end(Kind::Records);
        let newest = if is_stored { self.manifest(0, self.mark) } else { Err(Unread.into()) };
        then(newest, |newest| self.below(newest.branches.clone(), key, numbers))
    }

    fn below(&self, mut branches: Vec<Span>, list: RowKey, numbers: Range<u64>) -> Found<'_, Span> {
        let Range { start, end } = numbers;
        let reaches = move |span: &Span| span.numbers().start < end && start < span.numbers().end;
        branches.retain(reaches);
        let with_list = move |summary: Span| {
            let manifest = self.manifest_of(summary)?;
            // A look at the summary could then save no more than it costs.
            let is_one = manifest.branches.iter().filter(|it| reaches(it)).count() == 1;
            let entry = || self.values(summary.until, &manifest.lists, list..=list).next().transpose();
            let bits = if is_one { u8::MAX } else { entry()?.map_or(0, |bits| bits[0]) };
            let branches = (0..).zip(&manifest.branches).filter(|(place, _)| bits >> place & 1 == 1);
            Ok(branches.map(|(_, &branch)| branch).collect())
        };
        Box::new(branches.into_iter().flat_map(move |branch| match branch.level {
            0 => Box::new(iter::once(self.manifest_of(branch).map(|_| branch))),
            _ => then(with_list(branch), |branches| self.below(branches, list, start..end)),
        }))
    }

    /// For `items` that come from many spans, and whose reader stops at a failure.
    pub fn ahead<'a, T: 'a>(
        &self,
        items: impl DoubleEndedIterator<Item = io::Result<T>> + 'a,
    ) -> Found<'a, T> {
        let doublings = self.state().waits.saturating_sub(WAITS_IN_TURN).min(MOST_DOUBLINGS);
        Box::new(ReadAhead { items, failures: (1 << doublings) - 1 })
    }

    /// The values of these keys in a span's index.
    pub fn scan(&self, span: Mark, keys: RangeInclusive<RowKey>) -> Found<'_, Vec<u8>> {
        then(self.manifest(0, span), |manifest| self.values(span, &manifest.index, keys))
    }

    fn values<'a>(
        &'a self,
        span: Mark,
        files: &[RowsFile],
        keys: RangeInclusive<RowKey>,
    ) -> Found<'a, Vec<u8>> {
        let (first, last) = keys.into_inner();
        let reaches = move |page: &Page| page.first <= last && first <= page.last;
        let of_page = move |extent| {
            then(self.get(span, extent, rows::decode_page), |entries| {
                let places =
                    entries.partition_point(|it| it.0 < first)..entries.partition_point(|it| it.0 <= last);
                Box::new(places.map(move |place| Ok(entries[place].1.clone())))
            })
        };
        let files: Vec<_> = files.iter().filter(|file| reaches(&file.directory)).cloned().collect();
        Box::new(files.into_iter().flat_map(move |file| {
            then(self.get(span, file.extent(&file.directory), rows::decode_directory), |pages| {
                let pages = pages[pages.partition_point(|page| page.last < first)..].iter();
                let extents: Vec<_> =
                    pages.take_while(|page| reaches(page)).map(|it| file.extent(it)).collect();
                Box::new(extents.into_iter().flat_map(of_page))
            })
        }))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no reader has panicked")
    }
}

fn then<'a, T, U: 'a>(read: io::Result<T>, rest: impl FnOnce(T) -> Found<'a, U>) -> Found<'a, U> {
    read.map_or_else(|error| Box::new(iter::once(Err(error))) as _, rest)
}

/// A span's pieces, by the names that they have on a node.
struct Pieces(Reading, Arc<Manifest>);

impl Files for Pieces {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let names: BTreeSet<_> = self.1.pieces.iter().map(|it| (it.piece.name(), it.length)).collect();
        Ok(names.into_iter().collect())
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (Self(reading, manifest), piece) = (self, Piece::parse(name));
        let stored =
            manifest.pieces.iter().find(|it| Some(it.piece) == piece).ok_or(io::ErrorKind::NotFound)?;
        let (start, end) = (offset - offset % STRETCH_BYTES, offset.saturating_add(length as u64));
        let stretch = |start: u64| {
            let bytes = Some((start, stored.length.min(start + STRETCH_BYTES)));
            let extent = Extent { folder: stored.epoch, name: stored.name(), bytes };
            reading.get(manifest.span.until, extent, |bytes| Ok(bytes.to_vec()))
        };
        // All are asked for before any failure counts, so that they are fetched together.
        let stretches: Vec<_> =
            (start..end.min(stored.length)).step_by(STRETCH_BYTES as usize).map(stretch).collect();
        let (mut read, mut skipped) = (Vec::new(), offset - start);
        for stretch in stretches {
            read.extend(disk::slice(&stretch?, std::mem::take(&mut skipped), length - read.len()));
        }
        Ok(read)
    }
}
