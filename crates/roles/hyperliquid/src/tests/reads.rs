//! Answers that take several queries, and queries that share a link.

use futures_util::future::join_all;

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
#[should_panic(expected = "it is the fill's price")]
async fn known_issue_a_liquidation_shows_its_price_as_the_mark() {
    let (account, Order { market, side, size, .. }) =
        (account(gateway(Arc::new(START.into()), idly)).await, order());
    let (price, kind, fee) = (Price(990), FillKind::Liquidation, Money(0));
    let fill =
        PastFill { market, side, price, size, is_maker: false, kind, order: None, fee, realised: None };
    let (coins, row) =
        (account.coins([market].into_iter()).await.unwrap(), page(Some((fill, None)), false).rows[0]);
    let shown = serde_json::json!(coins.of(market).unwrap().fill(&row, None, LINK, Address::default()));
    assert_ne!(shown["liquidation"]["markPx"], "990.0", "it is the fill's price");
}
