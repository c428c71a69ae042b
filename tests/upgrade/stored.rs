//! The archives of earlier releases go to a real store, and are read from there.

use std::path::Path;

use tidewater_client::Error;
use tidewater_cluster::status::metric;
use tidewater_config::{ClusterFile, Store};
use tidewater_types::query::past::{PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, Height, SenderId};

use crate::folder;
use crate::venue::{Venue, eventually};
use crate::weed::{Server, URL};

const NODES: [&str; 4] = ["executor-0", "executor-3", "executor-6", "follower-0"];

async fn answers(venue: &Venue, questions: &[Query]) -> Vec<Result<Answer, Error>> {
    venue.await_fetched(&NODES).await;
    let mut answers = Vec::new();
    for question in questions {
        let ask = async || {
            let answer = venue.sender(SenderId::OPERATOR).query(question.clone()).await;
            Some(answer)
                .filter(|it| !matches!(it, Err(Error::Query(QueryError::Unavailable | QueryError::Busy))))
        };
        answers.push(eventually("an answer", ask).await);
    }
    answers
}

async fn hand_over(folder: &Path, server: &Server<'_>) {
    let venue = Venue::start_nodes(folder).await;
    let newest = venue.sender(SenderId::OPERATOR).header(None).await.unwrap();
    // An index that is behind gives no such page.
    let span = Span { newest_first: true, limit: 1_000, ..Span::default() };
    let fills = (0..6).map(|account| Query::Past(PastQuery::Fills { account: AccountId(account), span }));
    let heights = (1..newest.height.0).step_by(newest.height.0 as usize / 20 + 1).map(Height);
    let questions = Vec::from_iter(fills.chain(heights.map(|height| Query::Block { height })));
    let before = answers(&venue, &questions).await;
    assert!(format!("{:?}", &before[..6]).contains("price"));
    drop(venue);

    let mut file = ClusterFile::load(&folder.join("cluster.toml")).unwrap();
    file.store = Some(Store { url: URL.into(), endpoint: server.endpoint(), region: "us-east-1".into() });
    (file.history.span_blocks, file.history.snapshot_every_ms) = (Some(128), 1_000);
    file.save(&file.folder).unwrap();
    // It is killed on the way.
    let venue = Venue::start_nodes(folder).await;
    venue.await_all("a span", &NODES[..1], |it| metric(it, "archive_stored_block") > Some(0.0)).await;
    drop(venue);
    let venue = Venue::start_nodes(folder).await;
    for name in ["archive_oldest_block", "index_local_from_block"] {
        venue.await_all(name, &NODES, |it| metric(it, name) > Some(newest.height.0 as f64)).await;
    }
    for ((question, before), after) in questions.iter().zip(before).zip(answers(&venue, &questions).await) {
        // A venue that discards goes on doing so until it has the store.
        let is_discarded =
            file.history.discard_beyond_mb.is_some() && matches!(question, Query::Block { .. });
        assert!(after == before || is_discarded, "{question:?}: {after:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS's `weed` on the PATH"]
async fn each_releases_past_reads_the_same_once_it_has_left_the_disks() {
    let data = tempfile::tempdir().unwrap();
    let server = Server::new(data.path(), 0);
    let _running = std::thread::scope(|scope| scope.spawn(|| server.start()).join().unwrap());
    for folder in
        [folder!("killed.tar.xz"), folder!("rules-2-discarded.tar.xz"), folder!("rules-3-killed.tar.xz")]
    {
        hand_over(folder.path(), &server).await;
    }
}
