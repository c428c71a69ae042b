//! How late a worker's turns run, which is how a lack of CPU shows.
//!
//! A worker with too much to do takes ever longer turns, and its queue is in its sockets, where no lane
//! and no executor shows it. A few such turns make its gateways, executors and peers give up on it and
//! send their work to the others, which are as full. So load must be shed well before that.
//!
//! A worker on a busy host is late too, whatever is admitted. But its turns are short, so only their length is a backlog.

use tidewater_types::Micros;

/// With two paces more, the lateness that full workers are held to.
const TARGET_US: Micros = 8_000;
/// The time over which turns are averaged, and the most that one of them counts for.
const MEMORY_US: f64 = 50_000.0;
const MOST_WEIGHT: f64 = 0.25;
/// A turn takes in only a part of what waits in the sockets.
const TURNS_WAITING: Micros = 8;

pub struct Lateness {
    target_us: Micros,
    late_us: f64,
    /// The part of that which its own last turn explains.
    working_us: f64,
    turned_us: Micros,
}

impl Lateness {
    pub fn new(pace_us: Micros) -> Self {
        Self { target_us: TARGET_US + 2 * pace_us, late_us: 0.0, working_us: 0.0, turned_us: 0 }
    }

    /// Says how long after it was due the worker got round to a turn, and how long the last one took. One stall, however long,
    /// leaves a punctual worker under the target.
    pub fn note_turn(&mut self, now_us: Micros, late_us: Micros, turn_us: Micros) {
        let span_us = now_us - std::mem::replace(&mut self.turned_us, now_us);
        for (mean_us, new_us) in [(&mut self.late_us, late_us), (&mut self.working_us, late_us.min(turn_us))]
        {
            let new_us = (new_us as f64).min(3.0 * (*mean_us + self.target_us as f64));
            *mean_us += (span_us as f64 / MEMORY_US).min(MOST_WEIGHT) * (new_us - *mean_us);
        }
    }

    pub fn late_us(&self) -> Micros {
        self.late_us as Micros
    }

    /// The backlog that is as bad.
    pub fn backlog_us(&self) -> Micros {
        TURNS_WAITING * (self.working_us as Micros).saturating_sub(self.target_us)
    }
}
