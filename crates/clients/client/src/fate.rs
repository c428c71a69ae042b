//! Folds the copies of one key into one fate.
//!
//! One copy is in flight at a time. A copy that is not explicitly refused may have entered a batch, and
//! from then on only the venue's replicated word settles the key: an outcome, or "never ran".

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::client::{MAX_REQUEST_BYTES, Reply, Request, Verdict};
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::{Entry, Fate, Outcome, Refusal};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::backoff::Backoff;
use crate::connection::Connection;
use crate::sender::Pause;
use crate::{Failure, Sender};

/// What a `Submit` frame holds besides its entry: a tag and an id.
const SUBMIT_HEADER_BYTES: usize = 5;

pub struct Tracker {
    sender: Sender,
    entry: Entry,
    /// Whether some copy may have entered a batch.
    in_doubt: bool,
    last_refusal: Refusal,
    in_flight: Option<Copy>,
    retry_until: Instant,
    deadline: Instant,
}

struct Copy {
    connection: Arc<Connection>,
    reply: oneshot::Receiver<Reply>,
}

impl Tracker {
    /// Sends the first copy at once if it can, so that messages leave in the order of their keys.
    pub fn start(sender: Sender, entry: Entry, in_doubt: bool) -> Self {
        let (client, now) = (sender.client(), Instant::now());
        let life_ms = entry.key.deadline().saturating_sub(client.now()).min(KEY_LIFETIME_MS + KEY_FUTURE_MS);
        let deadline = now + Duration::from_millis(life_ms);
        let retry_until = now + client.shared.options.retry_for.min(deadline - now);
        let connection = client.shared.current_connection();
        let last_refusal = Refusal::Unavailable;
        let mut tracker =
            Self { sender, entry, in_doubt, last_refusal, in_flight: None, retry_until, deadline };
        if borsh::object_length(&tracker.entry).is_ok_and(|n| n + SUBMIT_HEADER_BYTES > MAX_REQUEST_BYTES) {
            // The gateway would close the connection, on every other message too.
            tracker.last_refusal = Refusal::Invalid(format!("the message is over {MAX_REQUEST_BYTES} bytes"));
        } else if tracker.sender.pause_for(&tracker.entry.action).is_none() {
            tracker.in_flight = connection.and_then(|connection| tracker.send(connection));
        }
        tracker
    }

    pub async fn settle(mut self) -> Result<Outcome, Failure> {
        let mut backoff = Backoff::new();
        let mut not_before = Instant::now();
        while let Some(copy) = self.next_copy(not_before).await {
            let verdict = match timeout_at(self.deadline, copy.reply).await {
                Ok(Ok(Reply::Copy { verdict, .. })) => verdict,
                _ => Verdict::InDoubt,
            };
            not_before = Instant::now() + backoff.next_wait();
            match verdict {
                Verdict::Outcome { outcome, .. } => return Ok(outcome),
                Verdict::Expired => return Err(Failure::Expired),
                Verdict::KeyReused => return Err(Failure::KeyReused),
                Verdict::TooOld => {
                    return Err(if self.in_doubt { Failure::Unknown } else { Failure::Expired });
                }
                Verdict::Ack | Verdict::InDoubt => self.in_doubt = true,
                Verdict::Refused(refusal) => {
                    if let Refusal::Throttled { class, retry_after_ms, .. } = refusal {
                        let wait = Duration::from_millis(retry_after_ms.into());
                        self.sender
                            .pause(class, Pause { until: Instant::now() + wait, cause: refusal.clone() });
                        not_before += wait;
                    } else if refusal == Refusal::Unavailable {
                        copy.connection.unavailable.notify_one();
                    }
                    self.last_refusal = refusal;
                }
            }
        }
        if !self.in_doubt {
            return Err(Failure::Refused(self.last_refusal));
        }
        let give_up = self.deadline.max(Instant::now()) + self.sender.client().shared.options.patience;
        timeout_at(give_up, self.look_up()).await.unwrap_or(Err(Failure::Unknown))
    }

    fn send(&self, connection: Arc<Connection>) -> Option<Copy> {
        let reply = connection.call(|id| Request::Submit { id, entry: self.entry.clone() })?;
        Some(Copy { connection, reply })
    }

    /// The next copy to wait for, or `None` when sending again is useless or too late.
    async fn next_copy(&mut self, mut due: Instant) -> Option<Copy> {
        if self.in_flight.is_some() {
            return self.in_flight.take();
        }
        if matches!(self.last_refusal, Refusal::Invalid(_) | Refusal::NotLoggedIn) {
            return None;
        }
        // A throttle on another message delays each copy once. Heeding those that follow could starve it.
        if let Some(pause) = self.sender.pause_for(&self.entry.action) {
            due = due.max(pause.until);
            self.last_refusal = pause.cause;
        }
        if due >= self.retry_until {
            return None;
        }
        sleep_until(due).await;
        loop {
            let connection = timeout_at(self.retry_until, self.sender.client().shared.connection()).await;
            if let Some(copy) = self.send(connection.ok()?) {
                return Some(copy);
            }
        }
    }

    /// Asks until the answer is final, which it is at the latest once the deadline has passed.
    async fn look_up(&self) -> Result<Outcome, Failure> {
        let mut backoff = Backoff::new();
        loop {
            match self.sender.fate(self.entry.key).await {
                Ok(Fate::Ran { content, .. } | Fate::Committed { content })
                    if content != self.entry.action.fingerprint() =>
                {
                    return Err(Failure::KeyReused);
                }
                Ok(Fate::Ran { outcome, .. }) => return Ok(outcome),
                Ok(Fate::NeverRan) => return Err(Failure::Expired),
                Ok(Fate::TooOld) => return Err(Failure::Unknown),
                Ok(Fate::Unseen | Fate::Committed { .. }) | Err(_) => backoff.wait().await,
            }
        }
    }
}
