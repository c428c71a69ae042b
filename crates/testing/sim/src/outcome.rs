//! What one run came to.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use tidewater_check::Report;
use tidewater_types::Digest;

/// How often each fault struck and each rare path ran, so that a quiet simulator shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<&'static str, u64>);

impl Coverage {
    pub(crate) fn count(&mut self, name: &'static str) {
        self.add(name, 1);
    }

    pub(crate) fn add(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &count)| self.add(name, count));
    }
}

#[derive(Default)]
pub struct Outcome {
    pub seed: u64,
    /// Why the run failed, in one line.
    pub failure: Option<String>,
    pub coverage: Coverage,
    /// The hash of the last block, which a replay must reach too.
    pub last_block: Digest,
    pub(crate) scenario: String,
    /// The run's phases and faults, with their times.
    pub(crate) diary: Vec<String>,
    /// Each node's status when the run ended.
    pub(crate) statuses: Vec<String>,
    pub report: Option<Report>,
}

impl Outcome {
    pub(crate) fn panicked(seed: u64) -> Self {
        Self { seed, failure: Some("panicked".into()), ..Self::default() }
    }
}

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "seed {}: {}\n", self.seed, self.scenario)?;
        self.diary.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        if self.failure.is_some() {
            writeln!(f)?;
            self.statuses.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        }
        if let Some(report) = &self.report {
            writeln!(f, "\n{report}")?;
        }
        match &self.failure {
            Some(failure) => write!(f, "\nseed {} failed: {failure}", self.seed),
            None => write!(f, "\nseed {} passed", self.seed),
        }
    }
}
