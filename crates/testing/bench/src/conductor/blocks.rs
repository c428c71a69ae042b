//! Reads whole blocks in order.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_client::{Client, Options, Subscription};
use tidewater_types::block::Block;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{GatewayId, Height};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::site::{Site, log_in};

/// A gateway that sends no block is asked for its height this often.
const SUSPECT: Duration = Duration::from_millis(1500);
const ANSWERING: Duration = Duration::from_secs(1);
/// How long a block may take to come from a gateway whose height still rises.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

pub(super) struct BlockReader {
    pub site: Arc<Site>,
    /// Tried in turn.
    pub gateways: Vec<GatewayId>,
    pub first: Height,
    /// The last block that is wanted, once the run has one.
    pub last: watch::Receiver<Option<Height>>,
    /// How long it goes on without a new block, once `last` is known.
    pub patience: Duration,
}

impl BlockReader {
    /// Hands over each block in order. An error says why they stop short.
    pub async fn run(self, mut take: impl FnMut(&Block)) -> Result<()> {
        let (mut next, mut progressed) = (self.first, Instant::now());
        for gateway in self.gateways.clone().into_iter().cycle() {
            let before = next;
            let Err(error) = self.read_from(gateway, &mut next, &mut take).await else { break };
            if next > before || self.last.borrow().is_none() {
                progressed = Instant::now();
            } else if progressed.elapsed() > self.patience {
                return Err(error.context(format!("no gateway gave block {next}")));
            }
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }

    async fn read_from(
        &self,
        gateway: GatewayId,
        next: &mut Height,
        take: &mut impl FnMut(&Block),
    ) -> Result<()> {
        let options = Options { patience: ANSWERING, ..self.site.options([gateway]) };
        let operator = log_in(options, self.site.operator_key()?).await?;
        let mut blocks = operator.subscribe(Topic::Blocks, Some(*next)).await?;
        while self.last.borrow().is_none_or(|last| *next <= last) {
            if let Update::Block { block, .. } = next_update(operator.client(), &mut blocks).await? {
                take(&block);
                *next = Height(block.header.height.0 + 1);
            }
        }
        Ok(())
    }
}

/// In a flood one block can take seconds to come. Those after it are held for this reader only where it
/// is now, so it leaves a gateway that stands still, and not one that is merely slow.
async fn next_update(client: &Client, blocks: &mut Subscription) -> Result<Update> {
    let (began, mut seen) = (Instant::now(), None);
    loop {
        if let Ok(update) = timeout(SUSPECT, blocks.next()).await {
            return Ok(update?.1);
        }
        let height = tokio::select! {
            update = blocks.next() => return Ok(update?.1),
            height = client.height() => Some(height?),
        };
        ensure!(height > seen && began.elapsed() < LONGEST_WAIT, "it is silent");
        seen = height;
    }
}
