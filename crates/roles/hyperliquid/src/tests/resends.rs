//! Requests that an earlier release ran, and that this one would refuse.

use serde_json::json;
use tidewater_types::Fate;

use super::*;
use crate::actions::Modify;
use crate::trading::Trader;

const OLD: Key = Key([1; 16]);

/// What is said to an order, and to a modify by cloid, at a price that ccxt may have cut. Neither may send anything.
async fn resent(is_modify: bool, has_run: bool) -> Value {
    let (sent, after) =
        (Order { price: Price(1_200), ..order() }, is_modify.then_some(Predecessor::Replace(OLD)));
    let content = Placement { order: sent, after, deadline: None }.labelled(Some(cloid(1).0)).fingerprint();
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::Fate { .. } if has_run => {
            let effect = Effect::Placed { market: sent.market, filled: Size(0), resting: sent.size };
            Answer::Fate(Fate::Ran { content, outcome: Outcome { height: Height(0), effect } })
        }
        Query::Fate { .. } => Answer::Fate(Fate::Unseen),
        Query::Past(PastQuery::OrderStates { which: Which::Named(name), .. }) => {
            let order = PastOrder { name, order: sent, filled: Size(0), status: OrderStatus::Open };
            let state = OrderState {
                order,
                label: None,
                unfilled: sent.size,
                changed: START,
                after,
                inherited: Size(0),
            };
            Answer::Past(PastAnswer::OrderStates(page(Some(state), false)))
        }
        query => {
            let mut answer = without_past(None, false, query);
            if let Answer::Markets(markets) = &mut answer {
                markets[0].spec = spec("PEPE", "0.00000001", "1000");
            }
            answer
        }
    }))
    .await;
    let (signed, name) = (signed(&account.link.channel, None), cloid(1).0.to_string());
    let asked = json!({ "a": 0, "b": true, "p": "0.000012", "s": "1000", "r": false, "t": { "limit": { "tif": "Gtc" } }, "c": name });
    let modifies: [Modify; 1] =
        serde_json::from_str(&json!([{ "oid": name, "order": asked }]).to_string()).unwrap();
    let trader = Trader::to_modify(&signed, &account, &modifies).await.unwrap();
    let status = if is_modify {
        trader.modify(0, &modifies[0]).await
    } else {
        trader.place(0, &modifies[0].order).await
    };
    status.map_or_else(|failure| json!(failure.message), |status| json!(status))
}

#[tokio::test(start_paused = true)]
async fn a_request_that_an_earlier_release_ran_keeps_its_outcome() {
    for is_modify in [false, true] {
        let said = resent(is_modify, true).await;
        assert!(said["resting"].is_object(), "{said}");
    }
    assert!(resent(false, false).await.to_string().contains("ccxt rounds"));
}
