//! The promises by name, and the violations found of each.

use std::collections::BTreeMap;

use serde::Serialize;

/// Examples kept of each promise.
const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Lost,
    Unanswered,
    RefusedButExecuted,
    ExecutedTwice,
    Diverged,
    BlockOrder,
    CancelMissed,
    Revocation,
    Money,
    Uncertified,
    Forgotten,
    WronglyThrottled,
    Late,
    Unfair,
    Stalled,
    Reopening,
    SlowFailover,
}

impl Promise {
    pub const ALL: [Self; 17] = [
        Self::Lost,
        Self::Unanswered,
        Self::RefusedButExecuted,
        Self::ExecutedTwice,
        Self::Diverged,
        Self::BlockOrder,
        Self::CancelMissed,
        Self::Revocation,
        Self::Money,
        Self::Uncertified,
        Self::Forgotten,
        Self::WronglyThrottled,
        Self::Late,
        Self::Unfair,
        Self::Stalled,
        Self::Reopening,
        Self::SlowFailover,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Lost => "lost",
            Self::Unanswered => "unanswered",
            Self::RefusedButExecuted => "refused_but_executed",
            Self::ExecutedTwice => "executed_twice",
            Self::Diverged => "diverged",
            Self::BlockOrder => "block_order",
            Self::CancelMissed => "cancel_missed",
            Self::Revocation => "revocation",
            Self::Money => "money",
            Self::Uncertified => "uncertified",
            Self::Forgotten => "forgotten",
            Self::WronglyThrottled => "wrongly_throttled",
            Self::Late => "late",
            Self::Unfair => "unfair",
            Self::Stalled => "stalled",
            Self::Reopening => "reopening",
            Self::SlowFailover => "slow_failover",
        }
    }

    /// No fault excuses a safety promise. The others are promises of service.
    pub fn is_safety(self) -> bool {
        self < Self::WronglyThrottled
    }
}

impl Serialize for Promise {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

#[derive(Default)]
pub(crate) struct Findings {
    pub counts: BTreeMap<Promise, u64>,
    pub examples: BTreeMap<Promise, Vec<String>>,
    /// What fails a run without being a promise: an `expect` not met, or a check that lacked evidence.
    pub unmet: Vec<String>,
}

impl Findings {
    pub fn add(&mut self, promise: Promise, example: impl FnOnce() -> String) {
        self.add_many(promise, 1, example);
    }

    #[cold]
    pub fn add_many(&mut self, promise: Promise, count: u64, example: impl FnOnce() -> String) {
        *self.counts.entry(promise).or_default() += count;
        let examples = self.examples.entry(promise).or_default();
        if examples.len() < EXAMPLES {
            examples.push(example());
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (promise, count) in other.counts {
            *self.counts.entry(promise).or_default() += count;
        }
        for (promise, theirs) in other.examples {
            let ours = self.examples.entry(promise).or_default();
            ours.extend(theirs);
            ours.truncate(EXAMPLES);
        }
        self.unmet.extend(other.unmet);
    }
}

impl FromIterator<Findings> for Findings {
    fn from_iter<I: IntoIterator<Item = Findings>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.into_iter().for_each(|part| all.merge(part));
        all
    }
}
