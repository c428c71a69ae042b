//! The blocks that feeds are made from. New ones are streamed while someone needs them; older ones are
//! fetched one by one and at a bounded rate.
//!
//! A busy venue makes blocks faster than they can be fetched, and executors then keep only a few seconds
//! of them. So a reader that must see every block is served from the stream wherever that is possible.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::login::Generation;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToExecutor;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Height, HolderId, Micros, NodeId, SenderId};

use super::{Context, Index};
use crate::jobs::{Job, Work};
use crate::queries::{Question, Waiter};

const MAX_BLOCKS: usize = 4096;
const MAX_BYTES: usize = 32 << 20;
/// In place of [`MAX_BYTES`], while a reader of whole blocks has yet to read the oldest.
const PINNED_BYTES: usize = 512 << 20;
/// A stream starts at most this many blocks back, since the newest wait behind them.
const REACH_BLOCKS: u64 = 512;
const MAX_FETCHES: usize = 16;
const MAX_INDEX_JOBS: usize = 4;
/// Blocks after the one that a reader waits for, which are asked for with it.
const READ_AHEAD: u64 = 8;
/// History costs the replica disk reads, and this thread decryption.
const FETCH_BYTES_PER_US: usize = 100;
const RETRY_US: Micros = 20_000;

/// How much of a block a topic needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Header,
    Body,
    Index,
}

pub struct CachedBlock {
    pub source: NodeId,
    pub header: BlockHeader,
    pub body: Option<Bytes>,
    pub index: Option<Index>,
}

impl CachedBlock {
    fn has(&self, need: Need) -> bool {
        match need {
            Need::Header => true,
            Need::Body => self.body.is_some(),
            Need::Index => self.index.is_some(),
        }
    }

    fn size_bytes(&self) -> usize {
        self.body.as_ref().map_or(0, Bytes::len) + self.index.as_ref().map_or(0, Index::size_bytes)
    }
}

#[derive(Default)]
pub struct BlockCache {
    blocks: BTreeMap<Height, CachedBlock>,
    /// Oldest arrival first.
    arrivals: VecDeque<Height>,
    size_bytes: usize,
    reader: Option<NodeId>,
    /// The block that the reader's stream brings next.
    stream: Option<Height>,
    /// Where the stream had got to when its reader was left.
    broken_off: Option<Height>,
    /// The lowest cursor of those who read whole blocks.
    pub pinned: Option<Height>,
    fetching: BTreeSet<Height>,
    indexing: BTreeSet<Height>,
    /// Nothing is asked for before this time.
    rest_until_us: Micros,
    /// Blocks that the reader has said it lacks. Its history may have gaps, so it may have earlier ones.
    missing: BTreeSet<Height>,
    /// The reader has yet to get this block back. A stream starts after it, and it is fetched until it comes.
    awaited: Height,
}

impl BlockCache {
    pub fn get(&self, height: Height, need: Need) -> Option<&CachedBlock> {
        self.blocks.get(&height).filter(|block| block.has(need))
    }

    pub fn is_too_old(&self, height: Height) -> bool {
        self.missing.contains(&height)
    }

    fn note_missing(&mut self, height: Height) {
        if self.missing.len() >= MAX_BLOCKS {
            self.missing.clear();
        }
        self.missing.insert(height);
    }

    pub fn put(&mut self, source: NodeId, header: BlockHeader, body: Option<Bytes>) {
        let block = self.blocks.entry(header.height).or_insert_with(|| {
            self.arrivals.push_back(header.height);
            CachedBlock { source, header, body: None, index: None }
        });
        if let Some(body) = body.filter(|_| block.body.is_none()) {
            self.size_bytes += body.len();
            // The header is replaced too, so that what is served is all from the source that it names.
            *block = CachedBlock { source, header, body: Some(body), index: None };
        }
        while self.arrivals.len() > MAX_BLOCKS
            || self.arrivals.len() > 16 && self.size_bytes > self.room_bytes()
        {
            let oldest = self.arrivals.pop_front().expect("there are several");
            self.size_bytes -= self.blocks.remove(&oldest).expect("every arrival is cached").size_bytes();
        }
    }

    fn room_bytes(&self) -> usize {
        if self.pinned.is_some_and(|pinned| pinned <= self.arrivals[0]) { PINNED_BYTES } else { MAX_BYTES }
    }

    pub fn indexed(&mut self, height: Height, index: Index) {
        self.indexing.remove(&height);
        if let Some(block) = self.blocks.get_mut(&height).filter(|block| block.body.is_some()) {
            self.size_bytes += index.size_bytes();
            block.index = Some(index);
        }
    }

    pub fn streamed(&mut self, source: NodeId, block: Block, out: &mut Outbox) {
        let height = block.header.height;
        if let Some(next) = self.stream.as_mut().filter(|_| self.reader == Some(source)) {
            *next = Height(height.0 + 1).max(*next);
        }
        // Also to a reader that was left, whose window outlasts the stream.
        out.send(source, ToExecutor::BlocksTaken(height));
        self.put(source, block.header, Some(block.body));
    }

    pub fn stream_ended(&mut self, now_us: Micros, source: NodeId, lacking: Height, reason: QueryError) {
        if self.reader == Some(source) {
            if reason == QueryError::Unavailable {
                self.awaited = self.awaited.max(lacking);
            } else {
                self.note_missing(lacking);
            }
            (self.stream, self.rest_until_us) = (None, now_us + RETRY_US);
        }
    }

    pub fn fetched(&mut self, now_us: Micros, height: Height, source: Option<NodeId>, answer: Answer) {
        self.fetching.remove(&height);
        match (source, answer) {
            (Some(source), Answer::Header(header)) => self.put(source, header, None),
            (Some(source), Answer::Block(Block { header, body })) => {
                self.rest_until_us =
                    self.rest_until_us.max(now_us) + (body.len() / FETCH_BYTES_PER_US) as u64;
                self.put(source, header, Some(body));
            }
            (_, Answer::Error(QueryError::TooOld | QueryError::EpochEnded)) => self.note_missing(height),
            // A reader may trail a little. A block far below the newest is one that no epoch has.
            (_, Answer::Error(QueryError::NotFound))
                if self.blocks.range(Height(height.0 + REACH_BLOCKS)..).next().is_some() =>
            {
                self.note_missing(height);
            }
            _ => self.rest_until_us = now_us + RETRY_US,
        }
    }

    /// Moves, starts or stops the stream of new blocks.
    pub fn follow(&mut self, reader: Option<NodeId>, wanted: bool, cx: &Context, out: &mut Outbox) {
        if (reader != self.reader || !wanted)
            && let (Some(old), Some(next)) = (self.reader, self.stream.take())
        {
            out.send(old, ToExecutor::StreamBlocks(None));
            self.broken_off = Some(next);
        }
        self.broken_off.take_if(|_| !wanted);
        if reader != self.reader {
            self.reader = reader;
            self.missing.clear();
        }
        if let Some(reader) = reader
            && wanted
            && self.stream.is_none()
            && cx.now.mono_us >= self.rest_until_us
        {
            self.stream = Some(self.stream_start(cx.venue.published()));
            self.broken_off = None;
            out.send(reader, ToExecutor::StreamBlocks(self.stream));
        }
    }

    /// The first recent block that someone is still to read and that is not here, or else the next new one.
    fn stream_start(&self, published: Height) -> Height {
        let recent = |from: &Height| published.0.saturating_sub(from.0) < REACH_BLOCKS;
        let first_lacking = |from: Height| {
            (from.0..=published.0).map(Height).find(|&height| self.get(height, Need::Body).is_none())
        };
        let cursors = [self.pinned, self.broken_off].into_iter().flatten().filter(recent);
        let start = cursors
            .filter_map(first_lacking)
            .filter(|&height| height > self.awaited && !self.is_too_old(height))
            .min();
        start.unwrap_or(Height(published.0 + 1))
    }

    /// Sets about getting a published block that someone waits for, and a few after it.
    pub fn want(&mut self, first: Height, need: Need, cx: &mut Context) {
        for height in (first.0..=cx.venue.published().0.min(first.0 + READ_AHEAD)).map(Height) {
            match self.blocks.get(&height) {
                Some(block) if block.has(need) => {}
                Some(&CachedBlock { header, body: Some(ref body), .. }) => {
                    if self.indexing.len() < MAX_INDEX_JOBS && self.indexing.insert(height) {
                        cx.jobs.push(Job(Work::Index(Block { header, body: body.clone() })));
                    }
                }
                _ if self.stream.or(self.broken_off).is_some_and(|next| height >= next) => {}
                _ => self.fetch(height, need, cx),
            }
        }
    }

    fn fetch(&mut self, height: Height, need: Need, cx: &mut Context) {
        let may = cx.now.mono_us >= self.rest_until_us && self.fetching.len() < MAX_FETCHES;
        if may && self.fetching.insert(height) {
            let query = if need == Need::Header {
                Query::Header { height: Some(height) }
            } else {
                Query::Block { height }
            };
            let (asker, holder) = (SenderId::OPERATOR, HolderId(SenderId::OPERATOR.0));
            cx.queries.ask(
                cx.now.mono_us,
                Question {
                    waiter: Waiter::BlockCache(height),
                    asker,
                    holder,
                    generation: Generation::ENDLESS,
                    query,
                },
            );
        }
    }
}
