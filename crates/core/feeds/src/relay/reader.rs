//! A gateway or a relay that a relay serves: what it follows, its stream and its questions.

use std::collections::BTreeSet;
use std::mem;

use tidewater_policy::stream::Stream;
use tidewater_types::block::Block;
use tidewater_types::client::Topic;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Edition, Follow, ToExecutor, ToGateway};
use tidewater_types::query::market::{MarketAnswer, MarketQuery};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Height, MarketId, Micros, NodeId};

use crate::{News, Supply};

/// Several times what a supply asks at once.
const MOST_QUESTIONS: usize = 256;
/// Twice a gateway's subscriptions.
const MOST_TOPICS: usize = 1 << 18;
/// A relay's blocks are whole, so one that is fit for this topic has an index of them all.
const INDEXED: Topic = Topic::Trades(MarketId(0));

pub struct Reader {
    node: NodeId,
    /// It is sent all, unless it has named topics.
    edition: Edition,
    topics: BTreeSet<Topic>,
    stream: Stream,
    /// Each with its id, and when it came.
    questions: Vec<(u64, Query, Micros)>,
}

impl Reader {
    pub fn new(node: NodeId) -> Self {
        let (topics, stream, questions) = Default::default();
        Self { node, edition: Edition::WHOLE, topics, stream, questions }
    }

    pub fn is_streaming(&self) -> bool {
        self.stream.next.is_some()
    }

    pub fn handle_message(&mut self, now_us: Micros, message: ToExecutor, out: &mut Outbox) {
        match message {
            ToExecutor::Follow(Follow { edition, afresh, added, dropped }) => {
                if afresh {
                    self.topics.clear();
                }
                dropped.iter().for_each(|topic| _ = self.topics.remove(topic));
                self.topics.extend(added.into_iter().take(MOST_TOPICS - self.topics.len()));
                self.edition = edition;
            }
            ToExecutor::StreamBlocks(from) => self.stream.restart(from),
            ToExecutor::BlocksTaken(height) => self.stream.acknowledge(height),
            ToExecutor::Query { id, .. } if self.questions.len() >= MOST_QUESTIONS => {
                out.send(self.node, ToGateway::Answer { id, answer: Answer::Error(QueryError::Busy) });
            }
            ToExecutor::Query { id, query, .. } => self.questions.push((id, query, now_us)),
            _ => {}
        }
    }

    /// Its part of a block, unless that has yet to come.
    fn block(
        &self,
        now_us: Micros,
        height: Height,
        supply: &mut Supply,
    ) -> Option<Result<Block, QueryError>> {
        let topic = if self.edition == Edition::WHOLE { Topic::Blocks } else { INDEXED };
        match supply.blocks.get(height, topic) {
            Some(block) if topic == Topic::Blocks => block.whole().map(Ok),
            Some(block) => {
                Some(Ok(Block { header: block.header, body: block.index.as_ref()?.cut(&self.topics) }))
            }
            None if supply.blocks.is_too_old(height) => Some(Err(QueryError::TooOld)),
            None => {
                supply.blocks.want(now_us, height, topic);
                None
            }
        }
    }

    /// Sends the next block of its stream, and says whether there was one.
    pub fn stream(&mut self, now_us: Micros, supply: &mut Supply, out: &mut Outbox) -> bool {
        let Some(next) = self.stream.due() else { return false };
        let block = match supply.blocks.is_recent(next) {
            true => self.block(now_us, next, supply),
            false => Some(Err(QueryError::Unavailable)),
        };
        let message = match block {
            None => return false,
            Some(Ok(block)) => {
                self.stream.note_sent(next, size_of::<Block>() + block.body.len());
                ToGateway::Cut(block, self.edition)
            }
            Some(Err(reason)) => {
                self.stream.restart(None);
                ToGateway::BlocksEnded { next, reason }
            }
        };
        out.send(self.node, message);
        true
    }

    /// Answers those of its questions that can be answered now.
    pub fn answer(&mut self, now_us: Micros, news: &[News], supply: &mut Supply, out: &mut Outbox) {
        let mut questions = mem::take(&mut self.questions);
        questions.retain(|&(id, ref query, since_us)| {
            let Some(answer) = self.look(now_us, query, news, supply) else {
                return now_us < since_us + ANSWER_TIMEOUT_US;
            };
            out.send(self.node, ToGateway::Answer { id, answer: answer.unwrap_or_else(Answer::Error) });
            false
        });
        self.questions = questions;
    }

    fn look(
        &self,
        now_us: Micros,
        query: &Query,
        news: &[News],
        supply: &mut Supply,
    ) -> Option<Result<Answer, QueryError>> {
        Some(match *query {
            Query::Block { height } => self.block(now_us, height, supply)?.map(Answer::Block),
            Query::Book { market, .. } => match news.iter().find_map(|it| it.refusal_of(market)) {
                Some(error) => Err(error),
                None => Ok(Answer::Book(supply.book(market)?.view(usize::MAX))),
            },
            // It waits for the next that come, or each level of the tree would add to their age.
            Query::Market(MarketQuery::FullTickers { .. }) => {
                news.iter().find(|it| matches!(it, News::Tickers { .. }))?;
                let all = supply.tickers();
                let follows =
                    |market| self.edition == Edition::WHOLE || self.topics.contains(&Topic::Tickers(market));
                let tickers = all.of(None).iter().map(|&(_, full)| full);
                let tickers = tickers.filter(|it| follows(None) || follows(Some(it.ticker.market))).collect();
                Ok(Answer::Market(MarketAnswer::FullTickers { height: all.height, time: all.time, tickers }))
            }
            _ => Err(QueryError::Forbidden),
        })
    }
}
