//! Open bugs of this API, which `docs/known-issues.md` describes. Each test is expected to fail.

use futures_util::future::join_all;

use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an account's value that is not known is given as 0")]
async fn known_issue_a_liquidation_gives_no_false_value_of_its_account() {
    let account = account(answering(Arc::new(START.into()), |query| without_past(None, false, query))).await;
    let fill = PastFill { kind: FillKind::Liquidation, is_maker: false, order: None, ..a_fill() };
    let events = account.liquidations(&page(Some((fill, None)), false).rows).await.unwrap();
    let event: Value = serde_json::from_str(&events[0]).unwrap();
    let value = &event["data"]["liquidation"]["liquidated_account_value"];
    assert!(value != "0", "an account's value that is not known is given as 0");
}

/// Each market's `activeAssetCtx` channel asks for them.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "20 channels made 20 queries")]
async fn known_issue_channels_share_one_query_of_the_days_figures() {
    let asked = Arc::new(AtomicU64::new(0));
    let count = asked.clone();
    let bridge = answering(Arc::new(START.into()), move |query| {
        assert!(matches!(query, Query::Market(MarketQuery::Days { .. })));
        count.fetch_add(1, Relaxed);
        Answer::Market(MarketAnswer::Days(Vec::new()))
    });
    let (markets, channel) =
        (Markets::new(Units::Fitted), Channel::open(&bridge, None, || ()).await.unwrap());
    assert!(join_all((0..20).map(|_| markets.days(&channel))).await.iter().all(Result::is_ok));
    let asked = asked.load(Relaxed);
    assert!(asked == 1, "20 channels made {asked} queries");
}
