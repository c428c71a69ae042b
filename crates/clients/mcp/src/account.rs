//! The tools that read the agent's account.

use rmcp::schemars::{self, JsonSchema};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_json::{self as json, Answer, Query};
use tidewater_types::{Height, query};
use tokio::try_join;

use crate::agent::{Agent, take};
use crate::market::rows;
use crate::once;
use crate::order::{OrderId, show};
use crate::server::Tool;
use crate::trouble::Trouble;

/// Shows the account's money, its positions, and the `grant`: the limits that its owner has set. An empty `markets` means
/// all. `grant.total_value` and `grant.loss` are how much of `grant.budget` is used. Once there is a `grant.breach`,
/// only reduce-only orders are taken. `rates` says how many more messages a second the venue will take.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Account {}

impl Tool for Account {
    const NAME: &'static str = "account";

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        let margin = agent.with_grant(|account| agent.ask(Query::Margin { account: account.0 }));
        let ((grant, margin), usage) = try_join!(margin, agent.ask(Query::Usage {}))?;
        let grants = query::Answer::Grants { height: Height(0), grants: vec![grant], more: false };
        let mut account = take!(margin, Answer::Margin { margin } => json!(margin));
        account["grant"] =
            take!(agent.describe(grants).await?, Answer::Grants { grants, .. } => json!(grants[0]));
        account["rates"] = take!(usage, Answer::Usage { usage } => json!(usage.classes));
        Ok(account)
    }
}

/// Lists your open orders and waiting stops. With an `order_id`, it shows what has become of that one order.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Orders {
    order_id: Option<OrderId>,
    /// A symbol, to list only that market's.
    market: Option<String>,
    /// 20 by default, and at most 200.
    limit: Option<u16>,
    /// How many of the `total` to pass over, to read the rest of a long list.
    #[serde(default)]
    skip: u32,
}

impl Tool for Orders {
    const NAME: &'static str = "orders";

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        if let Some(id) = self.order_id {
            let (_, order) = agent.with_grant(|account| once::look_up(agent, account, id)).await?;
            let order = order.ok_or_else(Trouble::unknown_order)?.into();
            return Ok(json!({ "orders": [show(agent, order).await?], "total": 1 }));
        }
        let only =
            agent.translate(|it| Ok(self.market.as_ref().map(|name| it.id(name)).transpose()?)).await?;
        let sender = &agent.sender;
        let both =
            |account| async move { Ok(try_join!(sender.labelled_orders(account), sender.stops(account))?) };
        let (_, (open, stops)) = agent.with_grant(both).await?;
        let is_wanted = |owner, market| owner == sender.id() && only.is_none_or(|only| only == market);
        let open = open.into_iter().filter(|it| is_wanted(it.open.order.sender, it.open.market));
        let stops = stops.into_iter().filter(|it| is_wanted(it.name.sender, it.order.market));
        let all: Vec<_> = open.map(Into::into).chain(stops.map(Into::into)).collect();
        let mut orders = Vec::new();
        for &order in all.iter().skip(self.skip as usize).take(rows(self.limit).into()) {
            orders.push(show(agent, order).await?);
        }
        Ok(json!({ "orders": orders, "total": all.len() }))
    }
}

/// Lists the account's fills, newest first. `yours` is false for those of other traders on the account, and where the
/// venue closed a position. `profit` is realised, before the fee. If `incomplete` is true, some may be missing.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Fills {
    /// The `older` of the page before, to read further back.
    #[schemars(with = "Option<String>")]
    older: Option<json::Cursor>,
    /// 20 by default, and at most 200.
    limit: Option<u16>,
}

impl Tool for Fills {
    const NAME: &'static str = "fills";

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        let limit = Some(rows(self.limit).into());
        let span = json::Span { after: self.older, newest_first: Some(true), limit, ..Default::default() };
        let (_, page) =
            agent.with_grant(|account| agent.ask(Query::FillHistory { account: account.0, span })).await?;
        let page = take!(page, Answer::FillHistory { fill_history } => fill_history);
        let fill = |it: &json::FillRow| {
            json!({
                "time_ms": it.time_ms, "market": it.market, "side": it.side, "price": it.price, "size": it.size,
                "fee": it.fee, "profit": it.profit, "maker": it.maker, "kind": it.kind,
                "yours": it.order.is_some_and(|order| order.sender == agent.sender.id().0),
            })
        };
        let older = page.rows.last().filter(|_| page.more).map(|it| it.cursor);
        Ok(
            json!({ "fills": Vec::from_iter(page.rows.iter().map(fill)), "older": older, "incomplete": page.incomplete }),
        )
    }
}
