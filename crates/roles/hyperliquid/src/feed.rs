//! One of the venue's feeds, on a bridge connection of its own, so that a slow reader holds up nothing else.

use std::ops::RangeInclusive;

use futures_util::FutureExt;
use tidewater_bridge::{Bridge, Replies, Requests};
use tidewater_types::client::{Reply, Request, Topic, Update};
use tidewater_types::query::QueryError;
use tidewater_types::query::past::MOST_ROWS;
use tidewater_types::{Height, PublicKey, UnixMillis};
use tokio::time::{Interval, interval};

use crate::accounts::Account;
use crate::channel::{Clock, Connected, PING_EVERY, connect, parting};
use crate::failure::{Failure, Result};

pub struct Feed {
    requests: Requests,
    replies: Replies,
    /// What came before the gateway was known to have admitted it.
    early: Option<Reply>,
    clock: Clock,
    pings: Interval,
    /// The block after the newest when it was opened.
    pub first: Option<Height>,
}

impl Feed {
    pub async fn open(
        bridge: &Bridge,
        link: Option<PublicKey>,
        topic: Topic,
        from: Option<Height>,
    ) -> Result<Self> {
        let Connected { requests, replies, identity, time, height } = connect(bridge, link).await?;
        let subscribe = Request::Subscribe { id: 0, asker: identity.sender, topic, from };
        requests.send(subscribe).await.map_err(|_| Failure::unavailable())?;
        let first = height.map(|height| Height(height.0 + 1));
        Ok(Self {
            requests,
            replies,
            early: None,
            clock: Clock::at(time),
            pings: interval(PING_EVERY),
            first,
        })
    }

    pub async fn of_account(account: &Account, from: Option<Height>) -> Result<Self> {
        let key = account.link.token.public_key();
        Self::open(&account.service.bridge, Some(key), Topic::Account(account.id()), from).await
    }

    /// Fails for good if the holder has no room for it. The gateway says that before it answers a later ping.
    pub async fn admitted(mut self) -> Result<Self> {
        self.requests.send(Request::Ping { id: 0 }).await.map_err(|_| Failure::unavailable())?;
        match self.replies.recv().await.ok_or_else(Failure::unavailable)? {
            Reply::FeedEnded { reason: reason @ QueryError::TooManySubscriptions, .. } => {
                Err(Failure::declined(reason))
            }
            reply => Ok(Self { early: Some(reply), ..self }),
        }
    }

    /// By the venue's clock.
    pub fn now(&self) -> UnixMillis {
        self.clock.now()
    }

    /// The next block and those that have come with it, and about a page of rows at most, by `rows` for each.
    pub async fn next_run(
        &mut self,
        rows: impl Fn(Update) -> usize,
    ) -> Result<(RangeInclusive<Height>, usize)> {
        let (first, update) = self.next().await?;
        let (mut last, mut count) = (first, rows(update));
        while count < MOST_ROWS.into()
            && let Some(next) = self.next().now_or_never()
        {
            let (height, update) = next?;
            (last, count) = (height, count + rows(update));
        }
        Ok((first..=last, count))
    }

    /// The next block's update.
    pub async fn next(&mut self) -> Result<(Height, Update)> {
        loop {
            let reply = tokio::select! {
                biased;
                Some(reply) = async { self.early.take() } => Some(reply),
                _ = self.pings.tick() => {
                    _ = self.requests.send(Request::Ping { id: 0 }).await;
                    continue;
                }
                reply = self.replies.recv() => reply,
            };
            match reply {
                Some(Reply::Feed { height, update, .. }) => return Ok((height, update)),
                Some(Reply::Pong { time, .. }) => self.clock = Clock::at(time),
                Some(Reply::FeedEnded { reason, .. }) => return Err(reason.into()),
                Some(Reply::Goodbye { reason }) => return Err(parting(&reason)),
                _ => return Err(Failure::unavailable()),
            }
        }
    }
}
