//! Finds the store's pieces for a span, and uploads those that it lacks.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;

use tidewater_archive::spans::{Manifest, Span, StoredPiece};
use tidewater_archive::{Archive, Catalog, Kind, Piece, Ranges, Store, attempt_prefix, check};
use tidewater_types::Epoch;
use tidewater_types::block::BlockHeader;

use super::remaking::remake;
use super::turn::{Turn, if_sound};
use crate::epochs::all_stored;
use crate::repair::{ABANDONED, Attempt, OwnChain, header_in, is_off_chain, longest_piece};

pub struct Sources<'a> {
    turn: &'a Turn,
    epoch: Epoch,
    attempt: u32,
    known: Vec<StoredPiece>,
    /// All of this history's folders. They are listed only for what is nowhere else.
    everything: Option<Archive>,
    /// What may be left out if the store lacks it too.
    gone: [Ranges; 3],
    /// The ends of what a replay has been tried for.
    replayed: BTreeSet<Piece>,
    /// No replay goes on for later fates.
    pub fates_end: u64,
}

impl<'a> Sources<'a> {
    /// `None` until this node knows its folder.
    pub fn new(turn: &'a Turn, known: Vec<StoredPiece>, gone: [Ranges; 3]) -> Option<Self> {
        turn.folder.map(|(epoch, attempt)| Self {
            turn,
            epoch,
            attempt,
            known,
            everything: None,
            gone,
            replayed: BTreeSet::new(),
            fates_end: turn.mark.fates_end,
        })
    }

    /// For making `span` again. What its `manifest` lacks may stay gone.
    pub fn of(turn: &'a Turn, manifest: &Manifest, span: Span) -> Option<Self> {
        let mut sources = Self::new(turn, manifest.pieces.clone(), Default::default())?;
        let lacking = |kind| sources.listed(kind).gaps(&span.range(kind)).collect();
        sources.gone = Kind::ALL.map(lacking);
        Some(sources)
    }

    /// What the pieces that it knows of hold.
    pub fn listed(&self, kind: Kind) -> Ranges {
        self.known.iter().filter(|it| it.piece.kind == kind).map(|it| it.piece.range()).collect()
    }

    /// Learns which pieces this history's folder has of `range`.
    pub fn list(&mut self, range: Piece) -> io::Result<()> {
        let [after, before] = [range.start.saturating_sub(longest_piece(range.kind)), range.end]
            .map(|start| Piece { start, end: 0, ..range }.name());
        for (name, length) in self.own_folder().list_between(self.epoch, &after, &before)? {
            self.known.extend(Piece::parse(&name).map(|piece| self.stored(piece, length)));
        }
        Ok(())
    }

    fn own_folder(&self) -> Attempt {
        Attempt { store: self.turn.store.clone(), prefix: attempt_prefix(self.attempt) }
    }

    fn chain(&self) -> OwnChain<'a> {
        OwnChain { epoch: self.epoch, local: &self.turn.local, forks: &self.turn.forks }
    }

    fn stored(&self, piece: Piece, length: u64) -> StoredPiece {
        StoredPiece { epoch: self.epoch, attempt: self.attempt, piece, length }
    }

    /// `None` if the block is gone.
    pub fn header(&mut self, number: u64) -> io::Result<Option<BlockHeader>> {
        let mut header = self.turn.local.any_header(number).map_err(io::Error::other)?;
        for kind in [Kind::Records, Kind::Input] {
            if header.is_none() {
                self.list(Piece::new(kind, number..number + 1))?;
                header = self
                    .take(kind, number, number)?
                    .and_then(|(it, file)| header_in(it.piece, &file, number));
            }
        }
        Ok(header)
    }

    /// A piece that holds `point`, as it has been read from the store. `None` if that is gone. The span ends with block `last`.
    pub fn take(&mut self, kind: Kind, point: u64, last: u64) -> io::Result<Option<(StoredPiece, Vec<u8>)>> {
        let (turn, own) = (self.turn, self.turn.local.catalog.covering(kind, point));
        let read = |archive: &Archive, piece: Piece| archive.files.read(&piece.name(), 0, usize::MAX);
        let holds = |it: &StoredPiece| it.piece.kind == kind && it.piece.range().contains(&point);
        let mut copies: Vec<_> = self.known.iter().copied().filter(holds).collect();
        copies.sort_by_key(|it| Reverse(it.piece.end));
        // No hash says whose history a piece of fates is of, so only a node's own is beyond doubt.
        let own_fates = own.filter(|_| kind == Kind::Fates);
        let bad_end = copies.first().map(|it| it.piece.end);
        for stored in copies.into_iter().filter(|it| own_fates.is_none_or(|own| own == it.piece)) {
            let Some(file) = if_sound(turn.piece(stored, last))? else {
                self.take_away(stored)?;
                continue;
            };
            if own_fates.map(|own| read(&turn.local, own)).transpose()?.is_none_or(|own| own == file) {
                return Ok(Some((stored, file)));
            }
        }
        if let Some(own) = own {
            return self.upload(own, read(&turn.local, own)?, last).map(Some);
        }
        // Another of this history's folders may have it.
        let everything = self.everything()?.clone();
        let other = everything.catalog.covering(kind, point);
        if let Some(piece) = other
            && let Some(taken) =
                if_sound(read(&everything, piece).and_then(|file| self.upload(piece, file, last)))?
        {
            return Ok(Some(taken));
        }
        let bad_end = bad_end.or(other.map(|it| it.end));
        let is_gone = bad_end.is_none() && self.gone[kind as usize].contains(&point);
        let next = everything.catalog.held(kind).overlapping(point..u64::MAX).next().map(|run| run.start);
        let end = bad_end.unwrap_or(next.unwrap_or(u64::MAX).min(if kind == Kind::Fates {
            self.fates_end
        } else {
            last + 1
        }));
        let may_replay = kind == Kind::Fates || everything.catalog.held(Kind::Input).contains(&point);
        let (mut taken, mut made) = (None, Catalog::default());
        if may_replay && self.replayed.insert(Piece { kind, start: 0, end }) {
            remake(
                &everything,
                Piece::new(kind, other.map_or(point, |bad| bad.start)..end),
                |piece, file| {
                    made.insert(piece, 0);
                    let uploaded = self.upload(piece, file, last)?;
                    taken = piece.range().contains(&point).then_some(uploaded).or(taken.take());
                    Ok(())
                },
            )?;
            if let Some(bad) = other.filter(|bad| made.covers(*bad) && !made.contains(*bad)) {
                // Readers of the folder could still come upon it.
                self.chain().check_name(&self.own_folder(), bad)?;
                let has_failed = self.own_folder().delete(self.epoch, &bad.name()).is_err();
                turn.failed_deletes.update(|count| count + u64::from(has_failed));
            }
        }
        if taken.is_none() && !is_gone && point < end {
            turn.lacked.set(Some(Piece::new(kind, point..end)));
        }
        match (taken, bad_end) {
            (None, Some(_)) => {
                let cause = format!("the store's only {} piece that holds {point} is damaged", kind.name());
                Err(io::Error::new(io::ErrorKind::InvalidData, cause))
            }
            (None, None) if !is_gone => {
                let cause = format!("no {} piece holds {point}, here or in the store", kind.name());
                Err(io::Error::new(io::ErrorKind::NotFound, cause))
            }
            (taken, _) => Ok(taken),
        }
    }

    fn upload(&mut self, piece: Piece, file: Vec<u8>, last: u64) -> io::Result<(StoredPiece, Vec<u8>)> {
        let stored = self.stored(piece, file.len() as u64);
        self.turn.check(stored, &file, last)?;
        self.chain().check_name(&self.own_folder(), piece)?;
        self.turn.put(stored.epoch, &stored.name(), &file)?;
        self.known.push(stored);
        Ok((stored, file))
    }

    /// Puts a bad copy out of the sight of those who read the folder, if this node can replace all of it.
    fn take_away(&self, bad: StoredPiece) -> io::Result<()> {
        let Self { turn: turn @ Turn { store, local, mark, .. }, epoch, .. } = *self;
        if bad == self.stored(bad.piece, bad.length)
            && local.catalog.covers(bad.piece)
            && let Some(file) = if_sound(store.get(epoch, &bad.name()))?
        {
            if check(bad.piece, &file).is_ok() {
                self.chain().check(bad.piece, &file)?;
                // A span may use its start, or another node has just replaced it.
                if bad.piece.start < mark.end(bad.piece.kind)
                    || !is_off_chain(local, bad.piece, &file, bad.piece.end)
                {
                    return Ok(());
                }
                turn.put(epoch, &format!("{}{ABANDONED}{}", attempt_prefix(self.attempt), bad.piece), &file)?;
            }
            turn.failed_deletes.update(|count| count + u64::from(store.delete(epoch, &bad.name()).is_err()));
        }
        Ok(())
    }

    /// Where the fates that are gone from `place` on end.
    pub fn after_gone_fates(&mut self, place: u64) -> io::Result<u64> {
        let end = self.gone[Kind::Fates as usize].get(&place).map_or(place + 1, |gone| gone.end);
        let stored = self.everything()?.catalog.held(Kind::Fates);
        Ok(stored.overlapping(place..end).next().map_or(end, |times| times.start))
    }

    fn everything(&mut self) -> io::Result<&Archive> {
        let everything = self.everything.take();
        let everything = everything.map_or_else(
            || all_stored(&self.turn.store, self.turn.forks.history_of(self.epoch), self.attempt),
            Ok,
        )?;
        Ok(self.everything.insert(everything))
    }
}
