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

/// The status of cloid 1 and the number of open orders, for an order that a modify has ended. That `is_queued`, or else
/// has filled in a block that the history gets only once the modify's fate has been asked for.
async fn while_modified(is_queued: bool) -> (Value, usize) {
    let keys = Keys::new(START, &[1; 32], Address::default()).unwrap();
    let [old, new] = [0, 1].map(|item| OrderRef { sender: LINK, key: keys.of_order(item, 0) });
    let is_known = std::cell::Cell::new(false);
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::FullWorkingOrders { .. } => {
            let queued = Vec::from_iter(is_queued.then(|| resting(5, Some(cloid(1).0))));
            Answer::FullWorkingOrders {
                height: Height(1),
                orders: vec![],
                more: false,
                queued,
                fired: Vec::new(),
            }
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
    (status, account.working().await.unwrap().orders.len())
}

#[tokio::test(start_paused = true)]
async fn an_order_is_not_called_cancelled_while_it_is_modified() {
    assert_eq!(while_modified(true).await, ("open".into(), 1));
    assert_eq!(while_modified(false).await, ("filled".into(), 0));
}

/// Each order's number and status in `historicalOrders`. After block 1, order 1 rests, and `queued` is a modify. The
/// history has orders 1 to 3 of block 1, and 9 of block 2. Order 3 ends in block 2, which is sealed a second later.
async fn history(queued: u8, is_sealed: bool) -> Vec<(u8, String)> {
    let began = Instant::now();
    let account = account(answering(Arc::new(START.into()), move |query| {
        let is_sealed = is_sealed || began.elapsed() >= Duration::from_secs(1);
        match query {
            Query::FullWorkingOrders { .. } => {
                let (orders, queued) = (vec![resting(1, None)], vec![resting(queued, None)]);
                Answer::FullWorkingOrders {
                    height: Height(1),
                    orders,
                    more: false,
                    queued,
                    fired: Vec::new(),
                }
            }
            Query::Header { .. } => Answer::Header(BlockHeader {
                height: Height(1 + u64::from(is_sealed)),
                ..BlockHeader::default()
            }),
            Query::Past(PastQuery::OrderStates { span, .. }) => {
                let replaced = |by| OrderStatus::Removed(Removal::Replaced { by: Key([by; 16]) });
                let once_sealed = |status| if is_sealed { status } else { OrderStatus::Open };
                let orders = [
                    (2, 9, OrderStatus::Open),
                    (1, 3, once_sealed(replaced(queued))),
                    (1, 2, replaced(3)),
                    (1, 1, once_sealed(replaced(9))),
                ];
                let rows = orders.map(|(height, number, status)| {
                    let item = state(resting(number, None).open.order, status, None);
                    Row { cursor: Cursor { height: Height(height), place: number.into() }, time: START, item }
                });
                let rows = rows.into_iter().filter(|row| span.after.is_none_or(|after| row.cursor < after));
                Answer::Past(PastAnswer::OrderStates(Page { rows: rows.collect(), ..page(None, false) }))
            }
            query => without_past(None, false, query),
        }
    }))
    .await;
    let orders: Vec<Value> = serde_json::from_str(&account.past_orders().await.unwrap()).unwrap();
    let number =
        |it: &Value| (0..10).find(|&at| it["order"]["oid"] == oid(resting(at, None).open.order, LINK));
    let mut orders: Vec<_> =
        orders.iter().map(|it| (number(it).unwrap(), it["status"].as_str().unwrap().into())).collect();
    orders.sort();
    orders
}

#[tokio::test(start_paused = true)]
async fn an_order_that_is_modified_again_is_open_once_in_the_history() {
    for is_sealed in [false, true] {
        let wanted = [(1, "open"), (2, "canceled"), (3, "canceled"), (5, "open")];
        assert_eq!(history(5, is_sealed).await, wanted.map(|(number, status)| (number, status.into())));
    }
}

#[tokio::test(start_paused = true)]
async fn orders_that_fill_more_than_a_page_are_found_and_not_listed() {
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::FullWorkingOrders { after, .. } => {
            let orders = vec![after.map_or(resting(1, None), |_| resting(2, Some(cloid(1).0)))];
            Answer::FullWorkingOrders {
                height: Height(1),
                orders,
                more: after.is_none(),
                queued: Vec::new(),
                fired: Vec::new(),
            }
        }
        query => without_past(None, false, query),
    }))
    .await;
    for listed in [account.open_orders().await, account.past_orders().await] {
        assert!(listed.unwrap_err().message.contains("over 5000 open orders"));
    }
    assert_eq!(account.order_status(OrderName::Cloid(cloid(1))).await.unwrap()["order"]["status"], "open");
}

/// The size of an amendment to 10 that has inherited 4, among the open orders and in history.
fn sizes(reduce_only: bool) -> [Size; 2] {
    let open = resting(2, None);
    let order = Order { size: Size(10), reduce_only, ..order() };
    let order = PastOrder { name: open.open.order, order, filled: Size(0), status: OrderStatus::Open };
    let after = Some(Predecessor::Amend(Key([1; 16])));
    let state =
        OrderState { order, label: None, unfilled: Size(6), changed: START, after, inherited: Size(4) };
    [Standing::of_open(open).size, shown(FullOrder { state, trigger: None, expires: None }).0.size]
}

#[test]
fn an_amendment_has_one_size() {
    assert_eq!(sizes(false), [Size(10); 2]);
}

#[test]
fn a_reduce_only_amendment_has_one_size() {
    assert_eq!(sizes(true), [Size(10); 2]);
}
