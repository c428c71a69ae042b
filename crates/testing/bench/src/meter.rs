//! Shows how a run is going, on standard error.

use std::io::{self, Write};
use std::time::Instant;

use indicatif::HumanCount;
use tidewater_types::Micros;

use crate::clock;
use crate::generator::Progress;

pub struct Meter {
    began: Instant,
    duration_us: Micros,
    seconds_shown: u64,
    last: Progress,
}

impl Meter {
    pub fn new(duration_us: Micros) -> Self {
        Self { began: Instant::now(), duration_us, seconds_shown: 0, last: Progress::default() }
    }

    pub fn step(&self, what: &str) {
        // A run goes on although nobody watches.
        writeln!(io::stderr(), "[{:5.1} s] {what}", self.began.elapsed().as_secs_f64()).ok();
    }

    /// Prints a line for each second of the measured time, or fewer in a long run.
    pub fn update(&mut self, start_us: Micros, progress: Progress) {
        let (seconds, total) =
            (clock::now_us().saturating_sub(start_us) / 1_000_000, self.duration_us.div_ceil(1_000_000));
        if seconds < self.seconds_shown + total.div_ceil(60) || self.seconds_shown >= total {
            return;
        }
        let rate = |count: fn(&Progress) -> u64| {
            HumanCount((count(&progress) - count(&self.last)) / (seconds - self.seconds_shown)).to_string()
        };
        let mut line = format!(
            "{seconds:>4} of {total} s: {:>9} sent, {:>9} outcomes, {:>9} refused",
            rate(|it| it.copies),
            rate(|it| it.outcomes),
            rate(|it| it.refusals),
        );
        if progress.feed_updates > 0 {
            line += &format!(", {:>9} feed updates", rate(|it| it.feed_updates));
        }
        self.step(&(line + " a second"));
        (self.seconds_shown, self.last) = (seconds, progress);
    }
}
