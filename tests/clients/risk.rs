//! Prices, the ledger and the operator's controls, from the command line and the Rust client.

use std::time::Duration;

use serde_json::Value;
use tidewater_types::balance::{Cause, FillKind};
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{Action, Effect, Height, MarketId, Price, Rejection};
use tokio::time::timeout;

use crate::assert_says;
use crate::cli::run;
use crate::support::{ALICE, Venue, catch_up};

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_stops_reopens_changes_and_delists_and_the_ledger_adds_up() {
    let venue = Venue::start().await;
    let (ok, rejected) = (|line: &str| run(venue.path(), line, 0), |line: &str| run(venue.path(), line, 1));
    ok("operator list-market M 100 --tick 0.01 --lot 1");
    assert_says(rejected("place sell 10 M 100 --as bob --account 1"), "stale");
    ok("operator price M 100");
    venue.keep_priced(MarketId(1), Some(Price(10_000)));
    ok("place sell 10 M 100 --as bob --account 1");

    ok("operator stop-trading");
    assert_says(ok("trading"), "stopped by the operator");
    for line in ["place buy 1 M 100", "withdraw 1"] {
        assert_says(rejected(line), "stopped all trading and withdrawals");
    }
    ok("operator start-trading");
    ok("operator reopen --in-seconds 600");
    assert_says(rejected("place buy 1 M 100"), "reopening");
    catch_up(&venue.operator).await;
    assert_eq!(venue.operator.status().await.unwrap().obstacle(), Some(Rejection::Reopening));
    ok("operator terms M --max-open-interest 500 --taker-fee-ppm 1000");
    ok("operator reopen");
    assert_says(rejected("place buy 6 M 100"), "limit on open interest");
    assert_says(ok("place buy 5 M 100"), "filled 5");
    ok("withdraw 7");

    let (oracle, market) = (venue.login("oracle", 0).await, MarketId(1));
    venue.keep_priced(market, None);
    let prices = Action::Prices(vec![(MarketId(0), Price(0)), (market, Price(1))]);
    let named = Effect::PartlyPriced { refused: 1, market: MarketId(0), reason: Rejection::OutOfRange };
    assert_eq!(oracle.execute(prices).await.unwrap().effect, named);
    // A command reads what the last one wrote, and so all before that.
    ok("dead-man --off");
    let risk: Value = serde_json::from_str(&ok("risk --json")).unwrap();
    assert_eq!(risk["risk"][1]["pending_price"], "0.01");
    assert_says(ok("risk"), "0.0012500%");

    ok("operator reduce-only M");
    assert!(
        ok("trading").lines().any(|line| line.starts_with("reduce-only markets") && line.ends_with(" M"))
    );
    ok("operator halt M");
    let state = |command| ok(command).lines().find(|line| line.starts_with("M ")).unwrap().to_owned();
    for command in ["markets", "tickers"] {
        assert_says(state(command), "halted");
    }
    ok("operator delist M --price 102");
    for command in ["markets", "tickers"] {
        assert_says(state(command), "delisted");
        let json: Value = serde_json::from_str(&ok(&format!("{command} --json"))).unwrap();
        let flags = |market: usize| ["halted", "delisted"].map(|flag| json[command][market][flag].clone());
        assert_eq!([flags(0), flags(1)], [[false; 2], [true; 2]]);
    }
    let alice = venue.login("alice", 0).await;
    let mut feed = alice.subscribe(Topic::Account(ALICE), Some(Height(1))).await.unwrap();
    let (mut amounts, mut is_settled) = (Vec::new(), false);
    while !is_settled {
        let (_, update) = timeout(Duration::from_secs(60), feed.next()).await.unwrap().unwrap();
        let Update::Account(records) = update else { panic!("{update:?}") };
        for record in records {
            // The test may cross an hour.
            if let Record::Balance(change) = record
                && !matches!(change.cause, Cause::Funding { .. })
            {
                amounts.push(change.amount.0);
                is_settled = matches!(change.cause, Cause::Fill { kind: FillKind::Settlement, .. });
            }
        }
    }
    assert_eq!(amounts, [10i128.pow(15), -500_000, -7_000_000, 10_000_000]);
    assert_says(rejected("place buy 1 M 100"), "delisted");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_adds_oracles_and_the_mark_is_their_median() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    ok("operator list-market M 100 --tick 0.01 --lot 1");
    for name in ["second", "third"] {
        ok(&format!("keygen {name}"));
        ok(&format!("operator add-oracle {name}"));
    }
    assert_says(ok("operator oracles"), "has sent no price yet");
    for (name, price) in [("oracle", 101), ("second", 5), ("third", 102)] {
        ok(&format!("operator price M {price} --as {name}"));
    }
    catch_up(&venue.operator).await;
    assert_eq!(venue.operator.markets().await.unwrap()[1].mark, Price(10_100));
    ok("operator remove-oracle second");
    assert!(run(venue.path(), "operator price M 5 --as second", 2).contains("login failed"));
}
