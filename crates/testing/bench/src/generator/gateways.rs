//! What a generator process knows of each gateway, and how it connects to them.
//!
//! Handshakes and logins cost a hundred times what a message does, so they run here, on threads of their
//! own. A storm of reconnections then moves no other sender's sends or timestamps.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Once, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ed25519_dalek::{Signer, SigningKey};
use mio::Token;
use tidewater_config::{keys, tls};
use tidewater_net::{Readiness, TlsStream};
use tidewater_types::block::BlockHeader;
use tidewater_types::client::{CertificateHash, PROTOCOL_VERSION, Reply, Request, login_message};
use tidewater_types::units::Catalog;
use tidewater_types::{GatewayId, Height, Micros};
use tidewater_workload::Api;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::deafness::Deafness;
use super::fallbacks::Fallbacks;
use super::link::Link;
use crate::roster::Roster;
use crate::{Site, Slice, clock, headers};

const DIALS_PER_GATEWAY: usize = 64;
const SILENCE: Duration = Duration::from_secs(5);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);

/// What one of a workload's connections is made from, however often it is made.
pub(super) struct Route {
    pub api: Api,
    /// The roster's numbers for its senders' keys.
    pub signers: Vec<u32>,
    /// Deriving a key costs as much as signing with it, so it is done once, at the first dial.
    pub keys: OnceLock<Vec<SigningKey>>,
}

struct Gateway {
    binary: Vec<SocketAddr>,
    websocket: Vec<SocketAddr>,
    dials: Semaphore,
    /// The newest sealed height that this process has received from it.
    seen: AtomicU64,
    followed: Once,
}

pub(super) struct Gateways {
    site: Arc<Site>,
    roster: Arc<Roster>,
    catalog: Arc<Catalog>,
    gateways: Vec<Gateway>,
    fallbacks: Fallbacks,
    /// Between regions. Empty on a real network.
    round_trips_us: Vec<Vec<Micros>>,
    pub deafness: Deafness,
    pub dialling: Handle,
    following: Handle,
    last_error: Mutex<String>,
}

impl Gateways {
    pub fn new(
        site: Arc<Site>,
        slice: Slice,
        roster: Arc<Roster>,
        catalog: Catalog,
        deafness: Deafness,
        dialling: &Runtime,
        following: &Runtime,
    ) -> Result<Self> {
        let gateways = site.file.gateways.iter().map(|gateway| {
            Ok(Gateway {
                binary: gateway.clients.resolve().with_context(|| gateway.clients.to_string())?,
                websocket: gateway.http.resolve().with_context(|| gateway.http.to_string())?,
                dials: Semaphore::new(DIALS_PER_GATEWAY),
                seen: AtomicU64::new(0),
                followed: Once::new(),
            })
        });
        let gateways = gateways.collect::<Result<_>>()?;
        Ok(Self {
            fallbacks: Fallbacks::new(site.gateways().collect(), slice.count),
            round_trips_us: if site.file.emulate { site.file.layout().round_trips_us } else { Vec::new() },
            site,
            roster,
            catalog: Arc::new(catalog),
            gateways,
            deafness,
            dialling: dialling.handle().clone(),
            following: following.handle().clone(),
            last_error: Mutex::new("none".into()),
        })
    }

    #[inline]
    pub fn seen(&self, gateway: GatewayId) -> Height {
        Height(self.gateway(gateway).seen.load(Relaxed))
    }

    #[inline]
    pub fn saw(&self, gateway: GatewayId, height: Height) {
        if height > self.seen(gateway) {
            self.gateway(gateway).seen.fetch_max(height.0, Relaxed);
        }
    }

    /// What a real network would add. It delays only pongs, so that senders judge gateways as the SDKs would.
    pub fn emulated_round_trip_us(&self, near: GatewayId, far: GatewayId) -> Micros {
        let [near, far] = [near, far].map(|gateway| usize::from(self.site.region(gateway)));
        self.round_trips_us.get(near).map_or(0, |from_near| from_near[far])
    }

    pub fn last_error(&self) -> String {
        self.last_error.lock().expect("no holder panics").clone()
    }

    /// Tries `home`, and the other gateways too if it `may_move`, until one has logged the whole route in.
    /// The `shunned` come last, after the rest of their regions, as in the SDKs. Last of all is the partner's, so that the loss of
    /// a region never takes both of a pair, and before it one that was left.
    pub async fn connect(
        self: Arc<Self>,
        route: Arc<Route>,
        home: GatewayId,
        shunned: [Option<GatewayId>; 2],
        may_move: bool,
    ) -> (GatewayId, Link) {
        loop {
            let others = self.fallbacks.draw().into_iter().filter(|&it| may_move && it != home);
            let mut candidates: Vec<GatewayId> = [home].into_iter().chain(others).collect();
            let likeness = |it, shunned| (self.site.region(it) == self.site.region(shunned), it == shunned);
            candidates.sort_by_key(|&it| shunned.map(|shunned| shunned.map(|shunned| likeness(it, shunned))));
            for gateway in candidates {
                match self.dial(&route, gateway).await {
                    Ok(link) => return (self.follow(gateway), link),
                    Err(error) => {
                        *self.last_error.lock().expect("no holder panics") =
                            format!("gateway {gateway}: {error:#}");
                    }
                }
            }
            sleep(PAUSE_BETWEEN_ROUNDS).await;
        }
    }

    fn gateway(&self, gateway: GatewayId) -> &Gateway {
        &self.gateways[usize::from(gateway.0)]
    }

    fn follow(self: &Arc<Self>, gateway: GatewayId) -> GatewayId {
        self.gateway(gateway).followed.call_once(|| {
            let (this, key) = (self.clone(), self.roster.secret.key(self.roster.house.number));
            let published = move |_, header: BlockHeader| this.saw(gateway, header.height);
            self.following.spawn(headers::follow(self.site.clone(), gateway, key, published));
        });
        gateway
    }

    async fn dial(&self, route: &Route, id: GatewayId) -> Result<Link> {
        let gateway = self.gateway(id);
        let _turn = gateway.dials.acquire().await?;
        let heard = async {
            while self.deafness.is_deaf(id, clock::now_us()) {
                sleep(PAUSE_BETWEEN_ROUNDS).await;
            }
        };
        timeout(SILENCE, heard).await.context("it is silent")?;
        let addresses = if route.api == Api::Binary { &gateway.binary } else { &gateway.websocket };
        let socket = timeout(SILENCE, TcpStream::connect(&addresses[..])).await.context("it is silent")??;
        let address = socket.peer_addr()?;
        // The link outlives this task, so it gets a handle of its own. `socket` only reports readiness.
        let own = mio::net::TcpStream::from(socket.as_fd().try_clone_to_owned()?);
        let stream = TlsStream::connect(own, self.site.tls.clone(), tls::GATEWAY_NAME.try_into()?)?;
        let mut link = match route.api {
            Api::Binary => Link::binary(stream),
            Api::WebSocket => Link::websocket(stream, address, self.catalog.clone())?,
        };
        let keys =
            route.keys.get_or_init(|| route.signers.iter().map(|&it| self.roster.secret.key(it)).collect());
        // Logins wait out a cold start, and blocks are counted from what was last seen. So a pong comes last.
        let mut awaited = keys.len() + 1;
        while awaited > 0 {
            for reply in timeout(SILENCE, exchange(&socket, &mut link)).await.context("it is silent")?? {
                match reply {
                    Reply::Hello { version, challenge, height, .. } => {
                        ensure!(version == PROTOCOL_VERSION, "it speaks version {version}");
                        self.saw(id, height);
                        let shown = link.stream.peer_certificate().context("it showed no certificate")?;
                        let message = login_message(&challenge, CertificateHash::of(shown));
                        link.send(&Request::Extend);
                        for key in keys {
                            link.send(&login(key, &message));
                        }
                    }
                    Reply::LoggedIn { .. } => {
                        awaited -= 1;
                        if awaited == 1 {
                            link.send(&Request::Ping { id: 0 });
                        }
                    }
                    Reply::Pong { height, .. } | Reply::Ailing { height, .. } => {
                        self.saw(id, height);
                        awaited -= 1;
                    }
                    Reply::LoginFailed { reason, .. } | Reply::Goodbye { reason } => bail!(reason),
                    other => bail!("unexpected reply {other:?}"),
                }
            }
        }
        Ok(link)
    }
}

fn login(key: &SigningKey, message: &[u8]) -> Request {
    let signature = key.sign(message).to_bytes();
    Request::Login { version: PROTOCOL_VERSION, public_key: keys::public(key), signature }
}

/// Sends what is waiting, and returns the next replies.
async fn exchange(socket: &TcpStream, link: &mut Link) -> io::Result<Vec<Reply>> {
    let mut replies = Vec::new();
    while replies.is_empty() {
        link.stream.flush()?;
        if !link.stream.is_readable() {
            let ready = socket.ready(Interest::READABLE | Interest::WRITABLE).await?;
            // The stream remembers each edge until the socket would block, so tokio is told to forget it.
            for interest in [Interest::READABLE, Interest::WRITABLE] {
                let _: io::Result<()> = socket.try_io(interest, || Err(io::ErrorKind::WouldBlock.into()));
            }
            let closed = ready.is_read_closed();
            link.stream.notice(Readiness { token: Token(0), readable: true, writable: true, closed });
        }
        link.receive(&mut replies)?;
    }
    Ok(replies)
}
