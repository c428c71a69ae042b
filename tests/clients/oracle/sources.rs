//! Three tickers on loopback, each of which can be made to misbehave.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use futures_util::stream;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

#[derive(Clone, Copy, Debug)]
pub enum Says {
    /// As JSON, so a string needs its quotes.
    Price(&'static str),
    /// With a time that is so many milliseconds from now.
    Dated(&'static str, i64),
    Body(&'static str),
    Nothing,
    WithoutEnd,
    /// An error, whose body has a price.
    Status(u16),
    /// To the first source.
    Redirect,
}

#[derive(Default)]
struct Shared {
    says: Mutex<Vec<Says>>,
    requests: [AtomicUsize; 3],
}

pub struct Sources {
    address: String,
    shared: Arc<Shared>,
    _server: JoinSet<()>,
}

impl Sources {
    pub async fn start(says: [Says; 3]) -> Self {
        let (listener, shared) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<Shared>::default());
        let routes = Router::new().route("/{source}/{symbol}", get(answer)).with_state(shared.clone());
        let mut sources =
            Self { address: listener.local_addr().unwrap().to_string(), shared, _server: JoinSet::new() };
        sources.say(says);
        sources._server.spawn(async { axum::serve(listener, routes).await.unwrap() });
        sources
    }

    pub fn say(&self, says: [Says; 3]) {
        *self.shared.says.lock().unwrap() = says.into();
    }

    pub fn requests(&self, source: usize) -> usize {
        self.shared.requests[source].load(Relaxed)
    }

    /// An oracle's file, in which these markets have the sources `s0`, `s1` and `s2`.
    pub fn file(&self, markets: &[&str]) -> String {
        let source = |number| {
            let url = format!("http://{}/{number}/{{symbol}}", self.address);
            format!("[source.s{number}]\nurl = '{url}'\nprice = 'data/0/last'\ntime = 'ts'\nevery_ms = 100\n")
        };
        let market =
            |it: &&str| format!("[market.{it}]\nsources = {{ s0 = '{it}', s1 = '{it}', s2 = '{it}' }}\n");
        let parts = (0..3).map(source).chain(markets.iter().map(market));
        format!("metrics = '127.0.0.1:0'\nsend_every_ms = 100\n{}", String::from_iter(parts))
    }
}

async fn answer(
    State(shared): State<Arc<Shared>>,
    Path((source, symbol)): Path<(usize, String)>,
) -> Response {
    shared.requests[source].fetch_add(1, Relaxed);
    let says = shared.says.lock().unwrap()[source];
    let ticker = |price: &str, ahead_ms: i64| {
        let time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 + ahead_ms;
        format!(r#"{{"data": [{{"last": {price}}}], "ts": {time_ms}}}"#)
    };
    match says {
        Says::Price(price) => ticker(price, 0).into_response(),
        Says::Dated(price, ahead_ms) => ticker(price, ahead_ms).into_response(),
        Says::Body(text) => text.into_response(),
        Says::Nothing => std::future::pending().await,
        Says::WithoutEnd => {
            Body::from_stream(stream::repeat_with(|| std::io::Result::Ok(vec![b' '; 1 << 20])))
                .into_response()
        }
        Says::Status(code) => {
            (StatusCode::from_u16(code).unwrap(), [(header::RETRY_AFTER, "300")], ticker("50300", 0))
                .into_response()
        }
        Says::Redirect => Redirect::temporary(&format!("/0/{symbol}")).into_response(),
    }
}
