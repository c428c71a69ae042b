//! What workers tell each other about admission. None of it is stored, and any of it may be lost.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Class, HolderId, Micros, SenderId};

use crate::Offer;
use crate::control::Limits;
use crate::curve::Curve;

/// The most of a source's past that may arrive all at once and still count.
const BUNCH_US: Micros = 50_000;
/// The same in an overload, when there is no calm to mistake and skipping usage would give share away.
const OVERLOAD_BUNCH_US: Micros = 300_000;
/// A source that has been silent for this long is left out.
const SILENCE_US: Micros = 150_000;

/// Cost by class.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Flow {
    pub offered: [u64; 4],
    pub admitted: [u64; 4],
    /// The longest that any of it [waited](Offer::waited_us).
    pub waited_us: u32,
}

impl Flow {
    #[inline]
    pub fn count(&mut self, class: Class, offered: u32, admitted: u32) {
        self.offered[class as usize] += u64::from(offered);
        self.admitted[class as usize] += u64::from(admitted);
    }

    #[inline]
    pub fn note_wait(&mut self, waited_us: u32) {
        self.waited_us = self.waited_us.max(waited_us);
    }

    pub fn is_empty(&self) -> bool {
        self.offered == [0; 4]
    }

    pub fn add(&mut self, other: &Self) {
        self.note_wait(other.waited_us);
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

/// One sender's copies in one class, at one worker, by their list price.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Used {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub offered: u32,
    pub admitted: u32,
    /// Those of the admitted that drew on the holder's relief.
    pub relieved: u32,
    /// Those of the offered that were [pulls](Offer::is_pull).
    pub pulls: u32,
    /// The cost of the largest that was admitted, and the longest that one [waited](Offer::waited_us).
    pub largest: u32,
    pub waited_us: u32,
}

/// One copy that is admitted.
impl From<Offer> for Used {
    #[inline]
    fn from(Offer { holder, sender, class, cost, is_pull, waited_us, .. }: Offer) -> Self {
        let pulls = cost * u32::from(is_pull);
        Self {
            holder,
            sender,
            class,
            offered: cost,
            admitted: cost,
            relieved: 0,
            pulls,
            largest: cost,
            waited_us,
        }
    }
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
    /// How far the time that its reports cover has run ahead of ours.
    ahead_us: Micros,
    heard_us: Micros,
    newest: Option<(Micros, T)>,
}

impl<T> Source<T> {
    pub fn new(step_us: Micros) -> Self {
        Self { step_us, ahead_us: 0, heard_us: 0, newest: None }
    }

    /// Whether a report that covers `span_us` should count. After a pause or a stalled link, seconds of
    /// reports arrive together, and taking them all in would look like a flood. So a source's time may
    /// run at most twice as fast as ours.
    pub fn is_timely(&mut self, now_us: Micros, span_us: Micros, overloaded: bool) -> bool {
        let passed_us = now_us.saturating_sub(std::mem::replace(&mut self.heard_us, now_us));
        let most_us = if overloaded { OVERLOAD_BUNCH_US } else { BUNCH_US };
        self.ahead_us = self.ahead_us.saturating_sub(2 * passed_us).min(most_us + 1);
        let timely = self.ahead_us <= most_us;
        if timely {
            self.ahead_us += span_us.min(2 * self.step_us);
        }
        timely
    }

    pub fn remember(&mut self, now_us: Micros, value: T) {
        self.newest = Some((now_us, value));
    }

    pub fn recent(&self, now_us: Micros) -> Option<&T> {
        let (at_us, value) = self.newest.as_ref()?;
        (now_us <= at_us + SILENCE_US + self.step_us).then_some(value)
    }
}
