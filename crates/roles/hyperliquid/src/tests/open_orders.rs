//! What is shown of an order that has been modified or amended.

use tidewater_types::label::Label;
use tidewater_types::orders::Predecessor;

use super::*;
use crate::history::shown;
use crate::shapes::Standing;

fn resting(number: u8, label: Option<Label>) -> LabelledOrder {
    let Order { market, side, price, reduce_only, .. } = order();
    let order = OrderRef { sender: LINK, key: Key([number; 16]) };
    let open = OpenOrder { order, market, side, price, remaining: Size(6), reduce_only };
    LabelledOrder { open, label, filled: Size(4) }
}

/// The open orders, if order 2 is modified into order 3 between the two pages.
async fn listed(label: Option<Label>) -> Vec<u8> {
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::LabelledOrders { after: None, .. } => {
            let orders = vec![resting(1, Some(cloid(9).0)), resting(2, label)];
            Answer::LabelledOrders { height: Height(1), orders, more: true }
        }
        Query::LabelledOrders { .. } => {
            Answer::LabelledOrders { height: Height(2), orders: vec![resting(3, label)], more: false }
        }
        query => without_past(None, false, query),
    }))
    .await;
    account.open().await.unwrap().iter().map(|it| it.name.key.0[0]).collect()
}

#[tokio::test(start_paused = true)]
async fn an_order_that_is_modified_between_pages_shows_once() {
    assert_eq!(listed(Some(cloid(1).0)).await, [1, 3]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an order with no cloid shows twice")]
async fn known_issue_an_order_with_no_cloid_that_is_modified_between_pages_shows_once() {
    assert_eq!(listed(None).await.len(), 2, "known issue: an order with no cloid shows twice");
}

/// The size of an amendment to 10 that has inherited 4, among the open orders and in history.
fn sizes(reduce_only: bool) -> [Size; 2] {
    let open = resting(2, None);
    let order = Order { size: Size(10), reduce_only, ..order() };
    let order = PastOrder { name: open.open.order, order, filled: Size(0), status: OrderStatus::Open };
    let after = Some(Predecessor::Amend(Key([1; 16])));
    let state = OrderState { order, label: None, unfilled: Size(6), changed: START, after };
    [Standing::of_open(open).size, shown(state).0.size]
}

#[test]
fn an_amendment_has_one_size() {
    assert_eq!(sizes(false), [Size(10); 2]);
}

#[test]
#[should_panic(expected = "known issue: history leaves out what a reduce-only amendment inherited")]
fn known_issue_a_reduce_only_amendment_has_one_size() {
    assert_eq!(
        sizes(true),
        [Size(10); 2],
        "known issue: history leaves out what a reduce-only amendment inherited"
    );
}
