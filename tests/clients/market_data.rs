//! Market data with no login, labels, an owner's accounts, and the numbers behind outcomes.

use serde_json::json;
use tidewater_client::Error;
use tidewater_types::action::Operation;
use tidewater_types::client::{Topic, Update, fresh_key};
use tidewater_types::query::QueryError;
use tidewater_types::risk::Control;
use tidewater_types::{MarketId, Price, Side, TimeInForce};

use crate::cli::{key_of, run};
use crate::support::{ALICE, BOB, Http, MARK, Venue, WebSocket, order};
use crate::{assert_says, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn anybody_follows_the_market_and_nobody_else_an_account() {
    let venue = Venue::start().await;
    let (alice, bob) = (venue.login("alice", 0).await, venue.login("bob", 1).await);
    let public = venue.operator.client().public();
    let mut tickers = public.subscribe(Topic::Tickers(None), None).await.unwrap();
    let mut next = async || loop {
        if let (_, Update::Tickers(changed)) = tickers.next().await.unwrap()
            && let [ticker] = changed[..]
        {
            break ticker;
        }
    };
    assert_eq!(next().await.mark.0, MARK);
    alice.execute(order(ALICE, Side::Buy, MARK - 2, TimeInForce::PostOnly)).await.unwrap();
    assert_eq!(next().await.bid.map(|(price, lots)| (price.0, lots)), Some((MARK - 2, 1)));
    bob.execute(order(BOB, Side::Sell, MARK - 2, TimeInForce::ImmediateOrCancel)).await.unwrap();
    assert_eq!(next().await.open_interest, 1);
    venue.operate(Operation::Halt { market: MarketId(0) }).await;
    assert!(next().await.halted);
    let mut full = public.subscribe(Topic::FullTickers(None), None).await.unwrap();
    let mut next_full = async || loop {
        if let (_, Update::FullTickers(changed)) = full.next().await.unwrap()
            && let [it] = changed[..]
        {
            break (it.ticker.halted, it.delisted);
        }
    };
    assert_eq!(next_full().await, (true, false));

    assert_eq!(public.account(ALICE).await.unwrap_err(), Error::Query(QueryError::Forbidden));
    let mut private = public.subscribe(Topic::Account(ALICE), None).await.unwrap();
    assert_eq!(private.next().await.unwrap_err(), Error::Query(QueryError::Forbidden));
    assert!(public.execute(order(ALICE, Side::Buy, MARK, TimeInForce::PostOnly)).await.is_err());

    let (mut socket, _) = WebSocket::connect(&venue).await;
    let mut ask =
        async |query| socket.call(json!({ "type": "query", "id": 1, "query": query })).await["answer"].take();
    // This gateway may be behind the one that sent those feeds.
    eventually("the halt", async || ask(json!({ "type": "tickers" })).await["tickers"][0]["halted"] == true)
        .await;
    let trades = ask(json!({ "type": "trades", "market": "btc-perp" })).await;
    assert_eq!(trades["trades"]["rows"][0]["price"], "49998", "{trades}");
    assert_eq!(ask(json!({ "type": "days" })).await["days"][0]["turnover"], "49.998");
    assert_says(
        ask(json!({ "type": "candles", "market": "BTC-PERP", "period": { "interval": "7m" } })).await,
        "1m, 3m",
    );
    assert_eq!(ask(json!({ "type": "policy" })).await["error"]["code"], "forbidden");

    // The command line needs no key for any of it.
    std::fs::remove_file(venue.cluster.file().folder.sender_key("alice")).unwrap();
    assert_says(run(venue.path(), "candles btc-perp --interval 1h", 0), "49.998");
    assert_says(run(venue.path(), "tickers", 0), "halted");
    assert_says(run(venue.path(), "account", 2), "alice.key");

    venue.operate(Operation::Control(Control::Delist { market: MarketId(0), price: None })).await;
    while next_full().await != (true, true) {}
    eventually("the delisting", async || {
        ask(json!({ "type": "tickers" })).await["tickers"][0]["delisted"] == true
    })
    .await;
    assert!(public.tickers(None).await.unwrap()[0].halted && public.markets().await.unwrap()[0].halted);
}

#[tokio::test(flavor = "multi_thread")]
async fn labels_accounts_and_the_numbers_behind_outcomes() {
    let venue = Venue::start().await;
    let (ok, rejected) = (|line: &str| run(venue.path(), line, 0), |line: &str| run(venue.path(), line, 1));
    ok("operator list-market M 100 --tick 0.01 --lot 1");
    ok("operator price M 100");
    venue.keep_priced(MarketId(1), Some(Price(10_000)));

    let placed = ok("place BUY 10 m 99 --label bid-1");
    ok("place buy 2 M 98");
    assert_says(ok("place sell 6 M 99 --tif ioc --as bob --account 1"), "average price 99, fee");
    assert_says(ok(&format!("replace {} buy 10 M 99.01", key_of(&placed))), "resting 4");
    assert_says(ok("orders").lines().find(|line| line.contains("99.01")).unwrap(), "bid-1");
    assert_says(ok("cancel --label bid-1"), "orders cancelled: 1");
    assert_eq!(ok("history orders --json").matches(r#""label":"bid-1""#).count(), 2);
    assert_says(
        run(venue.path(), &format!("place buy 1 M 99 --label {}", "x".repeat(37)), 2),
        "1 to 36 bytes",
    );

    assert_says(rejected("place buy 1 M 200"), "the band is from");
    assert_says(ok("add-account"), "opened account 2");
    ok("transfer 1 2");
    assert_says(rejected("transfer 1 1"), "no authority");
    assert_says(rejected("add-account --as agent"), "no authority");
    assert_says(rejected("withdraw 3.5 --account 2"), "lacks 2.5");
    assert_eq!(
        ok("accounts").lines().last().unwrap().split_whitespace().collect::<Vec<_>>(),
        ["2", "1", "1"]
    );

    // Over WebSocket the details come with the outcome. A retry over HTTP reads them from the block.
    let (mut socket, mut http) =
        (WebSocket::login(&venue, "oracle").await, Http::login(&venue, "oracle").await);
    socket.send(json!({ "type": "extend" })).await;
    let action = json!({ "type": "prices", "prices": { "BTC-PERP": "50000", "GONE": "1", "M": "0" } });
    let key = fresh_key().to_string();
    let submit = json!({ "type": "submit", "id": 1, "sender": socket.sender, "key": key, "action": action });
    let outcome = socket.call(submit).await["verdict"]["outcome"].take();
    let refused = outcome["details"]["refused_prices"].as_array().unwrap_or_else(|| panic!("{outcome}"));
    assert_eq!(refused.iter().map(|it| it["market"].as_str().unwrap()).collect::<Vec<_>>(), ["GONE", "M"]);
    assert_eq!(outcome["effect"]["market"], "GONE");
    assert_eq!(http.post("/v1/actions", json!({ "key": key, "action": action })).await.1["outcome"], outcome);
}
