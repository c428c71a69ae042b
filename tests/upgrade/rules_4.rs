//! Folders that releases 0.4.0 and 0.5.0 wrote, under rules 4 and 5.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tidewater_cluster::status;
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::release::Release;
use tidewater_types::{
    AccountId, Action, Effect, FollowerId, GatewayId, Height, Money, NodeId, Price, Rejection, ReplicaId,
    SenderId, Shard,
};

use crate::given::Given;
use crate::last_release::binary_of;
use crate::venue::{BINARY, Venue, eventually, spawn_node};
use crate::{ALICE, folder, remove, succeed, trade_on, verify_from_genesis};

const NODES: [&str; 2] = ["executor-0", "follower-0"];

/// These releases promise that no start follows the wall clocks far unasked, and the folders were recorded long ago.
pub async fn confirm_the_clock(venue: &Venue, folder: &Path) {
    let waits = |it: &tidewater_cluster::Report| {
        it.status.waiting_for.as_ref().is_some_and(|it| it.contains("set-clock"))
    };
    venue.await_all("an unconfirmed clock", &["primary-0"], waits).await;
    succeed(folder, "operator set-clock");
    // `finalize` is refused while replicas are still starting.
    venue.await_all("every executor", &NODES, |it| it.status.waiting_for.is_none()).await;
    venue.await_agreement().await;
}

pub async fn await_rules(venue: &Venue, rules: f64) {
    venue.await_all("the rules", &NODES, |it| status::metric(it, "rules") == Some(rules)).await;
}

/// Replica 5 is wiped, so it runs the old rules from the genesis. The venue trades under `rules` until it is finalized.
pub async fn opens_whole_and_is_finalized(folder: TempDir, rules: f64) {
    let dir = folder.path();
    remove(dir, &["primary-5", "executor-5", "worker-5"], "");
    let (venue, given) = (Venue::start_nodes(dir).await, Given::read(dir));
    await_rules(&venue, rules).await;
    confirm_the_clock(&venue, dir).await;
    given.check(&venue).await;
    succeed(dir, "finalize");
    await_rules(&venue, 7.0).await;
    trade_on(&venue).await;
    venue.await_agreement().await;
    venue.await_archived(&NODES).await;
    drop(venue);
    NODES.into_iter().for_each(|node| verify_from_genesis(dir, node));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_0_4_0_stopped() {
    opens_whole_and_is_finalized(folder!("rules-4-stopped.tar.xz"), 5.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_0_5_0_stopped_and_never_finalized() {
    opens_whole_and_is_finalized(folder!("rules-4-unfinalized.tar.xz"), 5.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finalize_recalls_the_payment_and_the_stop_that_0_4_0_did_not_note() {
    let folder = folder!("rules-4-unnoted.tar.xz");
    let (dir, account) = (folder.path(), AccountId(0));
    let venue = Venue::start_nodes(dir).await;
    await_rules(&venue, 5.0).await;
    confirm_the_clock(&venue, dir).await;
    succeed(dir, "finalize");

    let credit = Admin::Credit { account, amount: Money(100_000_000), reference: "wire42".into() };
    let again = venue.execute(SenderId::OPERATOR, Action::Operate(Operation::Admin(credit).into())).await;
    assert_eq!(again.effect, Effect::Rejected(Rejection::ReferenceUsed));
    venue.execute(ALICE, Action::DeadMan { at: Some(0) }).await;
    let left = eventually("the switch", async || {
        venue.sender(ALICE).open_orders(account).await.ok().filter(|it| it.len() < 2)
    });
    assert_eq!(Vec::from_iter(left.await.iter().map(|it| it.price)), [Price(9_950)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_0_5_0_made() {
    opens_whole_and_is_finalized(folder!("rules-5-stopped.tar.xz"), 5.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_of_0_4_0_that_was_killed_under_load() {
    opens_whole_after_a_kill(folder!("rules-4-killed.tar.xz")).await;
}

pub async fn opens_whole_after_a_kill(folder: TempDir) {
    let (dir, given) = (folder.path(), Given::read(folder.path()));
    assert!(given.has_outcome_beyond_its_headers());
    // Killed again, the nodes have no snapshot of the new rules yet.
    drop(Venue::start(dir).await);
    let venue = Venue::start(dir).await;
    confirm_the_clock(&venue, dir).await;
    given.check(&venue).await;
    trade_on(&venue).await;
    venue.await_agreement().await;
    venue.await_archived(&NODES).await;
    drop(venue);
    NODES.into_iter().for_each(|node| verify_from_genesis(dir, node));

    // All that is derived is made again, by a replay across the change of rules.
    remove(dir, &["executor", "follower"], "index");
    let venue = Venue::start(dir).await;
    venue.await_fetched(&NODES).await;
    given.check_blocks(&venue, Height(1)).await;
}

/// Those of one process.
fn files(folder: &Path, node: NodeId) -> BTreeMap<PathBuf, Vec<u8>> {
    let executor = node.replica().map(NodeId::Executor).filter(|_| matches!(node, NodeId::Primary(_)));
    let names = [node].into_iter().chain(executor).map(|it| it.to_string());
    let mut unread =
        Vec::from_iter(names.flat_map(|name| ["data", "marks"].map(|it| folder.join(it).join(&name))));
    let mut files = BTreeMap::new();
    while let Some(path) = unread.pop() {
        unread.extend(fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path()));
        if path.exists() {
            files.insert(path.clone(), fs::read(path).unwrap_or_default());
        }
    }
    files
}

/// Puts this release in the place of one old node, where it must refuse to start.
async fn assert_refuses(venue: &mut Venue, folder: &Path, node: NodeId) {
    venue.nodes.remove(&node);
    let (before, mut new) = (files(folder, node), spawn_node(BINARY.as_ref(), folder, node));
    let code = eventually("an exit", async || new.0.try_wait().unwrap()).await.code();
    let said = fs::read_to_string(folder.join(format!("{node}.log"))).unwrap();
    assert!(code == Some(78) && said.contains("stop every node"), "{node} ended with {code:?}: {said}");
    assert!(files(folder, node) == before, "{node} has changed its files");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "builds release 0.5.0"]
async fn no_node_joins_or_harms_a_venue_that_runs_under_rules_4() {
    let (folder, old) = (folder!("rules-4-stopped.tar.xz"), binary_of(Release::BeforeLast));
    let dir = folder.path();
    let mut venue = Venue::start_nodes_of(&old, dir).await;
    confirm_the_clock(&venue, dir).await;
    let [primary, worker] = [NodeId::Primary(ReplicaId(6)), NodeId::Worker(ReplicaId(1), Shard(0))];
    for node in [primary, worker, NodeId::Follower(FollowerId(0)), NodeId::Gateway(GatewayId(1))] {
        assert_refuses(&mut venue, dir, node).await;
        venue.nodes.insert(node, spawn_node(&old, dir, node));
    }
    venue.nodes.remove(&worker);
    fs::remove_dir_all(dir.join("data").join(worker.to_string())).unwrap();
    assert_refuses(&mut venue, dir, worker).await;
    venue.nodes.insert(worker, spawn_node(&old, dir, worker));
    let given = Given::read(dir);
    given.check(&venue).await;
    venue.await_agreement().await;
    await_rules(&venue, 4.0).await;

    // An operator who rolls on, until too few are left to trade, still moves nothing.
    for replica in 0..6 {
        assert_refuses(&mut venue, dir, NodeId::Primary(ReplicaId(replica))).await;
    }
    assert!(venue.nodes.values_mut().all(|it| it.0.try_wait().unwrap().is_none()), "an old node has ended");

    drop(venue);
    let venue = Venue::start_nodes(dir).await;
    await_rules(&venue, 5.0).await;
    trade_on(&venue).await;
    drop(venue);

    // Release 0.5.0 can still serve rules 5.
    let venue = Venue::start_nodes_of(&old, dir).await;
    given.check_blocks(&venue, Height(1)).await;
    venue.await_agreement().await;
}
