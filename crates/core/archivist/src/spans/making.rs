//! Makes a span from the store's own pieces, and the summaries that it completes.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use tidewater_archive::spans::{
    Manifest, Mark, Reading, RowsFile, RowsWriter, Span, StoredPiece, entries_of, merge,
};
use tidewater_archive::{Archive, Catalog, Extent, Kind, Piece, ReadError, SPANS};
use tidewater_past::index_span;
use tidewater_types::Height;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::disk::{self, Files};

use super::sources::Sources;
use super::spill::Spill;
use super::turn::Turn;

/// A summary has a byte for each list.
const BRANCHES: usize = u8::BITS as usize;

impl Turn {
    /// Stores all of the span but its manifest.
    pub fn make(&self, mut sources: Sources, after: Mark, until: Mark) -> io::Result<Manifest> {
        let before = (after != Mark::default()).then(|| self.blaming(after, self.manifest(0, after)));
        let before = before.transpose()?.unwrap_or_default();
        let mut span = Span { level: 0, after: before.span.until, until, time: 0 };
        Kind::ALL.into_iter().try_for_each(|kind| sources.list(Piece::new(kind, span.range(kind))))?;
        sources.fates_end = until.fates_end;
        let mut walk = Walk { sources, span, open: Open::default(), pieces: Vec::new(), last: None };
        walk.take_fates()?;

        let put = |name: &str, file: &[u8]| self.put(SPANS, name, file);
        let mut writers = [RowsWriter::new(&put)?, RowsWriter::new(&put)?];
        let (reading, blocks) =
            (Reading::new(self.cache.clone(), span.after), span.numbers().map(|it| walk.block(it)));
        let scratch = Spill::new(&*self.cache.scratch, self.store.clone(), self.rank, until);
        index_span((&reading, &*self.store), blocks, &scratch, &mut writers)
            .inspect_err(|_| self.suspect.update(|it| reading.damaged().or(it)))?;
        span.time = walk.last.filter(|last| until.is_at(last)).ok_or_else(|| forks(until.number()))?.time;
        let [index, lists] = writers.map(RowsWriter::finish);
        let mut manifest =
            Manifest { span, branches: before.branches, pieces: walk.pieces, index: index?, lists: lists? };

        let (roots, mut lists) = (&mut manifest.branches, manifest.lists.clone());
        roots.push(span);
        while let Some(&branches) =
            roots.last_chunk::<BRANCHES>().filter(|it| it[0].level == it[BRANCHES - 1].level)
        {
            let summary = self.sum_up(branches, lists)?;
            self.publish(&summary)?;
            roots.splice(roots.len() - BRANCHES.., [summary.span]);
            lists = summary.lists;
        }
        Ok(manifest)
    }

    pub fn publish(&self, manifest: &Manifest) -> io::Result<()> {
        let (name, file) = (manifest.span.until.manifest_name(manifest.span.level), manifest.encode());
        self.put(SPANS, &name, &file)?;
        self.cache.insert(Extent { folder: SPANS, name, bytes: None }, &file);
        Ok(())
    }

    /// Fails if another node has changed the manifest since it was read as `before`.
    pub fn replace(&self, before: &Manifest, manifest: &Manifest) -> io::Result<()> {
        let (name, file) = (manifest.span.until.manifest_name(0), manifest.encode());
        if !self.store.replace(SPANS, &name, &before.encode(), &file)? || self.get(&name)? != file {
            return Err(io::Error::other(format!("another node has just changed {name}")));
        }
        self.cache.insert(Extent { folder: SPANS, name, bytes: None }, &file);
        Ok(())
    }

    /// The last branch may have no manifest yet, so it comes with its lists.
    fn sum_up(&self, branches: [Span; BRANCHES], last_lists: Vec<RowsFile>) -> io::Result<Manifest> {
        let [older @ .., last] = branches;
        let of_older = older.iter().map(|it| Ok(self.blaming(it.until, self.manifest_of(*it))?.lists));
        let files: Vec<_> = of_older.chain([Ok(last_lists)]).collect::<io::Result<_>>()?;
        let runs = files.iter().zip(branches).map(|(files, branch)| {
            entries_of(files, |name| self.get(name)).map(move |entry| self.blaming(branch.until, entry))
        });
        let put = |name: &str, file: &[u8]| self.put(SPANS, name, file);
        let (mut entries, mut writer, mut bits) = (merge(runs).peekable(), RowsWriter::new(&put)?, 0);
        while let Some((place, (list, _))) = entries.next().transpose()? {
            bits |= 1 << place;
            if !matches!(entries.peek(), Some(Ok((_, (next, _)))) if *next == list) {
                writer.push(list, &[std::mem::take(&mut bits)])?;
            }
        }
        let span = Span { level: last.level + 1, after: older[0].after, ..last };
        Ok(Manifest { span, branches: branches.into(), lists: writer.finish()?, ..Manifest::default() })
    }
}

fn forks(number: u64) -> io::Error {
    io::Error::other(format!("the store's block {number} is not on this chain"))
}

/// Goes through a span's pieces in order.
struct Walk<'a> {
    sources: Sources<'a>,
    span: Span,
    open: Open,
    pieces: Vec<StoredPiece>,
    /// `None` after a block that is gone.
    last: Option<BlockHeader>,
}

impl Walk<'_> {
    fn take_fates(&mut self) -> io::Result<()> {
        let mut times = self.span.range(Kind::Fates);
        while !times.is_empty() {
            let stored = self
                .sources
                .take(Kind::Fates, times.start, self.span.until.number())?
                .map(|(stored, _)| stored);
            times.start =
                stored.map_or_else(|| self.sources.after_gone_fates(times.start), |it| Ok(it.piece.end))?;
            self.pieces.extend(stored);
        }
        Ok(())
    }

    /// The next block, unless its records are gone.
    fn block(&mut self, number: u64) -> io::Result<Option<Block>> {
        self.open.0.retain(|(piece, _)| number < piece.end);
        for kind in [Kind::Input, Kind::Records] {
            if self.open.0.iter().all(|(piece, _)| piece.kind != kind)
                && let Some((stored, file)) = self.sources.take(kind, number, self.span.until.number())?
            {
                self.pieces.push(stored);
                self.open.0.push((stored.piece, file.into()));
            }
        }
        let mut archive = Archive { files: Arc::new(self.open.clone()), catalog: Catalog::default() };
        self.open.0.iter().for_each(|&(piece, _)| _ = archive.catalog.insert(piece, 0));
        let header = archive.any_header(number).map_err(io::Error::other)?;
        let parent = std::mem::replace(&mut self.last, header).map(|parent| Mark::new(&parent, 0));
        let parent =
            parent.or((number > 1 && number == self.span.numbers().start).then_some(self.span.after));
        if header.zip(parent).is_some_and(|(header, parent)| !parent.is_before(&header)) {
            return Err(forks(number));
        }
        match archive.block(Height(number)) {
            Err(ReadError::Missing(..)) => Ok(None),
            block => block.map(Some).map_err(io::Error::other),
        }
    }
}

/// A block's pieces of input and records, with their files.
#[derive(Clone, Default)]
struct Open(Vec<(Piece, Arc<Vec<u8>>)>);

impl Files for Open {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.0.iter().map(|(piece, file)| (piece.name(), file.len() as u64)).collect())
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (_, file) = self.0.iter().find(|(piece, _)| piece.name() == name).ok_or(ErrorKind::NotFound)?;
        Ok(disk::slice(file, offset, length))
    }
}
