//! One connection to one gateway: it matches replies to requests, and retries nothing. When it ends,
//! everyone who waits on it is woken empty-handed.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use ed25519_dalek::{Signer, SigningKey};
use tidewater_policy::failover::Pong;
use tidewater_types::client::{PROTOCOL_VERSION, Reply, Request, Verdict, append_frame};
use tidewater_types::detail::Detail;
use tidewater_types::venue::Identity;
use tidewater_types::{GatewayId, Height, PublicKey, SenderId, UnixMillis};
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use crate::Endpoint;
use crate::wire::{Reader, Writer};

/// Updates held for a subscriber that is not reading. Past that, it resumes from its cursor.
const FEED_DEPTH: usize = 1024;
/// While a reply longer than this is arriving, answers wait behind it, and the gateway counts as heard.
const LONG_REPLY_BYTES: usize = 256 << 10;

pub type Response = (Reply, Vec<Detail>);

pub struct Connection {
    pub gateway: GatewayId,
    pub endpoint: Endpoint,
    /// What senders sign to log in here.
    login_message: Vec<u8>,
    opened: Instant,
    state: Mutex<State>,
    unsent: Notify,
    /// Signalled when the gateway says that it cannot serve.
    pub unavailable: Notify,
}

#[derive(Default)]
struct State {
    closed: bool,
    last_id: u32,
    senders: HashSet<SenderId>,
    /// When a request was last answered. A feed does not show that the gateway reads.
    heard: Option<Instant>,
    /// When bytes last came, if they left a reply incomplete.
    arriving: Option<Instant>,
    newest_outcome: Option<(Height, Instant)>,
    /// The newest block that the node which answers its queries has shown.
    sealed: Height,
    /// Bounded by the client's windows, since each frame has a caller that waits for its reply.
    frames: Vec<u8>,
    /// Each with the details that have come ahead of its reply.
    calls: HashMap<u32, (oneshot::Sender<Response>, Vec<Detail>)>,
    feeds: HashMap<u32, mpsc::Sender<Reply>>,
    logins: HashMap<PublicKey, Vec<oneshot::Sender<Result<Identity, String>>>>,
}

impl State {
    fn next_id(&mut self) -> u32 {
        loop {
            self.last_id = self.last_id.wrapping_add(1);
            if !self.calls.contains_key(&self.last_id) && !self.feeds.contains_key(&self.last_id) {
                return self.last_id;
            }
        }
    }

    fn deliver(&mut self, reply: Reply, now: Instant) -> io::Result<()> {
        if !matches!(reply, Reply::Feed { .. } | Reply::FeedEnded { .. }) {
            self.heard = Some(now);
        }
        if let Reply::Copy { verdict: Verdict::Outcome { outcome, .. }, .. } = reply {
            self.newest_outcome = self.newest_outcome.max(Some((outcome.height, now)));
        }
        match reply {
            Reply::Copy { verdict: Verdict::Ack, .. } => {}
            Reply::Copy { id, .. }
            | Reply::Answer { id, .. }
            | Reply::Pong { id, .. }
            | Reply::Ailing { id, .. } => {
                if let Some((caller, details)) = self.calls.remove(&id) {
                    caller.send((reply, details)).ok();
                }
            }
            Reply::Detail { id, detail } => {
                _ = self.calls.entry(id).and_modify(|(_, details)| details.push(detail))
            }
            Reply::Feed { id, .. } => {
                if self.feeds.get(&id).is_some_and(|feed| feed.try_send(reply).is_err()) {
                    self.unsubscribe(id);
                }
            }
            Reply::FeedEnded { id, .. } => {
                if let Some(feed) = self.feeds.remove(&id) {
                    feed.try_send(reply).ok();
                }
            }
            Reply::LoggedIn { public_key, identity } => {
                self.senders.insert(identity.sender);
                self.finish_login(public_key, &Ok(identity));
            }
            Reply::LoginFailed { public_key, reason } => self.finish_login(public_key, &Err(reason)),
            Reply::Goodbye { reason } => return Err(io::Error::other(format!("goodbye: {reason}"))),
            Reply::Hello { .. } => return Err(io::Error::other("the gateway said hello twice")),
        }
        Ok(())
    }

    fn finish_login(&mut self, public_key: PublicKey, result: &Result<Identity, String>) {
        for caller in self.logins.remove(&public_key).into_iter().flatten() {
            caller.send(result.clone()).ok();
        }
    }

    fn unsubscribe(&mut self, id: u32) {
        if self.feeds.remove(&id).is_some() {
            append_frame(&mut self.frames, &Request::Unsubscribe { id });
        }
    }
}

impl Connection {
    pub fn new(gateway: GatewayId, endpoint: Endpoint, login_message: Vec<u8>) -> Arc<Self> {
        // It goes out with the first request.
        let mut state = State::default();
        append_frame(&mut state.frames, &Request::Explain);
        Arc::new(Self {
            gateway,
            endpoint,
            login_message,
            opened: Instant::now(),
            state: Mutex::new(state),
            unsent: Notify::new(),
            unavailable: Notify::new(),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }

    /// Lets `change` queue frames, unless the connection has ended.
    fn queue<T>(&self, change: impl FnOnce(&mut State) -> T) -> Option<T> {
        let mut state = self.state();
        if state.closed {
            return None;
        }
        let result = change(&mut state);
        drop(state);
        self.unsent.notify_one();
        Some(result)
    }

    /// Sends a request that has one final reply. `None` means that nothing was sent.
    pub fn call(&self, request: impl FnOnce(u32) -> Request) -> Option<oneshot::Receiver<Response>> {
        self.queue(|state| {
            let (id, (caller, reply)) = (state.next_id(), oneshot::channel());
            state.calls.insert(id, (caller, Vec::new()));
            append_frame(&mut state.frames, &request(id));
            reply
        })
    }

    /// Asks at once for the gateway's newest block and the venue's time.
    pub fn ping(&self) -> impl Future<Output = Option<(Height, UnixMillis)>> + use<> {
        let pong = self.probe(false);
        async { pong.await.map(|(pong, time)| (pong.height, time)) }
    }

    /// The same, and whether it ails, which matters only to a client that `has_choice`.
    pub fn probe(&self, has_choice: bool) -> impl Future<Output = Option<(Pong, UnixMillis)>> + use<> {
        let reply = self.call(|id| if has_choice { Request::Probe { id } } else { Request::Ping { id } });
        async {
            match reply?.await {
                Ok((Reply::Pong { height, time, .. }, _)) => Some((Pong { height, ails: false }, time)),
                Ok((Reply::Ailing { height, time, .. }, _)) => Some((Pong { height, ails: true }, time)),
                _ => None,
            }
        }
    }

    /// Whether `sender` is logged in here.
    pub fn has(&self, sender: SenderId) -> bool {
        self.state().senders.contains(&sender)
    }

    pub fn heard(&self) -> Instant {
        self.state().heard.unwrap_or(self.opened)
    }

    /// When bytes last came, if they left a reply incomplete.
    pub fn arriving(&self) -> Option<Instant> {
        self.state().arriving
    }

    /// Makes every subscriber resume from its cursor, at the gateway that is then in use.
    pub fn end_feeds(&self) {
        let feeds: Vec<u32> = self.state().feeds.keys().copied().collect();
        for id in feeds {
            self.queue(|state| state.unsubscribe(id));
        }
    }

    /// The block of the newest outcome that came this way, and when it came.
    pub fn newest_outcome(&self) -> Option<(Height, Instant)> {
        self.state().newest_outcome
    }

    pub fn sealed(&self) -> Height {
        self.state().sealed
    }

    pub fn note_sealed(&self, height: Height) {
        self.state().sealed = height;
    }

    pub async fn login(&self, key: &SigningKey) -> Option<Result<Identity, String>> {
        let public_key = PublicKey(key.verifying_key().to_bytes());
        let (caller, reply) = oneshot::channel();
        let is_first = self.queue(|state| {
            let callers = state.logins.entry(public_key).or_default();
            callers.push(caller);
            callers.len() == 1
        })?;
        if is_first {
            let signature = key.sign(&self.login_message).to_bytes();
            let request = Request::Login { version: PROTOCOL_VERSION, public_key, signature };
            self.queue(|state| append_frame(&mut state.frames, &request))?;
        }
        reply.await.ok()
    }

    pub fn subscribe(self: &Arc<Self>, request: impl FnOnce(u32) -> Request) -> Option<Feed> {
        self.queue(|state| {
            let (id, (feed, replies)) = (state.next_id(), mpsc::channel(FEED_DEPTH));
            state.feeds.insert(id, feed);
            append_frame(&mut state.frames, &request(id));
            Feed { connection: self.clone(), id, replies }
        })
    }

    pub fn is_closed(&self) -> bool {
        self.state().closed
    }

    pub fn close(&self) {
        *self.state() = State { closed: true, ..State::default() };
        self.unsent.notify_one();
    }

    pub async fn read(&self, mut reader: Reader) -> io::Result<Infallible> {
        loop {
            let now = Instant::now();
            while let Some(reply) = reader.buffered()? {
                self.state().deliver(reply, now)?;
            }
            self.state().arriving = (reader.unread_bytes() > 0).then_some(now);
            if reader.unread_bytes() > LONG_REPLY_BYTES {
                self.state().heard = Some(now);
            }
            // Dropping a subscriber that has fallen behind queues a frame.
            if !self.state().frames.is_empty() {
                self.unsent.notify_one();
            }
            reader.fill().await?;
        }
    }

    pub async fn write(&self, mut writer: Writer) -> io::Result<Infallible> {
        let mut frames = Vec::new();
        loop {
            self.unsent.notified().await;
            if self.is_closed() {
                return Err(io::Error::other("the client closed the connection"));
            }
            std::mem::swap(&mut frames, &mut self.state().frames);
            writer.write_all(&frames).await?;
            writer.flush().await?;
            frames.clear();
        }
    }
}

/// One subscription on one connection. Dropping it unsubscribes.
pub struct Feed {
    pub connection: Arc<Connection>,
    id: u32,
    pub replies: mpsc::Receiver<Reply>,
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.connection.queue(|state| state.unsubscribe(self.id));
    }
}
