//! Follows the headers that one gateway publishes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewater_client::SigningKey;
use tidewater_types::block::BlockHeader;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{GatewayId, NodeId};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

use crate::site::{Site, log_in};

/// After this long without a header the gateway is pinged, and after as long again it is dialled afresh.
const SUSPECT: Duration = Duration::from_millis(400);

/// Tasks that time what they see get a thread to themselves.
pub(crate) fn runtime() -> Result<Runtime> {
    Ok(Builder::new_multi_thread().worker_threads(1).thread_name("headers").enable_all().build()?)
}

/// Runs until cancelled, through any outage of the gateway.
pub(crate) async fn follow(
    site: Arc<Site>,
    gateway: GatewayId,
    key: SigningKey,
    mut published: impl FnMut(NodeId, BlockHeader),
) {
    // The client's own back-off would find a restarted gateway up to a second late, and that second
    // would be counted as a gap between blocks.
    loop {
        let _: Result<()> = async {
            timeout(SUSPECT, TcpStream::connect(site.file.gateway(gateway).clients.to_string())).await??;
            let sender = log_in(site.options([gateway]), key.clone()).await?;
            let mut headers = sender.subscribe(Topic::Headers, None).await?;
            loop {
                match timeout(SUSPECT, headers.next()).await.ok().transpose()? {
                    Some((_, Update::Header { source, header })) => published(source, header),
                    Some(_) => {}
                    None => {
                        timeout(SUSPECT, sender.client().height()).await??;
                    }
                }
            }
        }
        .await;
        sleep(Duration::from_millis(20)).await;
    }
}
