//! A socket's life, over pipes in memory.

use std::net::SocketAddr;

use axum::Extension;
use futures_util::{SinkExt, StreamExt};
use tidewater_api::{Closing, Places};
use tidewater_types::query::market::Ticker;
use tokio::io::{DuplexStream, duplex};
use tokio_tungstenite::WebSocketStream;

use super::*;

/// It has one caller.
struct Pipe(Option<DuplexStream>);

impl axum::serve::Listener for Pipe {
    type Io = DuplexStream;
    type Addr = ();

    async fn accept(&mut self) -> (DuplexStream, ()) {
        let Some(stream) = self.0.take() else { return std::future::pending().await };
        (stream, ())
    }

    fn local_addr(&self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Follows `allMids`, and says nothing more. The mark rises by `step` at each reading.
async fn listener(step: u64) -> WebSocketStream<DuplexStream> {
    let mark = AtomicU64::new(1_000);
    let bridge = answering(Arc::new(START.into()), move |query| {
        let Query::Market(MarketQuery::Tickers { .. }) = query else { return market_answer(&[], query) };
        let ticker = Ticker {
            market: MarketId(0),
            mark: Price(mark.fetch_add(step, Relaxed) as u32),
            bid: None,
            ask: None,
            open_interest: 0,
            funding_rate_ppb: 0,
            next_funding_rate_ppb: 0,
            halted: false,
            stale: false,
            reopening: false,
        };
        Answer::Market(MarketAnswer::Tickers { height: Height(1), time: START, tickers: vec![ticker] })
    });
    subscriber(bridge, "", r#"{"type":"allMids"}"#).await
}

async fn subscriber(bridge: Bridge, path: &str, subscription: &str) -> WebSocketStream<DuplexStream> {
    let router = crate::router(bridge)
        .layer(Extension(Places::new(1).take().await))
        .layer(Extension(SocketAddr::from(([127, 0, 0, 1], 1))))
        .layer(Extension(Closing::default()));
    let (near, far) = duplex(1 << 16);
    tokio::spawn(axum::serve(Pipe(Some(far)), router).into_future());
    let (mut socket, _) =
        tokio_tungstenite::client_async(format!("ws://localhost{path}/ws"), near).await.unwrap();
    socket.send(format!(r#"{{"method":"subscribe","subscription":{subscription}}}"#).into()).await.unwrap();
    socket
}

#[tokio::test(start_paused = true)]
async fn a_silent_listener_is_closed_only_if_its_channel_is_silent_too() {
    for (step, expected) in [(1, None), (0, Some(300))] {
        let (mut socket, began) = (listener(step).await, Instant::now());
        let error = async {
            while !socket.next().await.unwrap().unwrap().to_text().unwrap().contains("error") {}
            began.elapsed().as_secs()
        };
        assert_eq!(timeout(Duration::from_secs(1_000), error).await.ok(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_subscription_for_which_the_holder_has_no_room_is_refused_and_not_confirmed() {
    for (kind, has_room) in ["userEvents", "openOrders"].map(|it| [(it, true), (it, false)]).concat() {
        let bridge =
            scripted(Arc::new(START.into()), Arc::default(), Arc::default(), move |request| match request {
                Request::Subscribe { id, .. } => (!has_room).then_some(Reply::FeedEnded {
                    id,
                    next: Height(0),
                    reason: QueryError::TooManySubscriptions,
                }),
                Request::Query { id, query: Query::Account { .. }, .. } => {
                    let zero = Money(0);
                    let view = tidewater_types::query::AccountView {
                        id: AccountId(0),
                        owner: LINK,
                        height: Height(1),
                        balance: zero,
                        equity: zero,
                        initial_margin: zero,
                        maintenance_margin: zero,
                        open_orders: 0,
                        positions: Vec::new(),
                        grants: Vec::new(),
                    };
                    Some(Reply::Answer { id, answer: Answer::Account(view) })
                }
                request => Some(idly(request)),
            });
        let token = Token::generate(AccountId(0), Address::default());
        let subscription = serde_json::json!({ "type": kind, "user": token.wallet }).to_string();
        let mut socket = subscriber(bridge, &format!("{}/{token}", crate::PATH), &subscription).await;
        let said = socket.next().await.unwrap().unwrap().into_text().unwrap();
        let words = if has_room { "subscriptionResponse" } else { "Invalid subscription" };
        assert!(said.contains(words), "{said}");
    }
}
