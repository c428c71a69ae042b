//! Leverage and isolated margin: the two actions, an asset's room for more, and the margin tables.

use serde_json::{Value, json};
use tidewater_types::margin::{LeverageChoice, MarginMove, MarginView, PositionMargin};
use tidewater_types::query::{Answer, Query};
use tidewater_types::units::format_micros;
use tidewater_types::{Action, MarketId, Money, Side};

use crate::Address;
use crate::accounts::Account;
use crate::channel::unpack;
use crate::coins::Coin;
use crate::failure::{Failure, Result};
use crate::submit::Signed;

/// A lower id is that of a table with one tier, and is its leverage.
const FIRST_TIERED_TABLE: u16 = 1_000;

pub fn show(position: &PositionMargin) -> Value {
    match position.isolated_margin {
        Some(margin) => {
            json!({ "type": "isolated", "value": position.leverage, "rawUsd": format_micros(margin.0 - position.cost.0) })
        }
        None => json!({ "type": "cross", "value": position.leverage }),
    }
}

impl Coin {
    pub fn margin_table_id(&self) -> u16 {
        if self.tiers.is_empty() { self.spec.max_leverage } else { FIRST_TIERED_TABLE + self.id.0 }
    }

    /// Each tier's least size and greatest leverage.
    fn all_tiers(&self) -> impl Iterator<Item = (u64, u16)> {
        let most = self.spec.max_leverage;
        [(0, most)].into_iter().chain(self.tiers.iter().map(move |it| (it.above, it.max_leverage.min(most))))
    }

    /// Its bounds are values, so they follow the mark.
    pub fn margin_table(&self) -> Value {
        let tiers = self.all_tiers().map(|(above, leverage)| {
            let bound = self.spec.value_of(u128::from(above) * u128::from(self.mark.0));
            json!({ "lowerBound": bound.to_decimal(), "maxLeverage": leverage })
        });
        json!({ "description": "", "marginTiers": Vec::from_iter(tiers) })
    }

    /// The largest position that `margin` carries, in any tier.
    fn most_lots(&self, margin: i128, leverage: u16) -> i128 {
        let ends = self.tiers.iter().map(|it| it.above.into()).chain([i128::MAX]);
        let worth = self.spec.value_of(self.mark.0.into()).0;
        let sizes = self
            .all_tiers()
            .zip(ends)
            .map(|((_, most), end)| end.min(margin * i128::from(most.min(leverage)) / worth));
        sizes.fold(0, i128::max)
    }
}

impl Account {
    pub async fn margin(&self) -> Result<MarginView> {
        Ok(
            unpack!(self.link.channel.query_patiently(Query::Margin { account: self.id() }).await?, Answer::Margin(it) => it),
        )
    }

    async fn change(
        &self,
        signed: &Signed<'_>,
        asset: u32,
        action: impl FnOnce(MarketId) -> Action,
    ) -> Result<()> {
        let market = asset.try_into().map_err(|_| Failure::declined(format!("there is no asset {asset}")))?;
        signed.other(0, action(MarketId(market))).await.map(drop)
    }

    pub async fn update_leverage(
        &self,
        signed: &Signed<'_>,
        asset: u32,
        is_cross: bool,
        leverage: i64,
    ) -> Result<()> {
        let leverage = Some(leverage.try_into().unwrap_or(0));
        self.change(signed, asset, |market| {
            LeverageChoice { account: self.id(), market, leverage, isolated: !is_cross }.into()
        })
        .await
    }

    pub async fn update_margin(&self, signed: &Signed<'_>, asset: u32, micros: i64) -> Result<()> {
        self.change(signed, asset, |market| {
            MarginMove { account: self.id(), market, amount: Money(micros.into()) }.into()
        })
        .await
    }

    /// How much it could buy and sell at the mark, before fees.
    pub async fn asset_data(&self, user: Address, name: &str) -> Result<Value> {
        let (channel, view) = (&self.link.channel, self.margin().await?);
        self.markets().coins_named(channel, name).await?;
        let coins = self.markets().coins(channel).await?;
        let coin = coins.named(name)?;
        let none = PositionMargin { leverage: coin.spec.max_leverage, ..PositionMargin::default() };
        let held = view.positions.iter().find(|it| it.market == coin.id).unwrap_or(&none);
        let free = (view.equity.0 - view.initial_margin.0).max(0);
        let [buy, sell] = [Side::Buy, Side::Sell].map(|side| {
            let ahead = i128::from(side.sign() * held.size);
            let freed = match held.isolated_margin {
                Some(margin) if ahead < 0 => (margin.0 + held.open_profit(&coin.spec).0).max(0),
                _ => held.initial_margin.0,
            };
            let lots = (coin.most_lots(free + freed, held.leverage) - ahead).max(0);
            (coin.spec.format_lots(lots), format_micros(free + if ahead < 0 { freed } else { 0 }))
        });
        Ok(json!({
            "user": user,
            "coin": coin.name,
            "leverage": show(held),
            "maxTradeSzs": [buy.0, sell.0],
            "availableToTrade": [buy.1, sell.1],
            "markPx": coin.format_mark(coin.mark),
        }))
    }
}
