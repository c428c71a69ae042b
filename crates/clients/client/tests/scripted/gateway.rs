//! A gateway whose lines the test writes. It answers logins, pings and queries of the newest header by itself.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, SystemTime};

use borsh::BorshSerialize;
use rustls::pki_types::PrivateKeyDer;
use tidewater_client::{Client, Endpoint, Options, Sender, SigningKey};
use tidewater_types::block::BlockHeader;
use tidewater_types::client::{PROTOCOL_VERSION, Reply, Request, Verdict, append_frame};
use tidewater_types::query::{Answer, Query};
use tidewater_types::venue::Identity;
use tidewater_types::{Action, Entry, GatewayId, Height, HolderId, PublicKey, SenderId, UnixMillis};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

pub const HEIGHT: Height = Height(100);

pub struct Venue {
    /// While it is set, a gateway knows of no block until a login.
    pub is_starting: Arc<AtomicBool>,
    /// Until it is set, a gateway hangs up on a client's own dead-man switch, as one of release 0.5.0 does.
    pub is_finalized: Arc<AtomicBool>,
    pub options: Options,
    connections: mpsc::UnboundedReceiver<Peer>,
    /// The keys of senders 6, 7 and so on. Any other is sender 5.
    pub crowd: Arc<Mutex<Vec<PublicKey>>>,
}

/// The gateway's end of one connection. Dropping it hangs up.
pub struct Peer {
    pub gateway: usize,
    requests: mpsc::UnboundedReceiver<Request>,
    replies: mpsc::UnboundedSender<Vec<u8>>,
    tasks: JoinSet<Option<()>>,
    reader: tokio::task::AbortHandle,
    pongs: Arc<AtomicBool>,
    pub ails: Arc<AtomicBool>,
    pinged: Arc<tokio::sync::Notify>,
    /// The senders that have logged in.
    pub senders: Arc<Mutex<Vec<SenderId>>>,
    /// What its pongs say.
    pub height: Arc<AtomicU64>,
    /// While it is set, its newest block is from before this connection.
    pub is_stuck: Arc<AtomicBool>,
    /// Set it to call the next query of the newest header `Busy`.
    pub is_busy: Arc<AtomicBool>,
    /// How long it takes between the bytes that it writes, in milliseconds.
    pub byte_ms: Arc<AtomicU64>,
    /// For how many milliseconds the client stands still as each ping leaves.
    pub pause_ms: Arc<AtomicU64>,
}

fn frame(reply: impl BorshSerialize) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(&mut frame, &reply);
    frame
}

pub fn local_ms() -> UnixMillis {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

impl Venue {
    /// Two gateways, whose clock is `ahead_ms` ahead of this machine's.
    pub async fn new(ahead_ms: i64) -> Self {
        Self::of(2, ahead_ms).await
    }

    pub async fn of(count: usize, ahead_ms: i64) -> Self {
        crate::time::ignore_stalls();
        let issued = rcgen::generate_simple_self_signed(["gateway".to_owned()]).unwrap();
        let key = PrivateKeyDer::try_from(issued.signing_key.serialize_der()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let server = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth();
        let acceptor = TlsAcceptor::from(Arc::new(
            server.with_single_cert(vec![issued.cert.der().clone()], key).unwrap(),
        ));
        let mut roots = rustls::RootCertStore::empty();
        roots.add(issued.cert.der().clone()).unwrap();
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();

        let ((accepted, connections), mut gateways) = (mpsc::unbounded_channel(), Vec::new());
        let crowd = Arc::<Mutex<Vec<PublicKey>>>::default();
        let [is_starting, is_finalized] = [(); 2].map(|()| Arc::<AtomicBool>::default());
        for gateway in 0..count {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            gateways.push(Endpoint {
                address: listener.local_addr().unwrap().to_string(),
                server_name: "gateway".into(),
            });
            let (acceptor, accepted, crowd) = (acceptor.clone(), accepted.clone(), crowd.clone());
            let (is_starting, is_finalized) = (is_starting.clone(), is_finalized.clone());
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    socket.set_nodelay(true).unwrap();
                    if let Ok(stream) = acceptor.accept(socket).await {
                        accepted
                            .send(Peer::new(
                                gateway,
                                stream,
                                ahead_ms,
                                is_starting.load(Relaxed),
                                is_finalized.clone(),
                                crowd.clone(),
                            ))
                            .ok();
                    }
                }
            });
        }
        // Long enough that the client leaves a gateway only when the script gives it cause.
        let silence = Duration::from_secs(60);
        Self {
            options: Options { silence, preferred: 1, ..Options::new(gateways, Arc::new(tls)) },
            is_starting,
            is_finalized,
            connections,
            crowd,
        }
    }

    pub async fn login(&mut self) -> (Sender, Peer) {
        let client = Client::connect(self.options.clone()).await.unwrap();
        (client.login(SigningKey::from_bytes(&[1; 32])).await.unwrap(), self.accept().await)
    }

    pub async fn accept(&mut self) -> Peer {
        self.connections.recv().await.unwrap()
    }

    /// The next request at any of `peers`, to which new connections are added, and the one that got it.
    pub async fn request_at_any<'a>(&mut self, peers: &'a mut Vec<Peer>) -> (&'a Peer, Request) {
        let (at, request) = std::future::poll_fn(|context| {
            while let Poll::Ready(Some(peer)) = self.connections.poll_recv(context) {
                peers.push(peer);
            }
            for (at, peer) in peers.iter_mut().enumerate() {
                if let Poll::Ready(Some(request)) = peer.requests.poll_recv(context) {
                    return Poll::Ready((at, request));
                }
            }
            Poll::Pending
        })
        .await;
        (&peers[at], request)
    }

    /// As [`Peer::judge`], at any gateway. It also says which.
    pub async fn judge_at_any(&mut self, peers: &mut Vec<Peer>, verdict: Verdict) -> (usize, Entry) {
        let (peer, Request::Submit { id, entry }) = self.request_at_any(peers).await else {
            panic!("no copy")
        };
        peer.reply(Reply::Copy { id, arrived: HEIGHT, verdict });
        (peer.gateway, entry)
    }
}

impl Peer {
    fn new(
        gateway: usize,
        stream: tokio_rustls::server::TlsStream<tokio::net::TcpStream>,
        ahead_ms: i64,
        is_starting: bool,
        is_finalized: Arc<AtomicBool>,
        numbers: Arc<Mutex<Vec<PublicKey>>>,
    ) -> Self {
        let (mut input, mut output) = tokio::io::split(stream);
        let ((replies, mut unsent), (read, requests)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let now = move || local_ms().saturating_add_signed(ahead_ms);
        let hello = Reply::Hello {
            version: PROTOCOL_VERSION,
            gateway: GatewayId(gateway as u16),
            challenge: [0; 32],
            time: now(),
            height: Height(if is_starting { 0 } else { HEIGHT.0 - 1 }),
        };
        replies.send(frame(hello)).unwrap();
        let (mut tasks, frames) = (JoinSet::new(), replies.clone());
        let automatic = move |reply| frames.send(frame(reply));
        let (height, byte_ms) = (Arc::new(AtomicU64::new(HEIGHT.0)), Arc::new(AtomicU64::new(0)));
        let (shown, pace) = (height.clone(), byte_ms.clone());
        tasks.spawn(async move {
            loop {
                let frame: Vec<u8> = unsent.recv().await?;
                let wait_ms = pace.load(Relaxed);
                for piece in frame.chunks(if wait_ms == 0 { frame.len() } else { 1 }) {
                    output.write_all(piece).await.ok()?;
                    output.flush().await.ok()?;
                    if wait_ms > 0 {
                        tokio::time::sleep(Duration::from_millis(wait_ms)).await;
                    }
                }
            }
        });
        let pongs = Arc::new(AtomicBool::new(true));
        let ponging = pongs.clone();
        let ails = Arc::new(AtomicBool::new(false));
        let pinged = Arc::<tokio::sync::Notify>::default();
        let (ailing, ping) = (ails.clone(), pinged.clone());
        let senders = Arc::<Mutex<Vec<SenderId>>>::default();
        let known = senders.clone();
        let is_stuck = Arc::new(AtomicBool::new(false));
        let is_busy = Arc::new(AtomicBool::new(false));
        let busy = is_busy.clone();
        let (stuck, cut_at) = (is_stuck.clone(), now() - 1);
        let pause_ms = Arc::new(AtomicU64::new(0));
        let pause = pause_ms.clone();
        let reader = tasks.spawn(async move {
            let mut logged_in = false;
            loop {
                let mut frame = vec![0; input.read_u32_le().await.ok()? as usize];
                input.read_exact(&mut frame).await.ok()?;
                let (request, pause_ms) = (borsh::from_slice(&frame).unwrap(), pause.load(Relaxed));
                if pause_ms > 0 && matches!(request, Request::Ping { .. } | Request::Probe { .. }) {
                    tokio::time::advance(Duration::from_millis(pause_ms)).await;
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                match request {
                    Request::Login { public_key, .. } => {
                        let number = numbers.lock().unwrap().iter().position(|it| *it == public_key);
                        let sender = SenderId(number.map_or(5, |number| 6 + number as u32));
                        // Of a crowd, the gateway takes for ever over some.
                        if gateway > 0 && number.is_some_and(|number| (70..190).contains(&number)) {
                            continue;
                        }
                        known.lock().unwrap().push(sender);
                        let identity = Identity { sender, holder: HolderId(5) };
                        logged_in = automatic(Reply::LoggedIn { public_key, identity }).is_ok();
                    }
                    Request::Ping { .. } | Request::Probe { .. } if !ponging.load(Relaxed) => {}
                    Request::Probe { id } if ailing.load(Relaxed) => {
                        automatic(Reply::Ailing { id, time: now(), height: Height(shown.load(Relaxed)) })
                            .ok()?
                    }
                    Request::Ping { id } if is_starting && !logged_in => {
                        automatic(Reply::Pong { id, time: local_ms(), height: Height(0) }).ok()?
                    }
                    Request::Ping { id } | Request::Probe { id } => {
                        ping.notify_one();
                        automatic(Reply::Pong { id, time: now(), height: Height(shown.load(Relaxed)) })
                            .ok()?
                    }
                    Request::Query { id, query: Query::Header { height: None }, .. }
                        if busy.swap(false, Relaxed) =>
                    {
                        automatic(Reply::Answer {
                            id,
                            answer: Answer::Error(tidewater_types::query::QueryError::Busy),
                        })
                        .ok()?
                    }
                    Request::Query { id, query: Query::Header { height: None }, .. } => {
                        let time = if stuck.load(Relaxed) { cut_at } else { now() };
                        let header =
                            BlockHeader { height: Height(shown.load(Relaxed)), time, ..Default::default() };
                        automatic(Reply::Answer { id, answer: Answer::Header(header) }).ok()?
                    }
                    Request::Submit { entry: Entry { action: Action::ClientDeadMan(_), .. }, .. }
                        if !is_finalized.load(Relaxed) =>
                    {
                        automatic(Reply::Goodbye { reason: "invalid: a frame is not a request".into() })
                            .ok()?
                    }
                    Request::Extend | Request::Explain => {}
                    request => {
                        assert!(logged_in, "{request:?} came before a login");
                        read.send(request).ok()?;
                    }
                }
            }
        });
        Self {
            gateway,
            requests,
            replies,
            tasks,
            reader,
            pongs,
            ails,
            pinged,
            senders,
            height,
            is_stuck,
            is_busy,
            byte_ms,
            pause_ms,
        }
    }

    /// Waits until the client counts on this connection.
    pub async fn pinged(&self) {
        self.pinged.notified().await;
    }

    pub fn ignore_pings(&self) {
        self.pongs.store(false, Relaxed);
    }

    pub async fn request(&mut self) -> Request {
        self.requests.recv().await.expect("the client hung up")
    }

    /// Waits for the client to hang up.
    pub async fn left(&mut self) {
        while self.requests.recv().await.is_some() {}
    }

    pub fn reply(&self, reply: impl BorshSerialize) {
        // The client may have left.
        self.replies.send(frame(reply)).ok();
    }

    /// Takes the next request, which must be a copy, and gives it `verdict`.
    pub async fn judge(&mut self, verdict: Verdict) -> Entry {
        let (id, entry) = self.copy().await;
        self.reply(Reply::Copy { id, arrived: HEIGHT, verdict });
        entry
    }

    pub async fn run_all(&mut self) {
        loop {
            self.judge(crate::RAN).await;
        }
    }

    pub async fn copy(&mut self) -> (u32, Entry) {
        match self.request().await {
            Request::Submit { id, entry } => (id, entry),
            other => panic!("expected a copy, got {other:?}"),
        }
    }

    /// Keeps the socket open, and answers nothing more.
    pub fn freeze(&self) {
        self.reader.abort();
    }

    /// Hangs up. What it has read may still be taken.
    pub fn cut(&mut self) {
        self.tasks.abort_all();
    }

    pub async fn hang_up(mut self) {
        self.tasks.shutdown().await;
    }
}
