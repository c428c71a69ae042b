//! The tools that place and cancel orders.

use futures_util::TryFutureExt;
use rmcp::schemars::{self, JsonSchema};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_json::{self as json, Decimal};
use tidewater_types::grants::FullGrant;
use tidewater_types::orders::Placement;
use tidewater_types::query::past::{FullOrder, OrderStatus};
use tidewater_types::stops::Trigger;
use tidewater_types::{AccountId, Action, Effect, Order, Price, Side, Size, TimeInForce};
use tokio::try_join;

use crate::Mode;
use crate::agent::Agent;
use crate::once::{Attempt, Ran, look_up};
use crate::order::{OrderId, Standing, show};
use crate::server::Tool;
use crate::trouble::Trouble;

const DEFAULT_SLIPPAGE_BPS: u32 = 50;

/// Places one order, and waits for its final outcome. Give each new order a new `order_id`. A call with an id that has
/// run places nothing, and shows that order with `repeated` true. So if you get no answer, repeat the same call. The
/// `status` is `filled`, `open` (it rests on the book), `waiting` (for its trigger) or `lapsed` (the rest could not fill).
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Place {
    order_id: OrderId,
    /// A symbol, such as "BTC-PERP".
    market: String,
    #[schemars(with = "String", extend("enum" = ["buy", "sell"]))]
    side: json::Side,
    /// In the asset, not in money, such as "0.01".
    #[schemars(with = "String")]
    size: Decimal,
    /// `limit` takes what it can and rests. `post_only` only rests. The others never rest.
    r#type: Kind,
    /// The worst price, for every type but `market`.
    #[schemars(with = "Option<String>")]
    price: Option<Decimal>,
    /// For `market`: how far from the mark it may trade, in hundredths of a percent. 50 by default.
    max_slippage_bps: Option<u32>,
    /// It can only shrink the position. Set it on a stop-loss or a take-profit.
    #[serde(default)]
    reduce_only: bool,
    /// Holds this order back until the mark reaches a price. A `stop` to sell fires when the mark falls, and a
    /// `take_profit` when it rises. For a buy it is the reverse.
    trigger: Option<When>,
}

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Limit,
    Market,
    PostOnly,
    ImmediateOrCancel,
    FillOrKill,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct When {
    #[schemars(with = "String", extend("enum" = ["stop", "take_profit"]))]
    kind: json::TriggerKind,
    #[schemars(with = "String")]
    price: Decimal,
}

impl Place {
    fn into_action(self, account: u32) -> json::Action {
        let time_in_force = match self.r#type {
            Kind::Limit => json::TimeInForce::GoodTillCancelled,
            Kind::Market => json::TimeInForce::Market,
            Kind::PostOnly => json::TimeInForce::PostOnly,
            Kind::ImmediateOrCancel => json::TimeInForce::ImmediateOrCancel,
            Kind::FillOrKill => json::TimeInForce::FillOrKill,
        };
        let slippage = (self.r#type == Kind::Market).then_some(DEFAULT_SLIPPAGE_BPS);
        let trigger = |When { kind, price }| json::Trigger {
            kind,
            price,
            entry: None,
            pair: None,
            whole_position: false,
        };
        let order = json::Order {
            account,
            market: self.market,
            side: self.side,
            size: self.size,
            price: self.price,
            max_slippage_bps: self.max_slippage_bps.or(slippage),
            time_in_force: Some(time_in_force),
            reduce_only: self.reduce_only,
            self_trade: None,
            deadline_ms: None,
            label: Some(self.order_id.0),
            expires_ms: None,
            trigger: self.trigger.map(trigger).map(Box::new),
        };
        json::Action::Place { order }
    }
}

impl Tool for Place {
    const NAME: &'static str = "place";
    const NEEDS: Mode = Mode::Trading;

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        let id = self.order_id;
        let attempt = Attempt::begin(agent, id).await;
        let (grant, earlier) = agent.with_grant(|account| look_up(agent, account, id)).await?;
        let action = self.into_action(grant.account.0);
        let action = agent.translate(|catalog| action.resolve(catalog)).await?;
        let asked = terms(&action);
        let is_same = |earlier: &FullOrder| (moved_to(grant.account, earlier), earlier.trigger) == asked;
        match earlier {
            Some(earlier) => repeat(agent, earlier, is_same).await,
            None => place(agent, attempt, &grant, action, is_same).await,
        }
    }
}

/// Closes the whole position in one market, by a reduce-only market order. Its `order_id` works as in `place`. If the
/// `status` is `lapsed`, part of the position may be left.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClosePosition {
    order_id: OrderId,
    /// A symbol, such as "BTC-PERP".
    market: String,
    /// How far from the mark it may trade, in hundredths of a percent. 50 by default.
    max_slippage_bps: Option<u32>,
}

impl Tool for ClosePosition {
    const NAME: &'static str = "close_position";
    const NEEDS: Mode = Mode::Trading;

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        let (id, attempt) = (self.order_id, Attempt::begin(agent, self.order_id).await);
        let both = |account| async move {
            try_join!(look_up(agent, account, id), agent.sender.account(account).err_into())
        };
        let (grant, (earlier, view)) = agent.with_grant(both).await?;
        let market = agent.translate(|catalog| Ok(catalog.id(&self.market)?)).await?;
        let account = grant.account;
        let sized = |side, size| Order {
            account,
            market,
            side,
            size,
            time_in_force: TimeInForce::Market,
            price: Price(self.max_slippage_bps.unwrap_or(DEFAULT_SLIPPAGE_BPS)),
            reduce_only: true,
            self_trade: Default::default(),
        };
        let is_same = |earlier: &FullOrder| {
            let order = moved_to(account, earlier);
            order == sized(order.side, order.size) && earlier.trigger.is_none()
        };
        if let Some(earlier) = earlier {
            return Ok(as_close(earlier.order.order.size, repeat(agent, earlier, is_same).await?));
        }
        let held = view.positions.iter().find(|it| it.market == market);
        let lots = held.map(|it| it.size).filter(|&lots| lots != 0).ok_or_else(Trouble::no_position)?;
        let size = Size(lots.unsigned_abs().try_into().unwrap_or(u32::MAX));
        let order = sized(if lots > 0 { Side::Sell } else { Side::Buy }, size);
        let action = Placement { order, after: None, deadline: None }.labelled(Some(id.label()));
        Ok(as_close(size, place(agent, attempt, &grant, action, is_same).await?))
    }
}

/// A position can be larger than any order, so the largest may fill and leave some.
fn as_close(size: Size, mut shown: Value) -> Value {
    if size == Size(u32::MAX) && shown["status"] == "filled" {
        shown["status"] = "lapsed".into();
    }
    shown
}

/// A call names no account, so it is the same call after the grant has moved.
fn moved_to(account: AccountId, earlier: &FullOrder) -> Order {
    Order { account, ..earlier.order.order }
}

fn terms(action: &Action) -> (Order, Option<Trigger>) {
    match action.stop() {
        Some(stop) => (stop.order, Some(stop.trigger)),
        None => (*action.order().expect("it places an order"), None),
    }
}

async fn place(
    agent: &Agent,
    attempt: Attempt,
    grant: &FullGrant,
    action: Action,
    is_same: impl Fn(&FullOrder) -> bool,
) -> Result<Value, Trouble> {
    if grant.budget.loss.is_none() {
        return Err(Trouble::no_loss_limit());
    }
    let ((order, trigger), label) = (terms(&action), attempt.id().label());
    let (effect, details) = match attempt.run(agent, grant.account, action).await? {
        Ran::Before(earlier) => return repeat(agent, earlier, is_same).await,
        Ran::Now(effect, details) => (effect, details),
    };
    let details = agent.translate(|catalog| json::Details::describe(&details, catalog)).await?;
    let (status, sizes) = match effect {
        Effect::Rejected(rejection) => return Err(Trouble::from(rejection).with(json!(details))),
        Effect::Placed { filled, resting, .. } if resting.0 > 0 => (OrderStatus::Open, (filled, resting)),
        Effect::Placed { filled, resting, .. } if filled == order.size => {
            (OrderStatus::Filled, (filled, resting))
        }
        Effect::Placed { filled, resting, .. } => (OrderStatus::Lapsed, (filled, resting)),
        _ => (OrderStatus::WAITING, (Size(0), order.size)),
    };
    let mut shown = show(agent, Standing::new(order, trigger, Some(label), status, sizes)).await?;
    shown["repeated"] = false.into();
    if details.average_price.is_some() {
        (shown["average_price"], shown["fee"]) = (json!(details.average_price), json!(details.fee));
    }
    Ok(shown)
}

/// The answer to a call whose id has run.
async fn repeat(
    agent: &Agent,
    earlier: FullOrder,
    is_same: impl Fn(&FullOrder) -> bool,
) -> Result<Value, Trouble> {
    let mut shown = show(agent, earlier.into()).await?;
    if !is_same(&earlier) {
        return Err(Trouble::id_taken().with(shown));
    }
    shown["repeated"] = true.into();
    match earlier.order.status {
        OrderStatus::Rejected(rejection) => Err(Trouble::from(rejection).with(shown)),
        _ => Ok(shown),
    }
}

/// Cancels one of your orders or stops. If `cancelled` is 0 it was not open, and `orders` says what became of it.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Cancel {
    order_id: OrderId,
}

impl Tool for Cancel {
    const NAME: &'static str = "cancel";
    const NEEDS: Mode = Mode::Trading;

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        sweep(agent, json::Action::CancelLabel { label: self.order_id.0 }).await
    }
}

/// Cancels all of your orders and stops, stop-losses too. Positions stay open.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CancelAll {
    /// A symbol, to cancel only in that market.
    market: Option<String>,
}

impl Tool for CancelAll {
    const NAME: &'static str = "cancel_all";
    const NEEDS: Mode = Mode::Trading;

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        sweep(agent, json::Action::CancelAll { account: None, market: self.market, agent: None }).await
    }
}

/// A cancel needs no loss limit, and so waits for no read.
async fn sweep(agent: &Agent, action: json::Action) -> Result<Value, Trouble> {
    let action = agent.translate(|catalog| action.resolve(catalog)).await?;
    match agent.sender.execute(action).await?.effect {
        Effect::Swept { orders } => Ok(json!({ "cancelled": orders })),
        Effect::Rejected(rejection) => Err(rejection.into()),
        _ => Err(tidewater_client::Error::WrongAnswer.into()),
    }
}
