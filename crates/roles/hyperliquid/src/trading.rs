//! One order, modification or cancel of a signed request.

use serde::Serialize;
use tidewater_types::action::SelfTrade;
use tidewater_types::block::OrderRef;
use tidewater_types::detail::{Detail, Traded};
use tidewater_types::label::{Label, LabelledOrder};
use tidewater_types::link::LABEL_HOLD_MS;
use tidewater_types::orders::{Placement, Predecessor};
use tidewater_types::query::{Answer, Query};
use tidewater_types::units::UnitError;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{Action, Effect, Fate, Key, Order, Price, Rejection, Side, Size, TimeInForce};
use tokio::sync::OnceCell;

use crate::accounts::Account;
use crate::actions::{self, Kind, Modify};
use crate::channel::unpack;
use crate::failure::{Failure, Result, phrase};
use crate::names::{Cloid, OrderName, TRIES, key_of, oid};
use crate::submit::{Ran, Signed};

#[derive(Serialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Status {
    Resting {
        oid: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        cloid: Option<String>,
    },
    Filled {
        oid: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        cloid: Option<String>,
        total_sz: String,
        avg_px: Option<String>,
    },
    Success,
    Error(String),
}

pub struct Trader<'a> {
    signed: &'a Signed<'a>,
    account: &'a Account,
    /// Read once for a request, if it modifies orders by cloid.
    open: OnceCell<Vec<LabelledOrder>>,
    /// Likewise, so that a batch does not ask for the markets once for each order.
    listed: tokio::sync::Mutex<()>,
}

fn gone() -> Failure {
    Failure::declined(phrase::GONE)
}

fn own_key(oid: u64) -> Result<Key> {
    key_of(oid)
        .ok_or_else(|| Failure::declined("that order was placed with another key, which must cancel it"))
}

/// Clients work out a market order's limit without knowing the tick. It is moved to the next price that is no worse.
fn limit(spec: &MarketSpec, text: &str, side: Side, time_in_force: TimeInForce) -> Result<Price, UnitError> {
    match spec.parse_price(text) {
        Err(UnitError::OffTick { .. }) if time_in_force == TimeInForce::ImmediateOrCancel => {
            spec.parse_limit(text, side)
        }
        parsed => parsed,
    }
}

impl<'a> Trader<'a> {
    pub fn new(signed: &'a Signed<'a>, account: &'a Account) -> Self {
        Self { signed, account, open: OnceCell::new(), listed: Default::default() }
    }

    async fn order(&self, asked: &actions::Order) -> Result<Order> {
        let coins = {
            let _turn = self.listed.lock().await;
            self.account
                .service
                .markets
                .coins_with(self.signed.channel, |it| it.asset(asked.asset).is_ok())
                .await?
        };
        let (coin, side) = (coins.asset(asked.asset)?, if asked.is_buy { Side::Buy } else { Side::Sell });
        let time_in_force = match asked.kind {
            Kind::Limit { tif: actions::TimeInForce::Alo } => TimeInForce::PostOnly,
            Kind::Limit { tif: actions::TimeInForce::Gtc } => TimeInForce::GoodTillCancelled,
            Kind::Limit { tif: actions::TimeInForce::Ioc } => TimeInForce::ImmediateOrCancel,
        };
        Ok(Order {
            account: self.account.link.token.account,
            market: coin.id,
            side,
            time_in_force,
            reduce_only: asked.reduce_only,
            self_trade: SelfTrade::CancelResting,
            price: limit(&coin.spec, &asked.price, side, time_in_force)?,
            size: coin.spec.parse_size(&asked.size)?,
        })
    }

    async fn send(
        &self,
        item: usize,
        asked: &actions::Order,
        old: Option<Key>,
        tries: usize,
    ) -> Result<Status> {
        let (order, after) = (self.order(asked).await?, old.map(Predecessor::Replace));
        let action = Placement { order, after, deadline: self.signed.expires_after }
            .labelled(asked.cloid.map(|it| it.0));
        let keys = (0..tries).map(|attempt| self.signed.keys.of_order(item, attempt));
        self.status(self.signed.send(keys, action).await?, asked).await
    }

    async fn status(&self, Ran { key, effect, traded }: Ran, asked: &actions::Order) -> Result<Status> {
        let sender = self.signed.channel.identity.sender;
        let (oid, cloid) = (oid(OrderRef { sender, key }, sender), asked.cloid.map(|it| it.0.to_string()));
        match effect {
            Effect::Placed { resting: Size(1..), .. } => Ok(Status::Resting { oid, cloid }),
            Effect::Placed { market, filled: filled @ Size(1..), .. } => {
                let coins = self.account.coins([market].into_iter()).await?;
                let spec = &coins.of(market)?.spec;
                // The order has filled, so nothing that fails from here on may make it look as if it had not.
                let traded =
                    if traded.is_some() { traded } else { Box::pin(self.traded(key)).await.ok().flatten() };
                let avg_px = traded.map(|it| spec.format_average(it.turnover, it.lots));
                Ok(Status::Filled { oid, cloid, total_sz: spec.format_lots(filled.0), avg_px })
            }
            Effect::Rejected(Rejection::AlreadyExists) => Err(Failure::declined(format!(
                "duplicate cloid: an order that has it is open, or was placed in the last {} s and has traded",
                LABEL_HOLD_MS / 1000
            ))),
            Effect::Rejected(rejection) => Err(rejection.into()),
            _ => Err(Failure::declined(phrase::NO_MATCH)),
        }
    }

    async fn traded(&self, key: Key) -> Result<Option<Traded>> {
        let details = unpack!(self.signed.channel.query_patiently(Query::Details { key }).await?, Answer::Details(it) => it);
        Ok(details
            .into_iter()
            .find_map(|it| if let Detail::Traded(traded) = it { Some(traded) } else { None }))
    }

    pub async fn place(&self, item: usize, order: &actions::Order) -> Result<Status> {
        self.send(item, order, None, TRIES).await
    }

    pub async fn modify(&self, item: usize, Modify { oid, order }: &Modify) -> Result<Status> {
        match *oid {
            OrderName::Oid(oid) => self.send(item, order, Some(own_key(oid)?), TRIES).await,
            OrderName::Cloid(Cloid(label)) => Box::pin(self.modify_labelled(item, label, order)).await,
        }
    }

    /// Each copy looks for the old order by itself, and may find another. So all copies have one key to share, and
    /// none takes an order that is newer than itself.
    async fn modify_labelled(&self, item: usize, label: Label, asked: &actions::Order) -> Result<Status> {
        let (key, sender) = (self.signed.keys.of_order(item, 0), self.signed.channel.identity.sender);
        let pages = async || {
            Ok::<_, Failure>(self.account.open_pages().await?.into_iter().flat_map(|it| it.1).collect())
        };
        let open = self.open.get_or_try_init(pages).await?.iter().filter(|it| it.label == Some(label));
        let old = open
            .map(|it| it.open.order)
            .find(|old| old.sender == sender && old.key != key && old.key.created() <= key.created());
        if let Some(old) = old {
            return self.send(item, asked, Some(old.key), 1).await;
        }
        match self.signed.fate(key).await? {
            Fate::Committed { .. } => Err(Failure::in_doubt()),
            Fate::Ran { outcome, .. } => {
                let first = self.account.own_order(key).await?.ok_or_else(Failure::in_doubt)?;
                if first.item.0.order != self.order(asked).await? {
                    return Err(gone());
                }
                self.status(Ran { key, effect: outcome.effect, traded: None }, asked).await
            }
            _ => Err(gone()),
        }
    }

    pub async fn cancel(&self, item: usize, oid: u64) -> Result<Status> {
        match self.signed.other(item, Action::Cancel { order: own_key(oid)? }).await? {
            Effect::Cancelled { size: Size(1..), .. } => Ok(Status::Success),
            // The venue took it for an order on its way. But a client learns an id only once its order has run.
            _ => Err(gone()),
        }
    }

    pub async fn cancel_by_cloid(&self, item: usize, Cloid(label): Cloid) -> Result<Status> {
        match self.signed.other(item, Action::CancelLabelled(Box::new(label))).await? {
            Effect::Swept { orders: 1.. } => Ok(Status::Success),
            _ => Err(gone()),
        }
    }
}
