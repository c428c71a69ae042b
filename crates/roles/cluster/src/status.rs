//! Asks nodes how they are, through their admin endpoints.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::select_ok;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Limited};
use hyper::body::Bytes;
use hyper::{Method, Request};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tidewater_config::{Address, ClusterFile, tls};
use tidewater_node::{Finalize, Report, ThrottleQuery, Throttles};
use tidewater_types::NodeId;
use tidewater_types::dag::Replicas;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, lookup_host};
use tokio_rustls::TlsConnector;

const AT_ONCE: usize = 512;
const MAX_ANSWER_BYTES: usize = 16 << 20;

/// The reports of each of `processes`, in the same order.
pub fn fetch(cluster: &ClusterFile, processes: &[NodeId], patience: Duration) -> Vec<Result<Vec<Report>>> {
    let venue = cluster.venue_id().to_string();
    let check = |(&node, answer): (&NodeId, Result<Vec<Report>>)| {
        let reports = answer?;
        ensure!(reports.iter().all(|report| report.venue == venue), "a node of another venue answers there");
        ensure!(reports.iter().any(|report| report.node.0 == node), "another node answers there");
        Ok(reports)
    };
    at_either_port(cluster, processes, |file, nodes| {
        nodes.iter().zip(ask_at(file, nodes, (&Method::GET, "/status"), patience)).map(check).collect()
    })
}

/// The cluster file that `node` goes by.
pub fn cluster_file(cluster: &ClusterFile, node: NodeId, patience: Duration) -> Result<ClusterFile> {
    let text: String = ask_all(cluster, &[node], (&Method::GET, "/cluster"), patience).remove(0)?;
    Ok(ClusterFile::parse(&text, &cluster.folder.cluster_file())?)
}

/// What each worker remembers of throttling a holder, which may have been dealt to any shard.
pub fn throttles(cluster: &ClusterFile, query: ThrottleQuery, patience: Duration) -> Vec<Result<Throttles>> {
    let workers: Vec<_> = cluster.nodes().filter(|node| matches!(node, NodeId::Worker(..))).collect();
    ask_all(
        cluster,
        &workers,
        (
            &Method::GET,
            &format!("/throttles?holder={}&from_ms={}&to_ms={}", query.holder, query.from_ms, query.to_ms),
        ),
        patience,
    )
}

/// The order to make an upgrade to `rules` final, signed with the authority's key.
pub fn sign_finalize(cluster: &ClusterFile, rules: u16, without: Replicas) -> Result<Finalize> {
    let mut order = Finalize::new(rules, without);
    order.signature = tls::sign_decree(&cluster.folder, &order.text(&cluster.venue_id().to_string()))
        .context("finalizing takes the authority's key, so run it where `tidewater init` ran")?;
    Ok(order)
}

/// The inner error is the cause for which `leader` refuses.
pub fn finalize(
    cluster: &ClusterFile,
    leader: NodeId,
    order: &Finalize,
    patience: Duration,
) -> Result<Result<(), String>> {
    ask_all(cluster, &[leader], (&Method::POST, &order.path()), patience).remove(0)
}

/// Where `ask` fails, it is tried again at the port that the node has if it has not restarted since an edit.
pub(crate) fn at_either_port<T>(
    cluster: &ClusterFile,
    nodes: &[NodeId],
    ask: impl Fn(&ClusterFile, &[NodeId]) -> Vec<Result<T>>,
) -> Vec<Result<T>> {
    let mut answers = ask(cluster, nodes);
    if let Some(earlier) = answers.iter().any(Result::is_err).then(|| cluster.with_earlier_ports()).flatten()
    {
        let (again, failures): (Vec<NodeId>, Vec<_>) = (nodes.iter().copied().zip(&mut answers))
            .filter(|(node, it)| it.is_err() && earlier.admin_address(*node) != cluster.admin_address(*node))
            .unzip();
        for (first, second) in failures.into_iter().zip(ask(&earlier, &again)) {
            *first = match (&first, second) {
                (Err(first), Err(second)) => Err(anyhow!("{first:#}. At its earlier port: {second:#}")),
                (_, second) => second,
            };
        }
    }
    answers
}

fn ask_all<T: DeserializeOwned + Send>(
    cluster: &ClusterFile,
    nodes: &[NodeId],
    call: (&Method, &str),
    patience: Duration,
) -> Vec<Result<T>> {
    at_either_port(cluster, nodes, |file, nodes| ask_at(file, nodes, call, patience))
}

fn ask_at<T: DeserializeOwned + Send>(
    cluster: &ClusterFile,
    nodes: &[NodeId],
    call: (&Method, &str),
    patience: Duration,
) -> Vec<Result<T>> {
    let is_remote = nodes.iter().any(|&node| cluster.remote_admin_address(node).is_some());
    let tls = is_remote.then(|| tls::monitor_config(cluster).map(TlsConnector::from));
    let ask_locally = async |node| {
        request(dial(cluster.admin_address(node)).await?, cluster.admin_address(node), call, "").await
    };
    let ask = async |&node: &NodeId| {
        let body = match (cluster.remote_admin_address(node), &tls) {
            (Some(address), Some(Ok(tls))) => {
                request(tls.connect(tls::node_name(node), dial(&address).await?).await?, &address, call, "")
                    .await
            }
            (Some(_), Some(Err(error))) => ask_locally(node)
                .await
                .with_context(|| format!("{error}, so only this host's nodes can be asked")),
            _ => ask_locally(node).await,
        };
        serde_json::from_slice(&body?).context("its answer is not one of this version")
    };
    each_in_time(nodes, patience, ask)
}

/// It has a thread of its own, since a caller may be inside another runtime.
pub(crate) fn each_in_time<N: Sync, T: Send>(
    nodes: &[N],
    patience: Duration,
    ask: impl AsyncFn(&N) -> Result<T> + Sync,
) -> Vec<Result<T>> {
    let ask_in_time = async |node| {
        let answer = tokio::time::timeout(patience, ask(node)).await;
        answer.unwrap_or_else(|_| Err(anyhow!("it was silent for {patience:?}")))
    };
    let run = || {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts");
        let answers = runtime.block_on(stream::iter(nodes).map(&ask_in_time).buffered(AT_ONCE).collect());
        // A name that is still being looked up must not hold the caller.
        runtime.shutdown_background();
        answers
    };
    thread::scope(|scope| scope.spawn(run).join().expect("asking does not panic"))
}

/// Tries all of a name's addresses at once, since a dead one may be silent for longer than the caller waits.
pub(crate) async fn dial(address: &Address) -> Result<TcpStream> {
    let found = lookup_host((address.host(), address.port())).await.with_context(|| address.to_string())?;
    let dials: Vec<_> = found.map(|it| Box::pin(TcpStream::connect(it))).collect();
    ensure!(!dials.is_empty(), "{} has no address", address.host());
    let (socket, _) = select_ok(dials).await.with_context(|| address.to_string())?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

pub(crate) async fn request(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    address: &Address,
    (method, path): (&Method, &str),
    json: &str,
) -> Result<Bytes> {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let request = Request::builder().method(method).uri(path).header("host", address.to_string());
    let request = request.header("content-type", "application/json").body(json.to_owned())?;
    let body = Limited::new(sender.send_request(request).await?.into_body(), MAX_ANSWER_BYTES);
    Ok(body.collect().await.map_err(|error| anyhow!(error))?.to_bytes())
}

/// The sum of a metric over its labels.
pub fn metric(report: &Report, name: &str) -> Option<f64> {
    let values = report.status.metrics.iter().filter(|metric| metric.name == name).map(|metric| metric.value);
    values.reduce(|sum, value| sum + value)
}
