//! The links that are in use at this gateway. All requests with one token share a connection, so that none but
//! the first waits for a login.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewater_api::login_log;
use tidewater_types::PublicKey;
use tidewater_types::link::Signer;
use tidewater_types::query::{Answer, Query};
use tokio::time::{Instant, sleep};

use crate::channel::{Channel, unpack};
use crate::failure::Result;
use crate::funding::Funding;
use crate::turns::{Turns, network};
use crate::{Address, Service, Token, lock};

/// How long a gateway trusts its copy of a link's agents. An approval is answered this much later, so that the agent
/// which it replaces has by then stopped working everywhere.
pub const AGENTS_FRESH_FOR: Duration = Duration::from_secs(1);
/// Logins under way for one network address. One that fails keeps its turn for the pause.
const LOGINS_AT_ONCE: usize = 256;
const LOGIN_PAUSE: Duration = Duration::from_millis(100);

pub struct Link {
    pub token: Token,
    pub channel: Arc<Channel>,
    /// Which form of signature came last, and so is tried first.
    pub signs_as_mainnet: AtomicBool,
    /// With the time at which they were asked for.
    agents: Mutex<Option<(Instant, Vec<Signer>)>>,
    fetching: tokio::sync::Mutex<()>,
    pub funding: Mutex<Vec<Arc<Funding>>>,
    pub marks: crate::marks::Marks,
    pub placed: crate::placed::Placed,
}

#[derive(Default)]
pub struct Links {
    open: Arc<Mutex<HashMap<PublicKey, Arc<Link>>>>,
    logins: Turns<IpAddr, LOGINS_AT_ONCE>,
}

impl Service {
    pub async fn link(&self, token: Token, from: SocketAddr) -> Result<Arc<Link>> {
        let (key, Links { open, logins }) = (token.public_key(), &self.links);
        let known = || lock(open).get(&key).filter(|link| link.channel.is_usable()).cloned();
        if let Some(link) = known() {
            return Ok(link);
        }
        let logging_in = async {
            if let Some(link) = known() {
                return Ok(link);
            }
            let listed = open.clone();
            let forget = move || {
                let mut listed = lock(&listed);
                if listed.get(&key).is_some_and(|link| !link.channel.is_usable()) {
                    listed.remove(&key);
                }
            };
            let channel = Channel::open(&self.bridge, Some(key), forget).await;
            let result = channel.as_ref().map(|it| it.identity.sender).map_err(|why| why.message.as_str());
            login_log::note(key, result, || Some(from));
            if channel.is_err() {
                sleep(LOGIN_PAUSE).await;
            }
            let (signs_as_mainnet, agents, fetching, funding, marks, placed) = Default::default();
            let link = Arc::new(Link {
                token,
                channel: Arc::new(channel?),
                signs_as_mainnet,
                agents,
                fetching,
                funding,
                marks,
                placed,
            });
            // Of logins side by side only the first is kept, so that each read follows the outcomes before it.
            let mut open = lock(open);
            let first = open.get(&key).filter(|first| first.channel.is_usable()).cloned().unwrap_or(link);
            open.insert(key, first.clone());
            Ok(first)
        };
        Box::pin(logins.run(network(from), logging_in)).await
    }
}

impl Link {
    /// Whether `address` is the wallet, or an agent by a list that is still fresh.
    pub fn knows(self: &Arc<Self>, address: Address) -> bool {
        if address == self.token.wallet {
            return true;
        }
        let (now, agents) = (self.channel.now(), lock(&self.agents));
        let Some((asked, agents)) = &*agents else { return false };
        let (age, is_listed) =
            (asked.elapsed(), agents.iter().any(|it| it.address == address.0 && it.is_valid(now)));
        if is_listed
            && (AGENTS_FRESH_FOR / 2..AGENTS_FRESH_FOR).contains(&age)
            && self.fetching.try_lock().is_ok()
        {
            // So that a busy agent never waits for the list.
            let (link, since) = (self.clone(), *asked + AGENTS_FRESH_FOR / 2);
            tokio::spawn(async move { link.fetch_agents(since).await });
        }
        is_listed && age < AGENTS_FRESH_FOR
    }

    /// Whether one of `addresses` is an agent by a list that is asked for now.
    pub async fn has_agent(&self, addresses: &[Option<Address>]) -> Result<Option<usize>> {
        let (agents, now) = (self.fetch_agents(Instant::now()).await?, self.channel.now());
        let is_agent = |address: Address| agents.iter().any(|it| it.address == address.0 && it.is_valid(now));
        Ok(addresses.iter().position(|address| address.is_some_and(is_agent)))
    }

    /// Those who wait together share one query, which is asked no earlier than `since`.
    pub async fn fetch_agents(&self, since: Instant) -> Result<Vec<Signer>> {
        let _turn = self.fetching.lock().await;
        if let Some((_, agents)) = lock(&self.agents).as_ref().filter(|(asked, _)| *asked >= since) {
            return Ok(agents.clone());
        }
        let asked = Instant::now();
        let agents = unpack!(self.channel.query_patiently(Query::Signers).await?, Answer::Signers(it) => it);
        *lock(&self.agents) = Some((asked, agents.clone()));
        Ok(agents)
    }
}
