//! The admin endpoints on the host's own address, for callers that hold a certificate of the venue. So
//! `tidewater status` reaches every node, and nobody else learns anything.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// A newcomer takes the place of the oldest, so that silent callers keep nobody out.
const MOST_CALLERS: usize = 64;
const PATIENCE: Duration = Duration::from_secs(10);
/// Bounds what strangers can make the process spend on handshakes.
const PAUSE: Duration = Duration::from_millis(5);

pub(crate) async fn serve(listener: TcpListener, tls: Arc<ServerConfig>, routes: Router) {
    let mut callers: [Option<tokio::task::AbortHandle>; MOST_CALLERS] = [const { None }; MOST_CALLERS];
    for place in (0..MOST_CALLERS).cycle() {
        if let Ok((socket, _)) = listener.accept().await {
            let call = tokio::spawn(timeout(PATIENCE, answer(socket, tls.clone().into(), routes.clone())));
            callers[place].replace(call.abort_handle()).inspect(|oldest| oldest.abort());
        }
        sleep(PAUSE).await;
    }
}

async fn answer(socket: TcpStream, tls: TlsAcceptor, routes: Router) -> Result<()> {
    socket.set_nodelay(true)?;
    let stream = TokioIo::new(tls.accept(socket).await?);
    Ok(http1::Builder::new().serve_connection(stream, TowerToHyperService::new(routes)).await?)
}
