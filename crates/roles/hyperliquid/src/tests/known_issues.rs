//! Open bugs of this API, which `docs/known-issues.md` describes. Each test is expected to fail.

use futures_util::future::join_all;

use super::*;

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
