//! One WebSocket, translated onto one bridge connection.
//!
//! One task does both directions, so a client that does not read is not read either: it cannot pile
//! up answers.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use futures_util::{SinkExt, StreamExt};
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewater_bridge::{Replies, Requests};
use tidewater_json::{self as json, Answer, Problem, ProblemCode, Verdict};
use tidewater_types::client::{self, Reply, Request, Update};
use tidewater_types::detail::Detail;
use tidewater_types::{Height, PublicKey};
use tokio::time::{Instant, timeout};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};
use utoipa::IntoParams;

use crate::directory::FRESH_FOR;
use crate::extract::Params;
use crate::failure::Failure;
use crate::feeds::{Feed, Feeds};
use crate::outbox::{Outbox, WebSocket};
use crate::places::Place;
use crate::{Api, limits};

/// The library's default of 128 KiB would cost 2,500 connections 320 MB.
const READ_BUFFER_BYTES: usize = 4 << 10;
/// Replies written before the socket is flushed and looked at again.
const REPLIES_PER_TURN: usize = 128;
const CLOSED: &str = "the client closed the connection";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Framing {
    /// Makes every message from the gateway an array of replies.
    #[serde(default)]
    batch: bool,
}

/// Open a WebSocket, which carries `Request`s one way and `Reply`s the other
#[utoipa::path(get, path = "/v1/ws", security(), params(Framing), responses(
    (status = 101, description = "The gateway's first message is a `hello`"),
    (status = "default", description = "The request was not a WebSocket handshake", body = Failure),
))]
pub async fn upgrade(
    State(api): State<Arc<Api>>,
    Extension(place): Extension<Arc<Place>>,
    Extension(address): Extension<SocketAddr>,
    Params((), framing): Params<(), Framing>,
    request: axum::extract::Request,
) -> Result<Response, Failure> {
    let response = create_response_with_body(&request, Body::empty)
        .map_err(|error| Failure::invalid(StatusCode::BAD_REQUEST, error))?;
    let settings = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(Some(limits::MESSAGE_BYTES))
        .max_message_size(Some(limits::MESSAGE_BYTES));
    let upgrade = hyper::upgrade::on(request);
    tokio::spawn(async move {
        let Ok(stream) = upgrade.await else { return };
        let socket = WebSocket::from_raw_socket(TokioIo::new(stream), Role::Server, Some(settings)).await;
        let (requests, replies) = api.bridge.connect();
        let (feeds, outbox) = (Feeds::default(), Outbox::new(framing.batch));
        let mut link = Link {
            api,
            socket,
            outbox,
            requests,
            feeds,
            place: place.clone(),
            address,
            asker: None,
            height: Height(0),
            notes: HashMap::new(),
            fetch: None,
            knows_earlier_listings: false,
        };
        let serving = async {
            let Err(reason) = link.translate(replies).await;
            timeout(limits::PARTING_TIME, link.part(reason)).await
        };
        place.while_held(serving).await;
    });
    Ok(response)
}

struct Link {
    api: Arc<Api>,
    socket: WebSocket,
    outbox: Outbox,
    requests: Requests,
    feeds: Feeds,
    place: Arc<Place>,
    address: SocketAddr,
    /// Some sender that has logged in here.
    asker: Option<PublicKey>,
    /// The newest published block that the gateway has mentioned.
    height: Height,
    /// By the id of a copy that has no verdict yet: its details so far, and the symbols that it priced.
    notes: HashMap<u32, (Vec<Detail>, Vec<String>)>,
    /// When this connection began and ceased to wait for the list of markets, if it just has.
    fetch: Option<(Instant, Instant)>,
    knows_earlier_listings: bool,
}

/// The error is why the connection must end.
type Flow<T = ()> = Result<T, String>;

fn untranslatable(error: Problem) -> String {
    format!("unavailable: {}", error.message)
}

/// As much of a message as it takes to refuse it in its own terms.
#[derive(Deserialize)]
struct Envelope {
    #[serde(rename = "type")]
    kind: String,
    id: u32,
}

impl Link {
    async fn translate(&mut self, mut replies: Replies) -> Flow<std::convert::Infallible> {
        loop {
            tokio::select! {
                first = replies.recv() => {
                    let first = first.ok_or("unavailable: the gateway closed the connection")?;
                    // Each stays where the gateway counts it, until its turn.
                    let more = std::iter::from_fn(|| replies.try_recv().ok());
                    for reply in std::iter::once(first).chain(more).take(REPLIES_PER_TURN) {
                        self.pass_reply(reply).await?;
                        if self.outbox.is_full() {
                            self.write().await?;
                        }
                    }
                    self.write().await?;
                }
                message = self.socket.next() => match message {
                    Some(Ok(Message::Text(text))) => self.pass_message(text.as_bytes()).await?,
                    Some(Ok(Message::Binary(bytes))) => self.pass_message(&bytes).await?,
                    // The library has queued its pong. A client that never reads must not pile those up.
                    Some(Ok(Message::Ping(_))) => self.write().await?,
                    Some(Ok(Message::Pong(_) | Message::Frame(_))) => {}
                    Some(Err(error)) => return Err(format!("invalid: {error}")),
                    Some(Ok(Message::Close(_))) | None => return Err(CLOSED.into()),
                },
            }
        }
    }

    /// A message is one request, or an array of requests that stand or fall one by one.
    async fn pass_message(&mut self, text: &[u8]) -> Flow {
        if !text.trim_ascii_start().starts_with(b"[") {
            return self.pass_request(text).await;
        }
        let problem = match serde_json::from_slice::<Vec<&RawValue>>(text) {
            Ok(requests) if requests.len() <= limits::BATCH => {
                for request in requests {
                    self.pass_request(request.get().as_bytes()).await?;
                }
                return Ok(());
            }
            Ok(_) => format!("an array may hold {} requests", limits::BATCH),
            Err(error) => error.to_string(),
        };
        self.outbox.push(&json::Reply::Error { error: Problem::new(ProblemCode::Invalid, problem) });
        self.write().await
    }

    async fn pass_request(&mut self, text: &[u8]) -> Flow {
        let request = match serde_json::from_slice::<json::Request>(text) {
            Ok(request) => {
                let resolved = self.resolve(&request).await;
                if let (
                    json::Request::Submit { id, action: action @ json::Action::Prices { .. }, .. },
                    Ok(_),
                ) = (&request, &resolved)
                {
                    self.notes.insert(*id, (Vec::new(), action.priced_symbols()));
                }
                resolved
            }
            Err(error) => Err(Problem::new(ProblemCode::Invalid, error)),
        };
        match request {
            Ok(Request::Subscribe { id, asker, topic, from }) => {
                self.unsubscribe(id).await?;
                match self.feeds.open(Feed { id, topic, cursor: from }) {
                    Ok(number) => self.send(Request::Subscribe { id: number, asker, topic, from }).await,
                    Err(error) => self.refuse(text, error).await,
                }
            }
            Ok(Request::Unsubscribe { id }) => self.unsubscribe(id).await,
            Ok(Request::Ping { id }) => self.send(Request::Probe { id }).await,
            Ok(request) => self.send(request).await,
            Err(error) => self.refuse(text, error).await,
        }
    }

    /// Requests that piled up during a fetch of the markets share it. With a fetch for each misspelt symbol, the
    /// connection would fall ever further behind.
    async fn resolve(&mut self, request: &json::Request) -> Result<Request, Problem> {
        let now = Instant::now();
        self.fetch.take_if(|(_, ended)| now > *ended + FRESH_FOR);
        let since = self.fetch.map_or(now, |(began, _)| began);
        let resolved = self
            .api
            .directory
            .translate_since(Some(since), &mut self.knows_earlier_listings, self.asker, |catalog| {
                request.resolve(catalog)
            })
            .await;
        if resolved.is_err() && now.elapsed() > FRESH_FOR {
            self.fetch = Some((now, Instant::now()));
        }
        resolved
    }

    async fn unsubscribe(&mut self, id: u32) -> Flow {
        let Some(number) = self.feeds.close(id) else { return Ok(()) };
        self.send(Request::Unsubscribe { id: number }).await
    }

    async fn send(&mut self, request: Request) -> Flow {
        self.requests.send(request).await.map_err(|stopped| stopped.to_string())
    }

    async fn refuse(&mut self, text: &[u8], error: Problem) -> Flow {
        let reply =
            match serde_json::from_slice::<Envelope>(text).as_ref().map(|it| (it.kind.as_str(), it.id)) {
                Ok(("submit", id)) => {
                    json::Reply::Copy { id, arrived: self.height.0, verdict: Verdict::Refused { error } }
                }
                Ok(("query", id)) => json::Reply::Answer { id, answer: Answer::Error { error } },
                Ok(("subscribe", id)) => {
                    self.unsubscribe(id).await?;
                    json::Reply::FeedEnded { id, next: None, error }
                }
                _ => json::Reply::Error { error },
            };
        self.outbox.push(&reply);
        self.write().await
    }

    async fn pass_reply(&mut self, mut reply: Reply) -> Flow {
        crate::login_log::note_reply(&reply, || Some(self.address));
        match &mut reply {
            Reply::Goodbye { reason } => return Err(std::mem::take(reason)),
            Reply::LoggedIn { public_key, identity } => {
                self.place.keep(identity.holder);
                self.asker = Some(*public_key);
            }
            Reply::Hello { height, .. } | Reply::Pong { height, .. } | Reply::Ailing { height, .. } => {
                self.height = self.height.max(*height)
            }
            Reply::Copy { arrived, verdict, .. } => {
                self.height = self.height.max(*arrived);
                self.api.directory.note(verdict);
            }
            Reply::Feed { id, height, update } => return self.pass_update(*id, *height, update).await,
            Reply::FeedEnded { id, .. } => {
                let Some(feed) = self.feeds.get_mut(*id) else { return Ok(()) };
                *id = feed.id;
                self.feeds.close(*id);
            }
            Reply::Detail { id, detail } => {
                self.notes.entry(*id).or_default().0.push(*detail);
                return Ok(());
            }
            Reply::LoginFailed { .. } | Reply::Answer { .. } => {}
        }
        let (details, symbols) = match &reply {
            Reply::Copy { id, verdict, .. } if !self.notes.is_empty() && *verdict != client::Verdict::Ack => {
                self.notes.remove(id).unwrap_or_default()
            }
            _ => Default::default(),
        };
        let describe = |catalog: &_| match json::Reply::describe(&reply, None, catalog)? {
            json::Reply::Copy { id, arrived, verdict } => Ok(json::Reply::Copy {
                id,
                arrived,
                verdict: verdict.explained(&details, &symbols, catalog)?,
            }),
            described => Ok(described),
        };
        let described = match (self.api.directory.translate(self.asker, describe).await, &reply) {
            (Ok(described), _) => described,
            (Err(error), &Reply::Answer { id, .. }) => {
                json::Reply::Answer { id, answer: Answer::Error { error } }
            }
            // An outcome whose market cannot be looked up now is for the next copy to get.
            (Err(_), &Reply::Copy { id, arrived, .. }) => {
                json::Reply::Copy { id, arrived: arrived.0, verdict: Verdict::InDoubt }
            }
            (Err(error), _) => return Err(untranslatable(error)),
        };
        self.outbox.push(&described);
        Ok(())
    }

    async fn pass_update(&mut self, number: u32, height: Height, update: &Update) -> Flow {
        let Some(feed) = self.feeds.get_mut(number) else { return Ok(()) };
        let describe = |catalog: &_| self.api.update_cache.text(feed.topic, height, update, catalog);
        // Skipping an update would leave a gap. The client resumes from its cursor.
        let text = self.api.directory.translate(self.asker, describe).await.map_err(untranslatable)?;
        self.outbox.push_feed(feed.id, height, &text);
        feed.cursor = Some(Height(height.0 + 1));
        Ok(())
    }

    async fn write(&mut self) -> Flow {
        match timeout(limits::STALL_TIME, self.outbox.write(&mut self.socket)).await {
            Ok(written) => written.map_err(|error| error.to_string()),
            Err(_) => {
                Err(format!("slow: a write waited {} s for the client to read", limits::STALL_TIME.as_secs()))
            }
        }
    }

    /// Tells the client where to resume each subscription, and why the connection ends.
    async fn part(self, reason: String) -> Result<(), Error> {
        let Self { mut socket, mut outbox, feeds, requests, .. } = self;
        drop(requests);
        // No reply may follow the answer to the client's own close.
        if reason == CLOSED {
            return socket.flush().await;
        }
        for Feed { id, cursor, .. } in feeds.into_open() {
            let (next, error) = (cursor.map(|next| next.0), Problem::new(ProblemCode::Unavailable, &reason));
            outbox.push(&json::Reply::FeedEnded { id, next, error });
        }
        outbox.push(&json::Reply::Goodbye { reason });
        let said = outbox.write(&mut socket).await;
        SinkExt::close(&mut socket).await.and(said)?;
        // This waits for the client's own close, so that one which is still sending has time to read.
        while socket.next().await.transpose()?.is_some() {}
        Ok(())
    }
}
