//! Where a message's time goes, as histograms for the operator.
//!
//! A message's way is cut into [`Stage`]s that follow each other, so their means add up to its latency. Each begins and ends
//! on one node, by that node's monotonic clock. The stages between the gateways' are timed at the replica whose worker took
//! the message in. Nothing here decides anything.

use tidewater_types::machine::Status;
use tidewater_types::{Class, Micros};

/// The histogram's name. Its labels are `stage` and `class`.
pub const METRIC: &str = "stage_seconds";

/// Each bucket's bound is twice the last, from this to 2 s.
const LEAST_BOUND_US: Micros = 125;
const BOUNDS: usize = 15;

/// In the order that a message meets them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// In its socket, until the gateway reads it.
    Unread,
    /// Until the gateway has sent it to the worker that gets it committed.
    Gateway,
    /// Until that worker has read it, beyond the link's least delay.
    ToWorker,
    /// Until its batch is cut.
    Batching,
    /// Until that batch is on the worker's own disk.
    Sync,
    /// Until this replica sees an anchor of a leader that has the batch. That takes a round trip to the leader.
    Proposal,
    /// While the leader leaves it out of its anchors, for want of four receipts.
    Certificate,
    /// While it does so with a heavy sender's batch, which it gives to the executors only as fast as they run.
    Pacer,
    /// Until this replica knows that its anchor is committed.
    Vote,
    /// While the executor lacks a batch of that anchor, or of an earlier one.
    Batches,
    /// While the executor does earlier work.
    Queue,
    /// From the start of its anchor until the executor sends its notice.
    Engine,
    /// From its ack to its outcome, at the gateway. A take waits here for the end of a block, and is matched.
    Seal,
    /// From that notice's arrival at the gateway until the reply is in the client's socket.
    Reply,
}

impl Stage {
    pub const ALL: [(Self, &str); 14] = [
        (Self::Unread, "unread"),
        (Self::Gateway, "gateway"),
        (Self::ToWorker, "to_worker"),
        (Self::Batching, "batching"),
        (Self::Sync, "sync"),
        (Self::Proposal, "proposal"),
        (Self::Certificate, "certificate"),
        (Self::Pacer, "pacer"),
        (Self::Vote, "vote"),
        (Self::Batches, "batches"),
        (Self::Queue, "queue"),
        (Self::Engine, "engine"),
        (Self::Seal, "seal"),
        (Self::Reply, "reply"),
    ];
}

/// Those that are timed apart. Exits count as cancels.
pub const CLASSES: [Class; 3] = [Class::Cancel, Class::Make, Class::Take];

#[inline]
fn place(class: Class) -> usize {
    match class {
        Class::Exit | Class::Cancel => 0,
        Class::Make => 1,
        Class::Take => 2,
    }
}

/// How many messages of each class go through a stage together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mix([u32; CLASSES.len()]);

impl Mix {
    #[inline]
    pub fn add(&mut self, class: Class, messages: u32) {
        self.0[place(class)] += messages;
    }

    pub fn join(&mut self, other: Self) {
        self.0 = std::array::from_fn(|place| self.0[place] + other.0[place]);
    }

    /// That of a whole, of which this is `part`.
    pub fn scaled(self, part: usize, whole: usize) -> Self {
        Self(self.0.map(|messages| ((messages as usize * whole + part / 2) / part.max(1)) as u32))
    }
}

#[derive(Clone, Copy, Default)]
struct Histogram {
    /// By the first bound that they met, or none.
    counts: [u64; BOUNDS + 1],
    sum_us: Micros,
}

impl Histogram {
    #[inline]
    fn add(&mut self, took_us: Micros, messages: u32) {
        let bucket = Micros::BITS - (took_us.saturating_sub(1) / LEAST_BOUND_US).leading_zeros();
        self.counts[BOUNDS.min(bucket as usize)] += u64::from(messages);
        self.sum_us = self.sum_us.wrapping_add(took_us.wrapping_mul(messages.into()));
    }
}

/// One node's histograms.
#[derive(Default)]
pub struct Stages(Box<[[Histogram; CLASSES.len()]; Stage::ALL.len()]>);

impl Stages {
    #[inline]
    pub fn add(&mut self, stage: Stage, class: Class, took_us: Micros) {
        self.0[stage as usize][place(class)].add(took_us, 1);
    }

    pub fn add_mix(&mut self, stage: Stage, mix: Mix, took_us: Micros) {
        for (histogram, messages) in self.0[stage as usize].iter_mut().zip(mix.0) {
            histogram.add(took_us, messages);
        }
    }

    /// Leaves out those with no samples.
    pub fn report(&self, status: &mut Status) {
        let (sum, bucket) = (format!("{METRIC}_sum"), format!("{METRIC}_bucket"));
        let bounds_s = (0..BOUNDS).map(|doublings| (LEAST_BOUND_US << doublings) as f64 / 1e6);
        let bounds = Vec::from_iter(bounds_s.chain([f64::INFINITY]).map(|it| it.to_string()));
        for ((_, stage), histograms) in Stage::ALL.into_iter().zip(&*self.0) {
            for (class, it) in CLASSES.into_iter().zip(histograms).filter(|(_, it)| it.counts != [0; _]) {
                let (stage, class) = (("stage", stage), ("class", class.name()));
                status.add(&sum, &[stage, class], it.sum_us as f64 / 1e6);
                let mut total = 0;
                for (bound, count) in bounds.iter().zip(it.counts) {
                    total += count;
                    status.add(&bucket, &[stage, class, ("le", bound)], total as f64);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_is_within_the_least_bound_that_it_does_not_pass() {
        for (took_us, bound) in
            [(0, "0.000125"), (125, "0.000125"), (126, "0.00025"), (8_000, "0.008"), (3_000_000, "inf")]
        {
            let (mut stages, mut status) = (Stages::default(), Status::default());
            stages.add(Stage::Vote, Class::Exit, took_us);
            stages.report(&mut status);
            let first = status.metrics[1..].iter().find(|it| it.value == 1.0).unwrap();
            assert_eq!(Vec::from_iter(first.labels.iter().map(|(_, it)| &**it)), ["vote", "cancel", bound]);
        }
    }

    #[test]
    fn each_stage_is_listed_at_its_own_place() {
        assert!(Stage::ALL.into_iter().enumerate().all(|(place, (stage, _))| stage as usize == place));
    }
}
