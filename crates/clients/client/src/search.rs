//! How often a spare that cannot read makes way for another gateway.
//!
//! If the relays or the store are lost, none can. Each change then costs every sender a login, and leaves cancels with no spare
//! for a moment. So the others are tried once in a round, and then the two that are connected are asked until the next.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::Instant;

use crate::connection::Connection;

const ROUND: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Search {
    began: Option<Instant>,
    changes: usize,
    /// Many reads may fail at it together.
    dismissed: Weak<Connection>,
}

impl Search {
    pub fn dismisses(&mut self, spare: &Arc<Connection>, gateways: usize) -> bool {
        if self.began.is_none_or(|began| began.elapsed() >= ROUND) {
            (self.began, self.changes) = (Some(Instant::now()), 0);
        }
        // An address may lead to several.
        let is_due =
            self.changes < gateways.saturating_sub(2).max(1) && self.dismissed.as_ptr() != Arc::as_ptr(spare);
        if is_due {
            (self.changes, self.dismissed) = (self.changes + 1, Arc::downgrade(spare));
        }
        is_due
    }
}
