//! `POST /info`: which query is which, and who may ask it.

use serde::Deserialize;
use serde_json::json;
use tidewater_types::UnixMillis;

use crate::Address;
use crate::failure::{Failure, Result};
use crate::http::Caller;
use crate::market_data::MarketData;
use crate::names::OrderName;
use crate::shapes::{CURRENCY, text};

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Question {
    Meta {},
    AllPerpMetas {},
    MetaAndAssetCtxs {},
    AllMids {},
    L2Book {
        coin: String,
    },
    RecentTrades {
        coin: String,
    },
    CandleSnapshot {
        req: CandleRange,
    },
    ExchangeStatus {},
    PerpDexs {},
    SpotMeta {},
    SpotMetaAndAssetCtxs {},
    UserAbstraction {},
    SpotClearinghouseState {},
    ClearinghouseState {
        user: Address,
    },
    ActiveAssetData {
        user: Address,
        coin: String,
    },
    UserFees {
        user: Address,
    },
    MarginTable {
        id: u16,
    },
    OpenOrders {
        user: Address,
    },
    FrontendOpenOrders {
        user: Address,
    },
    OrderStatus {
        user: Address,
        oid: OrderName,
    },
    HistoricalOrders {
        user: Address,
    },
    UserFills {
        user: Address,
    },
    UserFillsByTime {
        user: Address,
        start_time: UnixMillis,
        end_time: Option<UnixMillis>,
        reversed: Option<bool>,
    },
    ExtraAgents {
        user: Address,
    },
    FundingHistory {
        coin: String,
        start_time: UnixMillis,
        end_time: Option<UnixMillis>,
    },
    UserFunding {
        user: Address,
        start_time: Option<UnixMillis>,
        end_time: Option<UnixMillis>,
    },
    MaxBuilderFee {},
}

/// What would change the answer to a question or a subscription, and is not offered.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Options {
    /// Which of Hyperliquid's exchanges is meant.
    dex: Option<String>,
    n_sig_figs: Option<u8>,
    mantissa: Option<u8>,
    aggregate_by_time: Option<bool>,
}

impl Options {
    pub fn check(&self) -> Result<()> {
        let asked = [
            ("a dex other than the default", self.dex.as_deref().is_some_and(|dex| !dex.is_empty())),
            ("nSigFigs", self.n_sig_figs.is_some()),
            ("mantissa", self.mantissa.is_some()),
            ("aggregateByTime", self.aggregate_by_time == Some(true)),
        ];
        match asked.iter().find(|(_, is_asked)| *is_asked) {
            Some((name, _)) => Err(Failure::invalid(format!("{name} is not offered at this venue"))),
            None => Ok(()),
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct CandleRange {
    coin: String,
    interval: String,
    start_time: Option<UnixMillis>,
    end_time: Option<UnixMillis>,
}

impl Caller {
    /// The JSON that answers `body`.
    pub async fn info(&self, body: &str) -> Result<String> {
        let (question, channel) = (serde_json::from_str(body)?, self.channel().await?);
        serde_json::from_str::<Options>(body)?.check()?;
        let public = MarketData { markets: self.markets(), channel: &channel };
        // Both clients look for spot markets as they start. There are none.
        let spot = || {
            let currency = json!({
                "name": CURRENCY, "index": 0, "szDecimals": 6, "weiDecimals": 6, "isCanonical": true,
                "tokenId": format!("0x{:032}", 0), "evmContract": null, "fullName": null, "deployerTradingFeeShare": "0",
            });
            json!({ "universe": [], "tokens": [currency] })
        };
        Ok(match question {
            Question::Meta {} => text(&public.meta().await?),
            Question::AllPerpMetas {} => text(&[public.meta().await?]),
            Question::MetaAndAssetCtxs {} => text(&public.meta_and_contexts().await?),
            Question::AllMids {} => text(&public.mids().await?),
            Question::L2Book { coin } => public.book(&coin).await?,
            Question::RecentTrades { coin } => public.trades(&coin).await?,
            Question::CandleSnapshot { req } => {
                text(&public.candles(&req.coin, &req.interval, (req.start_time, req.end_time)).await?)
            }
            Question::ExchangeStatus {} => text(&public.status().await?),
            Question::PerpDexs {} => text(&json!([null])),
            Question::SpotMeta {} => text(&spot()),
            Question::SpotMetaAndAssetCtxs {} => text(&json!([spot(), []])),
            Question::UserAbstraction {} => text(&"disabled"),
            Question::SpotClearinghouseState {} => text(&json!({ "balances": [] })),
            Question::ClearinghouseState { user } => text(&self.account(user).await?.state().await?),
            Question::ActiveAssetData { user, coin } => {
                text(&self.account(user).await?.asset_data(user, &coin).await?)
            }
            Question::UserFees { user } => text(&self.account(user).await?.fees().await?),
            Question::MarginTable { id } => {
                let coins = self.markets().coins(&channel).await?;
                text(&coins.list.iter().find(|it| it.margin_table_id() == id).map(|it| it.margin_table()))
            }
            Question::OpenOrders { user } | Question::FrontendOpenOrders { user } => {
                self.account(user).await?.open_orders().await?
            }
            Question::OrderStatus { user, oid } => text(&self.account(user).await?.order_status(oid).await?),
            Question::HistoricalOrders { user } => self.account(user).await?.past_orders().await?,
            Question::UserFills { user } => {
                let account = self.account(user).await?;
                text(&account.show_fills(account.all_recent_fills().await?).await?)
            }
            Question::UserFillsByTime { user, start_time, end_time, reversed } => {
                let account = self.account(user).await?;
                let fills = match reversed {
                    Some(true) => account.last_fills_between(start_time, end_time).await?,
                    _ => account.fills_between(start_time, end_time).await?,
                };
                text(&account.show_fills(fills).await?)
            }
            Question::FundingHistory { coin, start_time, end_time } => {
                text(&public.rates_between(&coin, start_time, end_time).await?)
            }
            Question::UserFunding { user, start_time, end_time } => {
                text(&self.account(user).await?.payments_between(start_time.unwrap_or(0), end_time).await?)
            }
            Question::MaxBuilderFee {} => text(&0),
            Question::ExtraAgents { user } => text(&self.account(user).await?.agents().await?),
        })
    }
}
