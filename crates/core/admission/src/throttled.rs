//! Which holders this worker has throttled lately, for the operator to see.

use tidewater_types::{Class, HolderId, Micros};

const PERIOD_US: Micros = 1_000_000;
/// Of a hash table that is filled no more than half, so that counting stays cheap in a flood. Beyond that
/// many holders, only those that were throttled first in a period are counted.
const PLACES: usize = 1_024;

#[derive(Clone, Copy)]
struct Count {
    holder: HolderId,
    class: Class,
    copies: u32,
    /// Those of them that the averages have.
    counted: u32,
}

type Counts = Vec<Option<Count>>;

#[derive(Default)]
pub struct Throttled {
    period: u64,
    current: Counts,
    used: usize,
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
            (self.period, self.used) = (period, 0);
        }
        let mut place = (holder.0.wrapping_mul(0x9e37_79b9) >> 22) as usize + class as usize;
        loop {
            match &mut self.current[place % PLACES] {
                Some(count) if (count.holder, count.class) == (holder, class) => {
                    return count.copies = count.copies.saturating_add(copies);
                }
                Some(_) => place += 1,
                None if self.used >= PLACES / 2 => return,
                free => {
                    self.used += 1;
                    return *free = Some(Count { holder, class, copies, counted: 0 });
                }
            }
        }
    }

    /// The copies that each holder was refused in each class, in the last whole second.
    pub fn last_second(&self, now_us: Micros) -> impl Iterator<Item = (HolderId, Class, u32)> {
        let counts = match (now_us / PERIOD_US).saturating_sub(self.period) {
            0 => &self.previous[..],
            1 => &self.current[..],
            _ => &[],
        };
        counts.iter().flatten().map(|it| (it.holder, it.class, it.copies))
    }

    /// The same since the last [`mark_counted`](Self::mark_counted), which must come more often than once a second.
    pub fn uncounted(&self) -> impl Iterator<Item = (HolderId, Class, u32)> {
        let counts = self.previous.iter().chain(&self.current).flatten();
        counts.filter(|it| it.copies > it.counted).map(|it| (it.holder, it.class, it.copies - it.counted))
    }

    pub fn mark_counted(&mut self) {
        self.previous.iter_mut().chain(&mut self.current).flatten().for_each(|it| it.counted = it.copies);
    }
}
