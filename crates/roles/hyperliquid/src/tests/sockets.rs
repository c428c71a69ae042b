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
    let router = crate::router(bridge)
        .layer(Extension(Places::new(1).take().await))
        .layer(Extension(SocketAddr::from(([127, 0, 0, 1], 1))))
        .layer(Extension(Closing::default()));
    let (near, far) = duplex(1 << 16);
    tokio::spawn(axum::serve(Pipe(Some(far)), router).into_future());
    let (mut socket, _) = tokio_tungstenite::client_async("ws://localhost/ws", near).await.unwrap();
    socket.send(r#"{"method":"subscribe","subscription":{"type":"allMids"}}"#.into()).await.unwrap();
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
