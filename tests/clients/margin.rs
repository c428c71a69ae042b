//! Leverage, tiers, a holder's fees and a supervisor, from the command line and the Rust client.

use tidewater_types::margin::Tier;
use tidewater_types::{MarketId, Money, Price};

use crate::cli::run;
use crate::support::{ALICE, Venue, catch_up};
use crate::{assert_says, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_trades_an_isolated_position_under_a_supervisor() {
    let venue = Venue::start().await;
    let (ok, rejected) = (|line: &str| run(venue.path(), line, 0), |line: &str| run(venue.path(), line, 1));
    ok("operator list-market M 100 --tick 0.01 --lot 1");
    ok("operator price M 100");
    venue.keep_priced(MarketId(1), Some(Price(10_000)));
    assert_says(rejected("operator tiers M 5:2 9:4"), "leverages must fall");
    ok("operator tiers M 5:4 50:2");
    ok("operator fees alice --maker-fee-ppm -50 --taker-fee-ppm 0");
    assert_says(ok("fees"), "-50");
    assert_says(rejected("leverage M 21 --isolated"), "from 1 to the market's greatest");
    ok("leverage M 10 --isolated");

    ok("place sell 10 M 100 --as bob --account 1");
    assert_says(ok("place buy 10 M 100"), "fee 0");
    ok("move-margin M 60");
    ok("move-margin M -10");
    assert_says(ok("margin"), "own margin");
    assert_says(rejected("leverage M --cross"), "no position or order");

    ok("operator reduce-only M");
    assert_says(ok("tickers"), "reduce-only");
    assert_says(ok("markets"), "20,5:4,50:2");
    ok("place sell 1 M 105 --expires-in 3600");
    ok("grant bob --supervisor");
    for (line, word) in [
        ("account", "(supervisor)"),
        ("orders --json", "expires_ms"),
        ("history orders --json", "expires_ms\":1"),
    ] {
        eventually(line, async || ok(line).contains(word)).await;
    }
    assert_says(ok("cancel-all --account 0 --as bob --json"), r#""orders":1"#);
    assert_says(rejected("withdraw 1 --as bob"), "no authority");

    let alice = venue.login("alice", 0).await;
    catch_up(&alice).await;
    let (held, market) =
        (alice.margin(ALICE).await.unwrap().positions[0], alice.full_markets().await.unwrap().remove(1));
    assert_eq!((held.leverage, held.maintenance_margin), (4, Money(125_000_000)));
    // The test may cross an hour, whose funding the position pays.
    assert!(matches!(held.liquidation_price, Some(Price(8_000..=8_001))), "{held:?}");
    assert_eq!((market.reduce_only, market.tiers[0]), (true, Tier { above: 5, max_leverage: 4 }));
    assert_eq!(alice.fees(ALICE).await.unwrap().unwrap().maker_fee_ppm, -50);
}
