//! The operator's dealings with customers, by the command line, with their sessions open.

use std::fs;

use serde_json::{Value, json};
use tidewater_config::keys;
use tidewater_types::client::fresh_key;
use tidewater_types::{Effect, GatewayId, NodeId, Refusal, Side, TimeInForce};

use crate::cli::{key_of, run};
use crate::support::{ALICE, Http, MARK, Venue, WebSocket, order};
use crate::{assert_says, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn one_command_takes_a_lost_keys_rights_its_place_and_its_login() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    for (name, grant) in [("trader", "grant trader"), ("desk", "grant desk --supervisor")] {
        for line in [&format!("keygen {name}"), &format!("mint-agent {name}"), grant] {
            ok(line);
        }
        let lost = venue.login(name, 3).await;
        ok(&format!("revoke {name} --retire"));
        eventually("the key is logged out", async || lost.share().await.is_err()).await;
        assert_says(run(venue.path(), &format!("whoami --as {name}"), 2), "not registered");
    }
    let account = venue.login("alice", 3).await.full_account(ALICE).await.unwrap();
    assert_eq!(account.supervisors, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_are_replaced_and_retired_on_open_sessions_too() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let mut socket = WebSocket::login(&venue, "alice").await;
    let mut http = Http::login(&venue, "alice").await;
    assert_eq!(http.get("/v1/accounts/0").await.0, 200);
    ok("operator replace-key alice");
    assert_says(socket.receive().await, "replaced or retired");
    eventually("the old token stops working", async || http.get("/v1/accounts/0").await.0 == 401).await;
    ok("account");

    // One connection carries an owner and its agent, and only the agent loses it.
    ok("keygen bot");
    ok("mint-agent bot");
    ok("grant bot");
    let alice = venue.login("alice", 3).await;
    let bot = alice.client().login(venue.key("bot")).await.unwrap();
    let quote = order(ALICE, Side::Buy, MARK - 10, TimeInForce::PostOnly);
    assert!(matches!(bot.execute(quote.clone()).await.unwrap().effect, Effect::Placed { .. }));
    assert_says(ok("retire-key bot"), "orders cancelled: 1");
    eventually("the agent is logged out", async || bot.share().await.is_err()).await;
    assert_eq!(
        bot.execute(quote.clone()).await,
        Err(tidewater_client::Failure::Refused(Refusal::NotLoggedIn))
    );
    assert!(matches!(alice.execute(quote).await.unwrap().effect, Effect::Placed { .. }));
    assert_says(run(venue.path(), "whoami --as bot", 2), "not registered");

    let log = venue.cluster.file().folder.log(NodeId::Gateway(GatewayId(0)));
    let logged = |message: &str, name: &str| {
        let key = hex::encode(keys::public(&venue.key(name)).0);
        let text = fs::read_to_string(&log).unwrap();
        text.lines()
            .filter(|line| [message, &key, "\"address\":\"127.0.0.1:"].iter().all(|it| line.contains(it)))
            .count()
    };
    Http::login(&venue, "bob").await;
    let mut socket = WebSocket::login(&venue, "bob").await;
    eventually("logins by all three protocols are logged", async || {
        logged("\"failed login\"", "bot") == 1 && logged("\"login\"", "bob") == 2
    })
    .await;
    ok("operator disconnect bob");
    assert_says(socket.receive().await, "the operator closed");

    ok("operator replace-key reader");
    assert_says(ok("orders --as reader"), "49990");
    assert_says(
        run(venue.path(), "operator deposit 0 1 --reference r --as reader", 1),
        "the reader can send no message",
    );

    let old = hex::encode(keys::public(&venue.key("operator")).0);
    assert_says(
        run(
            venue.path(),
            &format!("operator replace-key operator {}", ok("keygen x").lines().next().unwrap()),
            2,
        ),
        "key file",
    );
    ok("operator replace-key oracle");
    ok("operator price BTC-PERP 50000");
    ok("operator replace-key operator");
    eventually("the old key is logged out", async || venue.operator.policy().await.is_err()).await;
    ok("operator capacity 123456");
    let log: Vec<Value> =
        ok("operator log --json").lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let by =
        |kind: &str| log.iter().rfind(|line| line["action"]["type"] == kind).map(|line| line["by"].clone());
    assert_eq!((by("list_market"), by("admin")), (Some(json!(old)), Some(json!(old))));
    eventually("the log shows the new key", async || {
        let new = hex::encode(keys::public(&venue.key("operator")).0);
        ok("operator log").lines().any(|line| line.contains("123456") && line.contains(&new[..16]))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn customers_are_enrolled_and_credited_once() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let customers: Vec<String> = (0..300).map(|_| hex::encode(keys::public(&keys::generate()).0)).collect();
    let enrol = |customers: &[String], deposit: &str, total: &str, code| {
        let rows: String = customers.iter().map(|key| format!("{key};{deposit}\r\n")).collect();
        let path = venue.path().join("customers.csv");
        fs::write(&path, format!("\u{feff}Public key;Deposit\r\n{rows}")).unwrap();
        run(venue.path(), &format!("operator enrol {}{total}", path.display()), code)
    };
    assert_says(enrol(&customers, "10,50", "", 2), "add `--total AMOUNT`");
    assert_says(enrol(&customers, "105,0", " --total 3150", 2), "add up to 31500");
    assert_says(enrol(&customers[..100], "10,50", " --total 1050", 0), "100 enrolled, 0 enrolled before");
    assert_says(
        enrol(&customers, "10,500", " --total 3150 --decimal-mark comma", 0),
        "200 enrolled, 100 enrolled before",
    );
    assert_says(enrol(&customers[..1], "11", " --total 11", 1), "but with a deposit of 10.5");
    let mut http = Http::login(&venue, "operator").await;
    let balances = http.get("/v1/audit").await.1["audit"]["accounts"].take();
    assert_eq!(balances.as_array().unwrap()[2..], vec![json!({ "balance": "10.5", "positions": [] }); 300]);

    let account = &http.get(&format!("/v1/keys/{}/sender", customers[7])).await.1["accounts"][0];
    assert_says(ok(&format!("operator sender {}", customers[7])), &format!("accounts         {account}"));
    let deposit = format!("operator deposit {account} 1000000 --reference wire-1");
    ok(&deposit);
    assert_says(run(venue.path(), &deposit, 1), "no money moved");
    ok("operator reverse wire-1");
    assert_says(ok("operator payment wire-1"), "reversed  in block");
    assert_says(ok(&format!("account --as operator --account {account}")), " 10.5\n");

    // Named keys: one that only halts, and two that pay.
    for (name, terms) in [("guard", "halts"), ("ann", "money --daily-limit 100"), ("ben", "money,customers")]
    {
        ok(&format!("keygen {name}"));
        ok(&format!("operator set-key {name} --roles {terms}"));
    }
    let deposit = |amount, name, code| {
        let line = format!("operator deposit {account} {amount} --reference wire-{amount} --as {name}");
        run(venue.path(), &line, code)
    };
    ok("operator halt BTC-PERP --as guard");
    assert_says(deposit(60, "guard", 1), "no authority");
    assert_says(run(venue.path(), "cancel-all --as guard", 1), "only the operator's actions");
    deposit(60, "ann", 0);
    assert_says(deposit(50, "ann", 1), "until a second key approves it");
    let proposal = ok("operator proposals --as ben");
    assert_says(&proposal, "by ann");
    assert_says(run(venue.path(), &format!("operator approve {proposal:.64} --as ann"), 1), "second key");
    let approved = ok(&format!("operator approve {proposal:.64} --as ben"));
    assert_says(ok(&format!("operator approve {proposal:.64} --as ben --key {}", key_of(&approved))), "done");
    assert_says(run(venue.path(), &format!("operator drop-proposal {proposal:.64}"), 1), "no proposal");
    assert_says(ok(&format!("account --as guard --account {account}")), " 120.5\n");
    ok("operator replace-key ann");
    ok("operator remove-key ben");
    assert_says(ok("operator keys --as ann"), "(removed)");
    assert_says(deposit(2, "ben", 2), "not registered");
    eventually("the log names each key", async || ok("operator log").contains("by ben")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_sees_and_stops_a_customers_orders() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let placed = ok("place buy 0.1 BTC-PERP 49990");
    let taken = ok("place sell 0.1 BTC-PERP 49990 --as bob --account 1");
    let cancelled = run(venue.path(), &format!("cancel {}", key_of(&placed)), 1);
    eventually("the operator finds the key", async || {
        ok(&format!("fate {} --as operator", key_of(&cancelled))).contains("rejected: the order has already")
    })
    .await;
    let trace = ok(&format!("operator trace {}", key_of(&cancelled)));
    for said in [&cancelled, &placed, &taken] {
        assert_says(&trace, key_of(said));
    }
    assert_eq!(
        ["at gateway 0", "on the disks of replicas"].map(|words| trace.matches(words).count()),
        [3, 3],
        "{trace}"
    );
    ok("operator pay-fees 1 --reference january");

    ok("place buy 0.1 BTC-PERP 49000");
    assert_says(ok("operator freeze 0"), "orders cancelled: 1");
    assert_says(run(venue.path(), "withdraw 1", 1), "frozen");
    ok("operator unfreeze 0");
    ok("withdraw 1");

    let resting = ok("place buy 0.1 BTC-PERP 49000");
    ok("operator restrict alice 0");
    eventually("the limit reaches the worker", async || ok("share").contains("make    0\n")).await;
    let mut socket = WebSocket::login(&venue, "alice").await;
    // The cancel is made before the throttle, and arrives after it.
    let cancel = fresh_key();
    let (sender, key) = (socket.sender.clone(), fresh_key().to_string());
    let submit =
        json!({ "type": "submit", "id": 1, "sender": sender, "key": key, "action": crate::bid("49000") });
    assert_eq!(socket.call(submit).await["verdict"]["error"]["code"], "throttled");
    let cancelled = ok(&format!("cancel {} --key {cancel}", key_of(&resting)));
    eventually("the trace tells of the throttle", async || {
        let trace = ok(&format!("operator trace {} --json", key_of(&cancelled)));
        let throttled = serde_json::from_str::<Value>(&trace).unwrap()[0]["throttled"].take();
        assert!(throttled.is_null() || throttled == json!([["take", 1]]), "{trace}");
        !throttled.is_null()
    })
    .await;
    ok("operator restrict alice --off");
    ok("place buy 0.1 BTC-PERP 49000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trace_finds_every_take_of_the_order_that_a_message_names() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let take = || ok("place sell 0.01 BTC-PERP 49990 --as bob --account 1");
    let quoted = ok("quote BTC-PERP --bids 0.1@49991");
    let orders: Value = serde_json::from_str(&ok("orders --json")).unwrap();
    let quote = orders["orders"][0]["order"]["key"].as_str().unwrap();
    let of_quote = take();
    let cancelled = ok(&format!("cancel {quote}"));
    let placed = ok("place buy 0.1 BTC-PERP 49990");
    let of_order = take();
    tokio::time::sleep(std::time::Duration::from_millis(1_200)).await;
    let amended = ok(&format!("replace {} buy 0.2 BTC-PERP 49980", key_of(&placed)));

    for (asked, order, taken) in [(&cancelled, &quoted, &of_quote), (&amended, &placed, &of_order)] {
        let trace = ok(&format!("operator trace {}", key_of(asked)));
        [order, taken].into_iter().for_each(|said| assert_says(&trace, key_of(said)));
        assert!(!trace.contains("never_ran"), "{trace}");
    }

    let again = ok(&format!("replace {} buy 0.3 BTC-PERP 49970", key_of(&amended)));
    let cancelled = ok(&format!("cancel {}", key_of(&again)));
    let trace = ok(&format!("operator trace {}", key_of(&cancelled)));
    [&again, &amended, &placed, &of_order].into_iter().for_each(|said| assert_says(&trace, key_of(said)));

    let (order, quote) = ("place buy SIZE BTC-PERP 49990 --label x", "quote BTC-PERP --bids SIZE@49990");
    for (place, cancel) in [(order, "cancel --label x"), (order, "cancel-all"), (quote, "quote BTC-PERP")] {
        // The smaller order is gone by the time that its cancel arrives.
        for size in ["0.1", "0.01"] {
            let (placed, key) = (ok(&place.replace("SIZE", size)), fresh_key());
            let taken = take();
            ok(&format!("{cancel} --key {key}"));
            let trace = ok(&format!("operator trace {key}"));
            [&placed, &taken].into_iter().for_each(|said| assert_says(&trace, key_of(said)));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trace_keeps_apart_two_senders_that_use_one_key() {
    let (venue, key) = (Venue::start().await, fresh_key());
    let ok = |line: &str| run(venue.path(), line, 0);
    ok(&format!("place buy 0.1 BTC-PERP 49000 --key {key}"));
    ok(&format!("place buy 0.2 BTC-PERP 49001 --key {key} --as bob --account 1"));
    let cancelled = ok(&format!("cancel {key} --as bob"));
    let senders = |key: &str| {
        let trace: Vec<Value> = serde_json::from_str(&ok(&format!("operator trace {key} --json"))).unwrap();
        trace.iter().map(|story| story["sender"].as_u64()).collect::<Vec<_>>()
    };
    eventually("the cancel's block", async || senders(key_of(&cancelled)).len() == 2).await;
    assert_eq!(senders(key_of(&cancelled)), [Some(3), Some(3)]);
    assert_eq!(senders(&key.to_string()), [Some(2), Some(3)]);
    assert_says(run(venue.path(), &format!("fate {key} --as operator"), 2), "2 senders");
}

#[tokio::test(flavor = "multi_thread")]
async fn names_and_weights_are_not_guessed() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    ok("keygen 2");
    ok("operator onboard 2");
    assert_says(
        run(venue.path(), "operator open-account 2 --deposit 5 --reference r", 2),
        "write +2 for the one",
    );
    assert_says(ok("operator sender +2"), &hex::encode(keys::public(&venue.key("alice")).0));

    let (key, path) = (hex::encode(keys::public(&keys::generate()).0), venue.path().join("customers.csv"));
    for (weight, code, said) in
        [("3", 0, "1 enrolled,"), ("10", 1, "its weight is 3"), ("", 0, "1 enrolled before")]
    {
        fs::write(&path, format!("public_key,weight\n{key},{weight}")).unwrap();
        assert_says(run(venue.path(), &format!("operator enrol {}", path.display()), code), said);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_an_interrupted_replacement_left_behind_is_judged_by_the_venue() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let file = |name: &str| venue.path().join(format!("secrets/{name}.key"));
    let held = |name: &str| fs::read_to_string(file(name)).unwrap();
    let first = held("alice");

    // It is the key in use, and then one that has ended.
    for _ in 0..2 {
        let before = held("alice");
        fs::write(file("alice.next"), &first).unwrap();
        ok("operator replace-key alice");
        assert!(![&first, &before].contains(&&held("alice")));
        ok("account");
    }

    // The venue has never seen it, but it may have leaked with the folder.
    ok("keygen alice.next");
    let left = held("alice.next");
    ok("operator replace-key alice");
    assert_ne!(held("alice"), left);

    ok("keygen bobs");
    ok("operator replace-key bob bobs");
    assert_says(ok("operator replace-key bob bobs"), "has that key already");
    ok("operator open-account bobs");
    assert_says(run(venue.path(), "operator open-account bobs", 1), "reference");

    // The operator's own replacement ran, and its file was not moved.
    ok("keygen operator.next");
    let (next, old) = (held("operator.next"), keys::public(&venue.key("operator")));
    ok("operator replace-key operator operator.next");
    eventually("the old key is logged out", async || venue.operator.policy().await.is_err()).await;
    assert_says(ok("operator replace-key operator operator.next"), "has that key already");
    assert_says(run(venue.path(), "operator sender 0", 2), "interrupted: run that again");
    assert_says(ok("operator replace-key operator"), "Finishing that");
    assert_eq!((held("operator"), file("operator.next").exists()), (next, false));
    assert_eq!(keys::public(&venue.key(&format!("operator.old-{:.16}", hex::encode(old.0)))), old);
}

/// A restore leaves a key in the file that the venue has never heard of, and the one that it knows beside it.
#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_that_was_undone_can_be_made_again() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    let file = |name: &str| venue.path().join(format!("secrets/{name}.key"));
    let kept = |name: &str| format!("{name}.old-{:.16}", hex::encode(keys::public(&venue.key(name)).0));
    for name in ["alice", "oracle"] {
        let old = kept(name);
        fs::rename(file(name), file(&old)).unwrap();
        ok(&format!("keygen {name}"));
        let undone = kept(name);
        ok(&format!("operator replace-key {name}"));
        assert!(file(&undone).exists(), "a later backup may have that key");
        assert!(!ok(&format!("whoami --as {name}")).contains("refuses"));
    }
    assert_says(ok("operator sender 2"), &hex::encode(keys::public(&venue.key("alice")).0));

    // The file has gone to its customer, and its name to one who is not onboarded yet.
    let handed_over = hex::encode(keys::public(&venue.key("alice")).0);
    fs::remove_file(file("alice")).unwrap();
    ok("keygen alice");
    run(venue.path(), "operator replace-key alice", 2);
    assert_says(ok("operator sender 2"), &handed_over);

    // With no old key, as after a replacement by a release that kept none.
    fs::remove_file(file("bob")).unwrap();
    ok("keygen bob");
    assert_says(run(venue.path(), "operator replace-key bob", 2), "`replace-key NUMBER bob`");
    ok("operator replace-key 3 bob");
    ok("account --as bob --account 1");
}
