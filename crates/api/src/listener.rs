//! Accepts connections, and makes sure that none can hold its place for ever without using it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::limits;
use crate::linger::Lingering;
use crate::places::{Place, Places};
use crate::session::Spare;

/// After an error such as having no file descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

pub async fn accept(listener: TcpListener, tls: Arc<rustls::ServerConfig>, router: Router) {
    let (mut places, acceptor) = (Places::new(limits::CONNECTIONS), TlsAcceptor::from(tls));
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let place = places.take().await;
                let serving = serve(socket, acceptor.clone(), router.clone(), place.clone());
                tokio::spawn(async move {
                    if let Some(Err(error)) = place.while_held(serving).await {
                        tracing::debug!(%error, "an API connection failed");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn serve(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
    place: Arc<Place>,
) -> Result<(), axum::BoxError> {
    socket.set_nodelay(true)?;
    let stream = timeout(limits::READ_TIME, acceptor.accept(socket)).await??;
    let (router, spare) = (TowerToHyperService::new(router), Spare::default());
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(place.clone());
        request.extensions_mut().insert(spare.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits::IDLE_TIME)
        .max_buf_size(limits::HEAD_BYTES)
        .serve_connection(TokioIo::new(Lingering::new(stream, place.clone())), service)
        .with_upgrades();
    let mut connection = pin!(connection);
    if let Ok(ended) = timeout(limits::HTTP_LIFETIME, &mut connection).await {
        return Ok(ended?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(timeout(limits::PARTING_TIME, connection).await??)
}
