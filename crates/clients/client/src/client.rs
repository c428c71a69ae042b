//! A client: the handle through which senders log in, and the limits that they share.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, Weak};

use ed25519_dalek::SigningKey;
use tidewater_types::venue::Identity;
use tidewater_types::{Class, Height, Key, SenderId, UnixMillis};
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::chains::Chains;
use crate::connection::Connection;
use crate::disconnect::Switch;
use crate::finalized::Finalized;
use crate::keeper::Keeper;
use crate::link::{Link, lock};
use crate::{Error, Options, Sender};

const QUERIES_IN_FLIGHT: usize = 32;
/// The venue takes far more of these at once, and a lost link leaves whole windows to look up.
const LOOK_UPS_IN_FLIGHT: usize = 4096;

/// A connection to a venue. Clones share it, and it closes when the last clone and sender are dropped.
#[derive(Clone)]
pub struct Client {
    pub(crate) link: Arc<Link>,
    pub(crate) shared: Arc<Shared>,
}

pub(crate) struct Shared {
    /// One for each class and one for the operator, so that no cancel waits for room behind orders.
    pub windows: [Arc<Semaphore>; Class::ALL.len() + 1],
    pub queries: Semaphore,
    pub look_ups: Semaphore,
    pub chains: Mutex<Chains>,
    /// Names this client's dead-man switches. It is never 0.
    pub number: u32,
    pub finalized: Finalized,
    /// A gateway has shown that rules 7 are in effect.
    pub has_budgets: AtomicBool,
    /// A client has one switch for each sender, however often that logs in.
    switches: Mutex<HashMap<SenderId, Weak<Switch>>>,
    keeper: AbortHandle,
}

impl Shared {
    fn switch_of(&self, sender: SenderId) -> Arc<Switch> {
        let mut switches = lock(&self.switches);
        let switch = switches.get(&sender).and_then(Weak::upgrade).unwrap_or_default();
        switches.insert(sender, Arc::downgrade(&switch));
        switch
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.keeper.abort();
    }
}

impl Client {
    /// Connects to the first gateway that answers.
    pub async fn connect(options: Options) -> Result<Self, Error> {
        if options.gateways.is_empty() {
            return Err(Error::Unreachable("none was given".into()));
        }
        let windows = std::array::from_fn(|_| Arc::new(Semaphore::new(options.window.max(1))));
        let link = Arc::new(Link::new(options));
        let keeper = tokio::spawn(Keeper::run(link.clone())).abort_handle();
        let shared = Arc::new(Shared {
            windows,
            chains: Mutex::default(),
            number: rand::random_range(1..=u32::MAX),
            finalized: Finalized::default(),
            has_budgets: AtomicBool::new(false),
            switches: Mutex::default(),
            queries: Semaphore::new(QUERIES_IN_FLIGHT),
            look_ups: Semaphore::new(LOOK_UPS_IN_FLIGHT),
            keeper,
        });
        link.patiently(async { Ok(link.connection(None).await) }).await?;
        Ok(Self { link, shared })
    }

    /// Logs a sender in, now and on every later connection.
    pub async fn login(&self, key: SigningKey) -> Result<Sender, Error> {
        let login = async {
            loop {
                let connection = self.link.connection(None).await;
                let Some(result) = connection.login(&key).await else { continue };
                let identity = result.map_err(Error::Login)?;
                // A gateway that greeted us before its first block could not tell the time. By a login it can.
                if !lock(&self.link.clock).is_set() {
                    self.ask_the_time(&connection).await;
                }
                return Ok(identity);
            }
        };
        let identity = self.link.patiently(login).await?;
        self.link.keys.send_modify(|keys| {
            if keys.by_sender.insert(identity.sender, key.clone()) != Some(key) {
                keys.order.push(identity.sender);
            }
        });
        Ok(Sender::new(self.clone(), identity, self.shared.switch_of(identity.sender)))
    }

    async fn ask_the_time(&self, connection: &Connection) {
        let asked = Instant::now();
        if let Some((height, time)) = connection.ping().await {
            lock(&self.link.clock).observe(height, time, asked.elapsed());
        }
    }

    /// Waits for the first reading of the venue's clock since the local one has leapt.
    pub(crate) async fn outlast_leap(&self) {
        let mut backoff = Backoff::new();
        loop {
            self.ask_the_time(&*self.link.connection(None).await).await;
            if !lock(&self.link.clock).has_leapt() {
                return;
            }
            backoff.wait().await;
        }
    }

    /// Asks for public data, and follows it, with no login. The venue refuses its messages.
    pub fn public(&self) -> Sender {
        Sender::new(self.clone(), Identity::PUBLIC, Arc::default())
    }

    /// The venue's time, whatever the local clock says.
    pub fn now(&self) -> UnixMillis {
        lock(&self.link.clock).now()
    }

    /// A key that is above all earlier ones from this client.
    pub fn fresh_key(&self) -> Key {
        lock(&self.link.clock).fresh_key()
    }

    /// A fresh key whose creation time is [`Self::now`] even if the local clock is only a little out, for a message
    /// whose times are counted from it.
    pub fn dated_key(&self) -> Key {
        let mut clock = lock(&self.link.clock);
        let now = clock.now();
        clock.key_at(now)
    }

    /// The newest block that the gateway has published. It waits for a gateway that knows of one, and never goes back.
    pub async fn height(&self) -> Result<Height, Error> {
        let ping = async {
            let mut backoff = Backoff::new();
            loop {
                let connection = self.link.connection(None).await;
                match connection.ping().await {
                    Some((Height(0), _)) => backoff.wait().await,
                    Some((height, _)) => {
                        let mut told = lock(&self.link.told);
                        told.note_sealed(&connection, height);
                        return Ok(told.sealed);
                    }
                    None => {}
                }
            }
        };
        self.link.patiently(ping).await
    }
}
