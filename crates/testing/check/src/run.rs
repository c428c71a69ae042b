//! The facts of a run, arranged for looking things up.

use std::io;
use std::ops::Range;

use foldhash::HashMap;
use tidewater_types::{GatewayId, HolderId, Micros, SenderId};

use crate::faults::Faults;
use crate::history::{Expect, Facts, Group, Profile, Sender, invalid};
use crate::tally::Scope;

pub(crate) const SECOND_US: Micros = 1_000_000;
/// Shares depend on traffic this many seconds either side of a copy.
pub(crate) const CONTEXT_SECONDS: usize = 2;
/// A generator may send this long after the measured time, if it lags or retries.
const TRAILING_SECONDS: usize = 15;
/// Cancels due this soon after a burst count as part of it.
const BURST_TAIL_US: Micros = 100_000;
/// Between blocks, unless round trips are long.
pub(crate) const LONGEST_GAP_US: Micros = 250_000;
const LONGEST_RUN_US: Micros = 7 * 24 * 3600 * SECOND_US;

pub(crate) struct Run<'a> {
    pub facts: &'a Facts,
    pub faults: Faults<'a>,
    /// When cancels burst, in order. Bursts that overlap are one.
    pub bursts: Vec<Range<Micros>>,
    senders: HashMap<SenderId, Sender>,
    weights: HashMap<HolderId, u32>,
    regions: HashMap<GatewayId, u8>,
}

impl<'a> Run<'a> {
    pub fn new(facts: &'a Facts) -> io::Result<Self> {
        if !facts.end_us.checked_sub(facts.start_us).is_some_and(|us| (1..=LONGEST_RUN_US).contains(&us)) {
            return Err(invalid("the measured time must end after it starts, and last a week at most"));
        }
        let groupless =
            |sender: &&Sender| sender.group.is_some_and(|group| facts.groups.len() <= group.into());
        if let Some(sender) = facts.senders.iter().find(groupless) {
            return Err(invalid(format!("sender {} is in a group that the facts do not list", sender.id)));
        }
        Ok(Self {
            facts,
            faults: Faults::new(&facts.faults),
            bursts: facts.cancel_bursts(BURST_TAIL_US),
            senders: facts.senders.iter().map(|&sender| (sender.id, sender)).collect(),
            weights: facts.weights.iter().copied().collect(),
            regions: facts.gateways.iter().map(|gateway| (gateway.id, gateway.region)).collect(),
        })
    }

    pub fn sender(&self, id: SenderId) -> Option<Sender> {
        self.senders.get(&id).copied()
    }

    pub fn group(&self, sender: Sender) -> Option<&'a Group> {
        sender.group.map(|group| &self.facts.groups[usize::from(group)])
    }

    pub fn is_served(&self, sender: Sender) -> bool {
        self.group(sender).is_some_and(|group| group.expect == Expect::Served)
    }

    pub fn weight(&self, holder: HolderId) -> u32 {
        self.weights.get(&holder).copied().unwrap_or(1)
    }

    pub fn region(&self, gateway: GatewayId) -> Option<u8> {
        self.regions.get(&gateway).copied()
    }

    pub fn is_measured(&self, at_us: Micros) -> bool {
        (self.facts.start_us..self.facts.end_us).contains(&at_us)
    }

    /// The place in [`Self::bursts`] of the one that this time is in.
    pub fn burst_at(&self, at_us: Micros) -> Option<u32> {
        let place = self.bursts.partition_point(|burst| burst.end <= at_us);
        self.bursts.get(place)?.contains(&at_us).then_some(place as u32)
    }

    /// Those of the measured time and of the bursts, if the history has them, each with the scope of its figures.
    pub fn profiles(&self) -> [Option<(&'a Profile, Scope)>; 2] {
        [(&self.facts.profile, 0), (&self.facts.burst_profile, 1)]
            .map(|(profile, number)| Some((profile.as_ref()?, Scope::Profile(number))))
    }

    /// The limit of `stalled` for a gap between blocks at this time.
    pub fn longest_gap_us(&self, gap: &Range<Micros>) -> Micros {
        LONGEST_GAP_US.max(4 * (self.facts.longest_round_trip_us + self.faults.added_round_trip_us(gap)))
    }

    pub fn measured_us(&self) -> Micros {
        self.facts.end_us - self.facts.start_us
    }

    /// How many seconds shares are worked out for: the measured time and a margin either side.
    pub fn seconds(&self) -> usize {
        CONTEXT_SECONDS + self.measured_us().div_ceil(SECOND_US) as usize + TRAILING_SECONDS
    }

    /// The time since the first of those seconds began, or `None` outside them.
    pub fn offset_us(&self, at_us: Micros) -> Option<Micros> {
        let offset_us =
            at_us.saturating_add(CONTEXT_SECONDS as u64 * SECOND_US).checked_sub(self.facts.start_us)?;
        (offset_us < self.seconds() as u64 * SECOND_US).then_some(offset_us)
    }

    /// Seconds since the measured time began.
    pub fn clock_s(&self, at_us: Micros) -> f64 {
        (i128::from(at_us) - i128::from(self.facts.start_us)) as f64 / 1e6
    }
}
