use std::fs::File;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::Value;
use tidewater_cluster::Target;
use tidewater_types::{Key, NodeId, ReplicaId};

use crate::assert_says;
use crate::support::{Venue, patience_in};

/// Runs a command line, checks its exit code, and returns all that it wrote.
#[track_caller]
pub fn run(folder: &std::path::Path, line: &str, code: i32) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let output = command
        .args(line.split(' '))
        .env("TIDEWATER_DIR", folder)
        .envs(patience_in(folder))
        .output()
        .unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(code), "{line}: {said}");
    said
}

pub fn key_of(said: &str) -> &str {
    said.split_whitespace().nth(1).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trader_and_an_agent() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let placed = ok("place buy 0.1 BTC-PERP 49000 --tif post-only");
    assert_says(&placed, "filled 0, resting 0.1");
    let key = key_of(&placed);
    assert_eq!(ok(&format!("place buy 0.1 BTC-PERP 49000 --tif post-only --key {key}")), placed);
    assert_says(run(venue.path(), &format!("place buy 0.2 BTC-PERP 49000 --key {key}"), 1), "already used");
    assert_says(ok(&format!("fate {key}")), "resting 0.1");
    assert_says(ok("orders"), key);

    let replaced = ok(&format!("replace {key} buy 0.3 BTC-PERP 49900"));
    assert_says(ok("place sell 0.1 BTC-PERP --max-slippage-bps 50 --as bob --account 1"), "filled 0.1");
    assert_says(ok("book BTC-PERP"), "bid   49900  0.2");
    let as_stop = format!("replace {} buy 0.3 BTC-PERP 50200 --stop 50100", key_of(&replaced));
    assert_says(run(venue.path(), &as_stop, 2), "--ignore-fills");
    assert_says(ok("account"), "BTC-PERP  0.1   4990");
    assert_says(ok(&format!("cancel {}", key_of(&replaced))), "cancelled 0.2 BTC-PERP");
    assert_says(run(venue.path(), &format!("cancel {key}"), 1), "rejected: the order has already");
    assert_says(ok("fills"), "buy   49900  0.1   maker");

    let stop = ok("place sell position BTC-PERP --stop 48000");
    let moved = ok(&format!("replace {} sell 0.1 BTC-PERP 47000 --stop 48500", key_of(&stop)));
    ok(&format!("place sell position BTC-PERP --take-profit 52000 --pair {}", key_of(&moved)));
    assert_says(run(venue.path(), "place sell position BTC-PERP --stop 51000", 1), "already reached");
    assert_says(ok("stops"), "47000, stop 48500");
    assert_says(ok("stops"), "market, take_profit 52000  position");
    assert_says(ok("cancel-all"), "orders cancelled: 2");
    assert_says(ok("place buy 0.1 BTC-PERP 49000 --expires-in 600"), "resting 0.1");
    ok("prevent-self-trades");
    let opened: Value = serde_json::from_str(&ok("add-account --json")).unwrap();
    let second = &opened["outcome"]["effect"]["account"];
    ok(&format!("transfer 5000 {second}"));
    assert_says(ok(&format!("place sell 0.1 BTC-PERP 49000 --tif ioc --account {second}")), "filled 0,");

    let as_agent = "place sell 0.1 BTC-PERP 51000 --as agent";
    assert_says(run(venue.path(), as_agent, 1), "no authority");
    ok("grant agent --markets BTC-PERP --expires-in 600");
    ok(as_agent);
    assert_says(ok("cancel-all --account 0 --agent agent"), "orders cancelled: 1");
    ok(as_agent);
    assert_says(ok("revoke agent"), "orders cancelled: 1");
    run(venue.path(), as_agent, 1);

    ok("keygen minted");
    assert_says(ok("mint-agent minted"), "registered as sender 5");
    assert_says(ok("whoami --as minted"), "holder      2");
    for line in
        ["dead-man 60", "dead-man --off", "withdraw 0.5", "share", "usage", "block", "block 1 --records"]
    {
        ok(line);
    }
    let markets: Value = serde_json::from_str(&ok("markets --json --gateway 3")).unwrap();
    assert_eq!(markets["markets"][0]["spec"]["symbol"], "BTC-PERP");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_is_seen_through_although_its_output_cannot_be_written() {
    let venue = Venue::start().await;
    let code = |line: &str, output: Stdio| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command
            .args(line.split(' '))
            .env("TIDEWATER_DIR", venue.path())
            .stdout(output)
            .status()
            .unwrap()
            .code()
    };
    let unread = || Stdio::from(std::io::pipe().unwrap().1);
    let full = || Stdio::from(File::options().write(true).open("/dev/full").unwrap());
    for (price, output) in [(49_001, unread as fn() -> Stdio), (49_002, full)] {
        assert_eq!(code("place buy 0.1 BTC-PERP 49000 --as agent", output()), Some(1));
        assert_eq!(code(&format!("place buy 0.1 BTC-PERP {price}"), output()), Some(0));
        assert_says(run(venue.path(), "orders", 0), &price.to_string());
    }
    assert_eq!(code("watch book BTC-PERP", unread()), Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let public_key = ok("keygen carol").lines().next().unwrap().to_owned();
    assert_says(run(venue.path(), "whoami --as carol", 2), "not registered");
    assert_says(ok(&format!("operator onboard {public_key}")), "registered as sender 5");
    assert_says(ok("operator open-account carol --deposit 100.5"), "opened account 2");
    assert_says(run(venue.path(), "operator open-account carol --deposit 100.50", 1), "reference");
    ok("operator fund-insurance 1 --reference first");
    for (line, answer) in [("deposit 2 1", "has not been made"), ("fund-insurance 1", "no money moved")] {
        assert_says(run(venue.path(), &format!("operator {line}"), 2), "--reference");
        assert_says(run(venue.path(), &format!("operator {line} --reference first"), 1), answer);
    }
    ok("operator deposit 2 0.000001 --reference second");
    assert_says(ok("account --as carol --account 2"), "100.500001");

    ok("operator list-market GOLD-PERP 2000 --tick 0.25 --lot 0.01");
    ok("operator price GOLD-PERP 2001.75");
    ok("operator halt GOLD-PERP");
    let markets = ok("markets");
    assert!(markets.lines().any(|line| line.contains("2001.75") && line.ends_with("halted")), "{markets}");
    assert_says(run(venue.path(), "place buy 0.01 GOLD-PERP 2000", 1), "halted");
    ok("operator resume GOLD-PERP");
    ok("place buy 0.01 GOLD-PERP 2000");

    for line in
        ["fund-insurance 10 --reference third", "weight carol 3", "capacity 50000", "budgets 10 40 30 20"]
    {
        ok(&format!("operator {line}"));
    }
    assert!(!ok("policy").contains("weight"), "another holder's weight is private");
    let policy = ok("policy --as operator");
    for expected in ["50000 messages", "exit 10%, cancel 40%, make 30%, take 20%", "holder 5 has weight 3"] {
        assert_says(&policy, expected);
    }

    let mistakes = [
        ("place buy 0.01 GOLD-PERP 2000.1", 2, "GOLD-PERP's tick, 0.25"),
        ("place buy 0.015 GOLD-PERP 2000", 2, "GOLD-PERP's lot, 0.01"),
        ("place buy 1 gold 2000", 2, "no market \"gold\""),
        ("place buy 1 GOLD-PERP", 2, "PRICE"),
        ("withdraw 1,000", 2, "not a decimal number"),
        ("cancel 12", 2, "invalid value '12'"),
        ("account --account 1", 2, "may not read"),
        ("account --as nobody", 2, "nobody.key"),
        ("keygen carol", 2, "carol.key"),
        ("operator onboard 0123456789012345678901234567890123", 2, "64 hex digits"),
        ("operator budgets 1 2 3 4", 1, "outside its limits"),
        ("operator capacity 1 --as alice", 1, "only the operator"),
    ];
    for (line, code, cause) in mistakes {
        assert_says(run(venue.path(), line, code), cause);
    }
}

#[test]
fn without_a_venue_it_says_how_to_start_one() {
    assert_says(run(tempfile::tempdir().unwrap().path(), "markets", 2), "tidewater up");
}

#[tokio::test(flavor = "multi_thread")]
async fn exit_codes_tell_what_ran() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let twice = |line: &str| {
        let first = ok(line);
        assert_eq!(ok(&format!("{line} --key {}", key_of(&first))), first);
        first
    };
    twice("grant agent --expires-in 3600");
    twice("dead-man 3600");
    let own = twice("place buy 0.1 BTC-PERP 49000 --within-ms 60000");
    let agents = [49_001, 49_002].map(|price| ok(&format!("place buy 0.1 BTC-PERP {price} --as agent")));
    let keys = [&own, &agents[0], &agents[1]].map(|said| key_of(said)).join(" ");
    assert_says(twice(&format!("cancel {keys}")), "orders cancelled: 3");
    assert_says(ok("orders --json"), r#""orders":[]"#);

    ok("quote BTC-PERP --bids 0.1@49000 --asks 0.1@51000");
    assert_says(run(venue.path(), "quote BTC-PERP --bids 0.1@49000,0.1@90000", 1), "slots bid 1.");

    ok("keygen bot");
    ok("mint-agent bot");
    twice("retire-key bot");

    ok("place buy 0.1 btc-perp 49000");
    assert_says(run(venue.path(), "operator list-market btc-perp 2000 --tick 1 --lot 1", 1), "already");
}

#[tokio::test(flavor = "multi_thread")]
async fn watch_shows_a_rejected_order_in_a_market_that_was_listed_after_it_began() {
    use tokio::io::{AsyncBufReadExt, BufReader};

    let venue = Venue::start().await;
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_tidewater"));
    command
        .args(["watch", "account", "--from", "1"])
        .env("TIDEWATER_DIR", venue.path())
        .envs(patience_in(venue.path()));
    let mut watch = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut line = lines.next_line().await.unwrap().unwrap();
    run(venue.path(), "operator list-market NEW 100 --tick 1 --lot 1", 0);
    run(venue.path(), "operator price NEW 100", 0);
    run(venue.path(), "place buy 1 NEW 200", 1);
    while !line.contains("price_band") {
        line = lines.next_line().await.unwrap().unwrap();
    }
    assert_says(line, r#""market":"NEW""#);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_orders_time_counts_from_when_the_markets_have_been_read() {
    let venue = Venue::start().await;
    let quorum = || (3..7).map(|replica| Target::Node(NodeId::Primary(ReplicaId(replica))));
    let paused_ms = venue.operator.client().now();
    quorum().for_each(|primary| venue.cluster.pause(primary).unwrap());
    // The first query waits for a block.
    let placed = std::thread::scope(|scope| {
        let placing = scope.spawn(|| run(venue.path(), "place buy 0.1 BTC-PERP 49000 --within-ms 10000", 0));
        std::thread::sleep(Duration::from_secs(1));
        quorum().for_each(|primary| venue.cluster.resume(primary).unwrap());
        placing.join().unwrap()
    });
    let made_ms = key_of(&placed).parse::<Key>().unwrap().created();
    assert!(made_ms > paused_ms + 500, "the venue paused at {paused_ms}, and the key is of {made_ms}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_not_told_that_its_agents_order_never_ran() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    ok("grant agent");
    let sender = venue.login("agent", 0).await.id();
    // A key that is near its deadline, so that the answer is soon final.
    let key = Key::new(tidewater_types::client::fresh_key().created() - 3_000, 7 << 76 | 1 << 63);
    ok(&format!("place buy 0.1 BTC-PERP 49000 --tif post-only --as agent --key {key}"));
    let fate = || ok(&format!("fate {key}"));
    assert_says(fate(), "only your own keys were searched");
    crate::eventually("the key's deadline", async || !fate().contains("may still run")).await;
    assert_says(fate(), "only your own keys were searched");
    assert_says(run(venue.path(), &format!("certificate {key}"), 2), "only your own keys were searched");
    let history = ok("history orders");
    let row = history.lines().find(|row| row.contains(&key.to_string())).unwrap();
    assert_says(row, &format!("{key}  {sender}"));
}

#[test]
fn a_feed_of_the_present_is_not_offered_from_an_old_block() {
    let nowhere = tempfile::tempdir().unwrap();
    for topic in ["tickers", "depth BTC-PERP", "margin"] {
        assert_says(run(nowhere.path(), &format!("watch --from 1 {topic}"), 2), "shows only the present");
    }
}

#[test]
fn a_time_in_seconds_or_with_no_zone_is_refused_with_the_way_to_write_it() {
    let dir = tempfile::tempdir().unwrap();
    for (time, words) in [("1799585580", "looks like Unix seconds"), ("2027-01-31T09:00:00", "with its zone")]
    {
        assert_says(run(dir.path(), &format!("operator trace --account 0 --at {time}"), 2), words);
    }
}
