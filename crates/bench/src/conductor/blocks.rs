//! Records whole blocks from height 1.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tidewater_check::history::BlockRecorder;
use tidewater_client::Options;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{GatewayId, Height};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::site::{Site, log_in};

/// A gateway that sends no block for this long is left for the next.
const SILENCE: Duration = Duration::from_secs(3);

pub(super) struct BlockReader {
    pub site: Arc<Site>,
    /// Tried in turn.
    pub gateways: Vec<GatewayId>,
    pub recorder: BlockRecorder,
    /// The last block that is wanted, once the run has one.
    pub last: watch::Receiver<Option<Height>>,
    /// How long it goes on without a new block, once `last` is known.
    pub patience: Duration,
}

impl BlockReader {
    /// The inner error says why the record stops short. The file is whole either way.
    pub async fn run(mut self) -> Result<Result<()>> {
        let (mut next, mut progressed) = (Height(1), Instant::now());
        let mut result = Ok(());
        for gateway in self.gateways.clone().into_iter().cycle() {
            let before = next;
            let Err(error) = self.read_from(gateway, &mut next).await else { break };
            if next > before || self.last.borrow().is_none() {
                progressed = Instant::now();
            } else if progressed.elapsed() > self.patience {
                result = Err(error.context(format!("no gateway gave block {next}")));
                break;
            }
            sleep(Duration::from_millis(100)).await;
        }
        self.recorder.finish()?;
        Ok(result)
    }

    async fn read_from(&mut self, gateway: GatewayId, next: &mut Height) -> Result<()> {
        let options = Options { patience: SILENCE / 3, ..self.site.options([gateway]) };
        let operator = log_in(options, self.site.operator_key()?).await?;
        let mut blocks = operator.subscribe(Topic::Blocks, Some(*next)).await?;
        while self.last.borrow().is_none_or(|last| *next <= last) {
            let (_, update) =
                timeout(SILENCE, blocks.next()).await.map_err(|_| anyhow!("it is silent"))??;
            if let Update::Block { block, .. } = update {
                self.recorder.record(&block);
                *next = Height(block.header.height.0 + 1);
            }
        }
        Ok(())
    }
}
