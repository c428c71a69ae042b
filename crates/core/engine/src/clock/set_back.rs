//! Setting the venue's clock back, after a start on clocks that were ahead.
//!
//! It happens at the end of a block that begins an epoch. Timers keep the time that they had left. The engine
//! no longer remembers the keys that ran at times that will now come again, so those times are *spent*: no key
//! that was created in them ever runs. When the clock reaches such times it skips them, and then runs slow until
//! the wall clocks have caught up.

use std::mem;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::peer::ClockOrder;
use tidewater_types::{Key, UnixMillis};

/// Beyond this many, two runs count as one, with the gap between them.
const MOST_RUNS: usize = 16;
/// A gateway's idea of the time may be a little ahead of the newest anchor's.
pub const KEY_LEAD_MS: u64 = 2 * KEY_FUTURE_MS;
/// A gap between two runs is an outage, through which gateways told the time, or a leap from one wrong clock to another.
/// Nothing in the chain says which, and a leap that is spent puts the clock that far ahead again. So a gap counts as an
/// outage if it is this short, or if it is a small part of the clock's error, as a second error would hardly be.
const SHORT_GAP_MS: u64 = 300_000;
const GAPS_PER_ERROR: u64 = 10;
/// After a skip, the clock may run slow for this many times its length.
const EASE_TIMES: u64 = 25;

/// The times through which the clock has run.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Times {
    /// When it last leapt.
    since: UnixMillis,
    /// For each run before that, the creation times of the keys that could run in it.
    runs: Vec<Range<UnixMillis>>,
    spent: Vec<Range<UnixMillis>>,
    pub set_backs: u32,
}

impl Times {
    #[inline(always)]
    pub fn is_spent(&self, key: Key) -> bool {
        self.spent.iter().any(|times| times.contains(&key.created()))
    }

    #[inline]
    pub fn advance(&mut self, before: UnixMillis, now: UnixMillis) {
        if now > before + KEY_LIFETIME_MS + KEY_LEAD_MS {
            self.leap(before, now);
        }
    }

    fn leap(&mut self, before: UnixMillis, now: UnixMillis) {
        self.runs.push(self.since.saturating_sub(KEY_LIFETIME_MS)..before + KEY_LEAD_MS);
        self.since = now;
        self.runs = joined(mem::take(&mut self.runs));
    }

    /// `remembered` are the creation times of the keys that are about to be forgotten, in order.
    pub fn set_back(
        &mut self,
        SetBack { from, to }: SetBack,
        remembered: impl Iterator<Item = Range<UnixMillis>>,
    ) {
        let lasted = from - self.since + KEY_LIFETIME_MS;
        self.leap(from, to);
        // Another set-back may go beyond the gaps between these.
        let before =
            self.runs.iter().filter(|run| run.start < to).map(|run| run.start..run.end.min(to)).collect();
        self.widen_runs(to, remembered.filter(|times| times.end > from + KEY_LEAD_MS));
        self.spent.extend(mem::replace(&mut self.runs, before));
        let passed = self.spent.extract_if(.., |times| times.end <= to).collect();
        self.spent.extend(joined(passed));
        // Keys that were made from the wall clocks have expired meanwhile. Those clocks may still be ahead, so the times
        // before that are left for another set-back.
        self.spent.push(to.saturating_sub(lasted)..to + KEY_FUTURE_MS);
        self.set_backs += 1;
    }

    /// Adds the other times after `to` whose keys have had a final answer: those that gateways went on telling through
    /// an outage, and those of `early` keys.
    fn widen_runs(&mut self, to: UnixMillis, early: impl Iterator<Item = Range<UnixMillis>>) {
        for next in 1..self.runs.len() {
            let (resumed, run) = (self.runs[next].start, &mut self.runs[next - 1]);
            if run.end > to && resumed <= run.end + SHORT_GAP_MS.max((run.end - to) / GAPS_PER_ERROR) {
                run.end = run.end.max(resumed);
            }
        }
        // The clock eases for as long as one skip needs, so what it skips at one go must be one range.
        for times in mem::take(&mut self.runs).into_iter().chain(early) {
            match self.runs.last_mut() {
                Some(last) if last.end > to && times.start <= last.end + KEY_LEAD_MS => {
                    *last = last.start.min(times.start)..last.end.max(times.end);
                }
                _ => self.runs.push(times),
            }
        }
    }

    pub fn order(&self, now: UnixMillis) -> Option<ClockOrder> {
        let ahead = self
            .spent
            .iter()
            .filter(|times| times.start <= now + KEY_LEAD_MS && times.end > now + KEY_LEAD_MS);
        // The last are those that the newest set-back came to. They were not skipped, and nor were any before them.
        let came_to = self.spent.last().map_or(0, |times| times.end - KEY_FUTURE_MS);
        let is_easing = |times: &Range<UnixMillis>| {
            times.start > 0
                && times.end > came_to
                && (times.start..times.end + EASE_TIMES * (times.end - times.start)).contains(&now)
        };
        let skip = ahead.map(|times| times.end).max().map(ClockOrder::SkipTo);
        skip.or_else(|| self.spent.iter().rev().skip(1).any(is_easing).then_some(ClockOrder::Ease))
    }
}

/// At most [`MOST_RUNS`] ranges that cover these. The nearest are joined first, which spends the least time between them.
fn joined(mut ranges: Vec<Range<UnixMillis>>) -> Vec<Range<UnixMillis>> {
    ranges.sort_by_key(|times| times.start);
    while ranges.len() > MOST_RUNS {
        let gap = |&next: &usize| ranges[next].start.saturating_sub(ranges[next - 1].end);
        let next = (1..ranges.len()).min_by_key(gap).expect("there are several");
        let end = ranges.remove(next).end;
        ranges[next - 1].end = ranges[next - 1].end.max(end);
    }
    ranges
}

/// How what is stored changes when the clock goes back.
#[derive(Clone, Copy)]
pub struct SetBack {
    pub from: UnixMillis,
    pub to: UnixMillis,
}

impl SetBack {
    /// A time that keeps its distance from the present.
    pub fn time(self, time: UnixMillis) -> UnixMillis {
        time.saturating_sub(self.from - self.to)
    }

    /// A time that the message `by` has set. One from before the clock went wrong was meant as it stands.
    pub fn deadline(self, at: UnixMillis, by: Key) -> UnixMillis {
        if by.created() > self.to || at < self.from { self.time(at) } else { at }
    }

    /// The key of the message that last decided something. It must bar no new one.
    pub fn key(self, key: Key) -> Key {
        key.min(Key::new(self.to, 0))
    }
}
