//! What workers tell each other about admission. None of it is stored, and any of it may be lost.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Class, HolderId, Micros, SenderId};

use crate::Offer;
use crate::curve::Curve;

/// The most of a peer's past that may arrive all at once and still count.
const BUNCH_US: Micros = 50_000;

/// From a worker to the same shard on the other replicas.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// The time since the author's last report.
    pub span_us: Micros,
    /// By class: what holders with no row offered in that time.
    pub quiet: [u64; 4],
    pub used: Vec<PackedUsed>,
    /// What holders that the operator has restricted were passed.
    pub restricted: Vec<(HolderId, u32)>,
}

/// One sender's like copies in one class, by their list price.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Used {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub cost: u32,
    /// The longest that one [waited](Offer::waited_us).
    pub waited_ms: u16,
    pub is_pull: bool,
    pub is_backlog: bool,
}

type PackedUsed = (HolderId, SenderId, u32, u16, u8);

impl Used {
    #[inline]
    pub fn new(
        &Offer { holder, sender, class, cost, is_pull, waited_us, .. }: &Offer,
        is_backlog: bool,
    ) -> Self {
        let waited_ms = (waited_us / 1_000).try_into().unwrap_or(u16::MAX);
        Self { holder, sender, class, cost, waited_ms, is_pull, is_backlog }
    }

    #[inline]
    pub fn demand(&self) -> u32 {
        if self.is_backlog { 0 } else { self.cost }
    }

    pub fn pack(self) -> PackedUsed {
        let flags = self.class as u8 | u8::from(self.is_pull) << 2 | u8::from(self.is_backlog) << 3;
        (self.holder, self.sender, self.cost, self.waited_ms, flags)
    }

    pub fn unpack((holder, sender, cost, waited_ms, flags): PackedUsed) -> Self {
        let class = Class::ALL[usize::from(flags & 3)];
        Self { holder, sender, class, cost, waited_ms, is_pull: flags & 4 != 0, is_backlog: flags & 8 != 0 }
    }
}

/// From a worker to its replica's other shards, by class. Its size is fixed, however many holders there are.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Demand {
    pub offered_per_s: [f64; 4],
    pub curves: [Curve; 4],
    /// The summed weight of those that sent lately.
    pub crowds: [u64; 4],
}

impl Demand {
    pub fn add(&mut self, other: &Self) {
        for class in 0..4 {
            self.offered_per_s[class] += other.offered_per_s[class];
            self.curves[class].add(&other.curves[class]);
            self.crowds[class] += other.crowds[class];
        }
    }
}

/// The same shard on another replica.
#[derive(Default)]
pub struct Peer {
    /// How far the time that its reports cover has run ahead of ours.
    ahead_us: Micros,
    heard_us: Micros,
}

impl Peer {
    /// Whether a report that covers `span_us` should count. After a pause or a stalled link, seconds of
    /// reports arrive together, and taking them all in would look like a flood. So a peer's time may
    /// run at most twice as fast as ours.
    pub fn is_timely(&mut self, now_us: Micros, span_us: Micros) -> bool {
        let passed_us = now_us.saturating_sub(std::mem::replace(&mut self.heard_us, now_us));
        self.ahead_us = self.ahead_us.saturating_sub(2 * passed_us).min(BUNCH_US + 1);
        let timely = self.ahead_us <= BUNCH_US;
        if timely {
            self.ahead_us += span_us;
        }
        timely
    }
}
