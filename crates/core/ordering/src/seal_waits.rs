//! Counts whose watermark each seal waited for last, for the operator. Nothing here decides anything.

use std::collections::BTreeMap;

use tidewater_types::machine::Status;
use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId, Shard};

/// Workers are known by their places in the cut.
#[derive(Default)]
pub struct SealWaits {
    awaited: Option<u16>,
    /// How many seals each was the last for, and how old those blocks were by then in all.
    totals: BTreeMap<u16, (u64, Micros)>,
}

impl SealWaits {
    /// Takes each anchor's view of a block that is `age_us` old.
    pub fn note(&mut self, awaited: Option<u16>, age_us: Micros, is_sealed: bool) {
        self.awaited = awaited.or(self.awaited);
        if let Some(place) = self.awaited.take_if(|_| awaited.is_none() || is_sealed) {
            let (seals, waited_us) = self.totals.entry(place).or_default();
            (*seals, *waited_us) = (*seals + 1, *waited_us + age_us);
        }
    }

    /// A worker that no seal has waited for has zeros, so that a monitor sees its first wait as a rise.
    pub fn report(&self, shards: u8, status: &mut Status) {
        for place in 0..u16::from(shards) * REPLICAS as u16 {
            let (seals, waited_us) = self.totals.get(&place).copied().unwrap_or_default();
            let labels = [("worker", &*worker_at(place).to_string())];
            status.add("seal_waits_total", &labels, seals as f64);
            status.add("seal_wait_seconds_total", &labels, waited_us as f64 / 1e6);
        }
    }
}

pub fn worker_at(place: u16) -> NodeId {
    let place = usize::from(place);
    NodeId::Worker(ReplicaId((place % REPLICAS) as u8), Shard((place / REPLICAS) as u8))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_counts_once_against_the_last_worker_that_it_waited_for() {
        let mut waits = SealWaits::default();
        for (awaited, age_us, is_sealed) in [
            (Some(0), 2_000, false),
            (Some(9), 4_000, false),
            (None, 6_000, false),
            (None, 100_000, true),
            (Some(9), 200_000, true),
            (None, 2_000, true),
        ] {
            waits.note(awaited, age_us, is_sealed);
        }
        assert_eq!(waits.totals, [(9, (2, 206_000))].into());
        assert_eq!(worker_at(9).to_string(), "worker-2-1");
    }

    #[test]
    fn every_worker_is_reported_before_any_seal_has_waited() {
        let mut status = Status::default();
        SealWaits::default().report(2, &mut status);
        assert_eq!(
            status.metrics.iter().filter(|it| it.name == "seal_waits_total" && it.value == 0.0).count(),
            14
        );
    }
}
