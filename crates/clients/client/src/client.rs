//! Keeps a connection up, with every sender logged in on it, across the failures of gateways.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ed25519_dalek::SigningKey;
use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use tidewater_types::client::{NOT_REGISTERED, PROTOCOL_VERSION, Reply, login_message};
use tidewater_types::{Class, Height, Key, SenderId, UnixMillis};
use tokio::sync::{RwLock, Semaphore, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::backoff::Backoff;
use crate::clock::Clock;
use crate::connection::Connection;
use crate::{Endpoint, Error, Options, Sender, wire};

const QUERIES_IN_FLIGHT: usize = 32;
const LOGINS_IN_FLIGHT: usize = 64;
const PINGS_PER_SILENCE: u32 = 4;

/// A connection to a venue. Clones share it, and it closes when the last clone and sender are dropped.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    _keeper: Arc<AbortOnDrop>,
}

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub(crate) struct Shared {
    pub options: Options,
    /// One for each class and one for the operator, so that no cancel waits for room behind orders.
    pub windows: [Arc<Semaphore>; Class::ALL.len() + 1],
    pub queries: Semaphore,
    /// The connection that is ready for use, or why there is none.
    link: watch::Sender<Result<Arc<Connection>, String>>,
    clock: Mutex<Clock>,
    keys: Mutex<HashMap<SenderId, SigningKey>>,
    /// Shared by logins and taken by a new connection, so that it misses no login of the one before.
    logging_in: RwLock<()>,
}

impl Client {
    /// Connects to the first gateway that answers.
    pub async fn connect(options: Options) -> Result<Self, Error> {
        if options.gateways.is_empty() {
            return Err(Error::Unreachable("none was given".into()));
        }
        let shared = Arc::new(Shared {
            windows: std::array::from_fn(|_| Arc::new(Semaphore::new(options.window.max(1)))),
            queries: Semaphore::new(QUERIES_IN_FLIGHT),
            link: watch::Sender::new(Err("still connecting".into())),
            clock: Mutex::default(),
            keys: Mutex::default(),
            logging_in: RwLock::new(()),
            options,
        });
        let keeper = tokio::spawn(shared.clone().keep_connected());
        let client = Self { shared, _keeper: Arc::new(AbortOnDrop(keeper.abort_handle())) };
        client.shared.patiently(async { Ok(client.shared.connection().await) }).await?;
        Ok(client)
    }

    /// Logs a sender in, now and on every later connection.
    pub async fn login(&self, key: SigningKey) -> Result<Sender, Error> {
        let shared = &self.shared;
        let login = async {
            loop {
                let connection = shared.connection().await;
                let _logging_in = shared.logging_in.read().await;
                if let Some(result) = connection.login(&key).await {
                    let identity = result.map_err(Error::Login)?;
                    lock(&shared.keys).insert(identity.sender, key.clone());
                    return Ok(identity);
                }
            }
        };
        Ok(Sender::new(self.clone(), shared.patiently(login).await?))
    }

    /// The venue's time, whatever the local clock says.
    pub fn now(&self) -> UnixMillis {
        lock(&self.shared.clock).now()
    }

    /// A key that is above all earlier ones from this client.
    pub fn fresh_key(&self) -> Key {
        lock(&self.shared.clock).fresh_key()
    }

    /// The newest block that the gateway has published.
    pub async fn height(&self) -> Result<Height, Error> {
        let ping = async {
            loop {
                if let Some((height, _)) = self.shared.connection().await.ping().await {
                    return Ok(height);
                }
            }
        };
        self.shared.patiently(ping).await
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

impl Shared {
    pub fn current_connection(&self) -> Option<Arc<Connection>> {
        self.link.borrow().as_ref().ok().cloned()
    }

    pub async fn connection(&self) -> Arc<Connection> {
        let mut link = self.link.subscribe();
        loop {
            if let Ok(connection) = &*link.borrow_and_update()
                && !connection.is_closed()
            {
                return connection.clone();
            }
            link.changed().await.expect("`self` holds the sending end");
        }
    }

    /// Gives `work` the client's patience, and then says what was wrong.
    pub async fn patiently<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        timeout(self.options.patience, work).await.unwrap_or_else(|_| {
            let trouble = self.link.borrow().as_ref().err().cloned();
            Err(Error::Unreachable(trouble.unwrap_or_else(|| "connected, but not answered in time".into())))
        })
    }

    async fn keep_connected(self: Arc<Self>) {
        let (mut backoff, mut gateways) = (Backoff::new(), self.options.gateways.clone());
        gateways.get_mut(self.options.preferred..).unwrap_or_default().shuffle(&mut rand::rng());
        loop {
            for gateway in &gateways {
                let began = Instant::now();
                let Err(error) = self.use_gateway(gateway).await;
                tracing::debug!(gateway = gateway.address, %error, "left a gateway");
                let was_serving =
                    self.link.send_replace(Err(format!("{}: {error}", gateway.address))).is_ok();
                if was_serving && began.elapsed() > self.options.silence {
                    backoff = Backoff::new();
                }
            }
            backoff.wait().await;
        }
    }

    async fn use_gateway(&self, gateway: &Endpoint) -> io::Result<Infallible> {
        let silence = self.options.silence;
        let greeting = async {
            let (mut reader, writer, certificate) = wire::dial(gateway, self.options.tls.clone()).await?;
            io::Result::Ok((reader.next().await?, reader, writer, certificate))
        };
        let (hello, reader, writer, certificate) = timeout(silence, greeting).await??;
        let connection = match hello {
            Reply::Hello { version: PROTOCOL_VERSION, challenge, time, height, .. } => {
                lock(&self.clock).observe(height, time);
                Connection::new(login_message(&challenge, certificate))
            }
            Reply::Hello { version, .. } => {
                return Err(io::Error::other(format!("it speaks version {version}, not {PROTOCOL_VERSION}")));
            }
            Reply::Goodbye { reason } => return Err(io::Error::other(reason)),
            _ => return Err(io::Error::other("it did not begin with a hello")),
        };
        let ended = tokio::select! {
            ended = connection.read(reader, silence) => ended,
            ended = connection.write(writer) => ended,
            ended = self.serve(&connection) => ended,
            ended = self.watch_blocks(&connection, silence) => ended,
        };
        connection.close();
        ended
    }

    /// Logs every sender in again, and then offers the connection until its gateway is unavailable.
    async fn serve(&self, connection: &Arc<Connection>) -> io::Result<Infallible> {
        let keys: Vec<SigningKey> = {
            let _logins_done = self.logging_in.write().await;
            lock(&self.keys).values().cloned().collect()
        };
        let mut logins = stream::iter(keys)
            .map(|key| async move { (connection.login(&key).await, key) })
            .buffer_unordered(LOGINS_IN_FLIGHT);
        while let Some((result, key)) = logins.next().await {
            match result {
                // It was replaced or retired, which must not keep this client's other senders out.
                Some(Err(reason)) if reason == NOT_REGISTERED => {
                    lock(&self.keys).retain(|_, kept| *kept != key)
                }
                Some(Err(reason)) => return Err(io::Error::other(format!("login failed: {reason}"))),
                _ => {}
            }
        }
        drop(self.link.send_replace(Ok(connection.clone())));
        loop {
            connection.unavailable.notified().await;
            self.leave_if_possible("it cannot reach a quorum")?;
        }
    }

    /// Pings, which keeps the clock right and shows a gateway that is alive but cut off.
    async fn watch_blocks(&self, connection: &Connection, silence: Duration) -> io::Result<Infallible> {
        let (mut newest, mut advanced) = (Height(0), Instant::now());
        loop {
            sleep(silence / PINGS_PER_SILENCE).await;
            let Some((height, time)) = connection.ping().await else { continue };
            lock(&self.clock).observe(height, time);
            if height > newest {
                (newest, advanced) = (height, Instant::now());
            } else if advanced.elapsed() > silence {
                self.leave_if_possible("it shows no new blocks")?;
            }
        }
    }

    /// Leaving the only gateway would gain nothing, and put every copy in flight in doubt.
    fn leave_if_possible(&self, why: &str) -> io::Result<()> {
        if self.options.gateways.len() > 1 { Err(io::Error::other(why)) } else { Ok(()) }
    }
}
