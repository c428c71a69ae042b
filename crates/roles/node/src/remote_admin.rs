//! The admin endpoints on the host's own address, for the monitor and the venue's nodes. So
//! `tidewater status` reaches every node, and nobody else learns anything.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tidewater_config::tls;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::driver::Current;

/// A newcomer takes the place of the oldest, so that silent callers keep nobody out.
const MOST_CALLERS: usize = 64;
const PATIENCE: Duration = Duration::from_secs(10);
/// Bounds what strangers can make the process spend on handshakes.
const PAUSE: Duration = Duration::from_millis(5);

pub(crate) async fn serve(listener: TcpListener, tls: Arc<ServerConfig>, cluster: Current, routes: Router) {
    let mut callers: [Option<tokio::task::AbortHandle>; MOST_CALLERS] = [const { None }; MOST_CALLERS];
    for place in (0..MOST_CALLERS).cycle() {
        if let Ok((socket, _)) = listener.accept().await {
            let call = tokio::spawn(timeout(
                PATIENCE,
                answer(socket, tls.clone().into(), cluster.clone(), routes.clone()),
            ));
            callers[place].replace(call.abort_handle()).inspect(|oldest| oldest.abort());
        }
        sleep(PAUSE).await;
    }
}

async fn answer(socket: TcpStream, tls: TlsAcceptor, cluster: Current, routes: Router) -> Result<()> {
    socket.set_nodelay(true)?;
    let stream = tls.accept(socket).await?;
    let caller = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    ensure!(caller.is_some_and(|it| tls::may_monitor(it, &cluster.borrow())), "the caller has been shut out");
    Ok(http1::Builder::new().serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)).await?)
}
