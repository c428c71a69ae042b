//! The past, read in every way at a gateway whose replica has lost its disk.

use serde_json::{Value, json};
use tidewater_cluster::{Disk, Options, Target};
use tidewater_types::balance::Cause;
use tidewater_types::batch::LaneKind;
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::query::past::{Lines, OrderStatus, Span};
use tidewater_types::retention::Retention;
use tidewater_types::{Action, Effect, Height, Money, NodeId, Rejection, ReplicaId, Side, TimeInForce};

use crate::cli::run;
use crate::support::{ALICE, BOB, Http, MARK, Venue, order};
use crate::{assert_says, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn fills_orders_and_withdrawals_outlive_a_disk() {
    let history = Some(Retention { snapshot_every_ms: 300, ..Retention::default() });
    let venue = Venue::start_with(Options { history, ..Options::default() }).await;
    let (alice, bob) = (venue.login("alice", 0).await, venue.login("bob", 3).await);
    let rests = TimeInForce::GoodTillCancelled;
    // Alice buys at the mark, and sells 10 above it.
    for (side, price) in [(Side::Buy, MARK), (Side::Sell, MARK + 10)] {
        alice.execute(order(ALICE, side, price, rests)).await.unwrap();
        bob.execute(order(BOB, side.opposite(), price, rests)).await.unwrap();
    }
    let withdrawn =
        alice.execute(Action::Withdraw { account: ALICE, amount: Money(2_500_000) }).await.unwrap();
    bob.execute(Action::Withdraw { account: BOB, amount: Money(1) }).await.unwrap();

    let replica = Target::Replica(ReplicaId(0));
    venue.cluster.kill(replica).unwrap();
    let pruned = async || bob.header(None).await.unwrap().height.0 > withdrawn.height.0 + 30;
    eventually("the others go on", pruned).await;
    venue.cluster.restart(replica, Disk::Empty).unwrap();
    let folder = venue.cluster.file().folder.data(NodeId::Executor(ReplicaId(0))).display().to_string();
    let verify = format!("verify {folder} --from 1 --to {}", withdrawn.height);
    let is_whole = async || {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.args(verify.split(' ')).output().unwrap().status.success()
    };
    eventually("the archive is whole again", is_whole).await;
    let verified = run(venue.path(), &verify, 0);
    assert_says(&verified, "2 balances equal the sums of their ledgers");
    assert!(verified.contains(" anchors follow") && !verified.contains("\n0 anchors"), "{verified}");
    // Input alone verifies, and is fetched first.
    eventually("the records", async || !run(venue.path(), &verify, 0).contains("only their input")).await;

    let alice = venue.login("alice", 0).await;
    let fills = alice.fill_history(ALICE, Span::default()).await.unwrap().rows;
    let profits: Vec<Money> = fills.iter().map(|row| row.item.realised.unwrap().profit).collect();
    assert_eq!(profits, [Money(0), Money(10_000)]);
    let others = bob.fill_history(BOB, Span::default()).await.unwrap().rows;
    assert!(
        others.iter().map(|row| row.cursor).eq(fills.iter().map(|row| row.cursor)),
        "one id for both sides"
    );
    let orders = alice.order_history(ALICE, Span::default()).await.unwrap().rows;
    assert_eq!(orders.iter().map(|row| row.item.status).collect::<Vec<_>>(), [OrderStatus::Filled; 2]);
    let ledger = alice.ledger(ALICE, Lines::All, Span::default()).await.unwrap().rows;
    assert_eq!(
        ledger.iter().map(|row| row.item.amount.0).sum::<i128>(),
        alice.account(ALICE).await.unwrap().balance.0
    );
    let paid = venue.operator.withdrawals(None, Span::default()).await.unwrap().rows[0].tagged_cursor();
    let payouts = venue.operator.withdrawals(Some(paid), Span::default()).await.unwrap().rows;
    assert_eq!(
        payouts.iter().map(|row| (row.item.account, row.item.cause)).collect::<Vec<_>>(),
        [(BOB, Cause::Withdrawal { number: 2 })]
    );

    let certified = alice.certificate(orders[0].item.name.key).await.unwrap();
    assert_eq!(certified.certificate.replicas.iter().collect::<std::collections::BTreeSet<_>>().len(), 4);
    let (lane, batches) =
        (certified.certificate.lane, certified.certificate.first..=certified.certificate.tip.seq);
    assert!(lane.kind == LaneKind::Orders && batches.contains(&certified.batch) && certified.gateway.0 == 0);
    let of_block = venue.operator.certificates(certified.certificate.height).await.unwrap();
    assert!(of_block.iter().any(|it| (it.lane, it.tip) == (lane, certified.certificate.tip)));
    bob.certificate(orders[0].item.name.key).await.unwrap_err();

    let mut stream = alice.subscribe(Topic::Account(ALICE), Some(Height(1))).await.unwrap();
    while !matches!(stream.next().await.unwrap().1, Update::Account(records) if records.iter().any(|record| matches!(record, Record::Fill(_))))
    {
    }

    let mut http = Http::login(&venue, "alice").await;
    let path = "/v1/accounts/0/history/fills";
    let mut page = Value::Null;
    eventually("a page", async || {
        page = http.get(&format!("{path}?after={}&limit=1", fills[0].cursor)).await.1;
        page["type"] == "fill_history"
    })
    .await;
    let row = &page["fill_history"]["rows"][0];
    assert_eq!(
        [&row["profit"], &row["side"], &row["time_ms"]],
        [&json!("0.01"), &json!("sell"), &json!(fills[1].time)]
    );
    assert_says(http.get(&format!("{path}?after=7")).await.1, "expected a cursor");
    assert_eq!(http.get("/v1/withdrawals").await.0, 403);

    let ok = |line: &str| run(venue.path(), line, 0);
    assert_eq!(ok("fills").matches("BTC-PERP").count(), 2);
    assert_says(ok("history fills --limit 1"), &format!("--after {}", fills[0].cursor));
    assert_eq!(ok(&format!("history fills --since {}", fills[1].time)).matches("BTC-PERP").count(), 1);
    assert_says(ok("history orders --until 2200-01-01T00:00:00Z"), "filled");
    assert_says(ok("history transfers"), "withdrawal 1  -2.5");
    assert_says(ok("history payouts --limit 1"), &format!("--after {paid}"));
    assert_says(ok(&format!("history payouts --after {paid}")), "withdrawal 2");
    let anothers = format!("history payouts --after {}-00000000", paid.cursor);
    assert_says(run(venue.path(), &anothers, 2), "an epoch that has ended");
    assert_says(run(venue.path(), "history payouts --from-number 2", 2), "`after` its cursor");
    let (status, said) = http.get("/v1/withdrawals/from/2").await;
    assert!(status == 400 && said.to_string().contains("`after` its cursor"), "{status} {said}");
    assert_says(ok(&format!("certificate {}", orders[0].item.name.key)), "lane orders");
    let tables = venue.path().join("tables").display().to_string();
    assert_says(
        ok(&format!("export {folder} --to {} --out {tables}", withdrawn.height)),
        "4 sides of fills and 7 ledger lines",
    );

    // Each is answered at a seal, so these are in more blocks than one page reads.
    for _ in 0..12 {
        alice.execute(order(ALICE, Side::Buy, 1, TimeInForce::ImmediateOrCancel)).await.unwrap();
    }
    // A command reads what the last one wrote, and so all before that.
    ok("dead-man --off");
    let listed = ok("history orders --limit 13");
    assert_eq!(listed.matches("BTC-PERP").count(), 13);
    assert_says(listed, "there is more");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_whose_disks_are_nearly_full_takes_cancels_only_and_then_resumes() {
    let venue = Venue::start().await;
    let alice = venue.login("alice", 0).await;
    let bid = || order(ALICE, Side::Buy, MARK - 1, TimeInForce::PostOnly);
    alice.execute(bid()).await.unwrap();
    let resting = alice.open_orders(ALICE).await.unwrap()[0].order.key;

    for is_full in [true, false] {
        let mut file = venue.cluster.file().clone();
        file.history.reserve_mb = is_full.then_some(1_000_000_000);
        file.save(&file.folder).unwrap();
        venue.cluster.kill(Target::All).unwrap();
        venue.cluster.restart(Target::All, Disk::Kept).unwrap();
        eventually("the venue says so", async || alice.status().await.unwrap().disks_full == is_full).await;
        let placed = alice.execute(bid()).await.unwrap().effect;
        assert_eq!(placed == Effect::Rejected(Rejection::DisksFull), is_full, "{placed:?}");
        if is_full {
            let cancelled = alice.execute(Action::Cancel { order: resting }).await.unwrap().effect;
            assert!(matches!(cancelled, Effect::Cancelled { .. }));
        }
    }
}
