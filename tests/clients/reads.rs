//! A read of an account reflects every outcome that any client was given before it, at any gateway.

use serde_json::json;
use tidewater_client::Sender;
use tidewater_cluster::{Harm, Options, Target};
use tidewater_config::Topology;
use tidewater_types::{Action, ReplicaId, Side, TimeInForce};

use crate::eventually;
use crate::support::{ALICE, Http, MARK, Venue, link, order};

/// Clients of the first gateway, all connected before anything is written.
struct Readers {
    sdk: Sender,
    http: Http,
    info_path: String,
    wallet: String,
}

const WAYS: usize = 4;

impl Readers {
    async fn of(venue: &Venue) -> Self {
        let (sdk, http) = (venue.login("alice", 0).await, Http::login(venue, "alice").await);
        let (path, wallet) = link(&sdk).await;
        let mut readers =
            Self { sdk, http, info_path: format!("{path}/info"), wallet: wallet.address().to_string() };
        for way in 0..WAYS {
            assert_eq!(readers.open_orders(way).await, Some(0));
        }
        readers
    }

    /// How many alice has, or `None` if the read is refused as unavailable.
    async fn open_orders(&mut self, way: usize) -> Option<usize> {
        let ((status, answer), rows) = match way {
            0 => return Some(self.sdk.open_orders(ALICE).await.unwrap().len()),
            1 => (self.http.get("/v1/accounts/0/orders").await, "/orders"),
            2 => (
                self.http.post(&self.info_path, json!({ "type": "openOrders", "user": self.wallet })).await,
                "",
            ),
            _ => (
                self.http.get("/v1/accounts/0/history/orders?newest_first=true").await,
                "/order_history/rows",
            ),
        };
        if status == 503 {
            return None;
        }
        let rows = answer.pointer(rows).and_then(|it| it.as_array()).unwrap_or_else(|| panic!("{answer}"));
        Some(rows.iter().filter(|row| row.get("status").is_none_or(|it| it["type"] == "open")).count())
    }
}

fn bid() -> Action {
    order(ALICE, Side::Buy, MARK - 1, TimeInForce::PostOnly)
}

#[tokio::test(flavor = "multi_thread")]
async fn another_client_reads_a_confirmed_write_at_another_gateway() {
    let venue =
        Venue::start_with(Options { topology: Topology::Continental, followers: 3, ..Options::default() })
            .await;
    let (mut readers, writer) = (Readers::of(&venue).await, venue.login("alice", 4).await);
    for way in (0..WAYS).cycle().take(10 * WAYS) {
        writer.execute(bid()).await.unwrap();
        assert_eq!(readers.open_orders(way).await, Some(1), "way {way}");
        writer.execute(Action::CancelAll { account: None, market: None, agent: None }).await.unwrap();
        assert_eq!(readers.open_orders(way).await, Some(0), "way {way}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_cut_off_answers_no_read_from_its_past() {
    let venue = Venue::start().await;
    let (mut readers, writer) = (Readers::of(&venue).await, venue.login("alice", 4).await);
    for way in 0..WAYS {
        let cut = venue.cluster.harm(Target::Replica(ReplicaId(0)), Harm::Partition).unwrap();
        writer.execute(bid()).await.unwrap();
        assert_eq!(readers.open_orders(way).await, Some(way + 1), "way {way}");
        venue.cluster.heal(cut);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_quorum_an_account_is_not_read_until_there_is_one() {
    let venue = Venue::start_for_faults().await;
    let mut http = Http::login(&venue, "alice").await;
    let mut status = async || http.get("/v1/accounts/0").await.0;
    eventually("a read", async || status().await == 200).await;
    let four = || (3..7).map(|replica| Target::Replica(ReplicaId(replica)));
    four().for_each(|replica| venue.cluster.pause(replica).unwrap());
    assert_eq!(status().await, 503);
    four().for_each(|replica| venue.cluster.resume(replica).unwrap());
    eventually("a read", async || status().await == 200).await;
}
