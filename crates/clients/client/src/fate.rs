//! Folds the copies of one key into one fate.
//!
//! One copy is in flight at a time, or two while a gateway is in trouble. A copy that is not explicitly refused may have
//! entered a batch, and from then on only the venue's replicated word settles the key: an outcome, or "never ran".

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::client::{MAX_REQUEST_BYTES, Verdict};
use tidewater_types::detail::Detail;
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::seal::Rules;
use tidewater_types::{Entry, Fate, Outcome, Refusal};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::backoff::Backoff;
use crate::chains::Turn;
use crate::connection::Connection;
use crate::disconnect::may_rest;
use crate::link::lock;
use crate::sender::Pause;
use crate::watch::{Copy, Watch};
use crate::{Failure, Sender};

/// What a `Submit` frame holds besides its entry: a tag and an id.
const SUBMIT_HEADER_BYTES: usize = 5;

/// An outcome, and the numbers behind it.
pub type Explained = (Outcome, Vec<Detail>);

/// Whether it is worth sending again.
pub fn may_pass(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Throttled { .. } | Refusal::Unavailable | Refusal::KeyInFuture)
}

pub struct Tracker {
    sender: Sender,
    entry: Entry,
    /// Set while the order that this one replaces has no fate.
    turn: Option<Turn>,
    /// It may rest, and cancel on disconnect does not cover its key yet.
    awaits_switch: bool,
    /// The gateway that called the last copy in doubt, and when.
    doubted: Option<(Arc<Connection>, Instant)>,
    /// Whether some copy may have entered a batch.
    in_doubt: bool,
    /// Otherwise its outcome may be that of another client's copy.
    pub ran_own_copy: bool,
    last_refusal: Refusal,
    in_flight: Option<Copy>,
    /// The copy at the second gateway, and the way by which the keeper hands it over.
    extra: Option<Copy>,
    watch: Option<oneshot::Receiver<Copy>>,
    retry_until: Instant,
    deadline: Instant,
}

impl Tracker {
    pub fn new(sender: Sender, entry: Entry, in_doubt: bool, turn: Option<Turn>) -> Self {
        let (client, now) = (sender.client(), Instant::now());
        let life_ms = entry.key.deadline().saturating_sub(client.now()).min(KEY_LIFETIME_MS + KEY_FUTURE_MS);
        let deadline = now + Duration::from_millis(life_ms);
        lock(&client.link.judgement).pair.sent();
        let mut tracker = Self {
            in_doubt,
            turn,
            awaits_switch: false,
            doubted: None,
            ran_own_copy: false,
            last_refusal: Refusal::Unavailable,
            in_flight: None,
            extra: None,
            watch: None,
            retry_until: now + client.link.options.retry_for.min(deadline - now),
            deadline,
            sender,
            entry,
        };
        if borsh::object_length(&tracker.entry).is_ok_and(|n| n + SUBMIT_HEADER_BYTES > MAX_REQUEST_BYTES) {
            // The gateway would close the connection, on every other message too.
            tracker.last_refusal = Refusal::Invalid(format!("the message is over {MAX_REQUEST_BYTES} bytes"));
        }
        tracker
    }

    /// Counts the time for retries from then.
    pub fn called_at(self, called: Instant) -> Self {
        let retry_for = self.sender.client().link.options.retry_for.min(self.deadline.duration_since(called));
        Self { retry_until: called + retry_for, ..self }
    }

    /// Sends the first copy at once if it can, so that messages leave in the order of their keys.
    pub fn start(self) -> Self {
        let connection = self.sender.client().link.current(Some(self.entry.sender));
        self.start_at(connection)
    }

    pub fn start_at(mut self, connection: Option<Arc<Connection>>) -> Self {
        self.awaits_switch = may_rest(&self.entry.action) && !self.sender.is_covered(self.entry.key);
        if may_pass(&self.last_refusal)
            && self.turn.is_none()
            && !self.awaits_switch
            && self.sender.pause_for(&self.entry.action).is_none()
        {
            self.in_flight = connection.and_then(|connection| self.send(connection));
        }
        self
    }

    /// Sends no copy. A key that may have been sent before is still looked up.
    pub fn withhold(&mut self, why: Refusal) {
        (self.last_refusal, self.retry_until, self.turn) = (why, Instant::now(), None);
    }

    pub async fn settle(&mut self) -> Result<Explained, Failure> {
        if self.awaits_switch
            && let Err(why) = Box::pin(self.sender.covered(Some(self.entry.key), self.retry_until)).await
        {
            self.withhold(why);
        }
        if let Some(turn) = self.turn.take()
            && timeout_at(self.retry_until, turn.wait(&self.sender.client().shared.chains)).await.is_err()
        {
            self.last_refusal = Refusal::Invalid("the order that it replaces had no fate in time".into());
        }
        let mut backoff = Backoff::new();
        let mut not_before = Instant::now();
        while let Some(copy) = self.next_copy(not_before).await {
            let Ok((copy, verdict)) = timeout_at(self.deadline, self.next_verdict(copy, not_before)).await
            else {
                self.in_doubt = true;
                break;
            };
            not_before = Instant::now() + backoff.next_wait();
            match verdict {
                Verdict::Outcome { outcome, duplicate } => {
                    self.ran_own_copy = !duplicate;
                    self.sender.client().link.ran(&self.entry, outcome.effect, copy.sent.elapsed());
                    lock(&self.sender.client().link.told).note(&copy.connection, outcome.height);
                    self.leave_doubted_for(&copy.connection);
                    return Ok((outcome, copy.details));
                }
                Verdict::Expired => return Err(Failure::Expired),
                Verdict::KeyReused => return Err(Failure::KeyReused),
                Verdict::TooOld => {
                    let may_have_run = self.in_doubt || self.in_flight.is_some();
                    return Err(if may_have_run { Failure::Unknown } else { Failure::Expired });
                }
                Verdict::Ack | Verdict::InDoubt => {
                    self.in_doubt = true;
                    self.doubted = (!copy.connection.is_closed()).then(|| (copy.connection, Instant::now()));
                }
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
            return Err(Failure::Refused(self.last_refusal.clone()));
        }
        let give_up = self.deadline.max(Instant::now()) + self.sender.client().link.options.patience;
        timeout_at(give_up, self.look_up()).await.unwrap_or(Err(Failure::Unknown)).map(|it| (it, Vec::new()))
    }

    /// `other` has delivered. The gateway that could not is left, unless it has delivered something else since.
    fn leave_doubted_for(&self, other: &Arc<Connection>) {
        if let Some((doubted, since)) = &self.doubted
            && !Arc::ptr_eq(doubted, other)
            && doubted.newest_outcome().is_none_or(|(_, at)| at < *since)
        {
            doubted.unavailable.notify_one();
        }
    }

    /// The verdict on `copy` or on an extra one, whichever comes first. The other stays in flight.
    async fn next_verdict(&mut self, mut copy: Copy, not_before: Instant) -> (Copy, Verdict) {
        let (connection, sent) = (copy.connection.clone(), copy.sent);
        let verdict = tokio::select! {
            biased;
            verdict = copy.verdict() => verdict,
            verdict = self.extra_verdict(connection, sent, not_before) => {
                self.in_flight = Some(copy);
                return (self.extra.take().expect("it has a verdict"), verdict);
            }
        };
        // The keeper is about to pass on what a lost connection held.
        let is_lost = verdict == Verdict::InDoubt && copy.connection.is_closed();
        self.in_flight = self.extra.take().or_else(|| if is_lost { None } else { self.end_watch() });
        (copy, verdict)
    }

    /// Waits for the keeper to send an extra copy. One that was refused is followed by another from `not_before` on.
    async fn extra_verdict(&mut self, first: Arc<Connection>, sent: Instant, not_before: Instant) -> Verdict {
        if self.watch.is_none() {
            sleep_until(not_before).await;
            self.begin_watch(first, sent);
        }
        let extra = self.watch.as_mut().expect("it has begun").await;
        (self.watch, self.extra) = (None, extra.ok());
        let Some(extra) = &mut self.extra else { return pending().await };
        extra.verdict().await
    }

    fn begin_watch(&mut self, connection: Arc<Connection>, sent: Instant) {
        let (extra, watch) = oneshot::channel();
        let (entry, until) = (self.entry.clone(), self.retry_until);
        self.sender.client().link.watch(Watch { entry, connection, until, extra }, sent);
        self.watch = Some(watch);
    }

    /// Returns the extra copy, if the keeper has just sent one.
    fn end_watch(&mut self) -> Option<Copy> {
        let mut watch = self.watch.take()?;
        let _keeper_is_out = lock(&self.sender.client().link.judgement);
        watch.close();
        watch.try_recv().ok()
    }

    fn send(&mut self, connection: Arc<Connection>) -> Option<Copy> {
        let copy = Copy::send(connection.clone(), self.entry.clone())?;
        self.begin_watch(connection, copy.sent);
        Some(copy)
    }

    /// The next copy to wait for, or `None` when sending again is useless or too late.
    async fn next_copy(&mut self, mut due: Instant) -> Option<Copy> {
        if self.in_flight.is_some() {
            return self.in_flight.take();
        }
        if !may_pass(&self.last_refusal) {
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
        if let Some(copy) = self.end_watch() {
            return Some(copy);
        }
        if let Some((doubted, _)) = &self.doubted {
            let other = self.sender.client().link.other_than(doubted, self.entry.sender);
            let other = timeout_at(self.retry_until, other).await.ok()?;
            if let Some(copy) = other.and_then(|it| self.send(it)) {
                return Some(copy);
            }
        }
        loop {
            let connection = self.sender.client().link.connection(Some(self.entry.sender));
            let connection = timeout_at(self.retry_until, connection).await;
            if let Some(copy) = self.send(connection.ok()?) {
                return Some(copy);
            }
        }
    }

    /// Asks until the answer is final, which it is at the latest once the deadline has passed.
    async fn look_up(&self) -> Result<Outcome, Failure> {
        let (mut backoff, mut resolved) = (Backoff::new(), self.entry.action.clone());
        resolved.resolve_chains(Rules::NEWEST);
        loop {
            match self.sender.fate(self.entry.key).await {
                Ok(Fate::Ran { content, .. } | Fate::Committed { content })
                    if ![self.entry.action.fingerprint(), resolved.fingerprint()].contains(&content) =>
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
