//! A worker's memory of whom it throttled and when, for settling a customer's complaint.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_types::machine::Status;
use tidewater_types::{Class, HolderId, UnixMillis};

/// About 24 MB, which lasts for hours of unbroken overload.
const MOST_ENTRIES: usize = 1 << 20;
/// A status shows the last whole second, so it tells of a throttle up to this much later.
const DELAY_MS: UnixMillis = 2_500;

/// What `/throttles` is asked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ThrottleQuery {
    pub holder: HolderId,
    pub from_ms: UnixMillis,
    pub to_ms: UnixMillis,
}

/// What one worker knows of a holder in a span of time, give or take 2 s.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Throttles {
    /// The most copies that it refused in a second, for each class in which it refused any.
    pub refused_per_s: Vec<(Class, u32)>,
    /// False if it does not remember that time, or then throttled more holders than it lists.
    pub complete: bool,
}

/// So many copies in a second.
type Refused = (HolderId, Class, u32);

pub(crate) struct ThrottleLog {
    /// All from this time on is there.
    since_ms: UnixMillis,
    /// `None` stands for holders that were not listed.
    entries: VecDeque<(UnixMillis, Option<Refused>)>,
}

impl ThrottleLog {
    pub(crate) fn new(now_ms: UnixMillis) -> Self {
        Self { since_ms: now_ms, entries: VecDeque::new() }
    }

    /// Call at least once a second, with `None` if the worker did not answer.
    pub(crate) fn note(&mut self, now_ms: UnixMillis, status: Option<&Status>) {
        let listed = status.iter().flat_map(|status| &status.holders).filter(|it| it.throttled_per_s > 0.0);
        self.entries
            .extend(listed.map(|it| (now_ms, Some((it.holder, it.class, it.throttled_per_s as u32)))));
        if status.is_none_or(|it| {
            it.metrics.iter().any(|it| it.name == "admission_unlisted_holders" && it.value > 0.0)
        }) {
            self.entries.push_back((now_ms, None));
        }
        while self.entries.len() > MOST_ENTRIES {
            self.since_ms = self.entries.pop_front().map_or(now_ms, |(at_ms, _)| at_ms + 1);
        }
    }

    pub(crate) fn find(
        &self,
        now_ms: UnixMillis,
        ThrottleQuery { holder, from_ms, to_ms }: ThrottleQuery,
    ) -> Throttles {
        let times = from_ms..to_ms.saturating_add(DELAY_MS);
        let (mut most, mut complete) = ([0; 4], self.since_ms <= times.start && times.end <= now_ms);
        for (_, entry) in self.entries.iter().filter(|(at_ms, _)| times.contains(at_ms)) {
            match *entry {
                Some((its, class, refused)) if its == holder => {
                    most[class as usize] = refused.max(most[class as usize])
                }
                Some(_) => {}
                None => complete = false,
            }
        }
        Throttles {
            refused_per_s: Class::ALL.into_iter().zip(most).filter(|&(_, most)| most > 0).collect(),
            complete,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::machine::HolderLoad;

    use super::*;

    #[test]
    fn not_throttled_is_said_only_of_a_time_that_was_seen_whole() {
        let (holder, class) = (HolderId(7), Class::Make);
        let load = HolderLoad { holder, class, offered_per_s: 9.0, throttled_per_s: 4.0, share_per_s: 5.0 };
        let mut log = ThrottleLog::new(10_000);
        log.note(21_500, Some(&Status { holders: vec![load], ..Status::default() }));
        log.note(31_000, None);
        let find = |holder, at_ms| {
            log.find(40_000, ThrottleQuery { holder: HolderId(holder), from_ms: at_ms, to_ms: at_ms })
        };
        assert_eq!(find(7, 20_000), Throttles { refused_per_s: vec![(class, 4)], complete: true });
        for (holder, at_ms, complete) in
            [(8, 20_000, true), (7, 15_000, true), (7, 9_000, false), (7, 30_000, false), (7, 39_000, false)]
        {
            assert_eq!(find(holder, at_ms), Throttles { refused_per_s: Vec::new(), complete }, "{at_ms}");
        }
    }
}
