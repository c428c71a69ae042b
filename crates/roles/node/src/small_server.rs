//! Serves the few callers of an admin endpoint, or of the operator's page, with one request on each connection.
//!
//! It never stops accepting. When it is full, the address with the most connections loses one: its oldest that has
//! asked nothing, or else its oldest. So callers that stall keep nobody out.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, yield_now};
use tokio::time::{sleep, timeout};

const MOST_CALLERS: usize = 128;
/// For a TLS handshake, and again for the request's head.
const PATIENCE: Duration = Duration::from_secs(10);
/// Also ends a caller that does not read its answer.
const LIFETIME: Duration = Duration::from_secs(30);
/// After an error, such as too many open files.
const ACCEPT_AGAIN: Duration = Duration::from_millis(10);

struct Caller {
    network: IpAddr,
    has_asked: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

/// `open` may put TLS on a connection, or refuse it. This never returns.
pub async fn serve_http<S, F>(
    listener: TcpListener,
    routes: Router,
    open: impl Fn(TcpStream) -> F,
) -> anyhow::Result<()>
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    F: Future<Output = io::Result<S>> + Send + 'static,
{
    let mut callers: Vec<Caller> = Vec::new();
    loop {
        let Ok((socket, address)) = listener.accept().await else {
            sleep(ACCEPT_AGAIN).await;
            continue;
        };
        callers.retain(|it| !it.task.is_finished());
        if callers.len() >= MOST_CALLERS {
            callers.remove(to_yield(&callers)).task.abort();
        }
        socket.set_nodelay(true).ok();
        let has_asked = Arc::new(AtomicBool::new(false));
        let call = timeout(LIFETIME, answer(open(socket), routes.clone(), has_asked.clone()));
        let task = tokio::spawn(async { drop(call.await) });
        callers.push(Caller { network: tidewater_net::network(address.ip()), has_asked, task });
        // A request that has come is read before later callers can push it out.
        yield_now().await;
    }
}

/// `callers` has the oldest first.
fn to_yield(callers: &[Caller]) -> usize {
    let mut counts = HashMap::<_, usize>::new();
    callers.iter().for_each(|it| *counts.entry(it.network).or_default() += 1);
    let rank =
        |&place: &usize| (Reverse(counts[&callers[place].network]), callers[place].has_asked.load(Relaxed));
    (0..callers.len()).min_by_key(rank).expect("it is full")
}

async fn answer<S: AsyncRead + AsyncWrite + Unpin>(
    opening: impl Future<Output = io::Result<S>>,
    routes: Router,
    has_asked: Arc<AtomicBool>,
) -> anyhow::Result<()> {
    let (stream, routes) = (timeout(PATIENCE, opening).await??, TowerToHyperService::new(routes));
    let service = service_fn(|request| {
        has_asked.store(true, Relaxed);
        routes.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).keep_alive(false);
    Ok(http.serve_connection(TokioIo::new(stream), service).await?)
}
