//! The places that connections hold. When all are taken, the holder with the most gives way to a newcomer,
//! or else the oldest connection that has not logged in. One that holds a reply unread gives way when memory for those runs out.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tidewater_policy::occupancy::Occupancy;
use tidewater_types::HolderId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::limits::HALF_WRITTEN_BYTES;

#[derive(Default)]
struct Taken {
    /// How to end each connection that has not been told to yet.
    tokens: HashMap<u64, (CancellationToken, Option<HolderId>)>,
    strangers: BTreeSet<u64>,
    holders: Occupancy<HolderId, u64>,
    /// The connection and the size of each reply that is half written, oldest first.
    half_written: BTreeMap<u64, (u64, usize)>,
    half_written_bytes: usize,
    writes_begun: u64,
}

impl Taken {
    fn end(&mut self, number: u64) {
        let Some((token, holder)) = self.tokens.remove(&number) else { return };
        token.cancel();
        self.strangers.remove(&number);
        holder.inspect(|&holder| _ = self.holders.remove(holder, number));
    }
}

fn lock(taken: &Mutex<Taken>) -> MutexGuard<'_, Taken> {
    taken.lock().expect("no holder of this lock panics")
}

pub struct Places {
    free: Arc<Semaphore>,
    taken: Arc<Mutex<Taken>>,
    given: u64,
}

/// It is free again once every task that serves its connection has dropped it.
pub struct Place {
    number: u64,
    taken: Arc<Mutex<Taken>>,
    lost: CancellationToken,
    guest_state: OnceLock<Box<dyn Any + Send + Sync>>,
    _permit: OwnedSemaphorePermit,
}

/// Counts a reply against the limit for all connections, until it is dropped.
pub struct HalfWritten {
    pub bytes: usize,
    serial: u64,
    taken: Arc<Mutex<Taken>>,
}

impl Drop for HalfWritten {
    fn drop(&mut self) {
        let mut taken = lock(&self.taken);
        taken.half_written_bytes -= taken.half_written.remove(&self.serial).map_or(0, |(_, bytes)| bytes);
    }
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(count)), taken: Arc::default(), given: 0 }
    }

    pub async fn take(&mut self) -> Arc<Place> {
        if self.free.available_permits() == 0 {
            let mut taken = lock(&self.taken);
            let oldest = taken.strangers.first().copied();
            if let Some(leaver) = taken.holders.to_yield_to_stranger(taken.strangers.len(), oldest) {
                taken.end(leaver);
            }
        }
        let _permit = self.free.clone().acquire_owned().await.expect("the semaphore is never closed");
        self.given += 1;
        let (number, lost, mut taken) = (self.given, CancellationToken::new(), lock(&self.taken));
        taken.tokens.insert(number, (lost.clone(), None));
        taken.strangers.insert(number);
        Arc::new(Place { number, taken: self.taken.clone(), lost, guest_state: OnceLock::new(), _permit })
    }
}

impl Place {
    /// A sender has logged in. The place counts as that of the first holder to do so.
    pub fn keep(&self, holder: HolderId) {
        let mut taken = lock(&self.taken);
        if taken.strangers.remove(&self.number) {
            taken.tokens.entry(self.number).and_modify(|(_, its)| *its = Some(holder));
            taken.holders.insert(holder, self.number);
        }
    }

    /// The client has not taken all of a reply of this size. The newest such reply always has room.
    pub(crate) fn hold(&self, bytes: usize) -> HalfWritten {
        let mut taken = lock(&self.taken);
        taken.half_written_bytes += bytes;
        while taken.half_written_bytes > HALF_WRITTEN_BYTES
            && let Some((_, (oldest, its_bytes))) = taken.half_written.pop_first()
        {
            taken.half_written_bytes -= its_bytes;
            taken.end(oldest);
        }
        taken.writes_begun += 1;
        let serial = taken.writes_begun;
        taken.half_written.insert(serial, (self.number, bytes));
        HalfWritten { bytes, serial, taken: self.taken.clone() }
    }

    /// What the guest routes keep for as long as this connection lasts. They must always ask for the same type.
    pub fn guest_state<T: Any + Default + Send + Sync>(&self) -> &T {
        self.guest_state.get_or_init(|| Box::new(T::default())).downcast_ref().expect("only one type is kept")
    }

    /// Runs `work`, unless the place is lost first.
    pub async fn while_held<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.lost.run_until_cancelled(work).await
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        lock(&self.taken).end(self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn the_holder_with_the_most_places_gives_one_to_a_newcomer() {
        let (mut places, mut held) = (Places::new(4), Vec::new());
        for holder in [7, 7, 7, 8] {
            held.push(places.take().await);
            held[held.len() - 1].keep(HolderId(holder));
        }
        let mut newcomer = std::pin::pin!(places.take());
        assert!((&mut newcomer).now_or_never().is_none());
        let lost: Vec<_> = held.iter().map(|place| place.lost.is_cancelled()).collect();
        assert_eq!(lost, [false, false, true, false]);
        held.remove(2);
        newcomer.await;
    }
}
