//! Measures how long a task waits for one of the API's threads, by how late a timer's task runs.
//!
//! A pause of the process makes a timer late too. So only a very short timer is measured, which a pause seldom hits,
//! and one that was late is followed by another at once. A queue delays that one as well, and a pause does not.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewater_types::Micros;
use tokio::time::{Instant, sleep};

const EVERY: Duration = Duration::from_millis(50);
const PROBE: Duration = Duration::from_millis(1);
/// A timer is this late on threads that have nothing else to do.
const PUNCTUAL: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
pub struct Lag(Arc<AtomicU64>);

impl Lag {
    pub fn get_us(&self) -> Micros {
        self.0.load(Relaxed)
    }

    pub async fn measure(self) {
        loop {
            let began = Instant::now();
            sleep(PROBE).await;
            let late = began.elapsed().saturating_sub(PROBE + PUNCTUAL);
            self.0.store(late.as_micros() as Micros, Relaxed);
            if late.is_zero() {
                sleep(EVERY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::yield_now;
    use tokio::time::advance;

    use super::*;

    /// The least lag in each of 20 runs of `run_ms`, before each of which the thread was away for 600 ms.
    async fn least_lags_us(run_ms: u64) -> Vec<Micros> {
        let (lag, mut lags_us) = (Lag::default(), Vec::new());
        tokio::spawn(lag.clone().measure());
        for _ in 0..20 {
            advance(Duration::from_millis(600)).await;
            yield_now().await;
            let mut least_us = lag.get_us();
            for _ in 0..run_ms {
                sleep(Duration::from_millis(1)).await;
                least_us = least_us.min(lag.get_us());
            }
            lags_us.push(least_us);
        }
        lags_us
    }

    #[tokio::test(start_paused = true)]
    async fn pauses_are_no_lag_however_they_are_spaced() {
        for run_ms in 3..120 {
            assert_eq!(least_lags_us(run_ms).await, [0; 20], "runs of {run_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_thread_that_is_never_free_is() {
        assert!(least_lags_us(0).await[2..].iter().all(|&lag_us| lag_us > 590_000));
    }
}
