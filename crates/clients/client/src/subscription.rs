//! Streams that carry on from their cursor, at any gateway, with no gap or repeat.

use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewater_types::client::{Reply, Request, Topic, Update};
use tidewater_types::query::QueryError;
use tidewater_types::{Height, UnixMillis};
use tokio::time::{Instant, sleep_until};

use crate::asking::Setback;
use crate::backoff::Backoff;
use crate::connection::{Connection, Feed};
use crate::link::lock;
use crate::told::open_after;
use crate::{Error, Sender};

pub struct Subscription {
    sender: Sender,
    topic: Topic,
    /// The first block not delivered yet. `None` while a book waits for its snapshot.
    cursor: Option<Height>,
    feed: Option<Feed>,
    /// It may take a round trip, which is longer than some callers wait at a time. The lock only keeps this type `Sync`.
    opening: Mutex<Option<BoxFuture<'static, Opened>>>,
    /// The connection that has just called it unavailable.
    failed: Option<Arc<Connection>>,
    /// It has had no update since it left a connection, which may hold its place under the limit for a few seconds yet.
    has_moved: bool,
    at_limit_since: Option<Instant>,
    backoff: Backoff,
    /// Kept here, or a caller that keeps cancelling `next` would keep restarting the wait.
    resume_at: Instant,
}

impl Sender {
    /// Follows `topic` from block `from`, or from now. A book that starts now begins with a snapshot. Any other
    /// topic waits for a new block, and is [`Error::Unreachable`] if none comes within the client's patience.
    ///
    /// Tickers, depth and margin have no past. They start at the present, and `from` only keeps them from starting earlier.
    pub async fn subscribe(&self, topic: Topic, from: Option<Height>) -> Result<Subscription, Error> {
        // "Now" is pinned here: a connection may end before the first update tells us where we are.
        let cursor = match (from, topic) {
            (Some(_), _) | (None, Topic::Book(_) | Topic::Depth(_)) => from,
            (None, _) => Some(Height(self.present().await?.0 + 1)),
        };
        let mut subscription = Subscription {
            sender: self.clone(),
            topic,
            cursor,
            feed: None,
            opening: Mutex::default(),
            failed: None,
            has_moved: false,
            at_limit_since: None,
            backoff: Backoff::new(),
            resume_at: Instant::now(),
        };
        self.client().link.patiently(subscription.open().map(Ok)).await?;
        Ok(subscription)
    }

    /// A block that was sealed after this call began. A gateway that is cut off, or catching up, shows an old block as
    /// its newest, but its clock runs on.
    ///
    /// Those after it must not be passed over by their times: a block that an outage holds up keeps its time.
    async fn present(&self) -> Result<Height, Error> {
        let link = &self.client().link;
        let asking = async {
            let (mut backoff, mut asked) = (Backoff::new(), UnixMillis::MAX);
            loop {
                if let Some((Height(1..), time)) = link.connection(None).await.ping().await {
                    // A restore may set the clock back meanwhile.
                    asked = asked.min(time);
                    let header = self.header(None).await?;
                    if header.time >= asked {
                        return Ok(header.height);
                    }
                }
                backoff.wait().await;
            }
        };
        link.patiently(asking).await
    }
}

impl Subscription {
    /// The block to pass as `from` to carry on after what [`Self::next`] has returned.
    pub fn cursor(&self) -> Option<Height> {
        self.cursor
    }

    /// The next block's update. It waits through any outage, and is safe to cancel. A book that has
    /// fallen behind the kept history starts again with a snapshot; any other topic then fails.
    pub async fn next(&mut self) -> Result<(Height, Update), Error> {
        loop {
            let Some(feed) = &mut self.feed else {
                if Instant::now() < self.resume_at {
                    sleep_until(self.resume_at).await;
                }
                self.open().await;
                continue;
            };
            let reply = feed.replies.recv().await;
            let (link, failed) = (&self.sender.client().link, self.failed.take());
            self.has_moved |=
                reply.is_none() || failed.as_ref().is_some_and(|it| !Arc::ptr_eq(it, &feed.connection));
            let at_limit_since = self.at_limit_since.take().unwrap_or_else(Instant::now);
            match reply {
                Some(Reply::Feed { height, update, .. }) => {
                    // Feeds do not stay on a spare, so one that serves what the first cannot takes its place.
                    if let Some((failed, current)) = failed.zip(link.current(None))
                        && Arc::ptr_eq(&failed, &current)
                        && !Arc::ptr_eq(&failed, &feed.connection)
                    {
                        failed.unavailable.notify_one();
                    }
                    // A margin is read after the block that called for it.
                    let shown =
                        if let Update::Margin(view) = &update { view.height.max(height) } else { height };
                    lock(&link.told).note_sealed(&feed.connection, shown);
                    if matches!(update, Update::Tickers(_) | Update::FullTickers(_) | Update::Margin(_)) {
                        lock(&link.told).note(&feed.connection, open_after(shown));
                    }
                    self.cursor = Some(Height(shown.0 + 1));
                    (self.backoff, self.has_moved) = (Backoff::new(), false);
                    return Ok((height, update));
                }
                Some(Reply::FeedEnded { next, reason, .. }) => match reason {
                    QueryError::Busy | QueryError::Unavailable => {
                        self.cursor = self.cursor.map(|cursor| cursor.max(next));
                        if reason == QueryError::Unavailable {
                            link.could_not_read(self.failed.insert(feed.connection.clone()));
                        }
                    }
                    QueryError::TooOld if matches!(self.topic, Topic::Book(_) | Topic::Depth(_)) => {
                        self.cursor = None
                    }
                    QueryError::TooManySubscriptions
                        if self.has_moved && at_limit_since.elapsed() < link.options.patience =>
                    {
                        self.at_limit_since = Some(at_limit_since)
                    }
                    _ => return Err(reason.into()),
                },
                _ => {}
            }
            self.feed = None;
            self.resume_at = Instant::now() + self.backoff.next_wait();
        }
    }

    /// Safe to cancel: the next call goes on where this one was.
    async fn open(&mut self) {
        let opening = self.opening.get_mut().expect("it is never locked").get_or_insert_with(|| {
            Box::pin(open(self.sender.clone(), self.topic, self.cursor, self.failed.take()))
        });
        (self.feed, self.failed) = opening.await;
        self.opening = Mutex::default();
    }
}

/// A feed, and the last connection that called it unavailable.
type Opened = (Option<Feed>, Option<Arc<Connection>>);

async fn open(
    sender: Sender,
    topic: Topic,
    from: Option<Height>,
    mut failed: Option<Arc<Connection>>,
) -> Opened {
    let (asker, link) = (sender.id(), &sender.client().link);
    let (told, mut backoff) = (lock(&link.told).clone(), Backoff::new());
    loop {
        let connection = match link.instead_of(failed.as_ref(), asker) {
            Some(other) => other,
            None => link.connection(Some(asker)).await,
        };
        // A snapshot is of the gateway's present, which must not be this client's past.
        let due = if from.is_none() { told.due_from(&connection) } else { Height(0) };
        match sender.catch_up(&connection, due).await {
            Err(Setback::Passing) => {}
            Err(Setback::Unavailable) => link.could_not_read(failed.insert(connection)),
            _ => return (connection.subscribe(|id| Request::Subscribe { id, asker, topic, from }), failed),
        }
        backoff.wait().await;
    }
}
