//! The column for Hyperliquid's API, over HTTP. The times include signing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_client::Sender;
use tidewater_hyperliquid::Wallet;
use tidewater_types::client::fresh_key;
use tokio::task::JoinSet;

use crate::support::{Http, Venue, link};
use crate::{BATCHES, CANCELS, Table, http_connections};

struct Link {
    path: String,
    wallet: Wallet,
    last_oid: AtomicU64,
}

impl Link {
    fn signed_cancel(&self, wallet: &Wallet, batch: usize) -> String {
        let cancel = |_| format!(r#"{{"a":0,"o":{}}}"#, self.last_oid.fetch_add(1, Ordering::Relaxed));
        let cancels = Vec::from_iter((0..batch).map(cancel)).join(",");
        let action = format!(r#"{{"type":"cancel","cancels":[{cancels}]}}"#);
        wallet.sign(&action, fresh_key().created()).unwrap()
    }

    async fn cancel(&self, http: &mut Http, count: usize, batch: usize) {
        for _ in 0..count {
            let reply = http
                .send("POST", &format!("{}/exchange", self.path), self.signed_cancel(&self.wallet, batch))
                .await;
            assert!(reply.body().starts_with(br#"{"status":"ok""#), "{reply:?}");
        }
    }
}

pub async fn measure(table: &mut Table, venue: &Venue, alice: &Sender) {
    let (path, wallet) = link(alice).await;
    let link = Arc::new(Link { path, wallet, last_oid: AtomicU64::new(0) });
    let connections =
        async |batch| join_all((0..http_connections(batch)).map(|_| Http::connect(venue))).await;

    let http = &mut Http::connect(venue).await;
    table.latency("one cancel", 200, async || link.cancel(http, 1, 1).await).await;
    for batch in BATCHES {
        let all = connections(batch).await.into_iter().map(|mut http| {
            let (link, share) = (link.clone(), CANCELS.div_ceil(batch * http_connections(batch)));
            tokio::spawn(async move { link.cancel(&mut http, share, batch).await })
        });
        table.rate(venue, batch, async { join_all(all).await.into_iter().for_each(Result::unwrap) }).await;
    }

    let http = &mut Http::connect(venue).await;
    let mut ask = async |question: Value| {
        let (status, answer) = http.post(&format!("{}/info", link.path), question).await;
        assert_eq!(status, 200, "{answer}");
    };
    // Its books always have 20 levels a side.
    table.latency("book, 1 level", 500, async || ask(json!({ "type": "l2Book", "coin": "BTC" })).await).await;
    table.latency("150 markets", 100, async || ask(json!({ "type": "metaAndAssetCtxs" })).await).await;
    // It lists 5,000 at most.

    // The flood knows the token, and comes from the same address.
    link.cancel(http, 1, 1).await;
    let mut flood = JoinSet::new();
    for mut http in connections(1).await {
        let (path, forged) = (format!("{}/exchange", link.path), link.signed_cancel(&Wallet::generate(), 1));
        flood.spawn(async move {
            loop {
                assert!(
                    http.send("POST", &path, forged.clone()).await.body().ends_with(br#""status":"err"}"#)
                );
            }
        });
    }
    let name = "one cancel, in a flood of bad signatures";
    table.latency(name, 200, async || link.cancel(http, 1, 1).await).await;
    assert!(flood.try_join_next().is_none());
}
