//! Follows the headers that one gateway publishes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewater_client::{Options, SigningKey};
use tidewater_types::block::BlockHeader;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{GatewayId, NodeId};
use tokio::runtime::{Builder, Runtime};

use crate::site::{Site, log_in};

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
    loop {
        // A gateway that is back is followed from its present, not through all that it missed.
        let _: Result<()> = async {
            let options = Options { patience: Duration::from_millis(500), ..site.options([gateway]) };
            let mut headers = log_in(options, key.clone()).await?.subscribe(Topic::Headers, None).await?;
            loop {
                let next = tokio::time::timeout(Duration::from_secs(5), headers.next());
                if let (_, Update::Header { source, header }) = next.await?? {
                    published(source, header);
                }
            }
        }
        .await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
