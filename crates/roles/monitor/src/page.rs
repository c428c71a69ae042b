//! Serves the live page. Nodes are asked only while somebody is looking.

use std::collections::VecDeque;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::extract::{Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tidewater_client::{Error, Sender};
use tidewater_config::ClusterFile;
use tidewater_json::KeyCertificate;
use tidewater_types::SenderId;
use tidewater_types::machine::AVERAGED_US;
use tidewater_types::query::past::{PastAnswer, PastQuery};
use tidewater_types::query::{self, Answer, QueryError};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use crate::{Overview, Sample, market, reader};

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
    files: Mutex<Files>,
    reader: Mutex<Option<(Sender, Files)>>,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Recent {
    /// One for each second of those that rates are averaged over, oldest first.
    samples: VecDeque<Sample>,
    latest: Option<(Instant, Overview)>,
}

/// What says where the nodes are, and whom to trust. Both change while the venue runs.
#[derive(Clone, PartialEq)]
struct Files {
    cluster: ClusterFile,
    authority: Option<Vec<u8>>,
}

impl Files {
    fn with(cluster: ClusterFile) -> Self {
        Self { authority: fs::read(cluster.folder.ca_certificate()).ok(), cluster }
    }
}

#[derive(Deserialize)]
struct Choice {
    #[serde(default)]
    symbol: String,
}

/// As it was typed.
#[derive(Deserialize)]
struct Message {
    sender: String,
    key: String,
}

impl Dashboard {
    /// Without a `port` it takes the one that it had last time if that is free, and otherwise any.
    pub async fn bind(cluster: ClusterFile, port: Option<u16>) -> Result<Self> {
        let listen = async |port: u16| {
            TcpListener::bind(("127.0.0.1", port))
                .await
                .with_context(|| format!("cannot listen on 127.0.0.1:{port}"))
        };
        let memo = cluster.folder.path().join("page-port");
        let last = fs::read_to_string(&memo).ok().and_then(|text| text.trim().parse().ok());
        let listener = match listen(port.or(last).unwrap_or(0)).await {
            Err(_) if port.is_none() => listen(0).await?,
            listener => listener?,
        };
        if last.is_none() && port.is_none() {
            // A folder that can't be written only costs the steady address.
            fs::write(memo, listener.local_addr()?.port().to_string()).ok();
        }
        let venue = Venue {
            files: Mutex::new(Files::with(cluster)),
            reader: Mutex::default(),
            recent: Mutex::default(),
        };
        Ok(Self { listener, venue: Arc::new(venue) })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    pub async fn serve(self) -> Result<()> {
        let mut routes = Router::new()
            .route("/overview", get(overview))
            .route("/market", get(market))
            .route("/certificate", get(certificate));
        for (path, kind, text) in FILES {
            routes = routes.route(path, get(([(header::CONTENT_TYPE, kind)], text)));
        }
        let routes = routes.layer(middleware::from_fn(guard)).with_state(self.venue);
        tidewater_node::serve_http(self.listener, routes, |socket| async { Ok(socket) }).await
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
    let Recent { samples, latest } = &mut *venue.recent.lock().await;
    if let Some((taken, overview)) = latest
        && taken.elapsed() < FRESH_FOR
    {
        return Json(overview.clone());
    }
    let cluster = venue.files().await.cluster;
    let asked = cluster.clone();
    let now = tokio::task::spawn_blocking(move || Sample::take(&asked, PATIENCE)).await;
    let now = now.expect("sampling does not panic");
    while samples.len() > 1 && now.taken - samples[0].taken > Duration::from_micros(AVERAGED_US) {
        samples.pop_front();
    }
    let overview = Overview::new(&cluster, samples.front().unwrap_or(&now), &now);
    *latest = Some((now.taken, overview.clone()));
    if samples.back().is_none_or(|last| now.taken - last.taken >= Duration::from_secs(1)) {
        samples.push_back(now);
    }
    Json(overview)
}

async fn market(State(venue): State<Arc<Venue>>, Query(choice): Query<Choice>) -> Response {
    venue.read(|reader| async move { market::read(&reader, &choice.symbol).await }).await
}

async fn certificate(State(venue): State<Arc<Venue>>, Query(message): Query<Message>) -> Response {
    let query = match (message.sender.parse(), message.key.parse()) {
        (Ok(sender), Ok(key)) => PastQuery::Certificate { sender: Some(SenderId(sender)), key },
        (Err(_), _) => return (StatusCode::BAD_REQUEST, "that is no sender's number").into_response(),
        (_, Err(_)) => return (StatusCode::BAD_REQUEST, "a key is a UUID, of 32 hex digits").into_response(),
    };
    venue
        .read(|reader| async move {
            match reader.query(query::Query::Past(query)).await? {
                Answer::Past(PastAnswer::Certificate(certificate)) => Ok(KeyCertificate::from(&certificate)),
                _ => Err(Error::WrongAnswer.into()),
            }
        })
        .await
}

impl Venue {
    /// As they are now, or as they last were whole.
    async fn files(&self) -> Files {
        let mut files = self.files.lock().await;
        let path = files.cluster.folder.cluster_file();
        if let Ok(Ok(read)) =
            tokio::task::spawn_blocking(move || ClusterFile::load(&path).map(Files::with)).await
        {
            *files = read;
        }
        files.clone()
    }

    async fn read<T: Serialize, F: Future<Output = Result<T>>>(
        &self,
        read: impl FnOnce(Sender) -> F,
    ) -> Response {
        let reading = async {
            let (files, mut session) = (self.files().await, self.reader.lock().await);
            let reader = match &*session {
                Some((reader, used)) if *used == files => reader.clone(),
                _ => session.insert((reader::log_in(&files.cluster).await?, files)).0.clone(),
            };
            drop(session);
            read(reader).await
        };
        match reading.await {
            Ok(answer) => Json(answer).into_response(),
            Err(error) => {
                // The key was replaced, so the next request reads its file again.
                if let Some(Error::Query(QueryError::Forbidden)) = error.downcast_ref() {
                    *self.reader.lock().await = None;
                }
                (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")).into_response()
            }
        }
    }
}
