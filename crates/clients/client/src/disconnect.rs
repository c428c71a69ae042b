//! Cancel on disconnect: a dead-man switch that the client keeps moving for as long as it reaches the venue.
//!
//! The switch is replicated, so it fires whatever has died. It stops only orders whose keys are older than its time, and
//! fires once. Hence an order that may rest is sent only under a key that the venue's confirmed switch covers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_types::{Action, Class, Effect, Entry, Key, Outcome, Refusal, TimeInForce, UnixMillis};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time;

use crate::backoff::Backoff;
use crate::fate::{Tracker, may_pass};
use crate::{Failure, Sender};

const LEAST_TIMEOUT: Duration = Duration::from_millis(100);
const MOST_TIMEOUT: Duration = Duration::from_secs(86_400);
const RENEWALS_PER_TIMEOUT: u32 = 4;

/// Keys from before this time may be sent. With no switch, all may. An error is the last renewal's, which no retry cures.
type Covers = Arc<watch::Sender<Result<UnixMillis, Refusal>>>;

/// What the clones and logins of a sender share.
pub(crate) struct Switch {
    covers: Covers,
    /// At most one, which ends when this is dropped.
    renewer: Mutex<JoinSet<()>>,
}

impl Default for Switch {
    fn default() -> Self {
        Self { covers: Arc::new(watch::Sender::new(Ok(UnixMillis::MAX))), renewer: Mutex::default() }
    }
}

/// Whether it may leave something that a switch removes.
pub(crate) fn may_rest(action: &Action) -> bool {
    match action.order() {
        Some(order) => matches!(order.time_in_force, TimeInForce::GoodTillCancelled | TimeInForce::PostOnly),
        None => action.stop().map_or(action.class() == Some(Class::Make), |stop| !stop.order.reduce_only),
    }
}

impl Sender {
    /// Has the venue cancel this sender's orders once it has not heard from this client for `timeout`: because the
    /// program, its network or all of its gateways have failed, or the last clone or login of this sender was dropped.
    ///
    /// It uses the sender's dead-man switch, so set that nowhere else. While the switch is not known to be set, an order that
    /// may rest waits, and is refused after the client's patience. If this fails as unavailable, it is in force all the same.
    pub async fn cancel_on_disconnect(&self, timeout: Duration) -> Result<(), Refusal> {
        if !(LEAST_TIMEOUT..=MOST_TIMEOUT).contains(&timeout) {
            return Err(Refusal::Invalid("the timeout must be from 100 ms to a day".into()));
        }
        let mut renewer = self.switch.renewer.lock().await;
        renewer.shutdown().await;
        _ = self.switch.covers.send_replace(Ok(0));
        renewer.spawn(self.without_switch().renew(timeout, self.switch.covers.clone()));
        drop(renewer);
        self.covered_key(None).await.map(drop)
    }

    /// Waits until the venue refuses to renew the switch for a lasting cause, as when this sender's key was replaced.
    pub async fn renewal_refused(&self) -> Refusal {
        let mut renewals = self.switch.covers.subscribe();
        let refused = renewals.wait_for(Result::is_err).await.expect("this sender keeps the channel open");
        refused.clone().expect_err("it waited for one")
    }

    /// Undoes [`Self::cancel_on_disconnect`], by disarming the switch.
    pub async fn keep_on_disconnect(&self) -> Result<Outcome, Failure> {
        let mut renewer = self.switch.renewer.lock().await;
        renewer.shutdown().await;
        _ = self.switch.covers.send_replace(Ok(UnixMillis::MAX));
        self.execute(Action::DeadMan { at: None }).await
    }

    /// Each renewal leaves on time, whatever became of the others: the venue keeps the one with the greatest key. One is
    /// dropped once the time that it would set has passed. If the last in flight comes to nothing, the next does not wait its turn.
    async fn renew(self, timeout: Duration, covers: Covers) {
        let (mut in_flight, mut decided, mut backoff) = (FuturesUnordered::new(), 0, Backoff::new());
        let mut due = time::Instant::now();
        for number in 1_u64.. {
            tokio::select! {
                biased;
                Some((renewal, at, fate)) = in_flight.next() => {
                    let word = match fate {
                        Ok(Ok((Outcome { effect: Effect::Done, .. }, _))) => Ok(at),
                        Ok(Err(Failure::Refused(refusal))) if !may_pass(&refusal) => Err(refusal),
                        _ => {
                            if renewal > decided && in_flight.is_empty() {
                                due = due.min(time::Instant::now() + backoff.next_wait());
                            }
                            continue;
                        }
                    };
                    if renewal > decided {
                        (decided, backoff) = (renewal, Backoff::new());
                        _ = covers.send_replace(word);
                    }
                }
                () = time::sleep_until(due) => {
                    due = time::Instant::now() + timeout / RENEWALS_PER_TIMEOUT;
                    // Keys may run a little ahead of the venue's clock.
                    let key = self.client().fresh_key();
                    let at = key.created().max(self.client().now()) + timeout.as_millis() as u64;
                    for tracker in self.send_renewal(key, at, !in_flight.is_empty()) {
                        in_flight.push(async move { (number, at, time::timeout(timeout, tracker.settle()).await) });
                    }
                }
            }
        }
    }

    /// While an earlier one `is_late`, it goes to both gateways: the first may take longer to admit a fault than the switch has.
    fn send_renewal(&self, key: Key, at: UnixMillis, is_late: bool) -> Vec<Tracker> {
        let link = &self.client().link;
        let current = link.current(Some(self.id()));
        let other = current.as_ref().filter(|_| is_late).and_then(|it| link.seek_other_than(it));
        let entry = Entry { sender: self.id(), key, action: Action::DeadMan { at: Some(at) } };
        let ways = [current].into_iter().chain(other.filter(|it| it.has(self.id())).map(Some));
        ways.map(|way| Tracker::new(self.clone(), entry.clone(), false, None).start_at(way)).collect()
    }

    /// The `given` key or a fresh one, once the switch covers it. It waits for as long as the client's patience.
    pub(crate) async fn covered_key(&self, given: Option<Key>) -> Result<Key, Refusal> {
        let if_covered = |covers: &Result<UnixMillis, Refusal>| {
            let key = given.unwrap_or_else(|| self.client().fresh_key());
            if key.created() < covers.clone()? { Ok(key) } else { Err(Refusal::Unavailable) }
        };
        let mut key = if_covered(&self.switch.covers.borrow());
        if key == Err(Refusal::Unavailable) {
            let mut renewals = self.switch.covers.subscribe();
            let renewed = renewals.wait_for(|covers| {
                key = if_covered(covers);
                key != Err(Refusal::Unavailable)
            });
            _ = Box::pin(time::timeout(self.client().link.options.patience, renewed)).await;
        }
        key
    }
}
