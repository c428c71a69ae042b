//! Cancel on disconnect: a dead-man switch that the client keeps moving for as long as it reaches the venue.
//!
//! The switch is replicated, so it fires whatever has died. It stops only orders whose keys are older than its time, and
//! fires once. Hence an order that may rest is sent only under a key that the venue's confirmed switch covers.
//!
//! Each client has a switch of its own, so that a living one cannot keep a dead one's orders on the book. Until `finalize`
//! there is only the sender's plain switch. A client that has armed that renews both until its own is confirmed, and then
//! disarms the plain one.
//!
//! The only message that disarms it before `finalize` disarms every client's switch afterwards, and no gateway can say that
//! `finalize` has not just run. So until then the client sets the plain switch to a time that never comes.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use tidewater_types::orders::{AWAITS_FINALIZE, ClientSwitch, MAX_CLIENT_SWITCHES};
use tidewater_types::{
    Action, Class, Effect, Entry, Key, Outcome, Refusal, Rejection, TimeInForce, UnixMillis,
};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time;

use crate::backoff::Backoff;
use crate::fate::{Explained, Tracker, may_pass};
use crate::finalized::ASK_EVERY;
use crate::{Failure, Sender};

const LEAST_TIMEOUT: Duration = Duration::from_millis(100);
const MOST_TIMEOUT: Duration = Duration::from_secs(86_400);
const RENEWALS_PER_TIMEOUT: u32 = 4;
/// The number of the plain switch.
const PLAIN: u32 = 0;
/// The start of the year 9999.
const NEVER: UnixMillis = 253_370_764_800_000;
const NOT_SAID: &str =
    "the venue did not say whether it keeps a switch for each client, so nothing was disarmed. Try again";

/// Keys from before this time may be sent. With no switch, all may. An error is the last renewal's, which no retry cures.
type Covers = Arc<watch::Sender<Result<UnixMillis, Refusal>>>;

/// What the clones and logins of a sender share.
pub(crate) struct Switch {
    covers: Covers,
    armed: Arc<Armed>,
    /// At most one, which ends when this is dropped.
    renewer: Mutex<JoinSet<()>>,
}

/// The switches that this client may have armed.
#[derive(Default)]
struct Armed {
    plain: AtomicBool,
    own: AtomicBool,
}

/// A message that a renewal is made of.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    ArmPlain,
    ArmOwn,
    DisarmPlain,
}

impl Default for Switch {
    fn default() -> Self {
        Self {
            covers: Arc::new(watch::Sender::new(Ok(UnixMillis::MAX))),
            armed: Arc::default(),
            renewer: Mutex::default(),
        }
    }
}

impl Armed {
    /// Notes what they arm. `has_own` once the venue has confirmed this client's switch.
    fn next_steps(&self, is_finalized: bool, has_own: bool) -> &'static [Step] {
        if is_finalized { &self.own } else { &self.plain }.store(true, Relaxed);
        match (is_finalized, self.plain.load(Relaxed), has_own) {
            (false, ..) => &[Step::ArmPlain],
            (true, false, _) => &[Step::ArmOwn],
            (true, true, false) => &[Step::ArmPlain, Step::ArmOwn],
            (true, true, true) => &[Step::DisarmPlain, Step::ArmOwn],
        }
    }
}

/// A gateway may hear of `finalize` a moment after another, so that refusal passes.
fn lasting_refusal(fate: Result<Explained, Failure>) -> Option<Refusal> {
    match fate {
        Ok((Outcome { effect: Effect::Rejected(Rejection::OutOfRange), .. }, _)) => {
            Some(Refusal::Invalid(format!(
                "{MAX_CLIENT_SWITCHES} other clients of this key have a dead-man switch. Disarm them, or wait until they fire"
            )))
        }
        Err(Failure::Refused(Refusal::Invalid(why))) if why == AWAITS_FINALIZE => None,
        Err(Failure::Refused(refusal)) if !may_pass(&refusal) => Some(refusal),
        _ => None,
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
    /// That ends all of the sender's orders, even while another client of its key lives. While the switch is not known to be set,
    /// an order that may rest waits, and is refused once `retry_for` or `patience` has passed. If this fails as unavailable, it is in force all the same.
    pub async fn cancel_on_disconnect(&self, timeout: Duration) -> Result<(), Refusal> {
        if !(LEAST_TIMEOUT..=MOST_TIMEOUT).contains(&timeout) {
            return Err(Refusal::Invalid("the timeout must be from 100 ms to a day".into()));
        }
        let mut renewer = self.switch.renewer.lock().await;
        renewer.shutdown().await;
        _ = self.switch.covers.send_replace(Ok(0));
        renewer.spawn(self.without_switch().renew(
            timeout,
            self.switch.covers.clone(),
            self.switch.armed.clone(),
        ));
        drop(renewer);
        self.covered(None, time::Instant::now() + self.client().link.options.patience).await
    }

    /// Waits until the venue refuses to renew the switch for a lasting cause, as when this sender's key was replaced.
    pub async fn renewal_refused(&self) -> Refusal {
        let mut renewals = self.switch.covers.subscribe();
        let refused = renewals.wait_for(Result::is_err).await.expect("this sender keeps the channel open");
        refused.clone().expect_err("it waited for one")
    }

    /// Undoes [`Self::cancel_on_disconnect`], by disarming this client's switch. Until `finalize` the clients of a key share one.
    ///
    /// Renewals end even if this fails, so a switch that is armed then fires.
    pub async fn keep_on_disconnect(&self) -> Result<Outcome, Failure> {
        let mut renewer = self.switch.renewer.lock().await;
        renewer.shutdown().await;
        _ = self.switch.covers.send_replace(Ok(UnixMillis::MAX));
        let Armed { plain, own } = &*self.switch.armed;
        if let Some(key) = self.key_from_before_finalize().await.map_err(Failure::Refused)? {
            let fate = self.submit_under(key, Action::DeadMan { at: Some(NEVER) }).await.await;
            return fate.inspect(|_| plain.store(false, Relaxed));
        }
        let disarm = |client| self.execute(ClientSwitch { client, at: None }.into());
        let disarm_own = disarm(self.client().shared.number);
        if !plain.load(Relaxed) {
            return disarm_own.await;
        }
        let disarm_plain = disarm(PLAIN).inspect_ok(|_| plain.store(false, Relaxed));
        if !own.load(Relaxed) {
            return disarm_plain.await;
        }
        let (plain, own) = tokio::join!(disarm_plain, disarm_own);
        plain.and(own)
    }

    /// `None` if the venue is finalized. If `finalize` follows the answer, the key spares a switch that is set meanwhile.
    async fn key_from_before_finalize(&self) -> Result<Option<Key>, Refusal> {
        let asking = async {
            let mut backoff = Backoff::new();
            loop {
                let key = self.client().fresh_key();
                match self.ask_if_finalized(Duration::ZERO).await {
                    Err(refusal) if may_pass(&refusal) => backoff.wait().await,
                    answer => return answer.map(|is_finalized| (!is_finalized).then_some(key)),
                }
            }
        };
        let answer = time::timeout(self.client().link.options.patience, asking).await;
        answer.map_err(|_| Refusal::Invalid(NOT_SAID.into()))?
    }

    /// Waits until the venue has said which switch it keeps. A guess could share one with another client.
    async fn learn_which(&self, covers: &Covers) {
        let (mut backoff, mut max_age) = (Backoff::new(), ASK_EVERY);
        while let Err(refusal) = self.ask_if_finalized(max_age).await {
            max_age = Duration::ZERO;
            if may_pass(&refusal) {
                _ = covers.send_replace(Ok(0));
                backoff.wait().await;
            } else {
                _ = covers.send_replace(Err(refusal));
                time::sleep(ASK_EVERY).await;
            }
        }
        _ = covers.send_replace(Ok(0));
    }

    /// Each renewal leaves on time, whatever became of the others: the venue keeps the one with the greatest key. One is
    /// dropped once the time that it would set has passed. If the last in flight comes to nothing, the next does not wait its turn.
    async fn renew(self, timeout: Duration, covers: Covers, armed: Arc<Armed>) {
        if !armed.plain.load(Relaxed) {
            self.learn_which(&covers).await;
        }
        let (mut in_flight, mut decided, mut backoff) = (FuturesUnordered::new(), 0, Backoff::new());
        let (mut due, mut has_own) = (time::Instant::now(), false);
        let mut finalize = pin!(self.await_finalize().fuse());
        for number in 1_u64.. {
            tokio::select! {
                biased;
                Some((renewal, step, at, fate)) = in_flight.next() => {
                    let word = match fate {
                        Ok(Ok((Outcome { effect: Effect::Done, .. }, _))) => Some(Ok(at)),
                        // Another client has set it since.
                        Ok(Ok((Outcome { effect: Effect::Rejected(Rejection::Superseded), .. }, _)))
                            if step == Step::DisarmPlain => Some(Ok(at)),
                        Ok(fate) => lasting_refusal(fate).map(Err),
                        Err(_) => None,
                    };
                    let is_moving = armed.plain.load(Relaxed) && !has_own;
                    match (step, word) {
                        (Step::DisarmPlain, Some(Ok(_))) => armed.plain.store(false, Relaxed),
                        // The other step of its renewal decides.
                        (Step::DisarmPlain, Some(_)) => {}
                        (Step::ArmOwn, Some(Err(_))) if is_moving => {}
                        (_, Some(word)) => {
                            if step == Step::ArmOwn && word.is_ok() {
                                (has_own, due) = (true, if is_moving { time::Instant::now() } else { due });
                            }
                            if renewal > decided {
                                (decided, backoff) = (renewal, Backoff::new());
                                _ = covers.send_replace(word);
                            }
                        }
                        (_, None) if step == Step::DisarmPlain || in_flight.is_empty() && renewal > decided => {
                            due = due.min(time::Instant::now() + backoff.next_wait());
                        }
                        (_, None) => {}
                    }
                }
                () = &mut finalize => due = time::Instant::now(),
                () = time::sleep_until(due) => {
                    due = time::Instant::now() + timeout / RENEWALS_PER_TIMEOUT;
                    let is_late = !in_flight.is_empty();
                    for &step in armed.next_steps(self.is_finalized(), has_own) {
                        // Keys may run a little ahead of the venue's clock.
                        let key = self.client().fresh_key();
                        let at = key.created().max(self.client().now()) + timeout.as_millis() as u64;
                        let action = match step {
                            Step::ArmPlain => Action::DeadMan { at: Some(at) },
                            Step::ArmOwn => ClientSwitch { client: self.client().shared.number, at: Some(at) }.into(),
                            Step::DisarmPlain => ClientSwitch { client: PLAIN, at: None }.into(),
                        };
                        for mut tracker in self.send_renewal(key, action, is_late) {
                            in_flight.push(async move { (number, step, at, time::timeout(timeout, tracker.settle()).await) });
                        }
                    }
                }
            }
        }
    }

    /// While an earlier one `is_late`, it goes to both gateways: the first may take longer to admit a fault than the switch has.
    fn send_renewal(&self, key: Key, action: Action, is_late: bool) -> Vec<Tracker> {
        let link = &self.client().link;
        let current = link.current(Some(self.id()));
        let other = current.as_ref().filter(|_| is_late).and_then(|it| link.seek_other_than(it));
        let entry = Entry { sender: self.id(), key, action };
        let ways = [current].into_iter().chain(other.filter(|it| it.has(self.id())).map(Some));
        ways.map(|way| Tracker::new(self.clone(), entry.clone(), false, None).start_at(way)).collect()
    }

    pub(crate) fn is_covered(&self, key: Key) -> bool {
        self.switch.covers.borrow().as_ref().is_ok_and(|&until| key.created() < until)
    }

    /// Waits until the switch covers that key, or else a fresh one. It gives up at `until`, or with the client's patience.
    pub(crate) async fn covered(&self, key: Option<Key>, until: time::Instant) -> Result<(), Refusal> {
        let created = || key.unwrap_or_else(|| self.client().fresh_key()).created();
        let mut renewals = self.switch.covers.subscribe();
        let decided = renewals.wait_for(|covers| !covers.as_ref().is_ok_and(|&until| until <= created()));
        let until = until.min(time::Instant::now() + self.client().link.options.patience);
        match time::timeout_at(until, decided).await {
            Ok(Ok(covers)) => covers.clone().map(drop),
            _ => Err(Refusal::Unavailable),
        }
    }
}
