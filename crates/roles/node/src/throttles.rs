//! A worker's memory of whom it throttled and when, for settling a customer's complaint.

mod file;
mod writer;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_types::machine::Status;
use tidewater_types::{Class, HolderId, UnixMillis};

pub(crate) use self::writer::ThrottleWriter;

/// About 24 MB, which lasts for hours of unbroken overload.
const MOST_ENTRIES: usize = 1 << 20;
/// A status shows the last whole second, so a longer wait for the next may skip one.
const LONGEST_GAP_MS: u64 = 1_000;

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
    /// The most copies that it refused in a second, for each class in which it refused any. Those that another worker was given
    /// first count as 0.
    pub refused_per_s: Vec<(Class, u32)>,
    /// False if it does not remember that time, or then throttled more holders than it lists.
    pub complete: bool,
    /// The most shards that the venue had then, if it knows.
    #[serde(default)]
    pub shards: Option<u8>,
}

impl ThrottleQuery {
    /// A status shows the last whole second, so it tells of a throttle up to this much later.
    pub const DELAY_MS: UnixMillis = 2_500;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Entry {
    Refused {
        at_ms: UnixMillis,
        holder: HolderId,
        class: Class,
        per_s: u32,
    },
    /// Holders may have been throttled then, and are not listed.
    Unknown {
        from_ms: UnixMillis,
        to_ms: UnixMillis,
    },
    /// The cluster file had this many from then on.
    Shards {
        at_ms: UnixMillis,
        shards: u8,
    },
}

impl Entry {
    fn end_ms(&self) -> UnixMillis {
        let (Self::Refused { at_ms: end_ms, .. }
        | Self::Unknown { to_ms: end_ms, .. }
        | Self::Shards { at_ms: end_ms, .. }) = *self;
        end_ms
    }
}

#[derive(Clone)]
pub(crate) struct ThrottleLog {
    /// The first stands for all that is not kept.
    entries: VecDeque<Entry>,
    noted_ms: UnixMillis,
    shards: Option<u8>,
}

impl ThrottleLog {
    pub(crate) fn new(now_ms: UnixMillis) -> Self {
        Self {
            entries: [Entry::Unknown { from_ms: 0, to_ms: now_ms }].into(),
            noted_ms: now_ms,
            shards: None,
        }
    }

    /// Call at least once a second, with `None` if the worker did not answer. Returns what it added.
    pub(crate) fn note(&mut self, at_ms: UnixMillis, status: Option<&Status>) -> Vec<Entry> {
        let listed = status.iter().flat_map(|status| &status.holders);
        let mut added: Vec<_> = listed
            .filter_map(|it| {
                Some(Entry::Refused {
                    at_ms,
                    holder: it.holder,
                    class: it.class,
                    per_s: it.refused_last_second?,
                })
            })
            .collect();
        if status.is_none_or(|it| {
            it.metrics.iter().any(|it| it.name == "admission_unlisted_holders" && it.value > 0.0)
        }) {
            added.push(Entry::Unknown { from_ms: at_ms, to_ms: at_ms });
        }
        added.extend(self.gap_until(at_ms));
        self.noted_ms = at_ms;
        added.iter().for_each(|&entry| self.push(entry));
        added
    }

    /// Returns what it added.
    pub(crate) fn note_shards(&mut self, at_ms: UnixMillis, shards: u8) -> Option<Entry> {
        let is_news = self.shards.replace(shards) != Some(shards);
        is_news.then_some(Entry::Shards { at_ms, shards }).inspect(|&entry| self.push(entry))
    }

    fn gap_until(&self, now_ms: UnixMillis) -> Option<Entry> {
        (now_ms > self.noted_ms + LONGEST_GAP_MS)
            .then_some(Entry::Unknown { from_ms: self.noted_ms, to_ms: now_ms })
    }

    /// `earlier` ends where this one began.
    fn continue_from(&mut self, earlier: Self) {
        let later = std::mem::replace(&mut self.entries, earlier.entries);
        later.into_iter().skip(1).for_each(|entry| self.push(entry));
    }

    fn push(&mut self, entry: Entry) {
        self.entries.push_back(entry);
        if self.entries.len() > MOST_ENTRIES {
            self.entries.pop_front();
            self.entries[0] = Entry::Unknown { from_ms: 0, to_ms: self.entries[0].end_ms() };
        }
    }

    pub(crate) fn find(&self, now_ms: UnixMillis, query: ThrottleQuery) -> Throttles {
        let times = query.from_ms..query.to_ms.saturating_add(ThrottleQuery::DELAY_MS);
        let (mut most, mut complete, mut shards) = ([None; 4], times.end <= now_ms, None);
        for entry in self.entries.iter().copied().chain(self.gap_until(now_ms)) {
            match entry {
                Entry::Refused { at_ms, holder, class, per_s }
                    if holder == query.holder && times.contains(&at_ms) =>
                {
                    most[class as usize] = Some(per_s).max(most[class as usize])
                }
                Entry::Shards { at_ms, shards: count } if at_ms <= times.start => shards = Some(count),
                Entry::Shards { at_ms, shards: count } if at_ms < times.end => {
                    shards = shards.map(|it| count.max(it))
                }
                Entry::Refused { .. } | Entry::Shards { .. } => {}
                Entry::Unknown { from_ms, to_ms } => complete &= to_ms < times.start || from_ms >= times.end,
            }
        }
        Throttles {
            refused_per_s: Class::ALL
                .into_iter()
                .zip(most)
                .filter_map(|(class, most)| Some((class, most?)))
                .collect(),
            shards,
            complete,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::machine::HolderLoad;

    use super::file::ThrottleFile;
    use super::*;

    /// Notes that nobody is throttled, as often as a worker does, until just before then.
    pub(super) fn idle(log: &mut ThrottleLog, until_ms: UnixMillis) {
        (log.noted_ms..until_ms)
            .step_by(700)
            .for_each(|at_ms| drop(log.note(at_ms, Some(&Status::default()))));
    }

    #[test]
    fn a_worker_tells_of_refused_repeats_and_of_the_shards_that_there_were() {
        let mut log = ThrottleLog::new(10_000);
        let load = serde_json::json!({ "holder": 7, "class": Class::Take, "offered_per_s": 1, "share_per_s": 0, "refused_last_second": 0 });
        log.note_shards(11_000, 2);
        log.note(
            16_000,
            Some(&Status { holders: vec![serde_json::from_value(load).unwrap()], ..Status::default() }),
        );
        log.note_shards(20_000, 1);
        let find =
            |at_ms| log.find(40_000, ThrottleQuery { holder: HolderId(7), from_ms: at_ms, to_ms: at_ms });
        assert_eq!([10_000, 19_000, 21_000].map(|it| find(it).shards), [None, Some(2), Some(1)]);
        assert_eq!(find(15_000).refused_per_s, [(Class::Take, 0)]);
    }

    #[test]
    fn not_throttled_is_said_only_of_a_time_that_was_seen_whole() {
        let (holder, class) = (HolderId(7), Class::Make);
        let load = HolderLoad {
            holder,
            class,
            offered_per_s: 9.0,
            throttled_per_s: 4.0,
            refused_last_second: Some(4),
            share_per_s: 5.0,
            cost_percent: 100,
        };
        let mut log = ThrottleLog::new(10_000);
        idle(&mut log, 21_500);
        log.note(21_500, Some(&Status { holders: vec![load], ..Status::default() }));
        idle(&mut log, 31_000);
        log.note(31_000, None);
        idle(&mut log, 40_000);
        let find = |holder, at_ms| {
            log.find(40_000, ThrottleQuery { holder: HolderId(holder), from_ms: at_ms, to_ms: at_ms })
        };
        assert_eq!(
            find(7, 20_000),
            Throttles { refused_per_s: vec![(class, 4)], complete: true, shards: None }
        );
        for (holder, at_ms, complete) in
            [(8, 20_000, true), (7, 15_000, true), (7, 9_000, false), (7, 30_000, false), (7, 39_000, false)]
        {
            assert_eq!(
                find(holder, at_ms),
                Throttles { refused_per_s: Vec::new(), complete, shards: None },
                "{at_ms}"
            );
        }
    }

    #[test]
    fn the_seconds_around_a_pause_are_unknown() {
        let mut log = ThrottleLog::new(10_000);
        idle(&mut log, 20_000);
        let query = |at_ms| ThrottleQuery { holder: HolderId(7), from_ms: at_ms, to_ms: at_ms };
        for _ in 0..2 {
            assert_eq!([15_000, 19_500].map(|it| log.find(23_000, query(it)).complete), [true, false]);
            log.note(23_000, Some(&Status::default()));
        }
    }

    #[test]
    fn a_restart_forgets_only_the_time_around_it_and_damage_only_what_follows() {
        let (dir, now_ms) = (tempfile::tempdir().unwrap(), tidewater_net::now().wall_ms);
        let (path, ago) = (dir.path().join("logs/throttles"), |minutes: u64| now_ms - 60_000 * minutes);
        let (holder, class) = (HolderId(7), Class::Make);
        let load = HolderLoad {
            cost_percent: 100,
            holder,
            class,
            offered_per_s: 9.0,
            throttled_per_s: 4.0,
            refused_last_second: Some(4),
            share_per_s: 5.0,
        };
        let (file, mut log) = ThrottleFile::open(path.clone(), ago(30)).unwrap();
        idle(&mut log, ago(20));
        let added = log.note(ago(20), Some(&Status { holders: vec![load], ..Status::default() }));
        file.append(now_ms, &added, || log).unwrap();
        let text = std::fs::read_to_string(&path).unwrap();

        let after_restart = || {
            let (_, log) = ThrottleFile::open(path.clone(), now_ms).unwrap();
            [40, 25, 20, 10, 0].map(|minutes| {
                let query = ThrottleQuery { holder, from_ms: ago(minutes), to_ms: ago(minutes) };
                let found = log.find(now_ms + 10_000, query);
                found.refused_per_s.first().map(|&(_, per_s)| per_s).or(found.complete.then_some(0))
            })
        };
        assert_eq!(after_restart(), [None, Some(0), Some(4), Some(0), None]);
        std::fs::write(&path, text + "{\"at_ms\":1").unwrap();
        assert_eq!(after_restart(), [None, Some(0), Some(4), None, None]);
    }
}
