//! Turns host names into addresses, and never waits for the answer.
//!
//! Each look-up has a thread of its own, so one that hangs delays no other name. Until a new answer comes the last one
//! stands, so a peer that restarts while the name server is down is found where it was.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::thread::{self, JoinHandle};

use tidewater_config::Address;
use tidewater_types::Micros;

/// A name that is being dialled is looked up again this often.
const FRESH_US: Micros = 500_000;

type Found = io::Result<Vec<SocketAddr>>;

pub(crate) struct Names {
    resolve: fn(&Address) -> Found,
    known: HashMap<Address, Name>,
}

#[derive(Default)]
struct Name {
    addresses: Vec<SocketAddr>,
    /// Why the last look-up that failed did.
    failure: Option<String>,
    look_up: Option<JoinHandle<Found>>,
    stale_at_us: Micros,
}

impl Names {
    pub(crate) fn new(resolve: fn(&Address) -> Found) -> Self {
        Self { resolve, known: HashMap::new() }
    }

    /// Each of the name's addresses in turn, as `attempt` counts up. It fails until there is a first answer.
    pub(crate) fn look_up(
        &mut self,
        address: &Address,
        attempt: usize,
        now_us: Micros,
    ) -> io::Result<SocketAddr> {
        if let Ok(ip) = address.host().parse() {
            return Ok(SocketAddr::new(ip, address.port()));
        }
        let name = self.known.entry(address.clone()).or_default();
        if let Some(done) = name.look_up.take_if(|it| it.is_finished()) {
            name.note(done.join().expect("a look-up does not panic"));
        }
        if name.look_up.is_none() && now_us >= name.stale_at_us {
            let (resolve, address) = (self.resolve, address.clone());
            name.stale_at_us = now_us + FRESH_US;
            name.look_up =
                Some(thread::Builder::new().name("look-up".to_owned()).spawn(move || resolve(&address))?);
        }
        let place = attempt.checked_rem(name.addresses.len()).ok_or_else(|| {
            io::Error::other(format!(
                "looking up {}: {}",
                address.host(),
                name.failure.as_deref().unwrap_or("no answer yet")
            ))
        })?;
        Ok(name.addresses[place])
    }
}

impl Name {
    fn note(&mut self, found: Found) {
        match found {
            // Known addresses keep their order, or a server that rotates them could put a dead one at every turn.
            Ok(mut addresses) => {
                addresses.sort_by_key(|it| self.addresses.iter().position(|known| known == it));
                self.addresses = addresses;
            }
            Err(error) => self.failure = Some(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use super::*;

    /// `slow` never answers. `pair` rotates two addresses three times, then fails once, and then hangs.
    fn resolve(address: &Address) -> Found {
        static ASKED: AtomicUsize = AtomicUsize::new(0);
        match (address.host() == "pair").then(|| ASKED.fetch_add(1, Relaxed)) {
            Some(asked @ 0..3) => {
                Ok([asked, asked + 1].map(|it| ([127, 0, 0, 1 + it as u8 % 2], 1).into()).into())
            }
            Some(3) => Err(io::Error::other("the server is down")),
            _ => loop {
                thread::park();
            },
        }
    }

    #[test]
    fn every_address_is_tried_whatever_the_name_server_does_next() {
        let (mut names, [slow, pair]) =
            (Names::new(resolve), ["slow:1", "pair:1"].map(|it| it.parse().unwrap()));
        for attempt in 0..5 {
            let now_us = attempt as u64 * FRESH_US;
            assert!(names.look_up(&slow, attempt, now_us).is_err());
            let found = names.look_up(&pair, attempt, now_us).ok();
            assert_eq!(found, (attempt > 0).then(|| ([127, 0, 0, 1 + attempt as u8 % 2], 1).into()));
            while attempt < 4 && !names.known[&pair].look_up.as_ref().unwrap().is_finished() {
                thread::sleep(Duration::from_millis(1));
            }
        }
        let tried: BTreeSet<_> =
            (0..2).map(|attempt| names.look_up(&pair, attempt, u64::MAX / 2).unwrap()).collect();
        assert_eq!(tried.len(), 2);
    }
}
