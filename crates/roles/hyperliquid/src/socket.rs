//! `/ws`: subscriptions, and requests that are posted over the socket.

use std::collections::HashMap;
use std::time::Duration;

use axum::extract::ws::{Message, Utf8Bytes, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tidewater_api::limits;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Address;
use crate::account_feeds::Private;
use crate::failure::{Failure, Result};
use crate::http::Caller;
use crate::info::{BookName, Dex};
use crate::market_data::minutes;
use crate::market_feeds::{self, Public};
use crate::shapes::text;

/// How long a channel that lost the venue waits before it goes on from where it was.
pub const RESUME_AFTER: Duration = Duration::from_secs(1);
const MAX_SUBSCRIPTIONS: usize = 1024;
/// With no token, as for the public elsewhere.
const MAX_PUBLIC_SUBSCRIPTIONS: usize = 128;
/// Posts under way. Beyond these the socket is not read.
const MAX_POSTS: usize = 256;
/// Messages that wait to be written.
const OUTBOX: usize = 16;
const IDLE_TIME: Duration = Duration::from_secs(300);
const BUFFER_BYTES: usize = 4 << 10;

pub type Outbox = mpsc::Sender<Utf8Bytes>;

pub fn message(channel: &str, data: &impl Serialize) -> Utf8Bytes {
    format!(r#"{{"channel":"{channel}","data":{}}}"#, text(data)).into()
}

pub fn error(failure: &Failure) -> Utf8Bytes {
    message("error", &failure.message)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Method {
    Ping,
    Subscribe,
    Unsubscribe,
    Post,
}

#[derive(Deserialize)]
struct Incoming {
    method: Method,
    #[serde(default)]
    subscription: Value,
    #[serde(default)]
    id: Value,
    request: Option<Post>,
}

#[derive(Deserialize)]
struct Post {
    #[serde(rename = "type")]
    kind: PostKind,
    payload: Box<RawValue>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
enum PostKind {
    Info,
    Action,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase")]
enum Subscription {
    L2Book(BookName),
    Bbo { coin: String },
    Trades { coin: String },
    ActiveAssetCtx { coin: String },
    Candle { coin: String, interval: String },
    AllMids(Dex),
    OrderUpdates { user: Address },
    UserFills { user: Address },
    UserEvents { user: Address },
}

#[derive(PartialEq, Eq, Hash)]
enum Name {
    Public(Public),
    Private(Private, Address),
}

pub async fn upgrade(caller: Caller, upgrade: WebSocketUpgrade) -> Result<Response> {
    // A wrong token fails the handshake.
    caller.channel().await?;
    let upgrade = upgrade
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_frame_size(limits::MESSAGE_BYTES)
        .max_message_size(limits::MESSAGE_BYTES);
    Ok(upgrade.on_upgrade(async move |socket| {
        let ((out, outbox), place) = (mpsc::channel(OUTBOX), caller.place.clone());
        let (followed, followers, posts) = Default::default();
        place.while_held(Client { caller, out, followed, followers, posts }.serve(socket, outbox)).await;
    }))
}

struct Client {
    caller: Caller,
    out: Outbox,
    followed: HashMap<Name, AbortHandle>,
    /// One ends only if it cannot go on, and the connection then ends with it.
    followers: JoinSet<Failure>,
    posts: JoinSet<Utf8Bytes>,
}

impl Client {
    async fn serve(mut self, mut socket: WebSocket, mut outbox: mpsc::Receiver<Utf8Bytes>) -> Option<()> {
        let mut idle = std::pin::pin!(sleep_until(Instant::now() + IDLE_TIME));
        loop {
            // Until it has shown a good signature, a connection has one request under way, as over HTTP.
            let most_posts = if self.caller.connection().is_proven() { MAX_POSTS } else { 1 };
            let (text, is_last) = tokio::select! {
                Some(text) = outbox.recv() => (text, false),
                Some(Ok(text)) = self.posts.join_next() => (text, false),
                Some(ended) = self.followers.join_next() => match ended {
                    Ok(failure) => (error(&failure), true),
                    Err(_unsubscribed) => continue,
                },
                read = socket.recv(), if self.posts.len() < most_posts => {
                    idle.as_mut().reset(Instant::now() + IDLE_TIME);
                    let Message::Text(text) = read?.ok()? else { continue };
                    match self.handle(&text).await {
                        Ok(Some(text)) => (text, false),
                        Ok(None) => continue,
                        Err(failure) => (error(&failure), false),
                    }
                }
                () = &mut idle => (error(&Failure::declined("nothing was sent for 300 s")), true),
            };
            timeout(limits::STALL_TIME, socket.send(Message::Text(text))).await.ok()?.ok()?;
            if is_last {
                return timeout(limits::STALL_TIME, socket.send(Message::Close(None))).await.ok()?.ok();
            }
        }
    }

    async fn handle(&mut self, text: &str) -> Result<Option<Utf8Bytes>> {
        let Incoming { method, subscription, id, request } = serde_json::from_str(text)?;
        let method = match method {
            Method::Ping => return Ok(Some(r#"{"channel":"pong"}"#.into())),
            Method::Post => {
                let post = request.ok_or_else(|| Failure::invalid("a post needs a request"))?;
                self.posts.spawn(answer(self.caller.clone(), id, post));
                return Ok(None);
            }
            Method::Subscribe => {
                let name = self.resolve(Subscription::deserialize(&subscription)?).await?;
                if self.followed.contains_key(&name) {
                    return Err(Failure::declined(format!("Already subscribed: {subscription}")));
                }
                let most = if self.caller.has_token() { MAX_SUBSCRIPTIONS } else { MAX_PUBLIC_SUBSCRIPTIONS };
                if self.followed.len() >= most {
                    return Err(Failure::declined(format!("this connection may have {most} subscriptions")));
                }
                let follower = self.follower(&name).await?;
                self.followed.insert(name, self.followers.spawn(follower));
                "subscribe"
            }
            Method::Unsubscribe => {
                let name = self.resolve(Subscription::deserialize(&subscription)?).await?;
                let follower = self.followed.remove(&name);
                follower
                    .ok_or_else(|| Failure::declined(format!("Already unsubscribed: {subscription}")))?
                    .abort();
                "unsubscribe"
            }
        };
        Ok(Some(message("subscriptionResponse", &json!({ "method": method, "subscription": subscription }))))
    }

    async fn resolve(&self, subscription: Subscription) -> Result<Name> {
        let market = async |name: &str| -> Result<_> {
            let channel = self.caller.channel().await?;
            Ok(self.caller.service.markets.coins_named(&channel, name).await?.named(name)?.id)
        };
        Ok(match subscription {
            Subscription::L2Book(book) => Name::Public(Public::Book(market(book.coin()?).await?)),
            Subscription::Bbo { coin } => Name::Public(Public::Best(market(&coin).await?)),
            Subscription::Trades { coin } => Name::Public(Public::Trades(market(&coin).await?)),
            Subscription::ActiveAssetCtx { coin } => Name::Public(Public::Context(market(&coin).await?)),
            Subscription::Candle { coin, interval } => {
                minutes(&interval)?;
                Name::Public(Public::Candle(market(&coin).await?, interval))
            }
            Subscription::AllMids(dex) => Name::Public(dex.check().map(|()| Public::Mids)?),
            Subscription::OrderUpdates { user } => Name::Private(Private::Orders, user),
            Subscription::UserFills { user } => Name::Private(Private::Fills, user),
            Subscription::UserEvents { user } => Name::Private(Private::Events, user),
        })
    }

    async fn follower(&self, name: &Name) -> Result<BoxFuture<'static, Failure>> {
        let (service, out) = (&self.caller.service, self.out.clone());
        Ok(match *name {
            Name::Public(ref public) => {
                let coins = service.markets.coins_with(&*self.caller.channel().await?, |_| true).await?;
                Box::pin(market_feeds::follow(service, coins, public.clone(), out))
            }
            Name::Private(private, user) => Box::pin(
                private.start(self.caller.account(user).await?).await?.follow(self.caller.clone(), out),
            ),
        })
    }
}

async fn answer(caller: Caller, id: Value, Post { kind, payload }: Post) -> Utf8Bytes {
    let response = match kind {
        PostKind::Action => {
            let reply =
                caller.exchange(payload.get()).await.unwrap_or_else(|failure| text(&failure.as_status()));
            format!(r#"{{"type":"action","payload":{reply}}}"#)
        }
        PostKind::Info => match caller.info(payload.get()).await {
            Ok(data) => {
                let asked = serde_json::from_str::<Value>(payload.get()).unwrap_or_default();
                format!(r#"{{"type":"info","payload":{{"type":{},"data":{data}}}}}"#, asked["type"])
            }
            Err(failure) => text(&json!({ "type": "error", "payload": failure.message })),
        },
    };
    format!(r#"{{"channel":"post","data":{{"id":{id},"response":{response}}}}}"#).into()
}
