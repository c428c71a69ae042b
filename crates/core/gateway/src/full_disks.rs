//! While the venue's disks are nearly full the engine rejects every order, but only once it has taken up room in the archive.
//! So each holder gets a few through, whose outcomes say why. The rest are refused here.

use tidewater_policy::bucket::Bucket;
use tidewater_types::peer::Throttle;
use tidewater_types::{Class, Height, HolderId, Micros, Refusal};

use crate::Map;

/// For how long workers' throttles and rations can outlast the limit that full disks set.
const AFTERMATH_US: Micros = 750_000;
const ORDERS_PER_S: u64 = 5;
/// Not `Unavailable`, at which the SDKs leave a gateway that still carries their cancels.
pub const DISKS_FULL: &str = "the venue takes only cancels and exits, since its disks are nearly full";

#[derive(Default)]
pub struct FullDisks {
    pub hold: bool,
    /// The block that `hold` was told for.
    stated: Height,
    aftermath_until_us: Micros,
    passed: Map<HolderId, Bucket>,
}

impl FullDisks {
    /// Takes the word of an executor, which may be behind others.
    pub fn hear(&mut self, now_us: Micros, height: Height, are_full: bool) {
        if height < self.stated {
            return;
        }
        if self.hold && !are_full {
            (self.aftermath_until_us, self.passed) = (now_us + AFTERMATH_US, Map::default());
        }
        (self.stated, self.hold) = (height, are_full);
    }

    pub fn have_lately_held(&self, now_us: Micros) -> bool {
        self.hold || now_us < self.aftermath_until_us
    }

    /// What to call a throttle. Nearly full disks leave only a trickle to share, which is no holder's fault.
    pub fn refusal(
        &self,
        now_us: Micros,
        class: Class,
        Throttle { rate_per_s, retry_after_ms, .. }: Throttle,
    ) -> Refusal {
        match class {
            _ if !self.have_lately_held(now_us) => Refusal::Throttled { class, rate_per_s, retry_after_ms },
            Class::Make | Class::Take if self.hold => Refusal::Invalid(DISKS_FULL.to_owned()),
            _ => Refusal::Unavailable,
        }
    }

    /// Whether to refuse, while they hold, a message that is neither a cancel nor an exit.
    pub fn bar(&mut self, now_us: Micros, holder: HolderId) -> bool {
        let passed = self.passed.entry(holder).or_default();
        let is_barred = passed.ahead_us(now_us) >= 1_000_000;
        if !is_barred {
            passed.fill(now_us, 1, ORDERS_PER_S);
        }
        is_barred
    }
}
