//! Past funding: a market's rates, and an account's payments.

use axum::http::StatusCode;
use serde_json::{Value, json};
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::query::market::{MarketAnswer, MarketQuery};
use tidewater_types::query::past::{Lines, Row};
use tidewater_types::query::{Answer, Query};
use tidewater_types::units::format_fixed;
use tidewater_types::{Height, UnixMillis};

use crate::accounts::Account;
use crate::channel::unpack;
use crate::failure::{Failure, Result};
use crate::market_data::MarketData;
use crate::names::trade_hash;
use crate::pages::{all_of_blocks, back_from, between, newest};

/// As at Hyperliquid.
const MOST_SHOWN: usize = 500;

fn not_all_kept() -> Failure {
    Failure::new(StatusCode::GONE, "some of that history was not kept. Ask from a later startTime")
}

impl MarketData<'_> {
    pub async fn rates_between(
        &self,
        name: &str,
        since: UnixMillis,
        last: Option<UnixMillis>,
    ) -> Result<Vec<Value>> {
        let coins = self.markets.coins_named(self.channel, name).await?;
        let coin = coins.named(name)?;
        let read = |span| async move {
            let query = Query::Market(MarketQuery::FundingRates { market: coin.id, span });
            Ok(
                unpack!(self.channel.query_patiently(query).await?, Answer::Market(MarketAnswer::FundingRates(it)) => it),
            )
        };
        let rates = between(MOST_SHOWN, since, last, read).await?.ok_or_else(not_all_kept)?;
        let shown = rates.iter().map(|row| {
            let rate = format_fixed(row.item.rate_ppb.into(), 9);
            json!({ "coin": coin.name, "fundingRate": rate, "premium": null, "time": row.time })
        });
        Ok(shown.collect())
    }
}

impl Account {
    pub async fn payments_between(&self, since: UnixMillis, last: Option<UnixMillis>) -> Result<Vec<Value>> {
        let lines = between(MOST_SHOWN, since, last, |span| self.ledger(Lines::Funding, span)).await?;
        let lines = lines.ok_or_else(not_all_kept)?;
        let shown = self.show_payments(&lines).await?.into_iter().zip(&lines).map(|(mut delta, row)| {
            delta["type"] = "funding".into();
            json!({ "time": row.time, "hash": trade_hash(row.cursor), "delta": delta })
        });
        Ok(shown.collect())
    }

    /// The newest up to this block, oldest first, and whether some may be missing.
    pub async fn payments_until(&self, height: Height) -> Result<(Vec<Value>, bool)> {
        let mut page =
            newest(MOST_SHOWN, back_from(height), |span| self.ledger(Lines::Funding, span)).await?;
        page.rows.reverse();
        Ok((self.show_payments(&page.rows).await?, page.incomplete))
    }

    /// The `count` payments of one block.
    pub async fn payments_of(&self, height: Height, count: usize) -> Result<Vec<Value>> {
        let lines =
            all_of_blocks(&(height..=height), count, |span| self.ledger(Lines::Funding, span)).await?;
        self.show_payments(&lines).await
    }

    async fn show_payments(&self, lines: &[Row<BalanceChange>]) -> Result<Vec<Value>> {
        let mut shown = Vec::new();
        for Row { time, item, .. } in lines {
            let Cause::Funding { market, size, rate_ppb } = item.cause else {
                return Err(Failure::unavailable());
            };
            let coins = self.coins([market].into_iter()).await?;
            let coin = coins.of(market)?;
            shown.push(json!({
                "time": time,
                "coin": coin.name,
                "usdc": item.amount.to_decimal(),
                "szi": coin.spec.format_lots(size),
                "fundingRate": format_fixed(rate_ppb.into(), 9),
                "nSamples": null,
            }));
        }
        Ok(shown)
    }
}
