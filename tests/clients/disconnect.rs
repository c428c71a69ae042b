//! Cancel on disconnect, with several clients of one key, and across `finalize`.

use std::time::Duration;

use tidewater_client::Sender;
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::orders::ClientSwitch;
use tidewater_types::release::BEGIN_UNFINALIZED;
use tidewater_types::{Effect, Side, TimeInForce};

use crate::cli::run;
use crate::eventually;
use crate::support::{ALICE, MARK, Venue, catch_up, order};

/// Longer than any stall that a test must outlast.
const TIMEOUT: Duration = Duration::from_secs(14);

async fn quote_under_a_switch(sender: &Sender) {
    sender.cancel_on_disconnect(TIMEOUT).await.unwrap();
    let outcome = sender.execute(order(ALICE, Side::Buy, MARK - 10, TimeInForce::PostOnly)).await.unwrap();
    assert!(matches!(outcome.effect, Effect::Placed { .. }), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn another_client_keeps_no_dead_ones_switch_from_firing() {
    let venue = Venue::start().await;
    let (living, dying) = (venue.login("alice", 0).await, venue.login("alice", 3).await);
    quote_under_a_switch(&dying).await;
    quote_under_a_switch(&living).await;
    assert_eq!(living.account(ALICE).await.unwrap().open_orders, 2);
    drop(dying);
    eventually("the sweep", async || living.account(ALICE).await.unwrap().open_orders == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_lives_through_finalize_keeps_its_orders_until_it_dies() {
    let variables = vec![(BEGIN_UNFINALIZED, "5")];
    let venue = Venue::start_with(tidewater_cluster::Options { variables, ..Default::default() }).await;
    let (maker, watcher) = (venue.login("alice", 0).await, venue.login("alice", 3).await);
    catch_up(&watcher).await;
    quote_under_a_switch(&maker).await;
    let mut blocks = venue.operator.subscribe(Topic::Blocks, None).await.unwrap();
    run(venue.path(), "finalize", 0);

    let (disarm, mut disarmed) = (ClientSwitch { client: 0, at: None }.into(), None);
    let past_the_plain_switch = async {
        loop {
            let (_, Update::Block { block, .. }) = blocks.next().await.unwrap() else { continue };
            let mut records = block.records().map(Result::unwrap);
            if records.any(|it| matches!(it, Record::Ran { entry, .. } if entry.action == disarm)) {
                disarmed = Some(block.header.time);
            }
            if disarmed.is_some_and(|time| block.header.time > time + TIMEOUT.as_millis() as u64 + 1_000) {
                break;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(180), past_the_plain_switch).await.unwrap();
    assert_eq!(maker.account(ALICE).await.unwrap().open_orders, 1);
    drop(maker);
    eventually("the sweep", async || watcher.account(ALICE).await.unwrap().open_orders == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_armed_nothing_disarms_no_dead_ones_switch() {
    let venue = Venue::start().await;
    let (living, dying) = (venue.login("alice", 0).await, venue.login("alice", 3).await);
    quote_under_a_switch(&dying).await;
    drop(dying);
    living.keep_on_disconnect().await.unwrap();
    eventually("the sweep", async || living.account(ALICE).await.unwrap().open_orders == 0).await;
}
