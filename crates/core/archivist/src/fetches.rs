//! Reads that wait for the store. They do so on threads of their own, so a store that hangs holds up no other read.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tidewater_archive::Store;
use tidewater_archive::spans::Reading;
use tidewater_types::Micros;
use tidewater_types::disk::Disk;

use crate::task::Pending;

const THREADS: usize = 4;
const MOST_WAITING: usize = 64;
const MOST_PER_CLIENT: usize = 16;

struct Waiting<C, T> {
    client: C,
    read: T,
    reading: Reading,
    until_us: Micros,
    is_fetching: bool,
}

struct Thread {
    queue: Box<dyn Disk>,
    fetching: Option<(u64, Pending<io::Result<usize>>)>,
}

pub struct Fetches<C, T> {
    store: Arc<dyn Store>,
    threads: Vec<Thread>,
    /// In the order that they came.
    waiting: BTreeMap<u64, Waiting<C, T>>,
    next_id: u64,
    pub requests_total: u64,
}

impl<C: Copy + Eq, T> Fetches<C, T> {
    pub fn new(store: Arc<dyn Store>, disk: &dyn Disk) -> Self {
        let threads =
            (0..THREADS).map(|_| Thread { queue: disk.background_queue(), fetching: None }).collect();
        Self { store, threads, waiting: BTreeMap::new(), next_id: 0, requests_total: 0 }
    }

    pub fn count(&self, client: C) -> usize {
        self.waiting.values().filter(|it| it.client == client).count()
    }

    pub fn has_room_for(&self, client: C) -> bool {
        self.waiting.len() < MOST_WAITING && self.count(client) < MOST_PER_CLIENT
    }

    /// Fetches what `reading` lacks.
    pub fn push(&mut self, client: C, read: T, reading: Reading, until_us: Micros) {
        self.waiting.insert(self.next_id, Waiting { client, read, reading, until_us, is_fetching: false });
        self.next_id += 1;
    }

    /// The reads that wait no longer, each with whether it got what it lacked.
    pub fn poll(&mut self, now_us: Micros) -> Vec<(T, Reading, bool)> {
        let overdue = self.waiting.extract_if(.., |_, it| now_us >= it.until_us);
        let mut ended: Vec<_> = overdue.map(|(_, it)| (it.read, it.reading, false)).collect();
        for Thread { queue, fetching } in &mut self.threads {
            if let Some((id, result)) =
                fetching.as_ref().and_then(|(id, pending)| Some((*id, pending.take()?)))
            {
                ended.extend(self.waiting.remove(&id).map(|it| (it.read, it.reading, result.is_ok())));
                self.requests_total += result.unwrap_or(0) as u64;
                *fetching = None;
            }
            if fetching.is_none()
                && let Some((&id, next)) = self.waiting.iter_mut().find(|(_, it)| !it.is_fetching)
            {
                let (reading, store) = (next.reading.clone(), self.store.clone());
                next.is_fetching = true;
                *fetching = Some((id, Pending::start(&mut **queue, move || reading.fetch(&*store))));
            }
        }
        ended
    }
}
