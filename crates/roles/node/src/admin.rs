//! The admin endpoints. They reach a machine by asking its own thread. All only read, but for two that need a signature.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tidewater_config::{Address, ClusterFile, NodeName, tls};
use tidewater_net::now;
use tidewater_types::NodeId;
use tidewater_types::machine::Status;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::driver::Remote;
use crate::throttles::{ThrottleLog, ThrottleQuery, ThrottleWriter, Throttles};
use crate::{Finalize, LogQueue, Usage, delivery, metrics, serve_http};

const PATIENCE: Duration = Duration::from_secs(1);
const THROTTLES_EVERY: Duration = Duration::from_millis(700);

/// One node's entry in the list that `/status` returns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub node: NodeName,
    /// The id of its venue, in hex.
    pub venue: String,
    /// Whether its thread answered. It does not while it reads its disk at the start.
    pub responsive: bool,
    pub status: Status,
    /// Of the whole process, which a primary and its executor share.
    pub usage: Usage,
}

struct Admin {
    venue: String,
    remotes: Vec<Remote>,
    /// How long a node's own thread has to answer.
    patience: Duration,
    /// Whether this is a gateway for customers: a public one, or any in a venue that has no public one.
    for_traders: bool,
    throttles: Arc<Mutex<ThrottleLog>>,
}

type Remotes = State<Arc<Admin>>;

fn listen(cluster: &ClusterFile, address: &Address) -> Result<TcpListener> {
    Ok(TcpListener::from_std(tidewater_net::listen(cluster.listen_address(address, false)?)?.into())?)
}

/// Listens at once, and serves when the result is awaited.
pub(crate) fn open(
    cluster: &ClusterFile,
    node: NodeId,
    remotes: Vec<Remote>,
    least_outage: Duration,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    let listener = listen(cluster, cluster.admin_address(node))?;
    for remote in &remotes {
        tokio::spawn(log_readiness(remote.clone()));
    }
    let (first, started_ms) = (remotes[0].clone(), now().wall_ms);
    let admin = Arc::new(Admin {
        venue: cluster.venue_id().to_string(),
        remotes,
        patience: PATIENCE.max(least_outage),
        for_traders: matches!(node, NodeId::Gateway(id) if cluster.is_for_traders(id)),
        throttles: Arc::new(Mutex::new(ThrottleLog::new(started_ms))),
    });
    if let NodeId::Worker(..) = node {
        let path = cluster.folder.log(node).with_extension("throttles");
        tokio::spawn(watch_throttles(
            admin.clone(),
            ThrottleWriter::start(path, started_ms, admin.throttles.clone())?,
        ));
    }
    let routes = Router::new()
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/metrics", get(prometheus))
        .route("/status", get(status))
        .route("/cluster", get(cluster_file))
        .route("/throttles", get(throttles))
        .route("/finalize", post(finalize))
        .with_state(admin)
        .merge(delivery::routes(first.clone()));
    if let Some(address) = cluster.remote_admin_address(node) {
        let first = first.clone();
        let open = move |socket| admit(socket, first.clone());
        match listen(cluster, &address) {
            Ok(listener) => drop(tokio::spawn(serve_http(listener, routes.clone(), open))),
            Err(error) => {
                tracing::warn!(%address, %error, "`tidewater status` cannot reach this node from elsewhere")
            }
        }
    }
    Ok(serve_http(listener, routes, move |socket| plain_or_tls(socket, first.clone())))
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// With `open_admin` this is the only port, and a delivery holds keys. So a caller may begin with TLS.
async fn plain_or_tls(socket: TcpStream, node: Remote) -> io::Result<Box<dyn Stream>> {
    const TLS_HANDSHAKE: u8 = 22;
    let mut first = [0];
    socket.peek(&mut first).await?;
    Ok(if first == [TLS_HANDSHAKE] { Box::new(admit(socket, node).await?) } else { Box::new(socket) })
}

/// The host's own address serves only the monitor and the venue's nodes. So `tidewater status` reaches every node, and
/// nobody else learns anything.
async fn admit(socket: TcpStream, node: Remote) -> io::Result<TlsStream<TcpStream>> {
    let tls = TlsAcceptor::from(node.tls.borrow().server.clone());
    let stream = tls.accept(socket).await?;
    let caller = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let is_admitted = caller.is_some_and(|it| tls::may_monitor(it, &node.cluster.borrow()));
    is_admitted.then_some(stream).ok_or_else(|| io::ErrorKind::PermissionDenied.into())
}

async fn watch_throttles(admin: Arc<Admin>, mut writer: ThrottleWriter) {
    loop {
        sleep(THROTTLES_EVERY).await;
        let ((responsive, status), at_ms) = (ask(&admin.remotes[0], admin.patience).await, now().wall_ms);
        let shards = admin.remotes[0].cluster.borrow().shards;
        let mut log = admin.throttles.lock().await;
        let mut added = log.note(at_ms, responsive.then_some(&status));
        added.extend(log.note_shards(at_ms, shards));
        writer.append(at_ms, added);
    }
}

/// The one that the node goes by, whatever its folder holds by now.
async fn cluster_file(State(admin): Remotes) -> Json<String> {
    Json(admin.remotes[0].cluster.borrow().text().unwrap_or_default())
}

async fn throttles(State(admin): Remotes, Query(query): Query<ThrottleQuery>) -> Json<Throttles> {
    Json(admin.throttles.lock().await.find(now().wall_ms, query))
}

async fn finalize(State(admin): Remotes, Query(order): Query<Finalize>) -> impl IntoResponse {
    if !admin.remotes[0].tls.borrow().accepts_decree(&order.text(&admin.venue), &order.signature) {
        return (StatusCode::FORBIDDEN, Json(Err("the venue's authority has not signed this".to_owned())));
    }
    let answer = admin.remotes[0].finalize(order).await;
    (if answer.is_ok() { StatusCode::OK } else { StatusCode::CONFLICT }, Json(answer))
}

async fn ask(remote: &Remote, patience: Duration) -> (bool, Status) {
    match timeout(patience, remote.status()).await {
        Ok(Some(status)) => {
            remote.recent.lock().await.note(Instant::now(), &status);
            (true, status)
        }
        _ => {
            (false, Status { waiting_for: Some("its own thread to answer".to_owned()), ..Status::default() })
        }
    }
}

async fn reports(State(admin): Remotes) -> Vec<Report> {
    let usage = Usage::of(std::process::id()).unwrap_or_default();
    let mut reports = Vec::new();
    for remote in &admin.remotes {
        let (responsive, mut status) = ask(remote, admin.patience).await;
        if admin.for_traders {
            status.add("taking_traders", &[], f64::from(status.waiting_for.is_none()));
        }
        if reports.is_empty() {
            status.add("log_dropped_lines_total", &[], LogQueue::dropped() as f64);
            status.add("wall_clock_seconds", &[], now().wall_ms as f64 / 1e3);
            for (thread, cpu_s) in crate::usage::threads_cpu_s() {
                status.add("thread_cpu_seconds_total", &[("thread", &thread)], cpu_s);
            }
        }
        reports.push(Report {
            node: NodeName(remote.node),
            venue: admin.venue.clone(),
            responsive,
            status,
            usage,
        });
    }
    reports
}

async fn status(State(admin): Remotes) -> Json<Vec<Report>> {
    let mut reports = reports(State(admin.clone())).await;
    for (report, remote) in reports.iter_mut().zip(&admin.remotes).filter(|(it, _)| it.responsive) {
        remote.recent.lock().await.add_rises(Instant::now(), &mut report.status);
    }
    Json(reports)
}

async fn health(remotes: Remotes) -> impl IntoResponse {
    verdict(reports(remotes).await.iter().filter(|report| !report.responsive))
}

async fn ready(remotes: Remotes) -> impl IntoResponse {
    verdict(reports(remotes).await.iter())
}

fn verdict<'a>(reports: impl Iterator<Item = &'a Report>) -> (StatusCode, String) {
    let complaint = |report: &Report| {
        Some(format!("{} is waiting for: {}\n", report.node.0, report.status.waiting_for.as_ref()?))
    };
    match reports.filter_map(complaint).collect::<String>() {
        complaints if complaints.is_empty() => (StatusCode::OK, "ok\n".to_owned()),
        complaints => (StatusCode::SERVICE_UNAVAILABLE, complaints),
    }
}

async fn prometheus(remotes: Remotes) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::encode(&reports(remotes).await))
}

async fn log_readiness(remote: Remote) {
    let (node, mut logged) = (remote.node, Some(String::new()));
    loop {
        let (_, Status { waiting_for, .. }) = ask(&remote, PATIENCE).await;
        if waiting_for != logged {
            match &waiting_for {
                Some(waiting_for) => tracing::warn!(%node, waiting_for, "not ready"),
                None => tracing::info!(%node, "ready"),
            }
        }
        sleep(Duration::from_secs(if waiting_for.is_some() { 1 } else { 5 })).await;
        logged = waiting_for;
    }
}
