//! A queue for each party, so that a crowd from one of them waits only for itself.

use std::collections::HashMap;
use std::hash::Hash;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};

use tokio::sync::Semaphore;

use crate::lock;

/// Who is behind an address, as far as that can be told. One user has a whole IPv6 network.
pub fn network(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Runs `WIDTH` jobs of a party at once, in order of arrival. It remembers only the parties that have jobs.
pub struct Turns<P, const WIDTH: usize = 1>(Mutex<HashMap<P, (Arc<Semaphore>, usize)>>);

impl<P, const WIDTH: usize> Default for Turns<P, WIDTH> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

struct Queued<'a, P: Eq + Hash, const WIDTH: usize>(&'a Turns<P, WIDTH>, P);

impl<P: Eq + Hash, const WIDTH: usize> Drop for Queued<'_, P, WIDTH> {
    fn drop(&mut self) {
        let mut parties = lock(&self.0.0);
        let (_, jobs) = parties.get_mut(&self.1).expect("a party stays while it has jobs");
        *jobs -= 1;
        if *jobs == 0 {
            parties.remove(&self.1);
        }
    }
}

impl<P: Copy + Eq + Hash, const WIDTH: usize> Turns<P, WIDTH> {
    pub async fn run<T>(&self, party: P, job: impl Future<Output = T>) -> T {
        let queue = {
            let mut parties = lock(&self.0);
            let (queue, jobs) = parties.entry(party).or_insert_with(|| (Arc::new(Semaphore::new(WIDTH)), 0));
            *jobs += 1;
            queue.clone()
        };
        let _queued = Queued(self, party);
        let _turn = queue.acquire().await;
        job.await
    }
}
