//! Sends the venue the prices that are agreed, at a steady pace.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tidewater_client::{Failure, Sender};
use tidewater_types::query::{self, FullMarket};
use tidewater_types::{Action, Effect, MarketId, Outcome, Price, Refusal, Rejection};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::board::{Board, MarketView};
use crate::sent::Sent;

/// So a market that is listed later needs no restart.
const READ_MARKETS_EVERY: Duration = Duration::from_secs(2);
/// While the venue is down, prices must not queue here and go out old under new keys.
const MOST_IN_FLIGHT: usize = 64;
/// So many fit in one request.
const MOST_PRICES: usize = 1_500;
/// A trouble that comes and goes is logged no more often.
const LOG_EVERY: Duration = Duration::from_secs(10);

/// What has come of the prices.
#[derive(Default)]
pub struct Progress {
    /// By `ran`, `partly_ran`, `rejected` or `failed`.
    pub messages: BTreeMap<&'static str, u64>,
    /// The markets that the last message left out, and why.
    pub left_out: BTreeMap<String, &'static str>,
    pub last_ran: Option<Instant>,
}

pub fn lock(progress: &Mutex<Progress>) -> MutexGuard<'_, Progress> {
    progress.lock().expect("no holder panics")
}

type Listed = HashMap<String, FullMarket>;

pub async fn run(
    board: &Board,
    oracle: &watch::Receiver<Sender>,
    progress: Arc<Mutex<Progress>>,
) -> Result<()> {
    let (teller, mut listed) = watch::channel(None);
    let mut reading = JoinSet::new();
    reading.spawn(follow_markets(oracle.clone(), teller));
    listed.changed().await?;
    let (mut ticks, mut in_flight, mut log) =
        (interval(board.settings.send_every), JoinSet::new(), Log::default());
    let mut sent = HashMap::<MarketId, Sent>::new();
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        while let Some(fate) = in_flight.try_join_next() {
            settle(fate?, &mut lock(&progress), &mut log)?;
        }
        let (mut prices, mut left_out) = (Vec::new(), BTreeMap::new());
        for view in board.views() {
            let listed = listed.borrow();
            let priced =
                in_ticks(&view, listed.as_ref().and_then(|it| it.get(&view.symbol)), board.settings.max_jump);
            log.note_market(&view, priced.err());
            match priced {
                Ok((market, price, seen)) => {
                    let its = sent.entry(market.id).or_insert_with(|| Sent::after(market.mark));
                    if its.offer(price, seen, market.spec.max_leverage, Instant::now()) {
                        prices.push((market.id, price));
                    }
                }
                Err(why) => _ = left_out.insert(view.symbol, why),
            }
        }
        lock(&progress).left_out = left_out;
        for part in prices.chunks(MOST_PRICES).take(MOST_IN_FLIGHT - in_flight.len()) {
            let oracle = oracle.borrow().clone();
            // The venue dates a price by its key, so one that arrives late never replaces a newer.
            let (key, action) = (oracle.client().dated_key(), Action::Prices(part.to_vec()));
            in_flight.spawn(async move { oracle.submit_under(key, action).await.await });
        }
    }
}

async fn follow_markets(logins: watch::Receiver<Sender>, teller: watch::Sender<Option<Listed>>) {
    loop {
        let oracle = logins.borrow().clone();
        match oracle.full_markets().await {
            Ok(markets) => {
                teller.send_replace(Some(
                    markets.into_iter().map(|it| (it.view.spec.symbol.clone(), it)).collect(),
                ));
            }
            Err(error) => tracing::warn!(%error, "cannot read the venue's markets"),
        }
        sleep(READ_MARKETS_EVERY).await;
    }
}

/// Sources that agree may all have been given the wrong symbol or unit, which `max_jump` is for.
fn in_ticks<'a>(
    view: &MarketView,
    listed: Option<&'a FullMarket>,
    max_jump: u32,
) -> Result<(&'a query::MarketView, Price, Instant), &'static str> {
    let market = &listed.filter(|it| !it.delisted).ok_or("not_listed")?.view;
    let (price, seen) = view.price.zip(view.seen).ok_or("too_few_agree")?;
    let ticks = price.to_ticks(market.spec.tick_picos().unsigned_abs()).ok_or("out_of_range")?;
    let is_near = ticks.max(market.mark).0 <= ticks.min(market.mark).0.saturating_mul(max_jump);
    is_near.then_some((market, ticks, seen)).ok_or("far_from_mark")
}

fn settle(fate: Result<Outcome, Failure>, progress: &mut Progress, log: &mut Log) -> Result<()> {
    let (result, trouble) = match fate.map(|it| it.effect) {
        Ok(Effect::Rejected(why @ Rejection::NotAuthorised)) => bail!("{NO_ORACLE}: {why}"),
        Err(Failure::Refused(Refusal::Invalid(why))) => bail!("{NO_ORACLE}: {why}"),
        Ok(Effect::Rejected(why)) => ("rejected", Some(why.to_string())),
        Ok(Effect::PartlyPriced { refused, market, reason }) => {
            ("partly_ran", Some(format!("{refused} were refused, the first for market {market}: {reason}")))
        }
        Ok(_) => ("ran", None),
        Err(failure) => ("failed", Some(failure.to_string())),
    };
    *progress.messages.entry(result).or_default() += 1;
    if result.ends_with("ran") {
        progress.last_ran = Some(Instant::now());
    }
    if log.is_news("", "", trouble.as_ref().map(|_| result)) {
        match trouble {
            Some(why) => tracing::warn!(why, "the venue did not take the prices"),
            None => tracing::info!("the venue takes the prices again"),
        }
    }
    Ok(())
}

pub const NO_ORACLE: &str = "the venue takes no prices from this key. See `tidewater operator oracles`";

/// What was last logged of each market and source, and when.
#[derive(Default)]
struct Log(HashMap<(String, String), (Option<&'static str>, Instant)>);

impl Log {
    fn is_news(&mut self, market: &str, source: &str, trouble: Option<&'static str>) -> bool {
        let name = (market.to_owned(), source.to_owned());
        let is_news = match self.0.get(&name) {
            Some(&(last, at)) => last != trouble && at.elapsed() >= LOG_EVERY,
            None => trouble.is_some(),
        };
        self.0.extend(is_news.then(|| (name, (trouble, Instant::now()))));
        is_news
    }

    fn note_market(&mut self, view: &MarketView, left_out: Option<&'static str>) {
        let (market, mut is_starting) = (&view.symbol, false);
        for it in &view.sources {
            let state = it.trouble.as_ref().map(|it| it.0);
            is_starting |= state == Some("waiting");
            if state != Some("waiting") && self.is_news(market, &it.name, state) {
                match &it.trouble {
                    Some((_, why)) => {
                        tracing::warn!(market, source = it.name, why, "a source does not count")
                    }
                    None => tracing::info!(market, source = it.name, "a source counts again"),
                }
            }
        }
        if !is_starting && self.is_news(market, "", left_out) {
            match left_out {
                Some(why) => tracing::warn!(market, why, "a market is left out"),
                None => tracing::info!(market, "a market is priced again"),
            }
        }
    }
}
