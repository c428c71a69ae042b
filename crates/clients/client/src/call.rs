//! How long a message may wait for room in its window.
//!
//! Its key and its time for retries date from the call that sent it, whatever it then waits for. So a later cancel-all stops it.

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::{Action, Class};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

const LIFETIME: Duration = Duration::from_millis(KEY_LIFETIME_MS);
pub const OLD_KEY_MS: u64 = KEY_LIFETIME_MS / 2;

/// One call of the program's, which may send many messages.
pub struct Call {
    pub at: Instant,
    has_waited: bool,
}

/// Such a message waits for room however long that takes, and gets a new key if its own has grown old meanwhile.
pub fn is_never_too_late(action: &Action) -> bool {
    use Action::{CancelAll, Operate, RetireKey, Revoke, RevokeAndClose};
    action.class() == Some(Class::Cancel)
        || matches!(
            action,
            CancelAll { .. } | Revoke { .. } | RevokeAndClose(_) | RetireKey { .. } | Operate(_)
        )
}

impl Call {
    pub fn now() -> Self {
        Self { at: Instant::now(), has_waited: false }
    }

    /// `None` if the call has had to wait, and is now older than `limit`.
    pub async fn room(
        &mut self,
        window: &Arc<Semaphore>,
        limit: Option<Duration>,
    ) -> Option<OwnedSemaphorePermit> {
        let until = limit.map(|it| self.at + it.min(LIFETIME));
        let mut room = window.clone().try_acquire_owned().ok();
        if room.is_none() {
            self.has_waited = true;
            let turn = window.clone().acquire_owned();
            room = match until {
                Some(until) if Instant::now() >= until => None,
                Some(until) => Box::pin(timeout_at(until, turn)).await.ok()?.ok(),
                None => turn.await.ok(),
            };
        }
        room.filter(|_| !self.has_waited || until.is_none_or(|it| Instant::now() < it))
    }
}
