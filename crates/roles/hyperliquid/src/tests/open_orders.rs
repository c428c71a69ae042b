//! What is shown of an order that has been modified or amended.

use tidewater_types::block::Removal;
use tidewater_types::label::Label;

use super::*;
use crate::history::shown;
use crate::shapes::Standing;

fn resting(number: u8, label: Option<Label>) -> LabelledOrder {
    let Order { market, side, price, reduce_only, .. } = order();
    let order = OrderRef { sender: LINK, key: Key([number; 16]) };
    let open = OpenOrder { order, market, side, price, remaining: Size(6), reduce_only };
    LabelledOrder { open, label, filled: Size(4) }
}

/// The open orders, if 1 and 2 are on the first page and 5 is on the second. All have this label. `modifies` ran between
/// the pages, each with the order that it ended, whose sender is `ended`.
async fn listed(label: Option<Label>, modifies: &'static [(u8, u8)], ended: SenderId) -> Vec<u8> {
    let key = |number| Key([number; 16]);
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::LabelledOrders { after: None, .. } => {
            let orders = vec![resting(1, label), resting(2, label)];
            Answer::LabelledOrders { height: Height(1), orders, more: true }
        }
        Query::LabelledOrders { .. } => {
            Answer::LabelledOrders { height: Height(2), orders: vec![resting(5, label)], more: false }
        }
        Query::Header { .. } => Answer::Header(BlockHeader { height: Height(3), ..BlockHeader::default() }),
        Query::Past(PastQuery::OrderStates { which: Which::Named(name), .. }) => {
            let replaced = OrderStatus::Removed(Removal::Replaced { by: key(5) });
            let status = if name.sender == ended { replaced } else { OrderStatus::Open };
            Answer::Past(PastAnswer::OrderStates(page(Some(state(name, status, None)), false)))
        }
        Query::Past(_) => {
            let rows = modifies.iter().map(|&(new, old)| {
                let name = OrderRef { sender: LINK, key: key(new) };
                let item = state(name, OrderStatus::Open, Some(Predecessor::Replace(key(old))));
                Row { cursor: Cursor { height: Height(3), place: new.into() }, time: START, item }
            });
            Answer::Past(PastAnswer::OrderStates(Page { rows: rows.collect(), ..page(None, false) }))
        }
        query => without_past(None, false, query),
    }))
    .await;
    account.open().await.unwrap().iter().map(|it| it.name.key.0[0]).collect()
}

#[tokio::test(start_paused = true)]
async fn an_order_that_is_modified_between_pages_shows_once() {
    assert_eq!(listed(Some(cloid(1).0), &[(5, 2)], LINK).await, [1, 5]);
}

#[tokio::test(start_paused = true)]
async fn an_order_with_no_cloid_that_is_modified_between_pages_shows_once() {
    assert_eq!(listed(None, &[(5, 2)], LINK).await, [1, 5]);
    assert_eq!(listed(None, &[(5, 4), (4, 3), (3, 2)], LINK).await, [1, 5]);
}

#[tokio::test(start_paused = true)]
async fn no_open_order_is_left_out_for_its_label_or_its_key() {
    assert_eq!(listed(Some(cloid(1).0), &[], LINK).await, [1, 2, 5]);
    assert_eq!(listed(None, &[(5, 2)], SenderId(9)).await, [1, 2, 5]);
    // The order that took its place is not among those that were read.
    assert_eq!(listed(None, &[(6, 2)], LINK).await, [1, 2, 5]);
}

/// The size of an amendment to 10 that has inherited 4, among the open orders and in history.
fn sizes(reduce_only: bool) -> [Size; 2] {
    let open = resting(2, None);
    let order = Order { size: Size(10), reduce_only, ..order() };
    let order = PastOrder { name: open.open.order, order, filled: Size(0), status: OrderStatus::Open };
    let after = Some(Predecessor::Amend(Key([1; 16])));
    let state =
        OrderState { order, label: None, unfilled: Size(6), changed: START, after, inherited: Size(4) };
    [Standing::of_open(open).size, shown(state).0.size]
}

#[test]
fn an_amendment_has_one_size() {
    assert_eq!(sizes(false), [Size(10); 2]);
}

#[test]
fn a_reduce_only_amendment_has_one_size() {
    assert_eq!(sizes(true), [Size(10); 2]);
}
