//! The counts and histograms behind a report.

use foldhash::HashMap;
use hdrhistogram::Histogram;
use tidewater_types::{Class, Micros};

use crate::run::{Run, SECOND_US};

/// What a figure covers. Groups and faults go by their place in the facts.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Scope {
    Venue,
    Step(u32),
    Group(u16),
    /// Everybody's, since an owner that only revokes is in no group.
    Revocations,
    CancelAlls(u16),
    GroupInRegion(u16, u8),
    GroupInStep(u16, u32),
    GroupAfterFault(u16, u32),
    /// The cancels that were within their share.
    InShare,
    InShareInBursts,
    /// All cancels in one of [`Run::bursts`].
    Burst(u32),
    /// The cancels in the second after a fault began.
    AfterFault(u32, Senders),
    OrdersAfterFault(u32, Senders),
    /// The keys of that second that `slow_failover` judges.
    Failover {
        fault: u32,
        senders: Senders,
        are_orders: bool,
    },
    /// The cancels from 2 s after it began until it ended: of the senders that it affects, or of all.
    Settled {
        fault: u32,
        affected: bool,
    },
    /// The keys that were due in the time of one of [`Run::profiles`].
    Profile(u8),
}

/// Whom a fault's figure covers.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Senders {
    GatewayLived,
    GatewayFailed,
    Affected,
}

impl Scope {
    /// The resolution of the time series: fine enough to show a burst, unless the run is long.
    pub fn step_us(run: &Run) -> Micros {
        if run.measured_us() <= 120 * SECOND_US { SECOND_US / 10 } else { SECOND_US }
    }

    /// `at_us` must be in the measured time.
    pub fn step_number(run: &Run, at_us: Micros) -> u32 {
        ((at_us - run.facts.start_us) / Self::step_us(run)) as u32
    }

    pub fn step(run: &Run, at_us: Micros) -> Self {
        Self::Step(Self::step_number(run, at_us))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Count {
    // Copies.
    Offered,
    Admitted,
    Refused,
    Duplicate,
    Unavailable,
    Invalid,
    InDoubt,
    WronglyThrottled,
    // Keys.
    Keys,
    Executed,
    Throttled,
    /// Cancels that took an order off the book.
    Removed,
    /// Empty ladders, whose outcomes do not say what they removed.
    Pulls,
    HeldToBlocks,
    Late,
    LateFromClient,
    LateOnlyFromClient,
    SlowToFailOver,
    /// Keys with an outcome, and the sums of their microseconds until they were sent and until that came.
    Answered(Class),
    UnsentUs(Class),
    AnsweredUs(Class),
}

/// In microseconds, except for `Blocks`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Wait {
    Generator,
    Ack,
    Refusal,
    Cancel,
    BurstCancel,
    Order,
    Quote,
    Take,
    Blocks,
}

#[derive(Default)]
pub(crate) struct Tally {
    counts: HashMap<(Scope, Count), u64>,
    waits: HashMap<(Scope, Wait), Histogram<u64>>,
}

impl Tally {
    pub fn count(&mut self, scope: Scope, count: Count) {
        self.add(scope, count, 1);
    }

    pub fn add(&mut self, scope: Scope, count: Count, amount: u64) {
        let total = self.counts.entry((scope, count)).or_default();
        *total = total.saturating_add(amount);
    }

    pub fn wait(&mut self, scope: Scope, wait: Wait, value: u64) {
        // A series has thousands of histograms, so it gets the smaller kind.
        let digits = if matches!(scope, Scope::GroupInStep(..)) { 2 } else { 3 };
        record(self.waits.entry((scope, wait)).or_insert_with(|| histogram(digits)), value);
    }

    pub fn merge(&mut self, other: Self) {
        for (key, count) in other.counts {
            self.add(key.0, key.1, count);
        }
        for (key, theirs) in other.waits {
            match self.waits.get_mut(&key) {
                Some(ours) => *ours += theirs,
                None => drop(self.waits.insert(key, theirs)),
            }
        }
    }

    pub fn total(&self, scope: Scope, count: Count) -> u64 {
        self.counts.get(&(scope, count)).copied().unwrap_or(0)
    }

    /// The samples of several scopes together, or `None` if there are none.
    pub fn waits(&self, scopes: impl IntoIterator<Item = Scope>, wait: Wait) -> Option<Histogram<u64>> {
        let mut parts = scopes.into_iter().filter_map(|scope| self.waits.get(&(scope, wait)));
        let mut all = parts.next()?.clone();
        parts.for_each(|part| all += part);
        Some(all)
    }
}

pub(crate) fn histogram(digits: u8) -> Histogram<u64> {
    Histogram::new(digits).expect("the precision is valid")
}

pub(crate) fn record(histogram: &mut Histogram<u64>, value: u64) {
    histogram.record(value.min(u64::MAX / 4)).expect("the histogram grows to fit");
}
