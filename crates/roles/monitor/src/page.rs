//! Serves the live page. Nodes are asked only while somebody is looking.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::{Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Deserialize;
use tidewater_client::{Client, Options, Sender, SigningKey};
use tidewater_config::ClusterFile;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, OnceCell};

use crate::{Overview, Sample, market};

/// However many pages are open, nodes are asked no more often than this.
const FRESH_FOR: Duration = Duration::from_millis(150);
const PATIENCE: Duration = Duration::from_secs(1);

const FILES: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/style.css", "text/css", include_str!("../page/style.css")),
    ("/page.js", "text/javascript", include_str!("../page/page.js")),
    ("/chart.js", "text/javascript", include_str!("../page/chart.js")),
];

/// The page names holders and has no login, so it listens on loopback only.
pub struct Dashboard {
    listener: TcpListener,
    venue: Arc<Venue>,
}

struct Venue {
    cluster: ClusterFile,
    operator_key: SigningKey,
    operator: OnceCell<Sender>,
    latest: Mutex<Option<(Sample, Overview)>>,
}

#[derive(Deserialize)]
struct Choice {
    #[serde(default)]
    symbol: String,
}

impl Dashboard {
    /// Port 0 takes any free one. The operator's key is used only to read.
    pub async fn bind(cluster: ClusterFile, operator_key: SigningKey, port: u16) -> Result<Self> {
        let listener = TcpListener::bind(("127.0.0.1", port)).await;
        let listener = listener.with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
        let venue = Venue { cluster, operator_key, operator: OnceCell::new(), latest: Mutex::new(None) };
        Ok(Self { listener, venue: Arc::new(venue) })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    pub async fn serve(self) -> Result<()> {
        let mut routes = Router::new().route("/overview", get(overview)).route("/market", get(market));
        for (path, kind, text) in FILES {
            routes = routes.route(path, get(([(header::CONTENT_TYPE, kind)], text)));
        }
        Ok(axum::serve(self.listener, routes.layer(middleware::from_fn(guard)).with_state(self.venue))
            .await?)
    }
}

/// Refuses a foreign site that has pointed its own name at loopback, to read through the operator's browser.
async fn guard(request: Request, next: Next) -> Response {
    let authority =
        request.headers().get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let is_local =
        |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if !authority.is_some_and(|authority| is_local(authority.host())) {
        return (StatusCode::FORBIDDEN, "open this page as 127.0.0.1 or localhost\n").into_response();
    }
    let mut response = next.run(request).await;
    let policy = HeaderValue::from_static("default-src 'self'; img-src data:; frame-ancestors 'none'");
    response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, policy);
    response
}

async fn overview(State(venue): State<Arc<Venue>>) -> Json<Overview> {
    let mut latest = venue.latest.lock().await;
    if let Some((sample, overview)) = &*latest
        && sample.taken.elapsed() < FRESH_FOR
    {
        return Json(overview.clone());
    }
    let asking = venue.clone();
    let now = tokio::task::spawn_blocking(move || Sample::take(&asking.cluster, PATIENCE)).await;
    let now = now.expect("sampling does not panic");
    let overview = Overview::new(&venue.cluster, latest.as_ref().map_or(&now, |(before, _)| before), &now);
    *latest = Some((now, overview.clone()));
    Json(overview)
}

async fn market(State(venue): State<Arc<Venue>>, Query(choice): Query<Choice>) -> Response {
    let log_in = async || -> Result<Sender> {
        let client =
            Client::connect(Options { patience: PATIENCE, ..Options::from_cluster(&venue.cluster)? }).await?;
        Ok(client.login(venue.operator_key.clone()).await?)
    };
    match async { market::read(venue.operator.get_or_try_init(log_in).await?, &choice.symbol).await }.await {
        Ok(panel) => Json(panel).into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")).into_response(),
    }
}
