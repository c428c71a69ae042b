//! Takes connections in, and makes sure that none can hold its place for ever without using it.

use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpStream;
use tokio::sync::mpsc::Receiver;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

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

pub async fn accept(mut callers: Receiver<Caller>, tls: Arc<rustls::ServerConfig>, router: Router) {
    let (mut places, acceptor) = (Places::new(limits::CONNECTIONS), TlsAcceptor::from(tls));
    while let Some(caller) = callers.recv().await {
        let place = places.take().await;
        let serving = serve(caller, acceptor.clone(), router.clone(), place.clone());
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
) -> Result<(), axum::BoxError> {
    let address = socket.peer_addr()?;
    tls.set_buffer_limit(Some(TLS_BUFFER_BYTES));
    let stream = acceptor.accept_with(TcpStream::from_std(socket)?, |fresh| *fresh = tls).await?;
    let (router, spare) = (TowerToHyperService::new(router), Spare::default());
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(place.clone());
        request.extensions_mut().insert(address);
        request.extensions_mut().insert(spare.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits::IDLE_TIME)
        .max_buf_size(limits::HEAD_BYTES)
        .serve_connection(TokioIo::new(Lingering::new(received, stream, place.clone())), service)
        .with_upgrades();
    let mut connection = pin!(connection);
    if let Ok(ended) = timeout(limits::HTTP_LIFETIME, &mut connection).await {
        return Ok(ended?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(timeout(limits::PARTING_TIME, connection).await??)
}
