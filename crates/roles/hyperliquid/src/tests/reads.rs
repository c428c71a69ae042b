//! Answers that take several queries, and queries that share a link.

use futures_util::future::join_all;
use tidewater_types::orders::QuoteSlot;

use super::*;
use crate::pages::{newest, newest_first};

#[tokio::test(start_paused = true)]
async fn an_order_is_listed_once_whenever_it_changes_between_a_stop_and_a_limit() {
    for (are_stops, modified_at) in
        [[true, false], [false, true], [true, true]].into_iter().flat_map(|it| [(it, 1), (it, 2)])
    {
        let mut asked = 0..;
        let bridge = scripted(Arc::new(START.into()), Arc::default(), Arc::default(), move |request| {
            let Request::Query { id, query, .. } = request else { unreachable!() };
            let number = u8::from(asked.next() >= Some(modified_at));
            let (key, is_stop) = (Key([number; 16]), are_stops[usize::from(number)]);
            let answer = match query {
                Query::Stops { .. } => {
                    let stops = Vec::from_iter(is_stop.then(|| waiting(key, Trigger::stop(Price(1)))));
                    Answer::Stops { height: Height(1), stops, more: false }
                }
                query => without_past((!is_stop).then_some(OrderRef { sender: LINK, key }), false, query),
            };
            Some(Reply::Answer { id, answer })
        });
        let listed = account(bridge).await.working().await.unwrap().orders;
        assert_eq!(Vec::from_iter(listed.iter().map(|it| it.name.key)), [Key([1; 16])]);
    }
}

#[tokio::test]
async fn the_newest_rows_are_all_read_though_each_page_has_one() {
    let page = newest(2_000, newest_first(), async |_| Ok(page(Some(()), true))).await.unwrap();
    assert_eq!(page.rows.len(), 2_000);
}

#[tokio::test(start_paused = true)]
async fn the_first_requests_of_a_link_share_one_channel() {
    let service = Service::new(gateway(Arc::new(START.into()), idly));
    let token = Token::generate(AccountId(0), Address::default());
    let links = join_all([0, 1].map(|port| service.link(token, ([127, 0, 0, 1], port).into()))).await;
    assert!(Arc::ptr_eq(links[0].as_ref().unwrap(), links[1].as_ref().unwrap()));
}

#[tokio::test(start_paused = true)]
async fn each_new_connection_brings_an_old_link_up_to_date_once() {
    let least = Arc::new(AtomicU64::new(0));
    let link = account(catching_up(Arc::new(START.into()), least.clone(), idly)).await.link;
    for connection in [(); 2].map(|()| crate::http::Connection::default()) {
        for expected in [1, 0] {
            connection.join(&link).await.unwrap();
            link.channel.read_clock().await.unwrap();
            assert_eq!(least.swap(0, Relaxed), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_has_fewer_queries_under_way_than_its_holder_may() {
    let asked = Arc::new(AtomicU64::new(0));
    let count = asked.clone();
    let bridge = scripted(Arc::new(START.into()), Arc::default(), Arc::default(), move |_| {
        count.fetch_add(1, Relaxed);
        None
    });
    let account = account(bridge).await;
    assert!(timeout(Duration::from_secs(1), join_all((0..150).map(|_| account.margin()))).await.is_err());
    assert!((1..64).contains(&asked.load(Relaxed)));
}

#[tokio::test(start_paused = true)]
async fn a_liquidation_shows_the_mark_of_its_block_or_nan_and_never_its_own_price() {
    let Order { market, side, size, .. } = order();
    let (price, kind, fee) = (Price(990), FillKind::Liquidation, Money(0));
    let fill =
        PastFill { market, side, price, size, is_maker: false, kind, order: None, fee, realised: None };
    for (kept, shown) in [(vec![(0, Price(995))], "995.0"), (Vec::new(), "NaN")] {
        // It is asked at most once.
        let mut marks = Some(PastAnswer::Marks(kept));
        let mut reply = move |request| {
            let Request::Query { id, query, .. } = request else { unreachable!() };
            let answer = match query {
                Query::Past(PastQuery::Marks { .. }) => Answer::Past(marks.take().unwrap()),
                Query::Past(PastQuery::Ledger { .. }) => Answer::Past(PastAnswer::Ledger(page(None, false))),
                query => without_past(None, false, query),
            };
            Reply::Answer { id, answer }
        };
        let reply = move |request| Some(plainly(request, &mut reply));
        let account = account(scripted(Arc::new(START.into()), Arc::default(), Arc::default(), reply)).await;
        for _ in 0..2 {
            let fills = account.show_fills_from(page(Some((fill, None)), false).rows, None).await.unwrap();
            assert_eq!(fills[0]["liquidation"]["markPx"], shown);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_channel_skips_no_fill_that_the_history_has_lost() {
    let lost = |_| Answer::Past(PastAnswer::LabelledFills(Page { incomplete: true, ..page(None, false) }));
    let account = account(answering(Arc::new(START.into()), lost)).await;
    assert_eq!(account.fills_of(Height(1)..=Height(1), 1).await.unwrap_err().status, 410);
}

/// An account with a quote in block 1, and then over 2,000 orders. `changed` is every page of its orders' changes.
async fn busy(quote: OrderRef, changed: Page<OrderRef>) -> Account {
    let row = |height, name| Row {
        cursor: Cursor { height: Height(height), place: 0 },
        time: START,
        item: state(name, OrderStatus::Filled, None),
    };
    let placed = (2..2_100).rev().map(|at| row(at, OrderRef { sender: LINK, key: Key::new(START + at, 0) }));
    let placed = Vec::from_iter(placed.chain([row(1, quote)]));
    account(answering(Arc::new(START.into()), move |query| match query {
        Query::Past(PastQuery::OrderStates { span, .. }) => {
            let mut left = placed.iter().filter(|row| span.after.is_none_or(|it| row.cursor < it)).copied();
            let rows = left.by_ref().take(span.limit.into()).collect();
            Answer::Past(PastAnswer::OrderStates(Page {
                rows,
                more: left.next().is_some(),
                incomplete: false,
            }))
        }
        Query::Past(PastQuery::OrderChanges { .. }) => Answer::Past(PastAnswer::OrderNames(changed.clone())),
        Query::FullWorkingOrders { .. } => Answer::FullWorkingOrders {
            height: Height(3_000),
            orders: vec![],
            more: false,
            queued: vec![],
            fired: Vec::new(),
        },
        query => without_past(None, false, query),
    }))
    .await
}

#[tokio::test(start_paused = true)]
async fn the_past_orders_leave_out_no_older_one_that_has_changed_since() {
    let slot = QuoteSlot { side: Side::Buy, number: 0 };
    let quote = OrderRef { sender: SenderId(2), key: slot.key(Key::new(START, 0)) };
    let rows = vec![Row { cursor: Cursor { height: Height(2_500), place: 0 }, time: START, item: quote }];
    let listed = busy(quote, Page { rows, more: false, incomplete: false }).await.past_orders().await;
    assert!(listed.unwrap().contains(&oid(quote, LINK).to_string()));
    assert_eq!(busy(quote, page(None, true)).await.past_orders().await.unwrap_err().status, 503);
}

#[tokio::test(start_paused = true)]
async fn a_modify_finds_an_order_that_another_gateway_has_just_answered_for() {
    let (old, mut has_caught_up) = (OrderRef { sender: LINK, key: Key::new(START, 0) }, false);
    let account = account(gateway(Arc::new(START.into()), move |request| match request {
        Request::Submit { id, entry } => {
            assert_eq!(entry.action.predecessor(), Some(Predecessor::Replace(old.key)));
            let outcome = Outcome { height: Height(0), effect: Effect::Done };
            Reply::Copy { id, arrived: Height(0), verdict: Verdict::Outcome { outcome, duplicate: false } }
        }
        Request::Query { id, query, .. } => {
            has_caught_up |= matches!(query, Query::Header { .. });
            let mut answer = without_past(has_caught_up.then_some(old), false, query);
            if let Answer::LabelledOrders { orders, .. } = &mut answer {
                orders.iter_mut().for_each(|it| it.label = Some(cloid(1).0));
            }
            Reply::Answer { id, answer }
        }
        _ => unreachable!(),
    }))
    .await;
    let order = serde_json::json!({ "a": 0, "b": true, "p": "1", "s": "1", "r": false, "t": { "limit": { "tif": "Gtc" } } });
    let modifies =
        [serde_json::from_value(serde_json::json!({ "oid": cloid(1).0.to_string(), "order": order }))
            .unwrap()];
    let signed = signed(&account.link.channel, None);
    let trader = Trader::to_modify(&signed, &account, &modifies).await.unwrap();
    assert!(trader.modify(0, &modifies[0]).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_for_a_slow_block_until_the_gateway_would_call_that_an_outage() {
    for (outage_s, is_answered) in [(1, false), (6, true)] {
        let sealed = tokio::time::Instant::now() + std::time::Duration::from_secs(5);
        let reply = move |request| {
            let Request::Query { id, .. } = request else { unreachable!() };
            let time = START + u64::from(tokio::time::Instant::now() >= sealed);
            Some(Reply::Answer { id, answer: Answer::Header(BlockHeader { time, ..BlockHeader::default() }) })
        };
        let (time, least, rules) = Default::default();
        let bridge = with_outage_after(outage_s * 1_000_000, time, least, rules, reply);
        let channel = Channel::open(&bridge, None, || ()).await.unwrap();
        assert_eq!(channel.catch_up_to_time(START + 1).await.is_ok(), is_answered);
    }
}

#[tokio::test(start_paused = true)]
async fn a_liquidation_gives_no_false_value_of_its_account() {
    let account = account(answering(Arc::new(START.into()), |query| without_past(None, false, query))).await;
    let fill = PastFill { kind: FillKind::Liquidation, is_maker: false, order: None, ..a_fill() };
    let events = account.liquidations(&page(Some((fill, None)), false).rows).await.unwrap();
    let event: Value = serde_json::from_str(&events[0]).unwrap();
    let value = &event["data"]["liquidation"]["liquidated_account_value"];
    assert_eq!(value, "NaN");
}
