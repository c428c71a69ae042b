//! In-process connections to a gateway. The JSON API runs on async threads, and opens one of these for
//! each of its sessions. They carry the same [`Request`]s and [`Reply`]s as a socket does, so both
//! kinds of client meet the same admission and the same limits.
//!
//! All connections share one queue to the gateway's thread, and each may have only a window of
//! requests in it. That bounds the queue, and how long a noisy connection can make a quiet one wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering};

use tidewater_types::client::{Reply, Request};
use tidewater_types::login::LinkTerms;
use tidewater_types::seal::Rules;
use tidewater_types::{Entry, Height, Micros, PublicKey, SenderId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// Requests of one connection that may wait for the gateway's thread.
pub const REQUEST_WINDOW: usize = 256;
/// Replies that one connection may leave unread before the gateway closes it.
pub const MAX_UNREAD_REPLIES: usize = 1 << 16;

/// What the gateway says on one connection: [`Reply::Hello`] first, and nothing after [`Reply::Goodbye`].
pub type Replies = mpsc::Receiver<Reply>;

/// Makes the two ends. `wake` must make the gateway's thread call [`Port::take`] soon.
pub fn new(wake: impl Fn() + Send + Sync + 'static) -> (Bridge, Port) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let woken = Arc::new(AtomicBool::new(false));
    let rules = Arc::new(AtomicU16::new(Rules::CURRENT.0));
    let outage_us = Arc::new(AtomicU64::new(0));
    let shared = Shared {
        queue: sender,
        woken: woken.clone(),
        wake: Box::new(wake),
        next_id: AtomicU64::new(0),
        rules: rules.clone(),
        outage_us: outage_us.clone(),
    };
    (Bridge(Arc::new(shared)), Port { queue: receiver, woken, rules, outage_us })
}

/// Names a connection of one bridge. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VirtualId(pub u64);

/// What happened on a connection. Its events arrive in order.
#[derive(Debug)]
pub enum Event {
    Opened(mpsc::Sender<Reply>),
    Request(Request),
    Vouched(PublicKey),
    CatchUp(Height),
    /// No client is behind this connection, so its queries need not wait for what ran elsewhere before it opened.
    Internal,
    /// Another client shares this connection from now on, so later queries must reflect what has run elsewhere.
    Joined,
    /// Its reads of accounts need no confirmations of their own, since a `Confirm` comes ahead of each group of them.
    ConfirmsItself,
    /// Answered as a query for the newest header. Later queries then reflect all that had run anywhere when this came.
    Confirm {
        id: u32,
        asker: SenderId,
    },
    /// The replies are taken as they come, whatever any client reads. So a large one must not turn queries away.
    KeepsUp,
    /// A `Submit` for a link, with what else its client signed.
    SubmittedForLink {
        id: u32,
        entry: Entry,
        link: LinkTerms,
    },
    Closed,
}

#[derive(Debug, thiserror::Error)]
#[error("the gateway has stopped")]
pub struct Stopped;

type Queued = (VirtualId, Event, Option<OwnedSemaphorePermit>);

struct Shared {
    queue: mpsc::UnboundedSender<Queued>,
    woken: Arc<AtomicBool>,
    wake: Box<dyn Fn() + Send + Sync>,
    next_id: AtomicU64,
    rules: Arc<AtomicU16>,
    outage_us: Arc<AtomicU64>,
}

/// The async end.
#[derive(Clone)]
pub struct Bridge(Arc<Shared>);

impl Bridge {
    /// Opens a connection. It closes when the last clone of its [`Requests`] is dropped.
    pub fn connect(&self) -> (Requests, Replies) {
        let id = VirtualId(self.0.next_id.fetch_add(1, Ordering::Relaxed));
        let (sender, replies) = mpsc::channel(MAX_UNREAD_REPLIES);
        // If the gateway has stopped, this drops `sender`, and the caller finds `replies` ended.
        self.push((id, Event::Opened(sender), None)).ok();
        let window = Arc::new(Semaphore::new(REQUEST_WINDOW));
        (Requests(Arc::new(Connection { id, bridge: self.clone(), window })), replies)
    }

    /// Those that every node is known to have. No gateway of a release that lacks them can trade any more.
    pub fn rules(&self) -> Rules {
        Rules(self.0.rules.load(Ordering::Relaxed))
    }

    fn push(&self, queued: Queued) -> Result<(), Stopped> {
        self.0.queue.send(queued).map_err(|_| Stopped)?;
        if !self.0.woken.swap(true, Ordering::AcqRel) {
            (self.0.wake)();
        }
        Ok(())
    }
}

struct Connection {
    id: VirtualId,
    bridge: Bridge,
    window: Arc<Semaphore>,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.bridge.push((self.id, Event::Closed, None)).ok();
    }
}

/// The sending half of a connection.
#[derive(Clone)]
pub struct Requests(Arc<Connection>);

impl Requests {
    /// Waits while the connection's window is full.
    pub async fn send(&self, request: Request) -> Result<(), Stopped> {
        self.push(Event::Request(request)).await
    }

    /// Logs in a sender whose signature the caller has checked itself. It is answered as a login is.
    pub async fn vouch(&self, public_key: PublicKey) -> Result<(), Stopped> {
        self.push(Event::Vouched(public_key)).await
    }

    /// Makes later queries reflect block `height`, and every block that the gateway has published by now.
    pub async fn catch_up(&self, height: Height) -> Result<(), Stopped> {
        self.push(Event::CatchUp(height)).await
    }

    /// See [`Event::Internal`].
    pub async fn make_internal(&self) -> Result<(), Stopped> {
        self.push(Event::Internal).await
    }

    /// See [`Event::Joined`].
    pub async fn join(&self) -> Result<(), Stopped> {
        self.push(Event::Joined).await
    }

    /// See [`Event::ConfirmsItself`].
    pub async fn confirm_itself(&self) -> Result<(), Stopped> {
        self.push(Event::ConfirmsItself).await
    }

    /// See [`Event::Confirm`].
    pub async fn confirm(&self, id: u32, asker: SenderId) -> Result<(), Stopped> {
        self.push(Event::Confirm { id, asker }).await
    }

    /// See [`Event::KeepsUp`]. The caller must limit its own queries, and subscribe to nothing.
    pub async fn keep_up(&self) -> Result<(), Stopped> {
        self.push(Event::KeepsUp).await
    }

    /// Sends a link's copy, which runs only if these terms still hold by then.
    pub async fn submit(&self, id: u32, entry: Entry, link: LinkTerms) -> Result<(), Stopped> {
        self.push(Event::SubmittedForLink { id, entry, link }).await
    }

    /// How long the gateway now goes without a block before it calls that an outage.
    pub fn outage_us(&self) -> Micros {
        self.0.bridge.0.outage_us.load(Ordering::Relaxed)
    }

    async fn push(&self, event: Event) -> Result<(), Stopped> {
        let permit = self.0.window.clone().acquire_owned().await.map_err(|_| Stopped)?;
        self.0.bridge.push((self.0.id, event, Some(permit)))
    }
}

/// The end that the gateway's thread holds.
pub struct Port {
    queue: mpsc::UnboundedReceiver<Queued>,
    woken: Arc<AtomicBool>,
    rules: Arc<AtomicU16>,
    outage_us: Arc<AtomicU64>,
}

impl Port {
    /// See [`Bridge::rules`].
    pub fn set_rules(&self, rules: Rules) {
        if self.rules.load(Ordering::Relaxed) != rules.0 {
            self.rules.store(rules.0, Ordering::Relaxed);
        }
    }

    /// See [`Requests::outage_us`].
    pub fn set_outage_us(&self, outage_us: Micros) {
        self.outage_us.store(outage_us, Ordering::Relaxed);
    }

    pub fn waiting(&self) -> usize {
        self.queue.len()
    }

    /// Hands over up to `limit` events without waiting, and says whether more may be left.
    pub fn take(&mut self, limit: usize, mut handle: impl FnMut(VirtualId, Event)) -> bool {
        // Cleared before reading, so that an event which this call misses wakes the thread again.
        self.woken.swap(false, Ordering::AcqRel);
        for _ in 0..limit {
            let Ok((id, event, _permit)) = self.queue.try_recv() else { return false };
            handle(id, event);
        }
        true
    }
}
