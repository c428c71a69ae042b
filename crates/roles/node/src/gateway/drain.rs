//! Stops a gateway on SIGTERM without failing what is in flight.
//!
//! At once it stops being ready, sends its clients elsewhere as their messages finish, and closes each HTTP
//! connection after its next response. It serves new HTTP requests a little longer, until a load balancer has
//! noticed. Then it closes its HTTP port. When the last request is answered, it says `Goodbye` to all who are left.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidewater_api::Server;
use tidewater_gateway::Gateway;
use tidewater_types::Micros;

use crate::shutdown::Shutdown;

const OPEN_US: Micros = 1_000_000;
/// A caller that was accepted just before the port closed has sent its request by then.
const LAST_REQUEST_US: Micros = OPEN_US + 300_000;
/// The time that the API's threads have to write the last `Goodbye`s, and clients to read them.
const FAREWELL_US: Micros = 100_000;

#[derive(Clone, Default)]
pub struct Flag(Arc<AtomicBool>);

impl Flag {
    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }

    fn set(&self) {
        self.0.store(true, Relaxed);
    }
}

pub struct Drain {
    shutdown: Shutdown,
    /// Tells the JSON API's acceptor to close its port.
    pub closed: Flag,
    began_us: Option<Micros>,
    exit_at_us: Option<Micros>,
}

impl Drain {
    pub fn new(shutdown: Shutdown) -> Self {
        Self { shutdown, closed: Flag::default(), began_us: None, exit_at_us: None }
    }

    /// Says whether it is time to exit, once all replies are written.
    pub fn poll(&mut self, now_us: Micros, gateway: &mut Gateway, api: &Server) -> bool {
        if !self.shutdown.has_begun() {
            return false;
        }
        let began_us = *self.began_us.get_or_insert_with(|| {
            self.shutdown.postpone(Micros::MAX);
            api.stop_keeping_alive();
            now_us
        });
        let is_idle = gateway.drain(now_us);
        if now_us >= began_us + OPEN_US {
            self.closed.set();
        }
        if self.exit_at_us.is_none() && now_us >= began_us + LAST_REQUEST_US && api.close_idle() && is_idle {
            gateway.dismiss_all();
            self.exit_at_us = Some(now_us + FAREWELL_US);
        }
        self.exit_at_us.is_some_and(|exit_at_us| now_us >= exit_at_us)
    }
}
