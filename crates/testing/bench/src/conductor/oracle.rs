//! Sends the workload's reference prices as the oracle's: regularly, and at each jump.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_client::Options;
use tidewater_types::query::MarketView;
use tidewater_types::{Action, MarketId, Micros, Price};
use tidewater_workload::{Prices, Workload};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::clock;
use crate::roster::Roster;
use crate::setup::succeeded;
use crate::site::{Site, log_in};

const PERIOD_US: Micros = 500_000;

/// It stops when dropped.
pub(crate) struct Oracle {
    start_us: Arc<OnceLock<Micros>>,
    sent: watch::Receiver<Vec<(MarketId, Price)>>,
    _task: JoinSet<()>,
}

impl Oracle {
    /// Returns once the opening prices are in a block.
    pub async fn start(site: &Site, workload: &Workload, roster: &Roster) -> Result<Self> {
        // A price is worthless once the next is due, and a gateway that holds one up is soon left.
        let period = Duration::from_micros(PERIOD_US);
        let options = Options { retry_for: period, silence: 2 * period, ..site.options(site.gateways()) };
        let oracle = log_in(options, site.oracle_key()?).await?;
        let (mut prices, markets) = (Prices::new(workload), roster.markets.clone());
        succeeded(oracle.execute(action(&prices, &markets)).await).context("sending the opening prices")?;

        let (start_us, mut task) = (Arc::new(OnceLock::new()), JoinSet::new());
        let (start, (sending, sent)) = (start_us.clone(), watch::channel(Vec::new()));
        task.spawn(async move {
            let mut regular_us = clock::now_us() + PERIOD_US;
            loop {
                let jump_us =
                    start.get().zip(prices.next_jump_us()).map(|(start_us, at_us)| start_us + at_us);
                tokio::time::sleep(clock::until(regular_us.min(jump_us.unwrap_or(Micros::MAX)))).await;
                let now_us = clock::now_us();
                if let Some(elapsed_us) = start.get().and_then(|&start_us| now_us.checked_sub(start_us)) {
                    prices.advance(elapsed_us);
                }
                regular_us = now_us + PERIOD_US;
                sending.send_replace(markets.iter().copied().zip(prices.all()).collect());
                drop(oracle.submit(action(&prices, &markets)).await);
            }
        });
        Ok(Self { start_us, sent, _task: task })
    }

    /// Whether a mark has yet to follow the last price, which after a jump takes over a second.
    pub fn is_ahead_of(&self, markets: &[MarketView]) -> bool {
        let sent = self.sent.borrow();
        markets.iter().any(|it| !it.halted && sent.iter().any(|&(id, price)| id == it.id && price != it.mark))
    }

    /// Times the jumps.
    pub fn begin_at(&self, start_us: Micros) {
        self.start_us.get_or_init(|| start_us);
    }
}

fn action(prices: &Prices, markets: &[MarketId]) -> Action {
    Action::Prices(markets.iter().copied().zip(prices.all()).collect())
}
