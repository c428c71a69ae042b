//! A client that keeps to one gateway, and uses a little of everything there, round after round. It makes nodes of the two
//! releases send each other whatever trading alone would not.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidewater_client::{Error, Sender};
use tidewater_types::client::{Depth, Topic};
use tidewater_types::orders::{Ladder, Placement};
use tidewater_types::query::past::{Lines, PastQuery, Span, Which};
use tidewater_types::query::{Query, QueryError};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::traders::{MARK, MARKET, TAKERS, execute, order};
use crate::venue::PATIENCE;

/// How often each of a test's loops has gone round, by its name.
pub type Rounds = Arc<Mutex<BTreeMap<String, u64>>>;

/// Each of these has news whenever the traders trade.
pub const TOPICS: [Topic; 10] = [
    Topic::Headers,
    Topic::Blocks,
    Topic::Book(MARKET),
    Topic::Trades(MARKET),
    Topic::Tickers(None),
    Topic::FullTickers(None),
    Topic::Depth(Depth { market: MARKET, levels: 5, interval_ms: 100 }),
    Topic::Account(TAKERS),
    Topic::Fills(TAKERS),
    Topic::Margin(TAKERS),
];

/// The feed must never end or go back.
pub async fn follow(operator: Sender, topic: Topic, mut count: impl FnMut()) {
    let (mut feed, mut newest) = (operator.subscribe(topic, None).await.unwrap(), Height(0));
    loop {
        let (height, _) = feed.next().await.unwrap_or_else(|error| panic!("{topic:?}: {error}"));
        assert!(std::mem::replace(&mut newest, height) <= height, "{topic:?} went back to {height}");
        count();
    }
}

/// Asks again while nodes are down or catching up.
async fn read<T, F: Future<Output = Result<T, Error>>>(ask: impl Fn() -> F) -> Result<T, Error> {
    let start = Instant::now();
    loop {
        match ask().await {
            Err(Error::Query(QueryError::Unavailable | QueryError::Busy))
                if start.elapsed() < PATIENCE / 2 =>
            {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            answer => return answer,
        }
    }
}

fn queries(account: AccountId, key: Key, height: Height) -> Vec<Query> {
    let (span, after) = (Span { limit: 20, ..Span::default() }, None);
    let past = [
        PastQuery::Fills { account, span },
        PastQuery::FullOrders { account, which: Which::All, span },
        PastQuery::OrderChanges { account, span },
        PastQuery::Ledger { account, lines: Lines::All, span },
        PastQuery::Certificate { sender: None, key },
        PastQuery::Marks { account, height },
    ];
    let present = [
        Query::Fate { key },
        Query::Details { key },
        Query::Header { height: Some(height) },
        Query::FullMarkets,
        Query::Book { market: MARKET, depth: 10 },
        Query::FullAccount { account },
        Query::Margin { account },
        Query::Fees { account },
        Query::FullWorkingOrders { account, after },
        Query::Stops { account, after },
        Query::Accounts { after: None },
        Query::Share,
        Query::Usage,
        Query::Policy,
        Query::Status,
        Query::Risk,
    ];
    present.into_iter().chain(past.map(Query::Past)).collect()
}

pub async fn visit(sender: Sender, account: AccountId, mut count: impl FnMut()) {
    loop {
        let bid = order(account, Side::Buy, MARK - 200, TimeInForce::PostOnly);
        let labelled = Placement { order: bid, after: None, deadline: None }.labelled("bid".parse().ok());
        let placed = execute(&sender, labelled).await;
        assert!(matches!(placed, Effect::Placed { resting: Size(1), .. }), "{placed:?}");
        let bids = vec![(Price(MARK - 100), Size(3))];
        let ladder = Ladder { account, market: MARKET, bids, asks: Vec::new(), cancels_only: false };
        execute(&sender, Action::Quote(ladder.into())).await;
        let exit = order(account, Side::Sell, MARK - 600, TimeInForce::ImmediateOrCancel);
        let stop = Stop::new(exit, Trigger::stop(Price(MARK - 500)));
        assert_eq!(execute(&sender, stop.into()).await, Effect::Done);

        let open = read(|| sender.open_orders(account)).await.unwrap();
        assert_eq!(open.len(), 2, "{open:?}");
        let height = read(|| sender.header(None)).await.unwrap().height;
        for query in queries(account, open[0].order.key.max(open[1].order.key), height) {
            // An order that only rests has no details, and the archive may have yet to get its block.
            let may_lack = matches!(
                query,
                Query::Details { .. } | Query::Past(PastQuery::Certificate { .. } | PastQuery::Marks { .. })
            );
            match read(|| sender.query(query.clone())).await {
                Err(Error::Query(QueryError::NotFound)) if may_lack => {}
                answer => _ = answer.unwrap_or_else(|error| panic!("{query:?}: {error}")),
            }
        }
        read(|| sender.candles(MARKET, 1, 5)).await.unwrap();
        read(|| sender.trades(MARKET, Span { limit: 20, ..Span::default() })).await.unwrap();
        for stop in read(|| sender.stops(account)).await.unwrap() {
            execute(&sender, Action::Cancel { order: stop.name.key }).await;
        }

        // The switch takes the rest away.
        let arm = Action::DeadMan { at: Some(sender.client().now() + 300) };
        assert_eq!(execute(&sender, arm).await, Effect::Done);
        while !read(|| sender.open_orders(account)).await.unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        count();
    }
}
