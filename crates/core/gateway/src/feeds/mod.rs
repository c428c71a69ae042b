//! Feeds. A subscription is a cursor into the chain of blocks, so resuming, catching up and reading
//! slowly are all one thing, and nothing is queued for a reader but its position.
//!
//! A subscription is in one place at a time: waiting for the answer to its check, ready to read,
//! waiting for a block, asleep until there is news of its topic, or paused by a full connection.
//! An ended one stays in its place until its turn comes, and is dropped then.

mod books;
mod history;
mod subscription;
mod tickers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use books::BookReaders;
use history::History;
pub use subscription::Interest;
use subscription::{Step, Subscription};
use tickers::TickerReaders;
use tidewater_feeds::{Need, News, Supply, Want};
use tidewater_types::client::{Reply, Topic};
use tidewater_types::login::Generation;
use tidewater_types::machine::{Now, Outbox};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::seal::Rules;
use tidewater_types::venue::Identity;
use tidewater_types::{Height, MarketId, Micros, NodeId, SenderId};

use crate::freshness::Freshness;
use crate::jobs::Work;
use crate::limits::{
    ABANDONED_US, CURSOR_EVERY_BLOCKS, MAX_PUBLIC_SUBSCRIPTIONS, MAX_PUBLIC_SUBSCRIPTIONS_PER_CONNECTION,
    MAX_SUBSCRIPTIONS, MAX_SUBSCRIPTIONS_PER_HOLDER, SLOW_READER_US,
};
use crate::places::Places;
use crate::queries::{Queries, Question, Waiter};
use crate::sessions::Sessions;
use crate::venue::Venue;
use crate::{ConnectionId, Job, Map};

/// About 0.2 ms of work, counted in records.
const WORK_PER_TURN: usize = 2048;
const WORK_PER_STEP: usize = 4;
const HEIGHTS_PER_TURN: usize = 32;
/// Those who wait for a block that is older than this many take turns.
const RECENT_BLOCKS: u64 = 8;
/// Of one key's subscriptions to one topic, so many of the oldest are searched for one that was abandoned.
const MOST_COMPARED: usize = 64;
const TIDY_EVERY_US: Micros = 250_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubscriptionId(u64);

/// What the rest of the gateway lends to [`Feeds`].
pub struct Context<'a> {
    pub now: Now,
    pub venue: &'a Venue,
    pub sessions: &'a mut Sessions,
    pub queries: &'a mut Queries,
    pub jobs: &'a mut Vec<Job>,
}

#[derive(Default)]
pub struct Feeds {
    /// Their keys may have ended in a block that has come from a relay or a follower already.
    awaiting_logouts: Vec<SubscriptionId>,
    pub supply: Supply,
    tickers: TickerReaders,
    books: BookReaders,
    /// The last market that is known to exist.
    listed: Option<MarketId>,
    subscriptions: Map<SubscriptionId, Subscription>,
    by_connection: BTreeMap<(ConnectionId, u32), SubscriptionId>,
    by_topic: BTreeSet<(SenderId, Topic, SubscriptionId)>,
    places: Places<SubscriptionId>,
    following_accounts: usize,
    reading_whole: BTreeSet<SubscriptionId>,
    issued: u64,
    /// Each comes with a block before which it is known to have nothing to read.
    ready: VecDeque<(SubscriptionId, Height)>,
    waiting: BTreeMap<(Height, Need), Vec<SubscriptionId>>,
    history: History,
    asleep: Map<Topic, Vec<SubscriptionId>>,
    /// Sleepers have been woken for every block up to this one.
    swept: Height,
    /// By connection, with the time when it filled up.
    paused: Map<ConnectionId, (Micros, Vec<SubscriptionId>)>,
    tidy_at_us: Micros,
}

impl Feeds {
    pub fn len(&self) -> usize {
        self.subscriptions.len()
    }

    /// No running subscription may have its id.
    pub fn subscribe(&mut self, interest: Interest, cx: &mut Context) -> Result<(), QueryError> {
        let reads_all = interest.asker.reads_all();
        if interest.topic == Topic::Blocks && !reads_all {
            return Err(QueryError::Forbidden);
        }
        if matches!(interest.topic, Topic::Depth(depth) if !depth.is_offered()) {
            return Err(QueryError::NotFound);
        }
        // At a gateway that is cut off or catching up, the next block is one of the past. The tickers come from
        // a query, which makes its own check, and headers bear their times.
        let knows_now = match interest.topic {
            Topic::Blocks
            | Topic::Book(_)
            | Topic::Depth(_)
            | Topic::Trades(_)
            | Topic::Account(_)
            | Topic::Fills(_)
            | Topic::Margin(_) => cx.venue.is_current(cx.now, cx.venue.committed_time()),
            Topic::Headers | Topic::Tickers(_) | Topic::FullTickers(_) => cx.venue.published() > Height(0),
        };
        if interest.from.is_none() && !knows_now {
            return Err(QueryError::Unavailable);
        }
        let mut held = self.by_connection.range((interest.connection, 0)..=(interest.connection, u32::MAX));
        if interest.asker == SenderId::PUBLIC
            && held.nth(MAX_PUBLIC_SUBSCRIPTIONS_PER_CONNECTION - 1).is_some()
        {
            return Err(QueryError::TooManySubscriptions);
        }
        if let Some(leaver) = self.room_for(&interest, cx)? {
            self.end(leaver, QueryError::TooManySubscriptions, cx);
        }
        self.issued += 1;
        let id = SubscriptionId(self.issued);
        self.places.insert(interest.identity(), id);
        self.by_topic.insert((interest.asker, interest.topic, id));
        self.by_connection.insert((interest.connection, interest.id), id);
        let seen = cx.sessions.get(interest.connection).map_or(Height(0), |it| it.seen.newest);
        let mut subscription = Subscription::new(interest, cx.venue.published(), seen);
        self.supply.follow(subscription.interest.topic);
        self.following_accounts +=
            usize::from(matches!(subscription.interest.topic.basis(), Topic::Account(_)));
        if subscription.interest.topic == Topic::Blocks {
            self.reading_whole.insert(id);
        }
        if !check(id, &mut subscription, self.listed, cx) {
            self.ready.push_back((id, Height(0)));
        }
        self.subscriptions.insert(id, subscription);
        Ok(())
    }

    /// Whether there is room for another, and which must end to make it.
    fn room_for(&self, interest: &Interest, cx: &mut Context) -> Result<Option<SubscriptionId>, QueryError> {
        let (holders, asker) = (&self.places.holders, interest.identity());
        let is_visitor = asker.sender == SenderId::PUBLIC;
        let most = if is_visitor { MAX_PUBLIC_SUBSCRIPTIONS } else { MAX_SUBSCRIPTIONS_PER_HOLDER };
        let leaver = if self.places.of_party(asker) >= most as usize && !asker.sender.reads_all() {
            (!is_visitor).then(|| self.abandoned_like(interest, cx)).flatten()
        } else if holders.total() >= MAX_SUBSCRIPTIONS {
            holders
                .to_yield_to(holders.count(asker.holder))
                .map(|id| self.places.to_give_up(self.subscriptions[&id].interest.holder, id))
        } else {
            return Ok(None);
        };
        leaver.map(Some).ok_or(QueryError::TooManySubscriptions)
    }

    /// The same key's subscription to the same topic on a connection that seems lost. It would hold its place for minutes.
    fn abandoned_like(
        &self,
        &Interest { asker, topic, .. }: &Interest,
        cx: &mut Context,
    ) -> Option<SubscriptionId> {
        let alike =
            self.by_topic.range((asker, topic, SubscriptionId(0))..=(asker, topic, SubscriptionId(u64::MAX)));
        alike.take(MOST_COMPARED).map(|&(.., id)| id).find(|id| {
            let session = cx.sessions.get(self.subscriptions[id].interest.connection);
            session.is_none_or(|it| cx.now.mono_us >= it.heard_us + ABANDONED_US)
        })
    }

    pub fn unsubscribe(&mut self, connection: ConnectionId, id: u32, queries: &mut Queries) {
        let Some(id) = self.by_connection.remove(&(connection, id)) else { return };
        let subscription = self.subscriptions.remove(&id).expect("both maps hold the same subscriptions");
        if self.supply.leave(subscription.interest.topic) {
            let basis = subscription.interest.topic.basis();
            self.asleep.remove(&basis);
            if let Topic::Book(market) = basis {
                self.books.take(market);
            }
        }
        self.following_accounts -=
            usize::from(matches!(subscription.interest.topic.basis(), Topic::Account(_)));
        self.reading_whole.remove(&id);
        self.places.remove(subscription.interest.identity(), id);
        self.by_topic.remove(&(subscription.interest.asker, subscription.interest.topic, id));
        subscription.query.and_then(|query| queries.take(query));
    }

    fn end(&mut self, id: SubscriptionId, reason: QueryError, cx: &mut Context) {
        let Some(subscription) = self.subscriptions.get(&id) else { return };
        let Interest { connection, id, .. } = subscription.interest;
        cx.sessions.reply(connection, Reply::FeedEnded { id, next: subscription.cursor(), reason });
        self.unsubscribe(connection, id, cx.queries);
    }

    pub fn checked(&mut self, id: SubscriptionId, answer: Answer, cx: &mut Context) {
        let Some(subscription) = self.subscriptions.get_mut(&id) else { return };
        if let Answer::Book(view) = &answer {
            self.listed = self.listed.max(Some(view.market));
        }
        match subscription.checked(answer) {
            Ok(()) => self.ready.push_back((id, Height(0))),
            Err(reason) => self.end(id, reason, cx),
        }
    }

    /// The client has caught up with what it was sent.
    pub fn resume(&mut self, connection: ConnectionId) {
        if let Some((_, ids)) = self.paused.remove(&connection) {
            self.wake(ids, Height(0));
        }
    }

    fn wake(&mut self, ids: Vec<SubscriptionId>, from: Height) {
        self.ready.extend(ids.into_iter().map(|id| (id, from)));
    }

    fn wake_all_sleepers(&mut self) {
        for (_, ids) in mem::take(&mut self.asleep) {
            self.wake(ids, Height(self.swept.0 + 1));
        }
    }

    /// Says whether work is left for another turn.
    pub fn poll(&mut self, reader: Option<NodeId>, cx: &mut Context, out: &mut Outbox) -> bool {
        for connection in mem::take(&mut cx.sessions.closed) {
            let held = self.by_connection.range((connection, 0)..=(connection, u32::MAX));
            for id in held.map(|(&(_, id), _)| id).collect::<Vec<_>>() {
                self.unsubscribe(connection, id, cx.queries);
            }
            self.paused.remove(&connection);
        }
        self.supply.blocks.pinned = self.reading_whole.iter().map(|id| self.subscriptions[id].next).min();
        let is_behind = self.supply.poll(cx.now.mono_us, cx.venue.published(), reader, out);
        self.supply.take_news().into_iter().for_each(|news| self.hear(news, cx));
        if cx.sessions.logouts.are_all_heard() || !self.is_live(cx) {
            self.ready.extend(self.awaiting_logouts.drain(..).map(|id| (id, Height(0))));
        }
        self.tidy(cx);
        self.sweep(cx);
        self.serve_waiting(cx);
        let mut more = self.serve_history(cx);

        let mut work = 0;
        while work < WORK_PER_TURN
            && let Some((id, from)) = self.ready.pop_front()
        {
            work += WORK_PER_STEP + self.step(id, from, cx);
        }
        if work > 0 {
            self.serve_waiting(cx);
            more = self.serve_history(cx);
        }
        self.order_supplies(cx, out);
        more || is_behind || !self.ready.is_empty()
    }

    fn hear(&mut self, news: News, cx: &mut Context) {
        let woken = match news {
            News::Tickers { before } => self.tickers.wake(self.supply.tickers(), before),
            News::Book(market) => self.books.wake(cx.now.mono_us, market, &mut self.supply),
            News::BookRefused(market, QueryError::Busy) => {
                return self.books.take(market).into_iter().for_each(|id| self.end(id, QueryError::Busy, cx));
            }
            // The market is known to exist, so its readers ask again.
            News::BookRefused(market, _) => self.books.take(market),
        };
        self.wake(woken, Height(0));
    }

    /// Headers must name an engine, and the distant past is read like any other query. The rest is for the relay, if any.
    fn order_supplies(&mut self, cx: &mut Context, out: &mut Outbox) {
        let is_the_relays = |supply: &Supply, want| match want {
            Want::Header(_) => false,
            Want::Block(height) => supply.is_relayed() && supply.blocks.is_recent(height),
            Want::Book(_) | Want::Tickers => supply.is_relayed(),
        };
        for want in self.supply.ask(cx.now.mono_us, is_the_relays, out) {
            let (Identity { sender: asker, holder }, query) = want.query();
            let (waiter, generation) = (Waiter::Supply(want), Generation::ENDLESS);
            cx.queries.ask(
                cx.now.mono_us,
                Question { waiter, asker, holder, generation, query },
                Freshness::default(),
            );
        }
        cx.jobs.extend(self.supply.jobs().map(|body| Job(Work::Index(body))));
    }

    /// Whether blocks are being made, and can be had. A gateway whose relays are all lost does not turn to the executors:
    /// hundreds would do so at once, and trading comes first.
    fn is_live(&self, cx: &Context) -> bool {
        cx.venue.is_live(cx.now) && self.supply.silence_us(cx.now.mono_us) < 2 * cx.venue.outage_us
    }

    /// Ends the subscriptions of slow readers, and during an outage gives all others a turn to end.
    fn tidy(&mut self, cx: &mut Context) {
        let now_us = cx.now.mono_us;
        if now_us < self.tidy_at_us {
            return;
        }
        self.tidy_at_us = now_us + TIDY_EVERY_US;
        let slow: Vec<_> =
            self.paused.extract_if(|_, (since_us, _)| now_us >= *since_us + SLOW_READER_US).collect();
        for id in slow.into_iter().flat_map(|(_, (_, ids))| ids) {
            self.end(id, QueryError::Busy, cx);
        }
        if !self.is_live(cx) {
            let woken = [self.tickers.wake_all(), self.books.wake_all(), self.history.take_all()].concat();
            self.wake(woken, Height(0));
            self.wake_all_sleepers();
            for (_, ids) in mem::take(&mut self.waiting) {
                self.wake(ids, Height(0));
            }
        }
    }

    /// Wakes the sleepers that each new block has something for.
    fn sweep(&mut self, cx: &mut Context) {
        while self.swept < cx.venue.published() && !self.asleep.is_empty() {
            let height = Height(self.swept.0 + 1);
            if height.0.is_multiple_of(CURSOR_EVERY_BLOCKS) || self.supply.blocks.is_too_old(height) {
                self.wake_all_sleepers();
                break;
            }
            let Some((index, unsaid)) = self.supply.blocks.index(height) else {
                let topic = *self.asleep.keys().next().expect("some sleep");
                return self.supply.blocks.want(cx.now.mono_us, height, topic);
            };
            // A burst's block names tens of thousands of accounts, so they are passed over if none is followed.
            let accounts = (self.following_accounts > 0).then(|| index.accounts().map(Topic::Account));
            let topics = index.public_topics().chain(accounts.into_iter().flatten()).chain(unsaid);
            let woken = topics.filter_map(|topic| self.asleep.remove(&topic)).flatten();
            self.ready.extend(woken.map(|id| (id, height)));
            if index.has_sweeps() {
                let is_swept = |id: &SubscriptionId| {
                    self.subscriptions.get(id).is_some_and(|it| index.has_sweep_of(it.interest.asker))
                };
                let woken =
                    self.asleep.extract_if(|_, ids| ids.iter().any(is_swept)).flat_map(|(_, ids)| ids);
                self.ready.extend(woken.map(|id| (id, height)));
            }
            self.swept = height;
        }
        self.swept = cx.venue.published();
    }

    /// Whether a client waits for the header of the block at `height`, and it has yet to be fetched.
    pub fn owes_header(&self, height: Height) -> bool {
        self.waiting.contains_key(&(height, Need::Header))
            && self.supply.blocks.get(height, Topic::Headers).is_none()
    }

    /// Those who follow the present, newest first. They come before the readers of history.
    fn serve_waiting(&mut self, cx: &mut Context) {
        let published = self.waiting.range(..=(cx.venue.published(), Need::Index));
        for (height, need) in published.rev().take(HEIGHTS_PER_TURN).map(|(&key, _)| key).collect::<Vec<_>>()
        {
            // A block may have been cut for some of their topics only. The others then come back here.
            let first = self.waiting[&(height, need)].iter().find_map(|id| self.subscriptions.get(id));
            let topic =
                if need == Need::Header { Some(Topic::Headers) } else { first.map(|it| it.interest.topic) };
            if let Some(topic) = topic
                && self.supply.blocks.get(height, topic).is_none()
                && !self.supply.blocks.is_too_old(height)
                && !(is_old(height, cx) && self.supply.blocks.has_failed(height, topic))
            {
                self.supply.blocks.want(cx.now.mono_us, height, topic);
                continue;
            }
            let ids = self.waiting.remove(&(height, need)).expect("just listed");
            if need == Need::Header && height == cx.venue.published() {
                // Clients count the three blocks from the newest header that they have seen. Visitors send nothing.
                for id in ids {
                    match self.subscriptions.get(&id).map(|it| it.interest.asker) {
                        Some(SenderId::PUBLIC) => self.ready.push_back((id, Height(0))),
                        _ => self.ready.push_front((id, Height(0))),
                    }
                }
            } else {
                self.wake(ids, Height(0));
            }
        }
    }

    /// Takes a ready subscription through at most one block, and puts it in its next place. Returns a
    /// measure of the work.
    fn step(&mut self, id: SubscriptionId, from: Height, cx: &mut Context) -> usize {
        let is_live = self.is_live(cx);
        let Some(subscription) = self.subscriptions.get_mut(&id) else { return 0 };
        subscription.next = subscription.next.max(from);
        let (next, need, connection) =
            (subscription.next, subscription.need(), subscription.interest.connection);
        let topic = subscription.interest.topic;

        if topic != Topic::Headers && !is_live {
            self.end(id, QueryError::Unavailable, cx);
        } else if cx.sessions.get(connection).is_some_and(|session| session.congested) {
            self.paused.entry(connection).or_insert((cx.now.mono_us, Vec::new())).1.push(id);
        } else if !topic.is_public() && !cx.sessions.logouts.are_all_heard() {
            self.awaiting_logouts.push(id);
        } else if subscription.reads_state() {
            let news = match topic.basis() {
                Topic::Tickers(market) => self.tickers.read((id, subscription), market, &self.supply),
                Topic::Book(market) => {
                    self.books.read(cx.now.mono_us, (id, subscription), market, &mut self.supply)
                }
                _ => unreachable!("no other topic has a state"),
            };
            let Some((height, update, work)) = news else { return 0 };
            // Tickers show the best prices of the block that was open.
            if let (Topic::Tickers(_), Some(session)) = (topic.basis(), cx.sessions.get(connection)) {
                session.seen = session.seen.and_block(Height(height.0 + 1));
            }
            (subscription.told, subscription.next) = (Some(height), Height(height.0 + 1));
            cx.sessions.reply(connection, Reply::Feed { id: subscription.interest.id, height, update });
            self.ready.extend((!subscription.reads_state()).then_some((id, Height(0))));
            return work;
        } else if next > self.swept && subscription.may_sleep() {
            self.asleep.entry(topic.basis()).or_default().push(id);
        } else if let Some(block) =
            self.supply.blocks.get(next, topic).filter(|_| next <= cx.venue.published())
        {
            let (step, work) = subscription.read(block);
            match step {
                Step::Recheck => {
                    check(id, subscription, self.listed, cx);
                    return work;
                }
                Step::Skip => {}
                Step::Send(update) => {
                    let id = subscription.interest.id;
                    cx.sessions.reply(connection, Reply::Feed { id, height: next, update });
                }
            }
            self.ready.push_back((id, Height(0)));
            return work;
        } else if self.supply.blocks.is_too_old(next) {
            let has_ended = next.epoch() < cx.venue.published().epoch();
            self.end(id, if has_ended { QueryError::EpochEnded } else { QueryError::TooOld }, cx);
        } else if next.0 > cx.venue.published().0 + 1 {
            // It is looked at again with each block, so that it is dropped soon after it ends.
            self.waiting.entry((Height(cx.venue.published().0 + 1), Need::Header)).or_default().push(id);
        } else if is_old(next, cx) {
            self.history.push(cx.now.mono_us, subscription.interest.identity().party(), id);
        } else {
            self.waiting.entry((next, need)).or_default().push(id);
        }
        0
    }
}

fn is_old(height: Height, cx: &Context) -> bool {
    height.0 + RECENT_BLOCKS < cx.venue.published().0
}

/// Asks what `subscription` must know before it reads on, and says whether there was anything.
fn check(
    id: SubscriptionId,
    subscription: &mut Subscription,
    listed: Option<MarketId>,
    cx: &mut Context,
) -> bool {
    let Some(query) = subscription.check(listed) else { return false };
    let Interest { connection, asker, holder, generation, .. } = subscription.interest;
    // A refusal is final, so it must not come from a node that has yet to run what the client may have heard of.
    let seen =
        cx.sessions.get(connection).map(|it| it.seen).unwrap_or_default().and_block(cx.venue.published());
    // A feed of an account opens with a read of it. Later checks only follow the blocks.
    let is_a_read = subscription.query.is_none() && !query.is_public() && cx.venue.rules >= Rules::V6;
    let freshness =
        if is_a_read { Freshness::unconfirmed(cx.venue) } else { Freshness { seen, ..Freshness::default() } };
    let question =
        Question { waiter: Waiter::Subscription { connection, id }, asker, holder, generation, query };
    subscription.query = Some(cx.queries.ask(cx.now.mono_us, question, freshness));
    true
}
