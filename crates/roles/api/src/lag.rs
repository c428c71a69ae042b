//! Measures how long a task waits for one of the API's threads, by how late a timer's task runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tidewater_types::Micros;

const EVERY: Duration = Duration::from_millis(50);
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
            tokio::time::sleep(EVERY).await;
            self.0.store(began.elapsed().saturating_sub(EVERY + PUNCTUAL).as_micros() as Micros, Relaxed);
        }
    }
}
