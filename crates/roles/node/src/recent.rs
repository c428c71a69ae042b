//! By how much a node's counters have risen in the last few seconds, so that one look at `/status` shows what is slow now.
//!
//! It only remembers statuses that were asked for anyway, which happens at least every 5 s.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use tidewater_types::machine::{Metric, Status};

/// Begins the name of each rise. A histogram's count is its bucket `le="inf"`, and counters that stood still are left out.
pub const RECENT: &str = "recent/";
/// The time that the rises cover.
pub const RECENT_SECONDS: &str = "recent/seconds";

const LEAST_SPAN: Duration = Duration::from_secs(4);
const KEEP_EVERY: Duration = Duration::from_secs(1);

type Counts = HashMap<(String, Vec<(String, String)>), f64>;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Recent(VecDeque<(Instant, Counts)>);

fn counters(status: &Status) -> impl Iterator<Item = &Metric> {
    status.metrics.iter().filter(|it| {
        let is_count = || it.labels.last().is_some_and(|(key, bound)| key == "le" && bound == "inf");
        it.name.ends_with("_total") || it.name.ends_with("_sum") || is_count()
    })
}

impl Recent {
    pub(crate) fn note(&mut self, now: Instant, status: &Status) {
        if self.0.back().is_none_or(|&(last, _)| now >= last + KEEP_EVERY) {
            let counts = counters(status).map(|it| ((it.name.clone(), it.labels.clone()), it.value));
            self.0.push_back((now, counts.collect()));
        }
        while self.0.get(1).is_some_and(|&(next, _)| now >= next + LEAST_SPAN) {
            self.0.pop_front();
        }
    }

    /// Adds nothing in a node's first seconds, which are not like the rest.
    pub(crate) fn add_rises(&self, now: Instant, status: &mut Status) {
        let Some((then, earlier)) = self.0.front().filter(|(then, _)| now >= *then + LEAST_SPAN) else {
            return;
        };
        let rises = Vec::from_iter(counters(status).filter_map(|it| {
            let key = (it.name.clone(), it.labels.clone());
            // A link's counters begin again with each connection, and a leader's with each term.
            let value = it.value - earlier.get(&key).filter(|&&before| before <= it.value).unwrap_or(&0.0);
            (value > 0.0).then(|| Metric { name: format!("{RECENT}{}", it.name), labels: key.1, value })
        }));
        status.metrics.extend(rises);
        status.add(RECENT_SECONDS, &[], (now - *then).as_secs_f64());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rises_cover_the_last_few_seconds_and_outlive_a_counter_that_begins_again() {
        let (mut recent, start) = (Recent::default(), Instant::now());
        let mut look = |at_s, count| {
            let (now, mut status) = (start + Duration::from_secs(at_s), Status::default());
            status.add("packets_total", &[], count);
            status.add("height", &[], count);
            recent.note(now, &status);
            recent.add_rises(now, &mut status);
            Vec::from_iter(status.metrics[2..].iter().map(|it| it.value))
        };
        assert_eq!(look(0, 10.0), [0.0; 0]);
        assert_eq!(look(3, 20.0), [0.0; 0]);
        assert_eq!(look(5, 50.0), [40.0, 5.0]);
        assert_eq!(look(8, 60.0), [40.0, 5.0]);
        assert_eq!(look(13, 60.0), [5.0]);
        assert_eq!(look(18, 7.0), [7.0, 5.0]);
    }
}
