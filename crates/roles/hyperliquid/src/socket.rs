//! `/ws`: subscriptions, and requests that are posted over the socket.

use std::time::Duration;

use axum::Extension;
use axum::extract::ws::{Message, Utf8Bytes, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tidewater_api::{Closing, limits};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::failure::{Failure, Result};
use crate::http::Caller;
use crate::outbox::{Outbox, Unsent};
use crate::shapes::text;
use crate::subscriptions::{self, Change, MAX_SUBSCRIPTIONS};

/// How long a channel that lost the venue waits before it goes on from where it was.
pub const RESUME_AFTER: Duration = Duration::from_secs(1);
/// Posts under way. Beyond these the socket is not read.
const MAX_POSTS: usize = 256;
/// A socket is closed after this long with no message either way.
const IDLE_TIME: Duration = Duration::from_secs(300);
/// How long a client has to answer the closing of its socket.
const CLOSE_TIME: Duration = Duration::from_secs(1);
const BUFFER_BYTES: usize = 4 << 10;

pub fn message(channel: &str, data: &impl Serialize) -> Utf8Bytes {
    format!(r#"{{"channel":"{channel}","data":{}}}"#, text(data)).into()
}

/// Tells of a failure that will pass, and waits until its channel should try again. Any other is returned.
pub async fn outlast(failure: Failure, out: &Outbox) -> std::result::Result<(), Failure> {
    if !failure.is_passing() {
        return Err(failure);
    }
    out.send(error(&failure)).await;
    tokio::time::sleep(RESUME_AFTER).await;
    Ok(())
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

pub async fn upgrade(
    caller: Caller,
    Extension(closing): Extension<Closing>,
    upgrade: WebSocketUpgrade,
) -> Result<Response> {
    // A wrong token fails the handshake.
    caller.channel().await?;
    let upgrade = upgrade
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_frame_size(limits::MESSAGE_BYTES)
        .max_message_size(limits::MESSAGE_BYTES);
    Ok(upgrade.on_upgrade(async move |socket| {
        let ((out, outbox), (changes, asked)) =
            (caller.service.outboxes.open(), mpsc::channel(MAX_SUBSCRIPTIONS));
        let (place, mut tasks) = (caller.place.clone(), JoinSet::new());
        tasks.spawn(subscriptions::serve(caller.clone(), asked, out.clone()));
        if caller.has_token() {
            tasks.spawn(logged_out(caller.clone()));
        }
        let client = Client { caller, out: out.clone(), changes, tasks, posts: JoinSet::new() };
        // The gateway does not exit while `closing` is held.
        place.while_held(out.unless_evicted(client.serve(socket, outbox, &closing))).await;
    }))
}

/// Waits until the link is logged out, or can log in no more.
async fn logged_out(caller: Caller) -> Failure {
    loop {
        let failure = match caller.channel().await {
            Ok(channel) => channel.ended().await,
            Err(failure) => failure,
        };
        if !failure.is_passing() {
            return failure;
        }
        sleep(RESUME_AFTER).await;
    }
}

struct Client {
    caller: Caller,
    out: Outbox,
    changes: mpsc::Sender<Change>,
    /// One ends only if the connection must.
    tasks: JoinSet<Failure>,
    posts: JoinSet<Vec<Unsent>>,
}

async fn write(socket: &mut WebSocket, message: Message) -> Option<()> {
    timeout(limits::STALL_TIME, socket.send(message)).await.ok()?.ok()
}

impl Client {
    async fn serve(
        mut self,
        mut socket: WebSocket,
        mut outbox: mpsc::Receiver<Unsent>,
        closing: &Closing,
    ) -> Option<()> {
        let mut idle = std::pin::pin!(sleep_until(Instant::now() + IDLE_TIME));
        let last = loop {
            // Until it has shown a good signature, a connection has one request under way, as over HTTP.
            let most_posts = if self.caller.connection().is_proven() { MAX_POSTS } else { 1 };
            let has_room = self.posts.len() < most_posts && self.changes.capacity() > 0;
            let texts = tokio::select! {
                Some(text) = outbox.recv() => vec![text],
                Some(Ok(texts)) = self.posts.join_next() => texts,
                Some(ended) = self.tasks.join_next() => break ended.ok(),
                // While subscriptions wait, nothing else may wake this loop.
                _ = self.changes.reserve(), if self.changes.capacity() == 0 => continue,
                read = socket.recv(), if has_room => {
                    let handled = match read?.ok()? {
                        Message::Text(text) => handle(&self.caller, &self.out, &mut self.posts, &self.changes, &text).await,
                        _ => Ok(None),
                    };
                    Vec::from_iter(handled.unwrap_or_else(|failure| Some(error(&failure))).map(|it| self.out.count(it)))
                }
                () = &mut idle => break Some(Failure::declined("nothing was sent for 300 s")),
                () = closing.no_requests.cancelled() => break None,
            };
            idle.as_mut().reset(Instant::now() + IDLE_TIME);
            for text in texts {
                write(&mut socket, Message::Text(text.text())).await?;
            }
        };
        // Every post that was read gets its reply, and no other is read.
        self.tasks.abort_all();
        while let Some(texts) = self.posts.join_next().await {
            for text in texts.unwrap_or_default() {
                write(&mut socket, Message::Text(text.text())).await?;
            }
        }
        if let Some(failure) = last {
            write(&mut socket, Message::Text(error(&failure))).await?;
        }
        write(&mut socket, Message::Close(None)).await?;
        // To exit with input unread would destroy the last replies.
        timeout(CLOSE_TIME, async { while let Some(Ok(_)) = socket.recv().await {} }).await.ok()
    }
}

/// Nothing here waits for a replica, so that no subscription holds up a cancel.
async fn handle(
    caller: &Caller,
    out: &Outbox,
    posts: &mut JoinSet<Vec<Unsent>>,
    changes: &mpsc::Sender<Change>,
    text: &str,
) -> Result<Option<Utf8Bytes>> {
    let Incoming { method, subscription, id, request } = serde_json::from_str(text)?;
    match method {
        Method::Ping => return Ok(Some(r#"{"channel":"pong"}"#.into())),
        Method::Post => {
            let post = request.ok_or_else(|| Failure::invalid("a post needs a request"))?;
            let (texts, out) = (answer(caller.clone(), id, post), out.clone());
            posts.spawn(texts.map(move |texts| texts.into_iter().map(|it| out.count(it)).collect()));
        }
        Method::Subscribe | Method::Unsubscribe => {
            let change =
                Change::new(&caller.service.bridge, matches!(method, Method::Subscribe), subscription)
                    .await?;
            changes.try_send(change).map_err(|_| Failure::unavailable())?;
        }
    }
    Ok(None)
}

async fn answer(caller: Caller, id: Value, Post { kind, payload }: Post) -> Vec<Utf8Bytes> {
    let reply = |response: String| {
        format!(r#"{{"channel":"post","data":{{"id":{id},"response":{response}}}}}"#).into()
    };
    let action = |payload: String| reply(format!(r#"{{"type":"action","payload":{payload}}}"#));
    match kind {
        PostKind::Action => match caller.exchange(payload.get().to_owned()).await {
            Ok(done) => vec![action(done)],
            // ccxt takes any failed post for one that was turned down, and only the `error` channel for "unknown".
            Err(failure) if failure.is_in_doubt() => {
                vec![error(&failure), reply(text(&failure.as_post_error()))]
            }
            Err(failure) => vec![action(text(&failure.as_status()))],
        },
        PostKind::Info => vec![reply(match caller.info(payload.get()).await {
            Ok(data) => {
                let asked = serde_json::from_str::<Value>(payload.get()).unwrap_or_default();
                format!(r#"{{"type":"info","payload":{{"type":{},"data":{data}}}}}"#, asked["type"])
            }
            Err(failure) => text(&json!({ "type": "error", "payload": failure.message })),
        })],
    }
}
