//! A gateway whose lines the test writes. It answers logins and pings by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use rustls::pki_types::PrivateKeyDer;
use tidewater_client::{Client, Endpoint, Options, Sender, SigningKey};
use tidewater_types::client::{PROTOCOL_VERSION, Reply, Request, Verdict, append_frame};
use tidewater_types::venue::Identity;
use tidewater_types::{Entry, GatewayId, Height, HolderId, SenderId, UnixMillis};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

pub const HEIGHT: Height = Height(100);

pub struct Venue {
    pub options: Options,
    connections: mpsc::UnboundedReceiver<Peer>,
}

/// The gateway's end of one connection. Dropping it hangs up.
pub struct Peer {
    pub gateway: usize,
    requests: mpsc::UnboundedReceiver<Request>,
    replies: mpsc::UnboundedSender<Reply>,
    tasks: JoinSet<Option<()>>,
    reader: tokio::task::AbortHandle,
    pongs: Arc<AtomicBool>,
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
        for gateway in 0..count {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            gateways.push(Endpoint {
                address: listener.local_addr().unwrap().to_string(),
                server_name: "gateway".into(),
            });
            let (acceptor, accepted) = (acceptor.clone(), accepted.clone());
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    if let Ok(stream) = acceptor.accept(socket).await {
                        accepted.send(Peer::new(gateway, stream, ahead_ms)).ok();
                    }
                }
            });
        }
        // Long enough that the client leaves a gateway only when the script gives it cause.
        let silence = Duration::from_secs(60);
        Self {
            options: Options { silence, preferred: 1, ..Options::new(gateways, Arc::new(tls)) },
            connections,
        }
    }

    pub async fn login(&mut self) -> (Sender, Peer) {
        let client = Client::connect(self.options.clone()).await.unwrap();
        (client.login(SigningKey::from_bytes(&[1; 32])).await.unwrap(), self.accept().await)
    }

    pub async fn accept(&mut self) -> Peer {
        self.connections.recv().await.unwrap()
    }
}

impl Peer {
    fn new(
        gateway: usize,
        stream: tokio_rustls::server::TlsStream<tokio::net::TcpStream>,
        ahead_ms: i64,
    ) -> Self {
        let (mut input, mut output) = tokio::io::split(stream);
        let ((replies, mut unsent), (read, requests)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let now = move || local_ms().saturating_add_signed(ahead_ms);
        let hello = Reply::Hello {
            version: PROTOCOL_VERSION,
            gateway: GatewayId(0),
            challenge: [0; 32],
            time: now(),
            height: HEIGHT,
        };
        replies.send(hello).unwrap();
        let (mut tasks, automatic) = (JoinSet::new(), replies.clone());
        tasks.spawn(async move {
            loop {
                let mut frame = Vec::new();
                append_frame(&mut frame, &unsent.recv().await?);
                output.write_all(&frame).await.ok()?;
                output.flush().await.ok()?;
            }
        });
        let pongs = Arc::new(AtomicBool::new(true));
        let ponging = pongs.clone();
        let reader = tasks.spawn(async move {
            let mut logged_in = false;
            loop {
                let mut frame = vec![0; input.read_u32_le().await.ok()? as usize];
                input.read_exact(&mut frame).await.ok()?;
                match borsh::from_slice(&frame).unwrap() {
                    Request::Login { public_key, .. } => {
                        let identity = Identity { sender: SenderId(5), holder: HolderId(5) };
                        logged_in = automatic.send(Reply::LoggedIn { public_key, identity }).is_ok();
                    }
                    Request::Ping { .. } if !ponging.load(Relaxed) => {}
                    Request::Ping { id } => {
                        automatic.send(Reply::Pong { id, time: now(), height: HEIGHT }).ok()?
                    }
                    Request::Extend | Request::Explain => {}
                    request => {
                        assert!(logged_in, "{request:?} came before a login");
                        read.send(request).ok()?;
                    }
                }
            }
        });
        Self { gateway, requests, replies, tasks, reader, pongs }
    }

    pub fn ignore_pings(&self) {
        self.pongs.store(false, Relaxed);
    }

    pub async fn request(&mut self) -> Request {
        self.requests.recv().await.expect("the client hung up")
    }

    pub fn reply(&self, reply: Reply) {
        // The client may have left.
        self.replies.send(reply).ok();
    }

    /// Takes the next request, which must be a copy, and gives it `verdict`.
    pub async fn judge(&mut self, verdict: Verdict) -> Entry {
        let (id, entry) = self.copy().await;
        self.reply(Reply::Copy { id, arrived: HEIGHT, verdict });
        entry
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

    pub async fn hang_up(mut self) {
        self.tasks.shutdown().await;
    }
}
