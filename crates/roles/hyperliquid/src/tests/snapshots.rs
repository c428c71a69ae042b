//! The first book that a newcomer to a shared channel is given.

use tidewater_types::query::market::{CountedLevel, Depth};
use tokio::time::sleep;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_newcomers_first_book_has_the_blocks_that_it_may_know_of_and_the_feed_lacks() {
    for (public, sizes_at) in
        [(Public::Book(MarketId(0)), "/data/levels/0/0/sz"), (Public::Best(MarketId(0)), "/data/bbo/0/sz")]
    {
        let newest = Arc::new(AtomicU64::new(1));
        let sealed = newest.clone();
        let service = Service::new(answering(Arc::new(START.into()), move |query| match query {
            Query::Market(MarketQuery::Depth { .. }) => {
                let height = Height(sealed.load(Relaxed));
                // Block 3 has a trade.
                let bid = CountedLevel { price: Price(1), lots: if height.0 < 3 { 9 } else { 8 }, orders: 1 };
                Answer::Market(MarketAnswer::Depth(Depth { height, bids: vec![bid], asks: Vec::new() }))
            }
            query => market_answer(&[], query),
        }));
        let channel = Channel::open(&service.bridge, None, || ()).await.unwrap();
        let coins = service.markets(Units::Fitted).coins(&channel).await.unwrap();
        let mut subscribers = Vec::new();
        for from in [1, 3, 5] {
            let (out, messages) = service.outboxes.open();
            tokio::spawn(follow(&service, coins.clone(), public.clone(), Some(Height(from)), out));
            subscribers.push(messages);
            sleep(Duration::from_millis(50)).await;
            newest.store(from, Relaxed);
            sleep(Duration::from_millis(50)).await;
        }
        let sizes = subscribers.iter_mut().map(|messages| {
            let heard =
                std::iter::from_fn(|| serde_json::from_str::<Value>(&messages.try_recv().ok()?.text()).ok());
            heard.map(|it| it.pointer(sizes_at).unwrap().as_str().unwrap().to_owned()).collect::<String>()
        });
        assert_eq!(Vec::from_iter(sizes), ["98", "8", "8"]);
    }
}
