//! Setting the venue's clock, for `operator set-clock` and `up`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use tidewater_client::Sender;
use tidewater_types::key::KEY_FUTURE_MS;

/// The executors tell the leader of the command, which moves the clock, and a seal then says so.
const BLOCKS_TO_OBEY: u64 = 4;
const POLL: Duration = Duration::from_millis(20);

/// How far a time of the venue's is ahead of this machine's clock, if by more than a key may be.
pub fn lead_ms(time: u64) -> Option<i64> {
    let local = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as i64);
    Some(time as i64 - local).filter(|lead_ms| lead_ms.unsigned_abs() > KEY_FUTURE_MS)
}

/// Waits until a `set-clock` that has just run has had its effect, and returns the venue's time.
pub async fn await_effect(operator: &Sender) -> Result<u64> {
    let given = operator.header(None).await?.height;
    loop {
        let header = operator.header(None).await?;
        if header.height.0 >= given.0 + BLOCKS_TO_OBEY {
            return Ok(header.time);
        }
        tokio::time::sleep(POLL).await;
    }
}
