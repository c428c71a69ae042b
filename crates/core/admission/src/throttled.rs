//! Which holders this worker has throttled lately, for the operator to see.

use tidewater_types::{Class, HolderId, Micros};

const PERIOD_US: Micros = 1_000_000;
/// Each holder and class has one place, which the first to be throttled in a period keeps. So counting
/// costs one write, and of many thousands that are throttled only a sample is listed.
const PLACES: usize = 1_024;

type Counts = Vec<Option<(HolderId, Class, u32)>>;

#[derive(Default)]
pub struct Throttled {
    period: u64,
    current: Counts,
    /// Of the period before.
    previous: Counts,
}

impl Throttled {
    #[inline]
    pub fn note(&mut self, now_us: Micros, holder: HolderId, class: Class, copies: u32) {
        let period = now_us / PERIOD_US;
        if period != self.period || self.current.is_empty() {
            self.previous = std::mem::replace(&mut self.current, vec![None; PLACES]);
            if period != self.period + 1 {
                self.previous.clear();
            }
            self.period = period;
        }
        let place = (holder.0 as usize + class as usize * (PLACES / 4 + 1)) % PLACES;
        let (its_holder, its_class, count) = self.current[place].get_or_insert((holder, class, 0));
        if (*its_holder, *its_class) == (holder, class) {
            *count = count.saturating_add(copies);
        }
    }

    /// The copies that each holder was refused in each class, in the last whole second.
    pub fn last_second(&self, now_us: Micros) -> impl Iterator<Item = (HolderId, Class, u32)> {
        let counts = match (now_us / PERIOD_US).saturating_sub(self.period) {
            0 => &self.previous[..],
            1 => &self.current[..],
            _ => &[],
        };
        counts.iter().flatten().copied()
    }
}
