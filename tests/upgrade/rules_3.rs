//! Folders that release 0.3.0 wrote, under rules 3.

use std::fs;

use tidewater_types::block::Record;
use tidewater_types::query::past::{PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, Action, Effect, Fate, Height, SenderId};

use crate::given::Given;
use crate::venue::{Venue, eventually};
use crate::{ALICE, folder, remove, trade_on, verify_from_genesis};

/// Replica 5 is wiped, so it runs rules 3 from the genesis.
#[tokio::test(flavor = "multi_thread")]
async fn a_young_venue_that_was_stopped_is_started_node_by_node() {
    let folder = folder!("rules-3-stopped.tar.xz");
    for node in ["primary-5", "executor-5", "worker-5-0", "worker-5-1"] {
        fs::remove_dir_all(folder.path().join("data").join(node)).unwrap();
    }
    let venue = Venue::start_nodes(folder.path()).await;
    let given = Given::read(folder.path());
    given.check(&venue).await;
    let is_liquidation = |it: &Record| matches!(it, Record::Fill(fill) if fill.taker.order.is_none());
    assert!(given.check_blocks(&venue, Height(1)).await.iter().any(is_liquidation));
    let cancelled =
        venue.execute(ALICE, Action::CancelLabelled(Box::new("kept".parse().unwrap()))).await.effect;
    assert_eq!(cancelled, Effect::Swept { orders: 1 });
    trade_on(&venue).await;
    venue.await_agreement().await;
}

/// The first fills of a trader of the load.
async fn fills(venue: &Venue) -> Answer {
    let span = Span { limit: 200, ..Span::default() };
    let query = Query::Past(PastQuery::Fills { account: AccountId(5), span });
    eventually("the fills", async || match venue.sender(SenderId::OPERATOR).query(query.clone()).await {
        Err(tidewater_client::Error::Query(QueryError::Unavailable | QueryError::Busy)) => None,
        answer => Some(answer.unwrap()),
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_was_killed_under_load() {
    let folder = folder!("rules-3-killed.tar.xz");
    let given = Given::read(folder.path());
    assert!(given.has_outcome_beyond_its_headers());
    let venue = Venue::start(folder.path()).await;
    given.check(&venue).await;

    // Killed again, some nodes have no snapshot of the new rules yet.
    drop(venue);
    let venue = Venue::start(folder.path()).await;
    given.check(&venue).await;
    let listed = fills(&venue).await;
    assert!(format!("{listed:?}").matches("price").count() > 20, "{listed:?}");
    trade_on(&venue).await;
    venue.await_agreement().await;
    let nodes = ["executor-0", "follower-0"];
    venue.await_archived(&nodes).await;
    drop(venue);
    nodes.into_iter().for_each(|node| verify_from_genesis(folder.path(), node));

    // All that is derived is made again, by a replay across the change of rules.
    remove(folder.path(), &["executor", "follower"], "records-");
    remove(folder.path(), &["executor", "follower"], "index");
    let venue = Venue::start(folder.path()).await;
    eventually("the same fills", async || (fills(&venue).await == listed).then_some(())).await;
    venue.await_fetched(&nodes).await;
    given.check_blocks(&venue, Height(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn takes_that_waited_for_their_turn_get_one_outcome() {
    let folder = folder!("rules-3-waiting.tar.xz");
    let venue = Venue::start(folder.path()).await;
    let mut carried = 0;
    for (entry, given) in Given::verdicts(folder.path()) {
        let fate = venue.fate(&entry).await;
        let Fate::Ran { outcome, .. } = fate else { panic!("{entry:?} is now {fate:?}") };
        assert_eq!(outcome, given.unwrap_or(outcome), "{entry:?}");
        // The blocks of the old rules have the times of the recording.
        carried += usize::from(venue.block(outcome.height).await.header.time > entry.key.deadline());
    }
    assert!(carried > 100, "only {carried} takes had been left waiting");
    venue.await_agreement().await;
    venue.await_archived(&["executor-0"]).await;
    drop(venue);
    verify_from_genesis(folder.path(), "executor-0");
}
