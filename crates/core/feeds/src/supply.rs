//! Joins the parts of a supply, and takes what its sources send.

use std::{mem, vec};

use tidewater_policy::timers::Timers;
use tidewater_types::client::Topic;
use tidewater_types::machine::{Outbox, Status};
use tidewater_types::peer::{Edition, Message, ToExecutor, ToGateway};
use tidewater_types::query::market::MarketQuery;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Height, HolderId, MarketId, Micros, NodeId, SenderId};

use crate::books::{Book, Books};
use crate::cache::BlockCache;
use crate::tickers::Tickers;
use crate::upstreams::Upstreams;
use crate::{Body, Index};

const UNAVAILABLE: Answer = Answer::Error(QueryError::Unavailable);

/// What a supply must ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    Header(Height),
    Block(Height),
    Book(MarketId),
    Tickers,
}

impl Want {
    /// Who asks what. Books and tickers each have a holder of their own at the executor, so that no crowd of anonymous
    /// queries holds them up. So have blocks and headers, so that no feed holds up the operator's own queries.
    pub fn query(self) -> (Identity, Query) {
        let operator = Identity { sender: SenderId::OPERATOR, holder: HolderId(SenderId::PUBLIC.0 - 2) };
        let public = |holder| Identity { sender: SenderId::PUBLIC, holder: HolderId(holder) };
        match self {
            Self::Header(height) => (operator, Query::Header { height: Some(height) }),
            Self::Block(height) => (operator, Query::Block { height }),
            Self::Book(market) => (public(SenderId::PUBLIC.0 - 1), Query::Book { market, depth: u16::MAX }),
            Self::Tickers => {
                (public(SenderId::READER.0), Query::Market(MarketQuery::FullTickers { market: None }))
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// It has gone on by a block.
    Book(MarketId),
    /// It is too deep to be sent (`Busy`), or its source has yet to list it. It is asked for again once it is wanted again.
    BookRefused(MarketId, QueryError),
    /// They were of block `before`, and are now newer.
    Tickers { before: Height },
}

impl News {
    pub(crate) fn refusal_of(self, market: MarketId) -> Option<QueryError> {
        match self {
            Self::BookRefused(refused, error) if refused == market => Some(error),
            _ => None,
        }
    }
}

/// In each turn its owner calls [`Supply::poll`], reads what it needs, wants what it lacks, and calls [`Supply::ask`].
#[derive(Default)]
pub struct Supply {
    pub blocks: BlockCache,
    upstreams: Option<Upstreams>,
    books: Books,
    tickers: Tickers,
    news: Vec<News>,
}

impl Supply {
    /// `upstreams` come best first. With none, it uses the reader that [`Self::poll`] is given.
    pub fn new(upstreams: &[NodeId], timers: &Timers) -> Self {
        Self {
            upstreams: (!upstreams.is_empty()).then(|| Upstreams::new(upstreams, timers)),
            ..Self::default()
        }
    }

    /// Counts one more follower of a topic.
    pub fn follow(&mut self, topic: Topic) {
        self.blocks.topics.add(topic);
    }

    /// Says whether that was the last follower of the topic's [basis](Topic::basis).
    pub fn leave(&mut self, topic: Topic) -> bool {
        let was_last = self.blocks.topics.remove(topic);
        if was_last && let Topic::Book(market) = topic.basis() {
            self.books.forget(market);
        }
        was_last
    }

    /// A market's book. If it is not here it is fetched, and then kept until its last follower leaves.
    pub fn book(&mut self, market: MarketId) -> Option<&Book> {
        self.books.want(market);
        self.books.kept.get(&market)
    }

    pub fn tickers(&self) -> &Tickers {
        &self.tickers
    }

    /// Whether those hold all of `topic`.
    pub fn has_tickers_for(&self, topic: Topic) -> bool {
        self.blocks.topics.covers(self.tickers.edition, topic)
    }

    /// Whether it comes from an upstream. A gateway that has none uses the node that answers its queries. So does one with
    /// a reader of whole blocks, who is told which engine made each.
    pub fn is_relayed(&self) -> bool {
        self.upstreams.is_some() && self.blocks.pinned.is_none()
    }

    /// For how long no upstream has reported a block, if it is relayed.
    pub fn silence_us(&self, now_us: Micros) -> Micros {
        self.upstreams.as_ref().filter(|_| self.is_relayed()).map_or(0, |it| it.silence_us(now_us))
    }

    pub(crate) fn is_upstream(&self, node: NodeId) -> bool {
        self.upstreams.as_ref().is_some_and(|it| it.contains(node))
    }

    /// The newest block of the upstream in use.
    pub(crate) fn reached(&self) -> Height {
        self.upstreams.as_ref().map_or(Height(0), Upstreams::reached)
    }

    pub fn link_down(&mut self, node: NodeId) {
        self.upstreams.iter_mut().for_each(|it| it.link_down(node));
    }

    /// This process did not run for `gap_us`, so the silence was its own.
    pub fn excuse(&mut self, gap_us: Micros) {
        self.upstreams.iter_mut().for_each(|it| it.excuse(gap_us));
    }

    /// Takes anything from an upstream, or a stream's message from a gateway's reader.
    pub fn handle_message(&mut self, now_us: Micros, from: NodeId, message: Message, out: &mut Outbox) {
        match message {
            Message::Executor(ToExecutor::Reached(height, _))
                if let Some(upstreams) = &mut self.upstreams =>
            {
                upstreams.heard(now_us, from, height)
            }
            Message::Gateway(ToGateway::Block(block)) => {
                self.blocks.streamed(from, block, Edition::WHOLE, out)
            }
            Message::Gateway(ToGateway::Cut(block, edition)) => {
                self.blocks.streamed(from, block, edition, out)
            }
            Message::Gateway(ToGateway::BlocksEnded { next, reason }) => {
                self.blocks.stream_ended(now_us, from, next, reason);
            }
            Message::Gateway(ToGateway::Answer { id, answer })
                if let Some(upstreams) = &mut self.upstreams =>
            {
                let Some((want, edition)) = upstreams.take_question(id) else { return };
                if answer == UNAVAILABLE {
                    upstreams.give_up(now_us);
                }
                self.take_answer(now_us, want, Some(from), answer, edition);
            }
            _ => {}
        }
    }

    /// The answer to what [`Self::ask`] left to the owner.
    pub fn answered(&mut self, now_us: Micros, want: Want, source: Option<NodeId>, answer: Answer) {
        self.take_answer(now_us, want, source, answer, Edition::WHOLE);
    }

    fn take_answer(
        &mut self,
        now_us: Micros,
        want: Want,
        from: Option<NodeId>,
        answer: Answer,
        edition: Edition,
    ) {
        match want {
            Want::Header(height) => self.blocks.fetched(now_us, (height, None), from, answer),
            Want::Block(height) => self.blocks.fetched(now_us, (height, Some(edition)), from, answer),
            Want::Book(market) => self.news.extend(self.books.answered(now_us, market, answer)),
            Want::Tickers => {
                let before = self.tickers.height;
                self.news.extend(self.tickers.answered(answer, edition).then_some(News::Tickers { before }));
            }
        }
    }

    /// Each must be run, on any thread, and its index handed to [`Self::indexed`].
    pub fn jobs(&mut self) -> vec::Drain<'_, Body> {
        self.blocks.jobs.drain(..)
    }

    pub fn indexed(&mut self, index: Index) {
        self.blocks.indexed(index);
    }

    /// `published` is the newest block that is known to exist, and `reader` the source unless it [is
    /// relayed](Self::is_relayed). Says whether work is left for another turn.
    pub fn poll(
        &mut self,
        now_us: Micros,
        published: Height,
        reader: Option<NodeId>,
        out: &mut Outbox,
    ) -> bool {
        let stream = self.blocks.stream().filter(|_| self.is_relayed());
        let lost = self.upstreams.as_mut().map(|it| it.review(now_us, published, stream, out));
        lost.into_iter().flatten().for_each(|want| self.answered(now_us, want, None, UNAVAILABLE));
        let source = self.upstreams.as_ref().filter(|_| self.is_relayed()).map_or(reader, Upstreams::current);
        self.blocks.follow(now_us, published, source, out);
        if !self.blocks.topics.has_tickers() {
            self.tickers.forget();
        } else if self.tickers.poll(now_us, published) {
            self.blocks.wants.push(Want::Tickers);
        }
        self.books.poll(now_us, &mut self.blocks, &mut self.news)
    }

    pub fn take_news(&mut self) -> Vec<News> {
        self.news.dedup();
        mem::take(&mut self.news)
    }

    /// Asks the upstream for all that was wanted and `is_its`. Returns the rest.
    pub fn ask(
        &mut self,
        now_us: Micros,
        is_its: impl Fn(&Self, Want) -> bool,
        out: &mut Outbox,
    ) -> Vec<Want> {
        let (its, rest): (Vec<_>, _) =
            mem::take(&mut self.blocks.wants).into_iter().partition(|&want| is_its(self, want));
        for want in its {
            if !self.upstreams.as_mut().is_some_and(|it| it.ask(now_us, want, self.blocks.topics.told(), out))
            {
                self.answered(now_us, want, None, UNAVAILABLE);
            }
        }
        rest
    }

    pub fn report(&self, status: &mut Status) {
        status.add("feed_books", &[], self.books.kept.len() as f64);
        let Some(upstreams) = &self.upstreams else { return };
        status.add("feed_moves_total", &[], upstreams.moves_total as f64);
        if let Some(node) = upstreams.current() {
            status.add("feed_using", &[("peer", &node.to_string())], 1.0);
        }
    }
}
