//! A socket's subscriptions. They are set up in order, and one that is asked for in an outage waits for its end.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::SystemTime;

use futures_util::future::BoxFuture;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_bridge::Bridge;
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Height, UnixMillis};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use crate::Address;
use crate::account_feeds::Private;
use crate::channel::{connect, unpack};
use crate::failure::{Failure, Result};
use crate::feed::Feed;
use crate::http::Caller;
use crate::info::Options;
use crate::market_data::minutes;
use crate::market_feeds::{self, Public};
use crate::outbox::Outbox;
use crate::socket::{RESUME_AFTER, error, message};
use crate::state_feeds::State;

pub const MAX_SUBSCRIPTIONS: usize = 1024;
/// With no token, as for the public elsewhere.
const MAX_PUBLIC_SUBSCRIPTIONS: usize = 128;
/// Of a subscription's JSON, which is kept while it waits.
const MAX_BYTES: usize = 1024;
/// No two regions are further apart, one way.
const FURTHEST_MS: u64 = 250;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase")]
enum Subscription {
    L2Book {
        coin: String,
        fast: Option<bool>,
    },
    Bbo {
        coin: String,
    },
    Trades {
        coin: String,
    },
    ActiveAssetCtx {
        coin: String,
    },
    Candle {
        coin: String,
        interval: String,
    },
    AllMids {},
    OrderUpdates {
        user: Address,
    },
    UserFills {
        user: Address,
    },
    UserFundings {
        user: Address,
    },
    ActiveAssetData {
        user: Address,
        coin: String,
    },
    ClearinghouseState {
        user: Address,
    },
    OpenOrders {
        user: Address,
    },
    #[serde(alias = "user")]
    UserEvents {
        user: Address,
    },
}

#[derive(PartialEq, Eq, Hash)]
enum Name {
    Public(Public),
    Private(Private, Address),
    State(State, Address),
}

/// A `subscribe` or an `unsubscribe`.
pub struct Change {
    is_start: bool,
    subscription: Subscription,
    /// As the client wrote it.
    asked: Value,
    /// The gateway's newest block when it was read. The channel begins after that, however long it takes to set up.
    height: Option<Height>,
    /// The earliest and the latest that the venue's time then was.
    time: RangeInclusive<UnixMillis>,
}

/// Clients tell by these words and the JSON which subscription an error is of.
fn refusal(asked: &Value, failure: Failure) -> Failure {
    if failure.is_passing() {
        return failure;
    }
    // They take all up to the last brace for that JSON.
    let why = failure.message.replace(['{', '}'], "");
    Failure::new(failure.status, format!("Invalid subscription {asked}: {why}"))
}

/// A gateway's `clock` is late by its distance from the leader. This host's makes up for that, as far as it can be right.
fn present(clock: UnixMillis, wall: SystemTime) -> RangeInclusive<UnixMillis> {
    let wall = wall.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |it| it.as_millis() as u64);
    clock..=wall.clamp(clock, clock + FURTHEST_MS)
}

impl Change {
    pub async fn new(bridge: &Bridge, is_start: bool, asked: Value) -> Result<Self> {
        if asked.to_string().len() > MAX_BYTES {
            return Err(Failure::invalid(format!("a subscription has at most {MAX_BYTES} bytes")));
        }
        let read = || {
            Options::deserialize(&asked)?.check()?;
            Ok(Subscription::deserialize(&asked)?)
        };
        let subscription = read().map_err(|failure| refusal(&asked, failure))?;
        let (height, time) = connect(bridge, None)
            .await
            .map_or((None, 0..=0), |it| (it.height, present(it.time, SystemTime::now())));
        Ok(Self { is_start, subscription, asked, height, time })
    }
}

struct Subscriptions {
    caller: Caller,
    out: Outbox,
    followed: HashMap<Name, AbortHandle>,
    /// One ends only if it cannot go on, and the connection then ends with it.
    followers: JoinSet<Failure>,
}

/// Makes the `changes`, until a channel cannot go on.
pub async fn serve(caller: Caller, changes: mpsc::Receiver<Change>, out: Outbox) -> Failure {
    let (followed, followers) = Default::default();
    let Err(failure) = Subscriptions { caller, out, followed, followers }.serve(changes).await;
    failure
}

impl Subscriptions {
    async fn serve(mut self, mut changes: mpsc::Receiver<Change>) -> Result<Infallible> {
        loop {
            let change = tokio::select! {
                change = changes.recv() => change.ok_or_else(Failure::unavailable)?,
                Some(ended) = self.followers.join_next() => match ended {
                    Ok(failure) => return Err(failure),
                    Err(_unsubscribed) => continue,
                },
            };
            // No client asks again, since the same error from a running channel means that it will resume.
            while let Err(failure) = self.make(&change).await {
                self.out.send(error(&failure)).await;
                if !failure.is_passing() {
                    break;
                }
                sleep(RESUME_AFTER).await;
            }
        }
    }

    async fn make(&mut self, change: &Change) -> Result<()> {
        let Change { is_start, subscription, asked, .. } = change;
        let name = self.resolve(subscription).await.map_err(|failure| refusal(asked, failure))?;
        let confirm =
            |method| message("subscriptionResponse", &json!({ "method": method, "subscription": asked }));
        if !is_start {
            let follower = self.followed.remove(&name);
            follower.ok_or_else(|| Failure::declined(format!("Already unsubscribed: {asked}")))?.abort();
            self.out.send(confirm("unsubscribe")).await;
            return Ok(());
        }
        if self.followed.contains_key(&name) {
            return Err(Failure::declined(format!("Already subscribed: {asked}")));
        }
        let most = if self.caller.has_token() { MAX_SUBSCRIPTIONS } else { MAX_PUBLIC_SUBSCRIPTIONS };
        if self.followed.len() >= most {
            return Err(refusal(
                asked,
                Failure::declined(format!("this connection may have {most} subscriptions")),
            ));
        }
        let follower = self.follower(&name, change).await.map_err(|failure| refusal(asked, failure))?;
        self.out.send(confirm("subscribe")).await;
        self.followed.insert(name, self.followers.spawn(follower));
        Ok(())
    }

    async fn resolve(&self, subscription: &Subscription) -> Result<Name> {
        let market = async |name: &str| -> Result<_> {
            let channel = self.caller.channel().await?;
            Ok(self.caller.markets().coins_named(&channel, name).await?.named(name)?.id)
        };
        Ok(match subscription {
            Subscription::L2Book { coin, fast: Some(true) } => {
                Name::Public(Public::FastBook(market(coin).await?))
            }
            Subscription::L2Book { coin, .. } => Name::Public(Public::Book(market(coin).await?)),
            Subscription::Bbo { coin } => Name::Public(Public::Best(market(coin).await?)),
            Subscription::Trades { coin } => Name::Public(Public::Trades(market(coin).await?)),
            Subscription::ActiveAssetCtx { coin } => Name::Public(Public::Context(market(coin).await?)),
            Subscription::Candle { coin, interval } => {
                minutes(interval)?;
                Name::Public(Public::Candle(market(coin).await?, interval.clone()))
            }
            Subscription::AllMids {} => Name::Public(Public::Mids),
            &Subscription::OrderUpdates { user } => Name::Private(Private::Orders, user),
            &Subscription::UserFills { user } => Name::Private(Private::Fills, user),
            &Subscription::UserFundings { user } => Name::Private(Private::Fundings, user),
            &Subscription::ClearinghouseState { user } => Name::State(State::Positions, user),
            Subscription::ActiveAssetData { user, coin } => {
                Name::State(State::Asset(market(coin).await?), *user)
            }
            &Subscription::OpenOrders { user } => Name::State(State::OpenOrders, user),
            &Subscription::UserEvents { user } => Name::Private(Private::Events, user),
        })
    }

    async fn follower(
        &self,
        name: &Name,
        &Change { height, ref time, .. }: &Change,
    ) -> Result<BoxFuture<'static, Failure>> {
        let (service, out) = (&self.caller.service, self.out.clone());
        Ok(match *name {
            Name::Public(ref public) => {
                let channel = self.caller.channel().await?;
                let coins = self.caller.markets().coins_with(&channel, |_| true).await?;
                // All that this client may have been told anywhere is in that block, or in the one that is open.
                let height = match public {
                    Public::Book(_) | Public::FastBook(_) | Public::Best(_) => {
                        let header = channel.query_patiently(Query::Header { height: None }).await?;
                        Some(unpack!(header, Answer::Header(it) => it.height))
                    }
                    _ => height,
                };
                let from = height.map(|height| Height(height.0 + 1));
                Box::pin(market_feeds::follow(service, coins, public.clone(), from, out))
            }
            Name::State(state, user) => {
                let account = self.caller.account(user).await?;
                account.view().await?;
                let feed = Feed::of_account(&account, None).await?.admitted().await?;
                Box::pin(state.follow(feed, self.caller.clone(), user, out))
            }
            Name::Private(private, user) => {
                let account = self.caller.account(user).await?;
                // It also fails for a link that has lost its grant.
                let present = account.view().await?.height;
                let follower = private.start(account, height.unwrap_or(present), time.clone()).await?;
                let feed = follower.open_feed().await?.admitted().await?;
                Box::pin(follower.follow(feed, self.caller.clone(), out))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NOW: UnixMillis = 1_800_000_000_000;

    fn cut(gateway_late_ms: u64, host_ahead_ms: u64) -> UnixMillis {
        *present(NOW - gateway_late_ms, SystemTime::UNIX_EPOCH + Duration::from_millis(NOW + host_ahead_ms))
            .end()
    }

    #[test]
    fn a_far_gateway_cuts_a_snapshot_at_the_present() {
        assert_eq!(cut(80, 0), NOW);
    }

    #[test]
    fn a_wrong_host_moves_the_cut_no_further_than_any_distance() {
        assert_eq!(cut(0, 5_000), NOW + FURTHEST_MS);
    }
}
