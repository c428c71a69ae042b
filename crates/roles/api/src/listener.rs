//! Takes connections in, and makes sure that none can hold its place for ever without using it.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpStream;
use tokio::sync::mpsc::Receiver;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::closing::Closing;
use crate::limits;
use crate::linger::Lingering;
use crate::places::{Place, Places};
use crate::session::Spare;

/// The library's default, which is what makes a client that does not read block its writer.
const TLS_BUFFER_BYTES: usize = 64 << 10;

/// A connection whose TLS handshake was made elsewhere, so that a crowd of newcomers takes no time from
/// the threads that serve clients.
pub struct Caller {
    /// It must not block.
    pub socket: std::net::TcpStream,
    pub tls: rustls::ServerConnection,
    /// Plaintext that came with the end of the handshake.
    pub received: Vec<u8>,
}

pub async fn accept(
    mut callers: Receiver<Caller>,
    mut places: Places,
    tls: Arc<rustls::ServerConfig>,
    router: Router,
    closing: Closing,
) {
    let acceptor = TlsAcceptor::from(tls);
    while let Some(caller) = callers.recv().await {
        let place = places.take().await;
        let serving = serve(caller, acceptor.clone(), router.clone(), place.clone(), closing.clone());
        tokio::spawn(async move {
            if let Some(Err(error)) = place.while_held(serving).await {
                tracing::debug!(%error, "an API connection failed");
            }
        });
    }
}

async fn serve(
    Caller { socket, mut tls, received }: Caller,
    acceptor: TlsAcceptor,
    router: Router,
    place: Arc<Place>,
    closing: Closing,
) -> Result<(), axum::BoxError> {
    let address = socket.peer_addr()?;
    tls.set_buffer_limit(Some(TLS_BUFFER_BYTES));
    let stream = acceptor.accept_with(TcpStream::from_std(socket)?, |fresh| *fresh = tls).await?;
    let (router, spare) = (TowerToHyperService::new(router), Spare::default());
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(place.clone());
        request.extensions_mut().insert(address);
        request.extensions_mut().insert(closing.clone());
        request.extensions_mut().insert(spare.clone());
        let (response, closing) = (router.call(request), closing.last_responses.clone());
        async move {
            let mut response = response.await?;
            if closing.is_cancelled() {
                response.headers_mut().entry(CONNECTION).or_insert(HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits::IDLE_TIME)
        .max_buf_size(limits::HEAD_BYTES)
        .serve_connection(TokioIo::new(Lingering::new(received, stream, place.clone())), service)
        .with_upgrades();
    let mut connection = pin!(connection);
    let serving = closing.no_requests.run_until_cancelled(&mut connection);
    if let Ok(Some(ended)) = timeout(limits::HTTP_LIFETIME, serving).await {
        return Ok(ended?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(timeout(limits::PARTING_TIME, connection).await??)
}
