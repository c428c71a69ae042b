//! A copy in flight, and the keeper's means of sending it a second way.

use std::sync::Arc;

use tidewater_types::Entry;
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::detail::Detail;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::connection::{Connection, Response};

pub struct Copy {
    pub connection: Arc<Connection>,
    reply: oneshot::Receiver<Response>,
    pub details: Vec<Detail>,
    pub sent: Instant,
}

impl Copy {
    pub fn send(connection: Arc<Connection>, entry: Entry) -> Option<Self> {
        let reply = connection.call(|id| Request::Submit { id, entry })?;
        Some(Self { connection, reply, details: Vec::new(), sent: Instant::now() })
    }

    pub async fn verdict(&mut self) -> Verdict {
        match (&mut self.reply).await {
            Ok((Reply::Copy { verdict, .. }, details)) => {
                self.details = details;
                verdict
            }
            _ => Verdict::InDoubt,
        }
    }
}

/// The keeper sends every extra copy, so that they leave in the order of the first ones. It holds the judgement's lock
/// meanwhile, so a tracker that closes `extra` under that lock knows of every copy of its key.
pub struct Watch {
    pub entry: Entry,
    /// Where the first copy went.
    pub connection: Arc<Connection>,
    pub until: Instant,
    pub extra: oneshot::Sender<Copy>,
}

impl Watch {
    pub fn awaits(&self, connection: &Arc<Connection>, now: Instant) -> bool {
        !self.extra.is_closed() && now < self.until && Arc::ptr_eq(&self.connection, connection)
    }

    pub fn copy_to(self, other: &Arc<Connection>) {
        if other.has(self.entry.sender)
            && let Some(copy) = Copy::send(other.clone(), self.entry)
        {
            self.extra.send(copy).ok();
        }
    }
}
