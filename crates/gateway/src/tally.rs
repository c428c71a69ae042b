//! Counts of what became of copies, for the operator.

use tidewater_types::Refusal;
use tidewater_types::client::Verdict;
use tidewater_types::machine::Status;

const VERDICTS: [&str; 9] = [
    "outcome",
    "duplicate",
    "throttled",
    "unavailable",
    "invalid",
    "in_doubt",
    "expired",
    "key_reused",
    "too_old",
];

#[derive(Default)]
pub struct Tally {
    pub received: u64,
    pub resent: u64,
    pub looked_up: u64,
    /// In the order of [`VERDICTS`].
    verdicts: [u64; VERDICTS.len()],
}

impl Tally {
    pub fn count(&mut self, verdict: &Verdict) {
        let index = match verdict {
            Verdict::Ack => return,
            Verdict::Outcome { duplicate: false, .. } => 0,
            Verdict::Outcome { duplicate: true, .. } => 1,
            Verdict::Refused(Refusal::Throttled { .. }) => 2,
            Verdict::Refused(Refusal::Unavailable) => 3,
            Verdict::Refused(_) => 4,
            Verdict::InDoubt => 5,
            Verdict::Expired => 6,
            Verdict::KeyReused => 7,
            Verdict::TooOld => 8,
        };
        self.verdicts[index] += 1;
    }

    pub fn report(&self, status: &mut Status) {
        status.add("gateway_copies_total", &[], self.received as f64);
        status.add("gateway_resent_total", &[], self.resent as f64);
        status.add("gateway_lookups_total", &[], self.looked_up as f64);
        for (verdict, count) in VERDICTS.into_iter().zip(self.verdicts) {
            status.add("gateway_verdicts_total", &[("verdict", verdict)], count as f64);
        }
    }
}
