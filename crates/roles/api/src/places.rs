//! The places that connections hold. One that has not logged in keeps its place only until it is needed.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// How to end each connection that has not logged in, oldest first.
#[derive(Clone, Default)]
struct Strangers(Arc<Mutex<BTreeMap<u64, CancellationToken>>>);

impl Strangers {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, CancellationToken>> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

pub struct Places {
    free: Arc<Semaphore>,
    strangers: Strangers,
    given: u64,
}

/// It is free again once every task that serves its connection has dropped it.
pub struct Place {
    number: u64,
    strangers: Strangers,
    lost: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(count)), strangers: Strangers::default(), given: 0 }
    }

    pub async fn take(&mut self) -> Arc<Place> {
        if self.free.available_permits() == 0
            && let Some((_, oldest)) = self.strangers.lock().pop_first()
        {
            oldest.cancel();
        }
        let _permit = self.free.clone().acquire_owned().await.expect("the semaphore is never closed");
        self.given += 1;
        let (number, lost) = (self.given, CancellationToken::new());
        self.strangers.lock().insert(number, lost.clone());
        Arc::new(Place { number, strangers: self.strangers.clone(), lost, _permit })
    }
}

impl Place {
    /// A sender has logged in, so nobody can take the place now.
    pub fn keep(&self) {
        self.strangers.lock().remove(&self.number);
    }

    /// Runs `work`, unless the place goes to a newcomer first.
    pub async fn while_held<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.lost.run_until_cancelled(work).await
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.strangers.lock().remove(&self.number);
    }
}
