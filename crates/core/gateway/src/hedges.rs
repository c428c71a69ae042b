//! A copy is one hedged request: an attempt that the gateway waits for, and others that may still run.
//!
//! Whatever makes the gateway try again, a silent worker, a failed one or a change of shards, adds an attempt. The engine runs
//! the first that is committed. The copy may be refused only once each has come to nothing.

use tidewater_types::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub worker: NodeId,
    pub serial: u32,
}

/// A copy's attempts other than the one that it waits for. Nearly all copies have none.
#[derive(Default)]
pub struct Hedges(Option<Box<Others>>);

#[derive(Default)]
struct Others {
    /// Made while the awaited attempt's worker was silent.
    spare: Option<Attempt>,
    /// Their workers never said what became of them.
    abandoned: Vec<Attempt>,
    /// The serials, the awaited one's too, that cannot claim the key, since another has.
    lost: Vec<u32>,
}

impl Hedges {
    #[inline]
    pub fn spare(&self) -> Option<Attempt> {
        self.0.as_ref()?.spare
    }

    #[inline]
    pub fn is_in_doubt(&self) -> bool {
        self.0.as_ref().is_some_and(|it| !it.abandoned.is_empty())
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.spare().is_none() && !self.is_in_doubt()
    }

    pub fn add_spare(&mut self, attempt: Attempt) {
        self.0.get_or_insert_default().spare = Some(attempt);
    }

    pub fn take_spare(&mut self) -> Option<Attempt> {
        self.0.as_mut()?.spare.take()
    }

    pub fn abandon(&mut self, attempt: Attempt) {
        self.0.get_or_insert_default().abandoned.push(attempt);
    }

    pub fn serials(&self) -> impl Iterator<Item = u32> {
        self.0.iter().flat_map(|it| it.spare.iter().chain(&it.abandoned)).map(|it| it.serial)
    }

    pub fn note_lost(&mut self, serial: u32) {
        if !self.is_lost(serial) {
            self.0.get_or_insert_default().lost.push(serial);
        }
    }

    #[inline]
    pub fn is_lost(&self, serial: u32) -> bool {
        self.0.as_ref().is_some_and(|it| it.lost.contains(&serial))
    }

    /// Forgets an attempt that has come to nothing. False unless just one fits the description.
    pub fn end(&mut self, is_it: impl Fn(&Attempt) -> bool) -> bool {
        let Some(Others { spare, abandoned, .. }) = self.0.as_deref_mut() else { return false };
        let is_certain = spare.iter().chain(&*abandoned).filter(|it| is_it(it)).count() == 1;
        if is_certain {
            spare.take_if(|it| is_it(it));
            abandoned.retain(|it| !is_it(it));
        }
        is_certain
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{ReplicaId, Shard};

    use super::*;

    #[test]
    fn doubt_lasts_until_each_abandoned_attempt_is_known_to_have_ended() {
        let (mut hedges, worker) = (Hedges::default(), NodeId::Worker(ReplicaId(0), Shard(0)));
        (1..=2).for_each(|serial| hedges.abandon(Attempt { worker, serial }));
        assert!(!hedges.end(|it| it.worker == worker));
        assert!(hedges.end(|it| it.serial == 1) && hedges.is_in_doubt());
        assert!(!hedges.end(|it| it.serial == 1));
        assert!(hedges.end(|it| it.serial == 2) && hedges.is_empty());
    }
}
