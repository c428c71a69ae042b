//! One order or modification of a signed request.

mod always_places;
mod cancels;
mod groups;
mod triggers;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use serde::Serialize;
use tidewater_types::action::SelfTrade;
use tidewater_types::block::OrderRef;
use tidewater_types::detail::Detail;
use tidewater_types::label::Label;
use tidewater_types::link::LABEL_HOLD_MS;
use tidewater_types::orders::{Placement, Predecessor};
use tidewater_types::query::{Answer, Query};
use tidewater_types::seal::Rules;
use tidewater_types::{Action, Effect, Key, Order, Rejection, Side, Size, TimeInForce};
use tokio::sync::{OnceCell, Semaphore};

use self::cancels::own_key;
pub use self::cancels::{Foreign, cancel, cancel_by_cloid};
use self::triggers::{Release, Ties};
use crate::accounts::Account;
use crate::actions::{self, Kind, Modify};
use crate::channel::{QUERIES_AT_ONCE, unpack};
use crate::coins::Coins;
use crate::failure::{Failure, Result, phrase};
use crate::names::{Cloid, OrderName, TRIES, Void, oid};
use crate::submit::{Ran, Signed, cannot_slip, expired, nonce_is_taken};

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
        /// The rest was dropped, because its holder's share was spent.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        cut: bool,
    },
    Success,
    Error(String),
}

/// What a request's orders share. All that they need is read before any is sent, so that a read which fails, fails
/// the whole request, and no item that an earlier copy ran.
pub struct Trader<'a> {
    signed: &'a Signed<'a>,
    account: &'a Account,
    coins: Arc<Coins>,
    /// Empty unless the request modifies by cloid.
    open: Labelled,
    /// Read again once one of those has found its order gone.
    open_after: OnceCell<Option<Labelled>>,
    /// The cloids that the request's modifies give their new orders.
    new_cloids: HashSet<Label>,
    foreign: Foreign<'a>,
    queries: Semaphore,
    /// A modify places its new order even if the old one is gone.
    always_places: bool,
}

/// The link's resting orders, by label.
type Labelled = HashMap<Label, Key>;

async fn labelled(account: &Account) -> Result<Labelled> {
    let resting = account.open_pages().await?.into_iter().flat_map(|(_, orders)| orders);
    let own = resting.filter(|it| it.name.sender == account.sender());
    Ok(own.filter_map(|it| Some((it.label?, it.name.key))).collect())
}

/// A cancel by this label would then end the other exit of a pair too, which a modify must not.
fn has_companion(open: &Labelled, label: Label) -> bool {
    label.companion().is_some_and(|it| open.contains_key(&it))
}

impl<'a> Trader<'a> {
    pub async fn to_place(
        signed: &'a Signed<'a>,
        account: &'a Account,
        orders: impl IntoIterator<Item = &actions::Order>,
    ) -> Result<Self> {
        let assets: Vec<_> = orders.into_iter().map(|it| it.asset).collect();
        let last = assets.iter().copied().max().unwrap_or_default();
        let coins = account.markets().coins_with(signed.channel, |it| it.asset(last).is_ok()).await?;
        let is_shut = |&item: &usize| coins.asset(assets[item]).is_ok_and(|coin| !coin.takes_orders);
        Box::pin(signed.check_none_ran((0..assets.len()).filter(is_shut).collect())).await?;
        let (open, open_after) = Default::default();
        Ok(Self {
            signed,
            account,
            coins,
            open,
            open_after,
            new_cloids: HashSet::new(),
            foreign: Foreign::of(account),
            queries: Semaphore::new(QUERIES_AT_ONCE),
            always_places: false,
        })
    }

    pub async fn to_modify(
        signed: &'a Signed<'a>,
        account: &'a Account,
        modifies: &[Modify],
    ) -> Result<Self> {
        let orders: Vec<_> = modifies.iter().map(|it| &it.order).collect();
        let mut trader = Self::to_place(signed, account, orders).await?;
        trader.new_cloids.extend(modifies.iter().filter_map(|it| Some(it.order.cloid?.0)));
        if modifies.iter().any(|it| matches!(it.oid, OrderName::Cloid(_))) {
            Box::pin(account.confirm()).await?;
            trader.open = Box::pin(labelled(account)).await?;
        }
        Ok(trader)
    }

    pub fn always_placing(self, always_places: bool) -> Self {
        Self { always_places, ..self }
    }

    fn order(&self, asked: &actions::Order) -> Result<Order> {
        let (coin, side) =
            (self.coins.asset(asked.asset)?, if asked.is_buy { Side::Buy } else { Side::Sell });
        coin.check_takes_orders()?;
        let time_in_force = match asked.kind {
            Kind::Limit { tif: actions::TimeInForce::Alo } => TimeInForce::PostOnly,
            Kind::Limit { tif: actions::TimeInForce::Gtc } => TimeInForce::GoodTillCancelled,
            Kind::Limit { tif: actions::TimeInForce::Ioc } => TimeInForce::ImmediateOrCancel,
            Kind::Trigger { is_market: true, .. } => TimeInForce::ImmediateOrCancel,
            Kind::Trigger { is_market: false, .. } => TimeInForce::GoodTillCancelled,
        };
        Ok(Order {
            account: self.account.link.token.account,
            market: coin.id,
            side,
            time_in_force,
            reduce_only: asked.reduce_only,
            self_trade: SelfTrade::CancelResting,
            price: coin.limit(&asked.price, side, time_in_force)?,
            size: coin.spec.parse_size(&asked.size)?,
        })
    }

    /// The item's message, and then every other that a copy of it may have had, in this release or an earlier one. A copy that
    /// found any further one under its key would take that for another request's, and run again.
    fn forms(&self, asked: &actions::Order, ties: Ties) -> Result<Vec<Action>> {
        let ways = Self::ways(ties).into_iter().take(if asked.is_trigger() { usize::MAX } else { 1 });
        let each = ways.map(|(ties, release)| self.action(asked, ties, release));
        let mut forms = each.collect::<Result<Vec<_>>>()?;
        forms.dedup();
        // Until `finalize`, a gateway of release 0.5.0 may get a copy. It would pass over a void, and place the order.
        if self.cannot_slip(asked)? {
            let at = if self.account.service.bridge.rules() >= Rules::V6 { 0 } else { forms.len() };
            forms.insert(at, self.signed.keys.void(Void::CannotSlip));
        }
        Ok(forms)
    }

    fn action(&self, asked: &actions::Order, ties: Ties, release: Release) -> Result<Action> {
        let order = self.order(asked)?;
        if let Some(stop) = self.stop(asked, order, ties, release)? {
            return Ok(stop.into());
        }
        let (after, deadline) = (ties.replaces.map(Predecessor::Replace), Some(self.signed.keys.tag()));
        Ok(Placement { order, after, deadline }.labelled(asked.cloid.map(|it| it.0)))
    }

    async fn send(&self, item: usize, asked: &actions::Order, ties: Ties) -> Result<Status> {
        self.send_as(item, asked, &self.forms(asked, ties)?).await
    }

    async fn send_as(&self, item: usize, asked: &actions::Order, forms: &[Action]) -> Result<Status> {
        let keys = (0..TRIES).map(|attempt| self.signed.keys.of_order(item, attempt));
        let ran = self.signed.send(keys, forms).await?;
        let sent = &forms[ran.form];
        if let Effect::Placed { resting: Size(1..), .. } | Effect::Done = ran.effect {
            self.account.link.placed.note(ran.key, sent.label(), sent.predecessor().map(Predecessor::key));
        }
        let mut status = self.status(ran, asked).await?;
        // The shared cloid names another order.
        if let (Status::Resting { cloid, .. }, Action::PlaceStop(stop)) = (&mut status, sent) {
            cloid.take_if(|_| stop.0.label != asked.cloid.map(|it| it.0));
        }
        Ok(status)
    }

    async fn status(
        &self,
        Ran { key, effect, mut details, is_retry, .. }: Ran,
        asked: &actions::Order,
    ) -> Result<Status> {
        let sender = self.signed.channel.identity.sender;
        let (oid, cloid) = (oid(OrderRef { sender, key }, sender), asked.cloid.map(|it| it.0.to_string()));
        // The order has run, so nothing that fails from here on may make it look as if it had not.
        if details.is_empty()
            && matches!(effect, Effect::Placed { resting: Size(0), .. })
            && effect.has_details(is_retry)
        {
            details = Box::pin(self.details(key)).await.unwrap_or_default();
        }
        match effect {
            Effect::Placed { resting: Size(1..), .. } | Effect::Done => Ok(Status::Resting { oid, cloid }),
            Effect::Placed { filled: filled @ Size(1..), .. } => {
                let spec = &self.coins.asset(asked.asset)?.spec;
                let avg_px = details.iter().find_map(|detail| match detail {
                    Detail::Traded(it) => Some(spec.format_average(it.turnover, it.lots)),
                    _ => None,
                });
                let cut = details.contains(&Detail::CUT);
                Ok(Status::Filled { oid, cloid, total_sz: spec.format_lots(filled.0), avg_px, cut })
            }
            _ if details.contains(&Detail::CUT) => Err(Failure::declined(
                "the order was cut short before it had filled, because your share was spent",
            )),
            Effect::Rejected(Rejection::AlreadyExists) => Err(Failure::declined(format!(
                "duplicate cloid: an order that has it is open, or was placed in the last {} s and has traded",
                LABEL_HOLD_MS / 1000
            ))),
            Effect::Rejected(Rejection::Late) => Err(Failure::declined(
                "the action has expired, so the order was not placed. An order that it modifies may still be open",
            )),
            Effect::Rejected(rejection) => Err(rejection.into()),
            _ => Err(Failure::declined(phrase::NO_MATCH)),
        }
    }

    async fn details(&self, key: Key) -> Result<Vec<Detail>> {
        let _turn = self.queries.acquire().await;
        Ok(
            unpack!(self.signed.channel.query_patiently(Query::Details { key }).await?, Answer::Details(it) => it),
        )
    }

    /// The old order is cancelled also if the new one is turned down, whether by the engine or on the way there. But a
    /// trigger order that is turned down changes nothing.
    pub async fn modify(&self, item: usize, Modify { oid, order }: &Modify) -> Result<Status> {
        let (status, cancel) = match *oid {
            OrderName::Oid(oid) => {
                let old = own_key(oid)?;
                (self.send(item, order, Ties::replacing(old)).await, Some(Action::Cancel { order: old }))
            }
            OrderName::Cloid(Cloid(label)) => (
                Box::pin(self.modify_labelled(item, label, order)).await,
                match has_companion(&self.open, label) {
                    true => self.open.get(&label).map(|&order| Action::Cancel { order }),
                    false => Some(Action::CancelLabelled(Box::new(label))),
                },
            ),
        };
        if self.always_places
            && let Some(missed) = status.as_ref().err().and_then(|failure| failure.missed)
        {
            return Box::pin(self.place_instead(item, *oid, order, missed)).await;
        }
        if !order.is_trigger()
            && status.as_ref().is_err_and(|failure| failure.is_of_terms)
            && let Some(cancel) = cancel
        {
            Box::pin(self.signed.effect(item, cancel)).await?;
        }
        if status.as_ref().is_err_and(|failure| failure.is_overdue)
            && Box::pin(self.may_have_cancelled(item)).await
        {
            return Err(Failure::overdue(
                "Its new order is never placed, but an earlier copy may have ended the old one",
            ));
        }
        status
    }

    /// A copy of a modify that the venue refused has left its order's key free, and sent the cancel alone.
    async fn may_have_cancelled(&self, item: usize) -> bool {
        let _turn = self.queries.acquire().await;
        self.signed.channel.is_taken(self.signed.keys.of_other(item)).await.unwrap_or(true)
    }

    /// Each copy looks for the old order by itself, and may find another, or none. So all copies have one key to
    /// share, and the first to take it decides.
    async fn modify_labelled(&self, item: usize, label: Label, asked: &actions::Order) -> Result<Status> {
        let key = self.signed.keys.of_order(item, 0);
        self.order(asked)?;
        let ran = match self.open.get(&label).copied().filter(|&old| old != key) {
            Some(old) => {
                self.signed.claim_as(key, &self.forms(asked, Ties::replacing(old))?).await?.map(Some)
            }
            None => self.signed.claim(key, &self.signed.keys.void(Void::Gone)).await?.map(|_| None),
        };
        let ran = match ran {
            Some(ran) => ran,
            None => self.first_outcome(key, asked).await?,
        };
        match ran {
            None
            | Some(Ran {
                effect: Effect::Rejected(Rejection::OrderGone | Rejection::UnknownOrder), ..
            }) => match self.always_places {
                true => Err(Rejection::OrderGone.into()),
                false => Err(self.why_missed(item, label).await),
            },
            Some(ran) => self.status(ran, asked).await,
        }
    }

    /// What another copy of a modify did with the key that it took. `None` if it found no order.
    async fn first_outcome(&self, key: Key, asked: &actions::Order) -> Result<Option<Ran>> {
        let _turn = self.queries.acquire().await;
        let Ok(Some((content, outcome))) = self.signed.channel.outcome_of(key).await else {
            return Err(Failure::in_doubt());
        };
        if content == self.signed.keys.void(Void::Gone).fingerprint() {
            return Ok(None);
        }
        if content == self.signed.keys.void(Void::CannotSlip).fingerprint() {
            return Err(cannot_slip());
        }
        let first = async {
            self.signed.channel.sealed().await?;
            self.account.order(OrderRef { sender: self.account.sender(), key }).await
        };
        let first = first.await.map_err(|_| Failure::in_doubt())?;
        let old = first.and_then(|first| first.after).map(Predecessor::key);
        if let Some(old) = old
            && self.forms(asked, Ties::replacing(old))?.iter().any(|it| it.fingerprint() == content)
        {
            return Ok(Some(Ran {
                key,
                height: outcome.height,
                effect: outcome.effect,
                details: Vec::new(),
                is_retry: true,
                form: 0,
            }));
        }
        // One that came too late is in no account's history.
        Err(if outcome.effect == Effect::Rejected(Rejection::Late) { expired() } else { nonce_is_taken() })
    }

    /// A cloid passes from order to order, so a modify can miss one that is open all along. It can also miss one that is
    /// on its way, so it calls its order gone only once a cancel has stopped any such.
    async fn why_missed(&self, item: usize, label: Label) -> Failure {
        let read = async || {
            self.signed.channel.sealed().await.ok()?;
            labelled(self.account).await.ok()
        };
        let has_let_go = async {
            let _turn = self.queries.acquire().await;
            self.account.has_let_go(label).await.unwrap_or(false)
        };
        let open = self.open_after.get_or_init(read).await;
        if open.as_ref().is_some_and(|open| !open.contains_key(&label) && !has_companion(open, label))
            && Box::pin(has_let_go).await
        {
            match Box::pin(self.signed.other(item, Action::CancelLabelled(Box::new(label)))).await {
                Ok(Effect::Swept { orders: 0 }) => return self.foreign.why_absent(label).await,
                Ok(_) => {
                    return Failure::declined(
                        "this modify missed its order, which came later, and has cancelled it",
                    );
                }
                Err(failure) if failure.is_in_doubt() => return failure,
                Err(_) => {}
            }
        }
        Failure::declined(match Box::pin(self.may_have_cancelled(item)).await {
            true => {
                "this modify placed nothing, but an earlier copy may have ended its old order. Ask orderStatus"
            }
            false => "this modify changed nothing, and an order with its cloid may be open. Ask orderStatus",
        })
    }
}
