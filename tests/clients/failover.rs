//! The Rust client, and its example market maker, while gateways die.

#[path = "../../crates/clients/client/examples/market_maker.rs"]
#[expect(dead_code, reason = "the example's `main`")]
mod market_maker;

use clap::Parser;
use serde_json::json;
use tidewater_client::{Client, Options, Sender};
use tidewater_cluster::Target;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{Action, Effect, GatewayId, Money, NodeId, ReplicaId, Side, Size, TimeInForce};

use crate::eventually;
use crate::support::{ALICE, BOB, Http, MARK, Venue, order};

/// Has bob trade with alice's market maker, before and after the death of each of the first two gateways.
/// Returns her position in lots.
pub async fn trade_while_gateways_die(venue: &Venue) -> i64 {
    let bob = venue.login("bob", 5).await;
    take(&bob, Side::Buy).await;
    take(&bob, Side::Sell).await;
    for gateway in 0..2 {
        venue.cluster.kill(Target::Gateway(ReplicaId(gateway))).unwrap();
        // Only one bid rests at a time, so the second fill is of a quote from after the kill.
        take(&bob, Side::Sell).await;
        take(&bob, Side::Sell).await;
    }
    // The maker leans by its position, so its quotes show when it has counted every fill.
    eventually("quotes that lean by 4 lots", async || {
        let book = bob.book(Default::default(), 5).await.unwrap();
        book.asks.iter().map(|(price, _)| price.0).eq([MARK + 5 - 4])
    })
    .await;
    4
}

async fn take(bob: &Sender, side: Side) {
    let take = order(
        BOB,
        side,
        if side == Side::Buy { MARK + 50 } else { MARK - 50 },
        TimeInForce::ImmediateOrCancel,
    );
    eventually("a fill against the maker", async || {
        let effect = bob.execute(take.clone()).await.map(|outcome| outcome.effect);
        matches!(effect, Ok(Effect::Placed { filled: Size(1), .. }))
    })
    .await;
}

/// Checks that the maker left no order behind, and holds `lots`.
pub async fn assert_maker_holds(venue: &Venue, lots: i64) {
    let account = venue.login("alice", 2).await;
    eventually("no open orders", async || account.account(ALICE).await.unwrap().open_orders == 0).await;
    assert_eq!(account.account(ALICE).await.unwrap().positions[0].size, lots);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_market_maker_quotes_on_and_counts_every_fill() {
    let venue = Venue::start_for_faults().await;
    let args = market_maker::Args::parse_from(["maker", "--dir", venue.path().to_str().unwrap()]);
    let (stop, stopped) = tokio::sync::oneshot::channel();
    let maker = tokio::spawn(market_maker::make_market(args, stopped));
    let lots = trade_while_gateways_die(&venue).await;
    stop.send(()).unwrap();
    assert_eq!(maker.await.unwrap().unwrap(), lots);
    assert_maker_holds(&venue, lots).await;

    // Cancel on disconnect, for a client that lives on while its only gateway dies.
    let mut options = Options::from_cluster(venue.cluster.file()).unwrap();
    options.gateways = vec![options.gateways.remove(3)];
    let alone = Client::connect(options).await.unwrap().login(venue.key("alice")).await.unwrap();
    _ = alone.cancel_on_disconnect(std::time::Duration::from_secs(2)).await;
    eventually("a quote under the switch", async || {
        let fate = alone.execute(order(ALICE, Side::Buy, MARK - 10, TimeInForce::PostOnly)).await;
        fate.is_ok_and(|outcome| matches!(outcome.effect, Effect::Placed { .. }))
    })
    .await;
    venue.cluster.kill(Target::Gateway(ReplicaId(3))).unwrap();
    // Her reads reflect her own outcomes, and so all before them.
    let elsewhere = venue.login("alice", 2).await;
    elsewhere.execute(Action::Protect(None)).await.unwrap();
    eventually("the quote to go", async || elsewhere.account(ALICE).await.unwrap().open_orders == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_fate_is_true_and_a_stream_has_no_gap_as_gateways_are_killed_and_frozen() {
    let venue = Venue::start_for_faults().await;
    let alice = venue.login("alice", 0).await;
    let before = alice.account(ALICE).await.unwrap();
    let mut headers = alice.subscribe(Topic::Headers, Some(before.height)).await.unwrap();

    let mut pending = Vec::new();
    for gateway in 0..4 {
        let target = Target::Gateway(ReplicaId(gateway));
        for number in 0..2_000 {
            pending.push(alice.submit(Action::Withdraw { account: ALICE, amount: Money(1) }).await);
            if number == 1_500 {
                if gateway % 2 == 0 { venue.cluster.kill(target) } else { venue.cluster.pause(target) }
                    .unwrap();
            }
        }
        alice.client().height().await.unwrap();
    }
    let mut withdrawn = 0;
    for fate in futures_util::future::join_all(pending).await {
        assert_ne!(fate, Err(tidewater_client::Failure::Unknown));
        withdrawn += i128::from(fate.is_ok_and(|outcome| outcome.effect == Effect::Done));
    }
    let last = alice.execute(Action::DeadMan { at: None }).await.unwrap().height;
    assert!(withdrawn > 0);
    assert_eq!(alice.account(ALICE).await.unwrap().balance.0, before.balance.0 - withdrawn);

    let mut parent = None;
    for expected in before.height.0..=last.0 {
        let (height, Update::Header { header, .. }) = headers.next().await.unwrap() else {
            panic!("not a header")
        };
        assert_eq!((height.0, parent.unwrap_or(header.parent)), (expected, header.parent));
        parent = Some(header.digest());
    }
}

#[tokio::test]
async fn a_gateway_that_is_told_to_stop_answers_every_request_first() {
    let venue = Venue::start_for_faults().await;
    let (mut http, alice) = (Http::login(&venue, "alice").await, venue.login("alice", 0).await);
    let gateway = NodeId::Gateway(GatewayId(0));
    venue.cluster.terminate(Target::Gateway(ReplicaId(0))).unwrap();
    loop {
        let message = json!({"key": alice.client().fresh_key().to_string(), "action": {"type": "dead_man", "at_ms": null}});
        let response = http.send("POST", "/v1/actions", message.to_string()).await;
        assert_eq!(response.status(), 200, "{response:?}");
        if response.headers().get("connection").is_some_and(|it| it == "close") {
            break;
        }
    }
    eventually("the gateway to exit", async || !venue.cluster.exited().is_empty()).await;
    let ended = venue.cluster.exited();
    assert!(ended[0].0 == gateway && ended[0].1.contains("exit status: 0"), "{ended:?}");
    assert_eq!(alice.execute(Action::DeadMan { at: None }).await.unwrap().effect, Effect::Done);
}
