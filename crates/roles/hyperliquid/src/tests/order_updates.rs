//! `orderUpdates`, when the open orders that it starts from are behind its first block, or ahead of it.

use tidewater_types::block::{Record, Removal};

use super::*;
use crate::account_feeds::Private;

const NAME: OrderRef = OrderRef { sender: SenderId(2), key: Key([1; 16]) };

/// What the channel says of the one order in the block `at`, if it starts after block 10. `open` are the answers about the
/// open orders, each as a height and what rests. A node that is made to catch up skips those below 10.
async fn heard(open: Vec<(u64, u32)>, at: u64, record: Record) -> Vec<String> {
    let Order { market, side, price, reduce_only, .. } = order();
    let (caught_up, mut open) = (Arc::new(AtomicU64::new(0)), open.into_iter());
    let least = caught_up.clone();
    let bridge = catching_up(Arc::new(START.into()), caught_up, move |request| {
        let Request::Query { id, query, .. } = request else { unreachable!() };
        let answer = match query {
            Query::LabelledOrders { .. } => {
                let (height, rests) = open.find(|it| it.0 >= least.load(Relaxed)).unwrap();
                let open =
                    OpenOrder { order: NAME, market, side, price, remaining: Size(rests), reduce_only };
                let orders = Vec::from_iter((rests > 0).then_some(LabelledOrder {
                    open,
                    label: None,
                    filled: Size(0),
                }));
                Answer::LabelledOrders { height: Height(height), orders, more: false }
            }
            Query::Past(PastQuery::OrderStates { .. }) => {
                let status = OrderStatus::Removed(Removal::CancelAll);
                let order = PastOrder { name: NAME, order: order(), filled: Size(0), status };
                let state = OrderState {
                    order,
                    label: None,
                    unfilled: Size(10),
                    changed: START,
                    after: None,
                    inherited: Size(0),
                };
                Answer::Past(PastAnswer::OrderStates(page(Some(state), false)))
            }
            query => without_past(None, false, query),
        };
        Reply::Answer { id, answer }
    });
    let account = account(bridge).await;
    account.coins([market].into_iter()).await.unwrap();
    let mut follower = Private::Orders.start(account, Height(10), 0..=0).await.unwrap();
    let Some(text) = follower.orders(Height(at), START, &[record]).await.unwrap() else { return Vec::new() };
    let update = &serde_json::from_str::<Value>(&text).unwrap()["data"][0];
    [&update["status"], &update["order"]["sz"]].map(|it| it.as_str().unwrap().to_owned()).into()
}

fn cut(size: u32) -> Record {
    Record::Reduced { order: NAME, account: AccountId(0), market: MarketId(0), size: Size(size) }
}

#[tokio::test(start_paused = true)]
async fn the_open_orders_are_not_read_from_a_node_that_is_behind() {
    assert_eq!(heard(vec![(8, 10), (10, 7)], 12, cut(1)).await, ["open", "6"]);
}

#[tokio::test(start_paused = true)]
async fn a_cut_in_the_block_that_was_open_counts_once() {
    for first in [10, 5] {
        assert_eq!(heard(vec![(10, first), (11, 5)], 11, cut(5)).await, ["open", "5"]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_that_a_large_sweep_had_ended_is_told_when_its_record_comes() {
    let (account, market, size, cause) = (AccountId(0), MarketId(0), Size(10), Removal::CancelAll);
    let removed = Record::Removed { order: NAME, account, market, size, cause };
    assert_eq!(heard(vec![(10, 0)], 15, removed).await, ["canceled", "10"]);
}

#[tokio::test(start_paused = true)]
async fn the_orders_of_a_large_sweep_are_read_by_pages() {
    let (name, asked) = (|at| OrderRef { key: Key::new(START + at, 0), ..NAME }, Arc::new(AtomicU64::new(0)));
    let state = |name| {
        let status = OrderStatus::Removed(Removal::CancelAll);
        let order = PastOrder { name, order: order(), filled: Size(0), status };
        OrderState { order, label: None, unfilled: Size(1), changed: START, after: None, inherited: Size(0) }
    };
    let count = asked.clone();
    let account = account(answering(Arc::new(START.into()), move |query| {
        let Query::Past(PastQuery::OrderStates { which, .. }) = query else { unreachable!() };
        count.fetch_add(1, Relaxed);
        Answer::Past(PastAnswer::OrderStates(match which {
            Which::Named(name) => page(Some(state(name)), false),
            // The pages lack the oldest.
            _ => {
                let rows = (1..500).rev().flat_map(|at| page(Some(state(name(at))), false).rows).collect();
                Page { rows, more: false, incomplete: true }
            }
        }))
    }))
    .await;
    let names: Vec<_> = (0..500).map(name).collect();
    let states = account.orders_at(&names, Height(10)).await.unwrap();
    assert_eq!((states.iter().map(|it| it.order.name).collect::<Vec<_>>(), asked.load(Relaxed)), (names, 2));
}

#[tokio::test(start_paused = true)]
async fn a_reduce_only_amendments_size_has_what_it_inherited_and_not_what_it_lost() {
    let account = account(answering(Arc::new(START.into()), move |query| match query {
        Query::Past(_) => {
            let state = OrderState { inherited: Size(4), ..state(NAME, OrderStatus::Open, None) };
            Answer::Past(PastAnswer::OrderStates(page(Some(state), false)))
        }
        query => without_past(None, false, query),
    }))
    .await;
    let order = Order { size: Size(10), reduce_only: true, ..order() };
    let action = Placement { order, after: Some(Predecessor::Amend(Key([0; 16]))), deadline: None }.into();
    let entry = tidewater_types::Entry { sender: NAME.sender, key: NAME.key, action };
    let effect = Effect::Placed { market: order.market, filled: Size(0), resting: Size(5) };
    let records = [Record::Ran { entry, account: Some(order.account), effect }];
    let mut follower = Private::Orders.start(account, Height(0), 0..=0).await.unwrap();
    let text = follower.orders(Height(5), START, &records).await.unwrap().unwrap();
    assert_eq!(serde_json::from_str::<Value>(&text).unwrap()["data"][0]["order"]["origSz"], "9");
}
