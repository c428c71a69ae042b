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

/// The least time between two fetches. So misspelt symbols cost the executors one query in this time, however many are sent.
pub const FRESH_FOR: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq)]
enum Fetch {
    /// Of what this gateway's reader has run.
    AtOnce,
    /// Of all that has run anywhere.
    AfterACommit,
}

pub struct Directory {
    bridge: Bridge,
    catalog: RwLock<Arc<Catalog>>,
    /// For each [`Fetch`]: when the last good one began, and `listed` then. It is held during one, so that all who wait share the next.
    fetched: [Mutex<Option<(Instant, Height)>>; 2],
    /// The block of the newest listing that a client was told of.
    listed: AtomicU64,
}

impl Directory {
    pub fn new(bridge: Bridge) -> Self {
        Self { bridge, catalog: RwLock::default(), fetched: Default::default(), listed: AtomicU64::new(0) }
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
        self.translate_since(None, &mut false, asker, translate).await
    }

    /// Likewise, for a message that has been waiting `since` a moment ago. A fetch from just before then serves it too.
    /// Its connection `is_caught_up` once the catalog has all that was listed before it opened.
    pub async fn translate_since<T>(
        &self,
        since: Option<Instant>,
        is_caught_up: &mut bool,
        asker: Option<PublicKey>,
        translate: impl Fn(&Catalog) -> Result<T, Invalid>,
    ) -> Result<T, Problem> {
        match translate(&self.catalog()) {
            Err(invalid) if invalid.is_unknown_market() => {
                // A failed fetch says nothing of the message, which is worth sending again.
                let missed = since.map_or_else(Instant::now, |it| it - FRESH_FOR);
                Box::pin(self.refresh(Fetch::AtOnce, missed, asker)).await.ok_or_else(unavailable)?;
                if !*is_caught_up && translate(&self.catalog()).is_err_and(|it| it.is_unknown_market()) {
                    let fetch = self.refresh(Fetch::AfterACommit, Instant::now(), asker);
                    Box::pin(fetch).await.ok_or_else(unavailable)?;
                    *is_caught_up = true;
                }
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

    async fn refresh(&self, fetch: Fetch, missed: Instant, asker: Option<PublicKey>) -> Option<()> {
        let mut fetched = self.fetched[fetch as usize].lock().await;
        let listed = Height(self.listed.load(Ordering::Relaxed));
        match fetched.filter(|&(_, seen)| seen == listed) {
            Some((began, _)) if began >= missed => return Some(()),
            Some((began, _)) => tokio::time::sleep_until(began + FRESH_FOR).await,
            None => {}
        }
        let began = Instant::now();
        let mut session = Session::open(&self.bridge, asker).await.ok()?;
        // A reader that lags would call a new market unknown.
        session.catch_up(listed).await.ok()?;
        if fetch == Fetch::AtOnce {
            session.make_internal().await.ok()?;
        }
        let Answer::Markets(markets) = session.query(Query::Markets).await.ok()? else { return None };
        // An executor that lags knows fewer markets, never others.
        let mut catalog = self.catalog.write().expect("no holder of this lock panics");
        if markets.len() > catalog.specs().len() {
            *catalog = Arc::new(markets.into_iter().map(|market| market.spec).collect());
        }
        *fetched = Some((began, listed));
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_bridge::Event;
    use tidewater_types::client::Reply;
    use tidewater_types::units::UnitError;

    use super::*;

    /// When each fetch began for a connection that names an unknown market twice, and whether it waited for a commit.
    async fn fetches() -> Vec<(Instant, bool)> {
        let (bridge, mut port) = tidewater_bridge::new(|| {});
        let (directory, mut fetches) = (Directory::new(bridge), Vec::new());
        let ask_twice = async {
            let mut is_caught_up = false;
            for _ in 0..2 {
                let missing = |_: &Catalog| Err::<(), _>(UnitError::UnknownMarket("NEW".into()).into());
                directory.translate_since(None, &mut is_caught_up, None, missing).await.unwrap_err();
            }
        };
        let serve = async {
            loop {
                tokio::time::sleep(Duration::from_millis(1)).await;
                port.take(16, |_, event| match event {
                    Event::Opened(replies) => {
                        replies
                            .try_send(Reply::Answer { id: 0, answer: Answer::Markets(Vec::new()) })
                            .unwrap();
                        fetches.push((Instant::now(), true));
                    }
                    Event::Internal => fetches.last_mut().unwrap().1 = false,
                    _ => {}
                });
            }
        };
        tokio::select! { biased; () = serve => {}, () = ask_twice => {} }
        fetches
    }

    #[tokio::test(start_paused = true)]
    async fn a_market_is_called_unknown_only_by_a_fetch_that_began_after_it_was_missed() {
        let at_once = Vec::from_iter(fetches().await.into_iter().filter(|it| !it.1).map(|it| it.0));
        assert!(matches!(at_once[..], [first, second] if second - first >= FRESH_FOR), "{at_once:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_waits_once_for_listings_at_other_gateways() {
        assert_eq!(Vec::from_iter(fetches().await.into_iter().map(|it| it.1)), [false, true, false]);
    }
}
