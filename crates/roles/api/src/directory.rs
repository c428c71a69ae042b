//! The catalog of markets that translation needs. Listings never change, so it is fetched again only
//! when a message names a market that it lacks.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use tidewater_bridge::Bridge;
use tidewater_json::{Invalid, Problem};
use tidewater_types::client::Verdict;
use tidewater_types::query::{Answer, Query};
use tidewater_types::units::Catalog;
use tidewater_types::{Effect, Height, Outcome, PublicKey};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::session::{Session, unavailable};

/// A market that a fetch this recent lacks does not exist. So misspelt symbols cost the executors one
/// query in this time, however many are sent.
pub const FRESH_FOR: Duration = Duration::from_millis(5);

pub struct Directory {
    bridge: Bridge,
    catalog: RwLock<Arc<Catalog>>,
    /// When the last good fetch began, and `listed` then. It is held during a fetch, so that all who wait share the next.
    fetched: Mutex<Option<(Instant, Height)>>,
    /// The block of the newest listing that a client was told of.
    listed: AtomicU64,
}

impl Directory {
    pub fn new(bridge: Bridge) -> Self {
        Self { bridge, catalog: RwLock::default(), fetched: Mutex::default(), listed: AtomicU64::new(0) }
    }

    /// A listing's outcome comes before its block is published, and its market must be known from then on.
    pub fn note(&self, verdict: &Verdict) {
        if let Verdict::Outcome { outcome: Outcome { height, effect: Effect::Listed { .. } }, .. } = verdict {
            self.listed.fetch_max(height.0, Ordering::Relaxed);
        }
    }

    /// Runs `translate`, with a newer catalog if need be. A fetch counts as a query of `asker`, or else
    /// of the public.
    pub async fn translate<T>(
        &self,
        asker: Option<PublicKey>,
        translate: impl Fn(&Catalog) -> Result<T, Invalid>,
    ) -> Result<T, Problem> {
        self.translate_since(None, asker, translate).await
    }

    /// Likewise, for a message that has been waiting `since` a moment ago. A fetch since then serves it too.
    pub async fn translate_since<T>(
        &self,
        since: Option<Instant>,
        asker: Option<PublicKey>,
        translate: impl Fn(&Catalog) -> Result<T, Invalid>,
    ) -> Result<T, Problem> {
        match translate(&self.catalog()) {
            Err(invalid) if invalid.is_unknown_market() => {
                // A failed fetch says nothing of the message, which is worth sending again.
                Box::pin(self.refresh(since.unwrap_or_else(Instant::now), asker))
                    .await
                    .ok_or_else(unavailable)?;
                let mut catalog = Catalog::clone(&self.catalog());
                catalog.is_current = true;
                Ok(translate(&catalog)?)
            }
            translated => Ok(translated?),
        }
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.catalog.read().expect("no holder of this lock panics").clone()
    }

    async fn refresh(&self, missed: Instant, asker: Option<PublicKey>) -> Option<()> {
        let mut fetched = self.fetched.lock().await;
        let listed = Height(self.listed.load(Ordering::Relaxed));
        if fetched.is_some_and(|(began, seen)| began + FRESH_FOR >= missed && seen == listed) {
            return Some(());
        }
        let began = Instant::now();
        let mut session = Session::open(&self.bridge, asker).await.ok()?;
        // A reader that lags would call a new market unknown.
        session.catch_up(listed).await.ok()?;
        let Answer::Markets(markets) = session.query(Query::Markets).await.ok()? else { return None };
        // An executor that lags knows fewer markets, never others.
        if markets.len() > self.catalog().specs().len() {
            let catalog = markets.into_iter().map(|market| market.spec).collect();
            *self.catalog.write().expect("no holder of this lock panics") = Arc::new(catalog);
        }
        *fetched = Some((began, listed));
        Some(())
    }
}
