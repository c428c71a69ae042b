//! Shares on a running venue, against clients that never back off.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tidewater_client::SigningKey;
use tidewater_config::keys;
use tidewater_types::action::Operation;
use tidewater_types::client::{Verdict, fresh_key};
use tidewater_types::venue::Budgets;
use tidewater_types::{Action, Effect, Entry, HolderId, Order, Refusal, Rejection, Side, Size, TimeInForce};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::binary::Binary;
use crate::eventually;
use crate::support::{ALICE, BOB, Venue, order};

/// One sender that repeats an action under fresh keys, over several connections, until it is dropped.
struct Flood {
    admitted: Arc<AtomicU32>,
    throttled: Arc<AtomicU32>,
    _tasks: JoinSet<()>,
}

impl Flood {
    async fn start(venue: &Venue, key: &SigningKey, action: Action) -> Self {
        let mut flood = Self { admitted: Arc::default(), throttled: Arc::default(), _tasks: JoinSet::new() };
        for _ in 0..8 {
            let ((mut binary, sender), action) = (Binary::login(venue, key).await, action.clone());
            let (admitted, throttled) = (flood.admitted.clone(), flood.throttled.clone());
            flood._tasks.spawn(async move {
                loop {
                    let entries = (0..16).map(|_| Entry { sender, key: fresh_key(), action: action.clone() });
                    for verdict in binary.submit(entries).await {
                        admitted.fetch_add(matches!(verdict, Verdict::Outcome { .. }).into(), Relaxed);
                        throttled.fetch_add(is_throttle(&verdict).into(), Relaxed);
                    }
                    sleep(Duration::from_millis(10)).await;
                }
            });
        }
        flood
    }

    async fn wait_for_a_throttle(&self) {
        eventually("a throttle", async || self.throttled.load(Relaxed) > 0).await;
    }
}

/// A fill-or-kill that is cut counts as throttled. Its list price may fit its share, and then it is not refused.
fn is_throttle(verdict: &Verdict) -> bool {
    match verdict {
        Verdict::Outcome { outcome, .. } => outcome.effect == Effect::Rejected(Rejection::Overloaded),
        _ => matches!(verdict, Verdict::Refused(Refusal::Throttled { .. })),
    }
}

fn junk_cancel() -> Action {
    Action::Cancel { order: fresh_key() }
}

fn quote() -> Action {
    order(ALICE, Side::Buy, 49_000, TimeInForce::PostOnly)
}

/// Waits for a second in which each flood is admitted its rate, to within 15%.
async fn rates_become(floods: &[Flood; 3], rates_per_s: [f64; 3]) {
    eventually(&format!("rates of {rates_per_s:?}"), async || {
        let admitted = || floods.each_ref().map(|flood| flood.admitted.swap(0, Relaxed));
        let (_, began) = (admitted(), Instant::now());
        sleep(Duration::from_secs(1)).await;
        let found_per_s = admitted().map(|count| f64::from(count) / began.elapsed().as_secs_f64());
        println!("admitted a second: {found_per_s:.0?}");
        found_per_s.iter().zip(rates_per_s).all(|(found, wanted)| (found / wanted - 1.0).abs() < 0.15)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_changes_weights_budgets_and_capacity_under_load() {
    let venue = Venue::start_for_faults().await;
    venue.operate(Operation::SetCapacity { per_second: 140 }).await;
    let take = order(ALICE, Side::Buy, 49_000, TimeInForce::ImmediateOrCancel);
    let floods = [
        Flood::start(&venue, &venue.key("alice"), junk_cancel()).await,
        Flood::start(&venue, &venue.key("bob"), junk_cancel()).await,
        Flood::start(&venue, &venue.key("agent"), take).await,
    ];
    // Cancels and takes split the whole capacity as their guarantees of 45% and 25% do.
    rates_become(&floods, [45.0, 45.0, 50.0]).await;
    let holder = HolderId(venue.login("bob", 0).await.id().0);
    venue.operate(Operation::SetWeight { holder, weight: 2 }).await;
    rates_become(&floods, [30.0, 60.0, 50.0]).await;
    venue.operate(Operation::SetCapacity { per_second: 280 }).await;
    rates_become(&floods, [60.0, 120.0, 100.0]).await;
    venue.operate(Operation::SetBudgets(Budgets([5, 21, 39, 35]))).await;
    rates_become(&floods, [35.0, 70.0, 175.0]).await;
}

/// Sends one message under fresh keys until the venue is available. It must not be throttled.
async fn run_unthrottled(venue: &Venue, key: &SigningKey, action: Action) -> Effect {
    let (mut binary, sender) = Binary::login(venue, key).await;
    loop {
        match binary.submit([Entry { sender, key: fresh_key(), action: action.clone() }]).await.remove(0) {
            Verdict::Outcome { outcome, .. } => return outcome.effect,
            verdict => assert!(!is_throttle(&verdict), "{action:?} got {verdict:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flooding_agent_can_get_flat_and_its_owner_can_revoke_it() {
    let venue = Venue::start_for_faults().await;
    let (owner, key) = (venue.login("alice", 0).await, SigningKey::from_bytes(&[7; 32]));
    let minted = owner.execute(keys::mint(&key, owner.id())).await.unwrap().effect;
    let Effect::Registered { sender: agent } = minted else { panic!("{minted:?}") };
    owner.execute(Action::Grant { account: ALICE, agent, markets: Vec::new(), expires: None }).await.unwrap();
    let trader = owner.client().login(key.clone()).await.unwrap();
    let rests = async || matches!(trader.execute(quote()).await.unwrap().effect, Effect::Placed { .. });
    eventually("the first quote", rests).await;
    trader.execute_all([quote(), quote()]).await;
    venue.operate(Operation::SetCapacity { per_second: 100 }).await;

    let cancels = Flood::start(&venue, &key, junk_cancel()).await;
    cancels.wait_for_a_throttle().await;
    let cancel_all = Action::CancelAll { account: None, market: None, agent: None };
    assert_eq!(run_unthrottled(&venue, &key, cancel_all).await, Effect::Swept { orders: 3 });

    // The agent now exhausts the very share that its owner's revocation draws on.
    assert!(rests().await);
    let exits = Flood::start(&venue, &key, Action::DeadMan { at: None }).await;
    exits.wait_for_a_throttle().await;
    let revoke = Action::Revoke { account: ALICE, agent };
    assert_eq!(run_unthrottled(&venue, &venue.key("alice"), revoke).await, Effect::Swept { orders: 1 });
    assert_eq!(trader.execute(quote()).await.unwrap().effect, Effect::Rejected(Rejection::NotAuthorised));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancel_kills_an_order_that_comes_blocks_later_through_another_region() {
    let venue = Venue::start().await;
    let (near, far) = (venue.login("alice", 0).await, venue.login("alice", 5).await);
    let key = fresh_key();
    let cancelled = near.execute(Action::Cancel { order: key }).await.unwrap();
    eventually("the next block", async || far.client().height().await.unwrap() > cancelled.height).await;
    let placed = far.resubmit(key, quote()).await.await.unwrap();
    assert_eq!(placed.effect, Effect::Rejected(Rejection::CancelledFirst));
    assert_eq!(far.open_orders(ALICE).await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn costly_messages_are_throttled_by_their_cost_and_their_sender_can_see_that() {
    let venue = Venue::start_for_faults().await;
    venue.operate(Operation::SetCapacity { per_second: 20_000 }).await;
    let (alice, bob) = (venue.login("alice", 0).await, venue.login("bob", 0).await);
    for _ in 0..50 {
        bob.execute(order(BOB, Side::Sell, 50_000, TimeInForce::PostOnly)).await.unwrap();
    }
    let Action::Place(one) = order(ALICE, Side::Buy, 50_000, TimeInForce::FillOrKill) else { unreachable!() };
    let probe = Action::Place(Order { size: Size(51 * one.size.0), ..one });
    // Its list prices come to less than the capacity.
    let flood = Flood::start(&venue, &venue.key("alice"), probe).await;
    flood.wait_for_a_throttle().await;
    eventually("the cost and the limit are shown", async || {
        let usage = alice.usage().await.unwrap();
        let takes = usage.classes[tidewater_types::Class::Take as usize];
        usage.capacity_per_s == 20_000 && takes.is_limited && (8_000..=16_900).contains(&takes.cost_percent)
    })
    .await;
    assert!(!bob.usage().await.unwrap().classes[tidewater_types::Class::Cancel as usize].is_limited);
}
