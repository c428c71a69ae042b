//! Budgets on grants, from the command line and the account's feed.

use serde_json::{Value, json};
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{MarketId, Price};

use crate::assert_says;
use crate::cli::run;
use crate::support::{ALICE, Venue};

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_sets_a_budget_hears_of_its_breach_lifts_it_and_closes_what_the_agent_held() {
    let venue = Venue::start().await;
    let (ok, rejected) = (|line: &str| run(venue.path(), line, 0), |line: &str| run(venue.path(), line, 1));
    let read = |line: &str| ok(&format!("{line} --json")).parse::<Value>().unwrap();
    let alice = venue.login("alice", 0).await;
    let mut feed = alice.subscribe(Topic::Account(ALICE), None).await.unwrap();
    ok("operator list-market M 100 --tick 0.01 --lot 1 --taker-fee-ppm 0 --maker-fee-ppm 0");
    ok("operator price M 100");
    venue.keep_priced(MarketId(1), Some(Price(10_000)));
    ok("place sell 100 M 100 --as bob --account 1");
    ok("place buy 100 M 99.2 --as bob --account 1");

    assert_says(run(venue.path(), "grant agent --on-breach freeze", 2), "--max-loss");
    assert_says(rejected("grant agent --max-loss 0"), "outside its limits");
    ok("grant agent --max-total-value 1000 --max-loss 4");
    assert_says(rejected("leverage M 2 --isolated --as agent"), "does not let it change leverage");
    assert_says(rejected("place buy 11 M 100 --as agent"), "worth more than the agent's grant allows");
    ok("place buy 10 M 100 --as agent");
    assert_says(ok("grants --mine --as agent"), "1000 of 1000");

    venue.keep_priced(MarketId(1), Some(Price(9_960)));
    ok("operator price M 99.6");
    let breach = loop {
        let Update::Account(records) = feed.next().await.unwrap().1 else { continue };
        if let Some(Record::Breach(breach)) = records.into_iter().find(|it| matches!(it, Record::Breach(_))) {
            break breach.0;
        }
    };
    assert_eq!(breach.loss.to_decimal(), "4");
    assert_says(rejected("place buy 1 M 100 --as agent"), "may only close positions");
    let grant = &read("grants")["grants"][0];
    assert_eq!([&grant["loss"], &grant["total_value"], &grant["breach"]["loss"]], ["8", "0", "4"]);

    ok("lift-breach agent");
    ok("place buy 2 M 100 --as agent");
    ok("place buy 1 M 100");
    ok("revoke agent --close");
    assert_says(rejected("revoke agent --close"), "has no grant");
    assert_eq!(read("account")["account"]["positions"], json!([]));

    ok("place buy 5 M 100");
    ok("grant agent --supervisor");
    assert_says(rejected("close --max-slippage-bps 101 --as agent"), "limits of the agent's grant");
    ok("close --markets M --as agent");
    ok("place buy 1 M 90");
    assert_eq!(read("account")["account"]["positions"], json!([]));

    let sizes = |line: &str| {
        let rows = read(line)["fill_history"]["rows"].as_array().unwrap().clone();
        Vec::from_iter(rows.iter().map(|row| row["size"].as_str().unwrap().to_owned()))
    };
    assert_eq!(sizes("history fills"), ["10", "10", "2", "1", "3", "5", "5"]);
    assert_eq!(sizes("history fills --agent agent"), ["10", "2"]);
    assert_eq!(sizes("history fills --agent agent --newest-first --limit 1"), ["2"]);
    assert_says(run(venue.path(), "history ledger --agent agent", 2), "only fills and orders have a sender");
}
