//! One of the venue's feeds, on a bridge connection of its own, so that a slow reader holds up nothing else.

use tidewater_bridge::{Bridge, Replies, Requests};
use tidewater_types::client::{Reply, Request, Topic, Update};
use tidewater_types::{Height, PublicKey, UnixMillis};
use tokio::time::{Interval, interval};

use crate::channel::{Clock, PING_EVERY, connect};
use crate::failure::{Failure, Result};

pub struct Feed {
    requests: Requests,
    replies: Replies,
    clock: Clock,
    pings: Interval,
}

impl Feed {
    pub async fn open(
        bridge: &Bridge,
        link: Option<PublicKey>,
        topic: Topic,
        from: Option<Height>,
    ) -> Result<Self> {
        let (requests, replies, identity, clock) = connect(bridge, link).await?;
        let subscribe = Request::Subscribe { id: 0, asker: identity.sender, topic, from };
        requests.send(subscribe).await.map_err(|_| Failure::unavailable())?;
        Ok(Self { requests, replies, clock, pings: interval(PING_EVERY) })
    }

    /// The next block's update, and the venue's time now.
    pub async fn next(&mut self) -> Result<(Height, Update, UnixMillis)> {
        loop {
            let reply = tokio::select! {
                reply = self.replies.recv() => reply,
                _ = self.pings.tick() => {
                    _ = self.requests.send(Request::Ping { id: 0 }).await;
                    continue;
                }
            };
            match reply {
                Some(Reply::Feed { height, update, .. }) => return Ok((height, update, self.clock.now())),
                Some(Reply::Pong { time, .. }) => self.clock = Clock::at(time),
                Some(Reply::FeedEnded { reason, .. }) => return Err(reason.into()),
                _ => return Err(Failure::unavailable()),
            }
        }
    }
}
