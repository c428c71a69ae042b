//! What is shown of an order that has been modified or amended.

use tidewater_types::Fate;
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
    listed_while(false, label, modifies, ended).await
}

/// Likewise. If 5 `is_queued` as it is read, it runs in block 4, a second later.
async fn listed_while(
    is_queued: bool,
    label: Option<Label>,
    modifies: &'static [(u8, u8)],
    ended: SenderId,
) -> Vec<u8> {
    let (key, began) = (|number| Key([number; 16]), Instant::now());
    let has_run = move || !is_queued || began.elapsed() >= Duration::from_secs(1);
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::WorkingOrders { after: None, .. } => {
            let orders = vec![resting(1, label), resting(2, label)];
            Answer::LabelledOrders { height: Height(1), orders, more: true }
        }
        Query::WorkingOrders { .. } => {
            let (queued, orders) = [resting(5, label)].into_iter().partition(|_| is_queued);
            Answer::WorkingOrders { height: Height(2), orders, more: false, queued }
        }
        Query::Fate { .. } if has_run() => {
            let outcome = Outcome { height: Height(4), effect: Effect::Done };
            Answer::Fate(Fate::Ran { content: Action::AddAccount.fingerprint(), outcome })
        }
        Query::Fate { .. } => Answer::Fate(Fate::Unseen),
        Query::Header { .. } => {
            let height = Height(3 + u64::from(is_queued && has_run()));
            Answer::Header(BlockHeader { height, ..BlockHeader::default() })
        }
        Query::Past(PastQuery::OrderStates { which: Which::Named(name), .. }) => {
            let replaced = OrderStatus::Removed(Removal::Replaced { by: key(5) });
            let status = if name.sender == ended { replaced } else { OrderStatus::Open };
            Answer::Past(PastAnswer::OrderStates(page(Some(state(name, status, None)), false)))
        }
        Query::Past(_) => {
            let rows = modifies.iter().filter(|_| has_run()).map(|&(new, old)| {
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
async fn a_modify_that_is_queued_as_the_last_page_is_read_shows_once() {
    assert_eq!(listed_while(true, None, &[(5, 2)], LINK).await, [1, 5]);
}

/// The status of cloid 1 and the number of open orders, for an order that a modify has ended. That `is_queued`, or else
/// has filled in a block that the history gets only once the modify's fate has been asked for.
async fn while_modified(is_queued: bool) -> (Value, usize) {
    let keys = Keys::new(START, &[1; 32], Address::default()).unwrap();
    let [old, new] = [0, 1].map(|item| OrderRef { sender: LINK, key: keys.of_order(item, 0) });
    let is_known = std::cell::Cell::new(false);
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::WorkingOrders { .. } => {
            let queued = Vec::from_iter(is_queued.then(|| resting(5, Some(cloid(1).0))));
            Answer::WorkingOrders { height: Height(1), orders: vec![], more: false, queued }
        }
        Query::Fate { .. } => {
            is_known.set(true);
            let outcome = Outcome { height: Height(0), effect: Effect::Done };
            Answer::Fate(Fate::Ran { content: Action::AddAccount.fingerprint(), outcome })
        }
        Query::Past(_) => {
            let newest = match is_known.get() {
                true => state(new, OrderStatus::Filled, Some(Predecessor::Replace(old.key))),
                false => state(old, OrderStatus::Removed(Removal::Replaced { by: new.key }), None),
            };
            Answer::Past(PastAnswer::OrderStates(page(Some(newest), false)))
        }
        query => without_past(None, false, query),
    }))
    .await;
    let status = account.order_status(OrderName::Cloid(cloid(1))).await.unwrap()["order"]["status"].take();
    (status, account.open().await.unwrap().len())
}

#[tokio::test(start_paused = true)]
async fn an_order_is_not_called_cancelled_while_it_is_modified() {
    assert_eq!(while_modified(true).await, ("open".into(), 1));
    assert_eq!(while_modified(false).await, ("filled".into(), 0));
}

/// The statuses in `historicalOrders`, if the history has only order 2, which 5 has ended. Order 1 rests, and this one is
/// queued.
async fn history_while_queued(number: u8) -> Vec<Value> {
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::WorkingOrders { .. } => {
            let (orders, queued) = (vec![resting(1, None)], vec![resting(number, None)]);
            Answer::WorkingOrders { height: Height(1), orders, more: false, queued }
        }
        Query::Past(_) => {
            let replaced = OrderStatus::Removed(Removal::Replaced { by: Key([5; 16]) });
            let old = state(resting(2, None).open.order, replaced, None);
            Answer::Past(PastAnswer::OrderStates(page(Some(old), false)))
        }
        query => without_past(None, false, query),
    }))
    .await;
    let orders: Vec<Value> = serde_json::from_str(&account.past_orders().await.unwrap()).unwrap();
    orders.iter().map(|it| it["status"].clone()).collect()
}

#[tokio::test(start_paused = true)]
async fn the_history_shows_a_queued_modify_as_open() {
    assert_eq!(history_while_queued(5).await, ["open", "canceled"]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the history has no open order")]
async fn known_issue_an_order_that_is_modified_again_is_open_in_the_history() {
    let statuses = history_while_queued(6).await;
    assert!(statuses.contains(&"open".into()), "known issue: the history has no open order");
}

/// The open orders, if each of these pages has one that rests, and another key's modify 5 is queued.
async fn listed_beside_another_key(pages: u8) -> Vec<u8> {
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::WorkingOrders { after, .. } => {
            let (number, mut modify) = (after.map_or(1, |it| it.key.0[0] + 1), resting(5, None));
            modify.open.order.sender = SenderId(LINK.0 + 1);
            let (orders, queued) = (vec![resting(number, None)], vec![modify]);
            Answer::WorkingOrders { height: Height(1), orders, more: number < pages, queued }
        }
        Query::Header { .. } => Answer::Header(BlockHeader { height: Height(2), ..BlockHeader::default() }),
        query => without_past(None, false, query),
    }))
    .await;
    account.open().await.unwrap().iter().map(|it| it.name.key.0[0]).collect()
}

#[tokio::test(start_paused = true)]
async fn another_keys_modify_is_open_and_is_not_waited_for() {
    assert_eq!(listed_beside_another_key(1).await, [1, 5]);
    assert!(listed_beside_another_key(2).await.starts_with(&[1, 2]));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: another key's modify is left out")]
async fn known_issue_another_keys_modify_is_open_among_many_orders() {
    assert!(listed_beside_another_key(2).await.contains(&5), "known issue: another key's modify is left out");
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
