//! What a market maker and its owner use, from the command line.

use tidewater_types::{MarketId, Price};

use crate::assert_says;
use crate::cli::{key_of, run};
use crate::support::Venue;

#[tokio::test(flavor = "multi_thread")]
async fn quotes_amendments_protection_and_limits() {
    let venue = Venue::start().await;
    let (ok, rejected) = (|line: &str| run(venue.path(), line, 0), |line: &str| run(venue.path(), line, 1));
    let take =
        |size: &str| ok(&format!("place sell {size} M 99 --tif immediate-or-cancel --as bob --account 1"));
    ok("operator list-market M 100 --tick 0.01 --lot 1");
    ok("operator price M 100");
    venue.keep_priced(MarketId(1), Some(Price(10_000)));

    let placed = ok("place buy 10 M 99");
    take("6");
    let amended = ok(&format!("amend {} buy 10 M 99.01", key_of(&placed)));
    assert_says(&amended, "filled 0, resting 4");
    assert_says(rejected("place buy 1 M 100 --tif immediate-or-cancel --within-ms 0"), "deadline passed");

    ok("grant agent --max-order-value 500");
    assert_says(rejected("place buy 6 M 98 --as agent"), "limits of the agent's grant");
    let agents = [0, 1, 2].map(|_| ok("place buy 5 M 98 --as agent"));
    assert_says(ok(&format!("cancel {}", key_of(&agents[0]))), "cancelled 5 M");
    let others = format!("cancel {} {} --sender agent", key_of(&agents[1]), key_of(&agents[2]));
    assert_says(ok(&others), "orders cancelled: 2");
    ok(&format!("cancel {}", key_of(&amended)));

    ok("protect 150 --window-ms 60000");
    assert_says(
        ok("quote M --bids 1@99.5,2@99 --asks 0@101,1@102"),
        "bids in slots [0, 1], asks in slots [1]",
    );
    assert_says(take("2"), "filled 2");
    assert_says(take("1"), "filled 0");
    assert_says(rejected("quote M --bids 1@99"), "protection has tripped");
    ok("protect --off");
    ok("quote M --bids 1@99");
    assert_says(ok("book M"), "bid   99");

    let orders: serde_json::Value = ok("orders --json").parse().unwrap();
    let mut orders = orders["orders"].as_array().unwrap().iter();
    let quote = orders.find(|it| it["market"] == "M").unwrap()["order"]["key"].as_str().unwrap();
    assert_says(run(venue.path(), &format!("fate {quote}"), 2), "names a quote");
}
