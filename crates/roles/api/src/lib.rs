//! JSON over HTTP and WebSocket, on async threads inside a gateway's process.
//!
//! It only translates. Every request goes on over a [`Bridge`] connection, where it meets the same
//! checks, limits and admission as one that came by the binary protocol.

mod auth;
mod closing;
mod directory;
mod extract;
mod failure;
mod feeds;
mod http;
mod lag;
pub mod limits;
mod linger;
mod listener;
pub mod login_log;
mod openapi;
mod outbox;
mod past;
mod places;
mod public;
mod session;
mod unions;
mod update_cache;
mod websocket;

use std::io;
use std::sync::Arc;

use tidewater_bridge::Bridge;
use tidewater_types::Micros;
use tidewater_types::client::CertificateHash;
use tokio::runtime::Runtime;
use tokio::sync::mpsc::Receiver;

pub use closing::Closing;
use lag::Lag;
pub use listener::Caller;
pub use places::{Place, Places};

/// What all requests share.
struct Api {
    bridge: Bridge,
    directory: directory::Directory,
    update_cache: update_cache::UpdateCache,
    authenticator: auth::Authenticator,
}

/// The API's threads. Dropping it stops them.
#[must_use]
pub struct Server(Option<Runtime>, Closing, Lag);

impl Server {
    /// How long a connection that has something to do waits for a thread.
    pub fn lag_us(&self) -> Micros {
        self.2.get_us()
    }

    /// Ends each HTTP connection with its next response.
    pub fn stop_keeping_alive(&self) {
        self.1.last_responses.cancel();
    }

    /// Closes the HTTP connections that wait for a request, and says whether all have ended.
    pub fn close_idle(&self) -> bool {
        self.1.no_requests.cancel();
        // This one and the listener's.
        Arc::strong_count(&self.1.open) <= 2
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// What a client may sign when it logs in: the certificates that it may have been shown, and the names of
/// the gateway's host.
pub type Certificates = Box<dyn Fn() -> Vec<CertificateHash> + Send + Sync>;

/// Serves the API to `callers`, whose sessions are made from `tls`. The `guest` routes share its connections, and
/// find each one's [`Place`], address and [`Closing`] among a request's extensions.
pub fn serve(
    callers: Receiver<Caller>,
    most_connections: Option<std::num::NonZeroUsize>,
    tls: Arc<rustls::ServerConfig>,
    certificates: Certificates,
    bridge: Bridge,
    guest: axum::Router,
) -> io::Result<Server> {
    let threads = std::thread::available_parallelism()?.get().min(limits::THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name("api")
        .enable_all()
        .build()?;
    let api = Api {
        directory: directory::Directory::new(bridge.clone()),
        update_cache: update_cache::UpdateCache::default(),
        bridge,
        authenticator: auth::Authenticator::new(certificates),
    };
    let closing = Closing::default();
    let places = places::Places::new(most_connections.map_or(limits::CONNECTIONS, usize::from));
    runtime.spawn(listener::accept(
        callers,
        places,
        tls,
        http::router(Arc::new(api), guest),
        closing.clone(),
    ));
    let lag = Lag::default();
    runtime.spawn(lag.clone().measure());
    Ok(Server(Some(runtime), closing, lag))
}
