//! What workers tell each other about admission. None of it is stored, and any of it may be lost.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Class, HolderId, Micros, SenderId};

use crate::control::Limits;
use crate::curve::Curve;

/// The most of a source's past that may arrive all at once and still count.
const BUNCH_US: Micros = 50_000;
/// A source that has been silent for this long is left out.
const SILENCE_US: Micros = 150_000;

/// Copies by class.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Flow {
    pub offered: [u64; 4],
    pub admitted: [u64; 4],
}

impl Flow {
    #[inline]
    pub fn count(&mut self, class: Class, offered: u32, admitted: u32) {
        self.offered[class as usize] += u64::from(offered);
        self.admitted[class as usize] += u64::from(admitted);
    }

    pub fn add(&mut self, other: &Self) {
        for class in 0..4 {
            self.offered[class] += other.offered[class];
            self.admitted[class] += other.admitted[class];
        }
    }
}

/// From a worker to the same shard on the other replicas.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// The time since the author's last report.
    pub span_us: Micros,
    pub limits: Option<Limits>,
    pub used: Vec<Used>,
}

/// One sender's copies in one class, at one worker.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Used {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub offered: u32,
    pub admitted: u32,
    /// Those of the admitted that drew on the holder's relief.
    pub relieved: u32,
}

/// From a worker to its replica's other shards. Its size is fixed, however many holders there are.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Demand {
    /// The time since the author's last step, which `flow` covers.
    pub span_us: Micros,
    pub flow: Flow,
    pub curves: [Curve; 4],
    /// The summed weight of the holders that sent lately in each class.
    pub weights: [u64; 4],
}

impl Demand {
    /// Adds the parts of `other` that describe a state. Its flow must be counted once only, on arrival.
    pub fn add_standing(&mut self, other: &Self) {
        for class in 0..4 {
            self.curves[class].add(&other.curves[class]);
            self.weights[class] += other.weights[class];
        }
    }
}

/// Another worker, and the newest thing that it said.
pub struct Source<T> {
    step_us: Micros,
    /// How much more of the source's time may be taken in right now.
    allowance_us: Micros,
    heard_us: Micros,
    newest: Option<(Micros, T)>,
}

impl<T> Source<T> {
    pub fn new(step_us: Micros) -> Self {
        Self { step_us, allowance_us: BUNCH_US, heard_us: 0, newest: None }
    }

    /// Whether a report that covers `span_us` should count. After a pause or a stalled link, seconds of
    /// reports arrive together, and taking them all in would look like a flood. So a source's time may
    /// run only a little faster than ours.
    pub fn is_timely(&mut self, now_us: Micros, span_us: Micros) -> bool {
        let passed_us = now_us.saturating_sub(std::mem::replace(&mut self.heard_us, now_us));
        self.allowance_us = (self.allowance_us + passed_us + passed_us / 8).min(BUNCH_US + 2 * self.step_us);
        let left_us = self.allowance_us.checked_sub(span_us.min(2 * self.step_us));
        left_us.inspect(|&left_us| self.allowance_us = left_us).is_some()
    }

    pub fn remember(&mut self, now_us: Micros, value: T) {
        self.newest = Some((now_us, value));
    }

    pub fn recent(&self, now_us: Micros) -> Option<&T> {
        let (at_us, value) = self.newest.as_ref()?;
        (now_us <= at_us + SILENCE_US + self.step_us).then_some(value)
    }
}
