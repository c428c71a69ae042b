//! The blocks that feeds are made from. New ones are streamed while someone needs them; older ones are
//! fetched one by one and at a bounded rate.
//!
//! A busy venue makes blocks faster than they can be fetched, and executors then keep only a few seconds
//! of them. So a reader that must see every block is served from the stream wherever that is possible.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::client::Topic;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Edition, ToExecutor};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::{Height, Micros, NodeId};

use crate::fetches::{Fetches, Party, RETRY_US};
use crate::topics::Topics;
use crate::{Body, Index, Want};

const MAX_BLOCKS: usize = 4096;
const MAX_BYTES: usize = 32 << 20;
/// In place of [`MAX_BYTES`], while a reader of whole blocks has yet to read the oldest.
const PINNED_BYTES: usize = 512 << 20;
/// A stream starts at most this many blocks back, since the newest wait behind them.
const REACH_BLOCKS: u64 = 512;
const MAX_INDEX_JOBS: usize = 4;
/// Blocks after the one that a reader waits for, which are asked for with it.
const READ_AHEAD: u64 = 8;
/// History costs the replica disk reads, and this thread decryption.
const FETCH_BYTES_PER_US: usize = 100;
/// A block that is gone may be put back, so that is believed for no longer.
const MISSING_US: Micros = 1_000_000;

/// How much of a block a topic needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Header,
    Body,
    Index,
}

impl Need {
    pub fn of(topic: Topic) -> Self {
        match topic.basis() {
            Topic::Headers | Topic::Tickers(_) => Self::Header,
            Topic::Blocks => Self::Body,
            _ => Self::Index,
        }
    }
}

pub struct CachedBlock {
    /// A relay only until a node that runs an engine has sent the header.
    pub source: NodeId,
    pub header: BlockHeader,
    body: Option<Body>,
    /// It may be of an earlier edition than the body, until that has been indexed too.
    pub index: Option<Index>,
}

impl CachedBlock {
    pub fn whole(&self) -> Option<Block> {
        let whole = self.body.as_ref().filter(|it| it.edition == Edition::WHOLE)?;
        Some(Block { header: self.header, body: whole.body.clone() })
    }

    fn has_body_for(&self, topic: Topic, topics: &Topics) -> bool {
        self.body.as_ref().is_some_and(|it| topics.covers(it.edition, topic))
    }

    fn is_fit_for(&self, topic: Topic, topics: &Topics) -> bool {
        match Need::of(topic) {
            Need::Header => !matches!(self.source, NodeId::Relay(_)),
            Need::Body => self.has_body_for(topic, topics),
            Need::Index => self.index.as_ref().is_some_and(|it| topics.covers(it.of.edition, topic)),
        }
    }

    fn size_bytes(&self) -> usize {
        self.body.as_ref().map_or(0, |it| it.body.len()) + self.index.as_ref().map_or(0, Index::size_bytes)
    }
}

#[derive(Default)]
pub struct BlockCache {
    pub(crate) topics: Topics,
    pub(crate) wants: Vec<Want>,
    pub(crate) jobs: Vec<Body>,
    /// In place of [`MAX_BYTES`], if it is more.
    pub(crate) room_bytes: usize,
    published: Height,
    /// A block has been published, has come or has been indexed since this was last cleared.
    pub(crate) has_news: bool,
    blocks: BTreeMap<Height, CachedBlock>,
    /// Oldest arrival first.
    arrivals: VecDeque<Height>,
    size_bytes: usize,
    reader: Option<NodeId>,
    /// The block that the reader's stream brings next.
    stream: Option<Height>,
    newest_streamed: Option<Height>,
    /// Where the stream had got to when its reader was left.
    broken_off: Option<Height>,
    /// The lowest cursor of those who read whole blocks.
    pub pinned: Option<Height>,
    /// Headers have their own, since seals wait for those and must never wait for a relay.
    headers: Fetches,
    bodies: Fetches,
    indexing: BTreeSet<Height>,
    /// Blocks that the reader has said it lacks. Its history may have gaps, so it may have earlier ones.
    missing: BTreeSet<Height>,
    missing_until_us: Micros,
    /// The reader has yet to get this block back. A stream starts after it, and it is fetched until it comes.
    awaited: Height,
}

impl BlockCache {
    /// A block, if all that `topic` needs of it is here.
    pub fn get(&self, height: Height, topic: Topic) -> Option<&CachedBlock> {
        self.blocks.get(&height).filter(|block| block.is_fit_for(topic, &self.topics))
    }

    /// A block's index, and the topics of which it says nothing.
    pub fn index(&self, height: Height) -> Option<(&Index, impl Iterator<Item = Topic>)> {
        let index = self.blocks.get(&height)?.index.as_ref()?;
        Some((index, self.topics.added_after(index.of.edition)))
    }

    /// Whether a stream may start there. Relays serve no older block.
    pub fn is_recent(&self, height: Height) -> bool {
        self.published.0.saturating_sub(height.0) < REACH_BLOCKS
    }

    pub(crate) fn stream(&self) -> Option<Height> {
        self.stream
    }

    pub(crate) fn newest_streamed(&self) -> Option<Height> {
        self.newest_streamed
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

    pub fn put_header(&mut self, source: NodeId, header: BlockHeader) {
        self.put(source, header, None);
    }

    fn put_block(&mut self, source: NodeId, Block { header, body }: Block, edition: Edition) {
        self.put(source, header, Some(Body { height: header.height, edition, body }));
    }

    fn put(&mut self, source: NodeId, header: BlockHeader, body: Option<Body>) {
        let block = self.blocks.entry(header.height).or_insert_with(|| {
            self.arrivals.push_back(header.height);
            CachedBlock { source, header, body: None, index: None }
        });
        let body = body.filter(|new| block.body.as_ref().is_none_or(|old| old.edition < new.edition));
        // What is served is all from the source that it names.
        let is_relay = |node| matches!(node, NodeId::Relay(_));
        if !is_relay(source) && (body.is_some() || is_relay(block.source)) {
            (block.source, block.header) = (source, header);
        }
        if let Some(new) = body {
            self.has_news = true;
            self.size_bytes += new.body.len();
            self.size_bytes -= block.body.replace(new).map_or(0, |old| old.body.len());
        }
        while self.arrivals.len() > MAX_BLOCKS
            || self.arrivals.len() > 16 && self.size_bytes > self.room_bytes()
        {
            let oldest = self.arrivals.pop_front().expect("there are several");
            self.size_bytes -= self.blocks.remove(&oldest).expect("every arrival is cached").size_bytes();
        }
    }

    fn room_bytes(&self) -> usize {
        let is_pinned = self.pinned.is_some_and(|pinned| pinned <= self.arrivals[0]);
        if is_pinned { PINNED_BYTES } else { MAX_BYTES.max(self.room_bytes) }
    }

    pub(crate) fn indexed(&mut self, index: Index) {
        self.has_news = true;
        self.indexing.remove(&index.of.height);
        if let Some(block) = self.blocks.get_mut(&index.of.height).filter(|block| block.body.is_some()) {
            self.size_bytes += index.size_bytes();
            self.size_bytes -= block.index.replace(index).map_or(0, |old| old.size_bytes());
        }
    }

    pub(crate) fn streamed(&mut self, source: NodeId, block: Block, edition: Edition, out: &mut Outbox) {
        let height = block.header.height;
        self.newest_streamed = self.newest_streamed.max(Some(height));
        if let Some(next) = self.stream.as_mut().filter(|_| self.reader == Some(source)) {
            *next = Height(height.0 + 1).max(*next);
        }
        // Also to a reader that was left, whose window outlasts the stream.
        out.send(source, ToExecutor::BlocksTaken(height));
        self.put_block(source, block, edition);
    }

    pub(crate) fn stream_ended(
        &mut self,
        now_us: Micros,
        source: NodeId,
        lacking: Height,
        reason: QueryError,
    ) {
        if self.reader == Some(source) {
            if reason == QueryError::Unavailable {
                self.awaited = self.awaited.max(lacking);
            } else {
                self.note_missing(lacking);
            }
            (self.stream, self.bodies.rest_until_us) = (None, now_us + RETRY_US);
        }
    }

    /// Takes the answer about a block's header, or about its body as cut for an edition.
    pub(crate) fn fetched(
        &mut self,
        now_us: Micros,
        (height, edition): (Height, Option<Edition>),
        source: Option<NodeId>,
        answer: Answer,
    ) {
        let mut has_failed = false;
        match (source, answer, edition) {
            (Some(source), Answer::Header(header), _) => self.put_header(source, header),
            (Some(source), Answer::Block(block), Some(edition)) => {
                self.bodies.rest_until_us =
                    self.bodies.rest_until_us.max(now_us) + (block.body.len() / FETCH_BYTES_PER_US) as u64;
                self.put_block(source, block, edition);
            }
            (_, Answer::Error(QueryError::TooOld | QueryError::EpochEnded), _) => self.note_missing(height),
            // A reader may trail a little. A block far below the newest is one that no epoch has.
            (_, Answer::Error(QueryError::NotFound), _)
                if self.blocks.range(Height(height.0 + REACH_BLOCKS)..).next().is_some() =>
            {
                self.note_missing(height);
            }
            _ => has_failed = true,
        }
        if edition.is_some() { &mut self.bodies } else { &mut self.headers }.end(now_us, height, has_failed);
    }

    /// Moves, starts or stops the stream of new blocks.
    pub(crate) fn follow(
        &mut self,
        now_us: Micros,
        published: Height,
        reader: Option<NodeId>,
        out: &mut Outbox,
    ) {
        self.has_news |= std::mem::replace(&mut self.published, published) != published;
        self.topics.tell(reader, out);
        let wanted = self.topics.need_bodies();
        // The present comes first, unless someone must read every block.
        let is_outrun = self.pinned.is_none() && self.stream.is_some_and(|next| !self.is_recent(next));
        if (reader != self.reader || !wanted || is_outrun)
            && let (Some(old), Some(next)) = (self.reader, self.stream.take())
        {
            out.send(old, ToExecutor::StreamBlocks(None));
            self.broken_off = Some(next);
        }
        self.broken_off.take_if(|_| !wanted);
        if reader != self.reader || now_us >= self.missing_until_us || self.missing.is_empty() {
            (self.reader, self.missing_until_us) = (reader, now_us + MISSING_US);
            self.missing.clear();
        }
        [&mut self.headers, &mut self.bodies].into_iter().for_each(|it| it.poll(now_us));
        if let Some(reader) = reader
            && wanted
            && published > Height(0)
            && self.stream.is_none()
            && now_us >= self.bodies.rest_until_us
        {
            self.stream = Some(self.stream_start());
            self.broken_off = None;
            out.send(reader, ToExecutor::StreamBlocks(self.stream));
        }
    }

    /// The first recent block that someone is still to read and that is not here, or else the next new one.
    fn stream_start(&self) -> Height {
        let first_lacking = |from: Height| {
            (from.0..=self.published.0).map(Height).find(|&height| self.get(height, Topic::Blocks).is_none())
        };
        let cursors =
            [self.pinned, self.broken_off].into_iter().flatten().filter(|&from| self.is_recent(from));
        let start = cursors
            .filter_map(first_lacking)
            .filter(|&height| height > self.awaited && !self.is_too_old(height))
            .min();
        start.unwrap_or(Height(self.published.0 + 1))
    }

    fn fetches(&self, topic: Topic) -> &Fetches {
        if Need::of(topic) == Need::Header { &self.headers } else { &self.bodies }
    }

    pub fn is_fetching(&self, height: Height, topic: Topic) -> bool {
        self.fetches(topic).is_under_way(height)
    }

    /// Whether a try to get that block has just failed.
    pub fn has_failed(&self, height: Height, topic: Topic) -> bool {
        self.fetches(topic).has_failed(height)
    }

    /// Whether a reader of `topic` needs no further fetch for that block.
    pub fn is_coming(&self, height: Height, topic: Topic) -> bool {
        let has_body = || self.blocks.get(&height).is_some_and(|it| it.has_body_for(topic, &self.topics));
        self.is_fetching(height, topic)
            || Need::of(topic) != Need::Header && (self.will_stream(height) || has_body())
    }

    fn will_stream(&self, height: Height) -> bool {
        self.stream.or(self.broken_off).is_some_and(|next| height >= next)
    }

    /// Sets about getting a published block that a reader of `topic` waits for, and a few after it.
    pub fn want(&mut self, now_us: Micros, first: Height, topic: Topic) {
        self.want_for(now_us, first, topic, None);
    }

    /// The same out of a `party`'s room for fetches, if it reads the past.
    pub fn want_for(&mut self, now_us: Micros, first: Height, topic: Topic, party: Option<Party>) {
        for height in (first.0..=self.published.0.min(first.0.saturating_add(READ_AHEAD))).map(Height) {
            match self.blocks.get(&height) {
                Some(block) if block.is_fit_for(topic, &self.topics) => {}
                _ if Need::of(topic) == Need::Header => {
                    self.wants
                        .extend(self.headers.begin(now_us, height, party).then_some(Want::Header(height)));
                }
                Some(block) if block.has_body_for(topic, &self.topics) => {
                    if self.indexing.len() < MAX_INDEX_JOBS && self.indexing.insert(height) {
                        self.jobs.extend(block.body.clone());
                    }
                }
                _ if self.will_stream(height) => {}
                _ => {
                    self.wants.extend(self.bodies.begin(now_us, height, party).then_some(Want::Block(height)))
                }
            }
        }
    }
}
