//! Lets `scripts/time-executor.py` give two builds short turns, so that both meet the same noise.

use std::time::{Duration, Instant};

const ENTRIES_PER_TURN: usize = 100_000;

pub struct Turns {
    /// The entries left in this turn. `None` if this build runs alone.
    left: Option<usize>,
}

impl Turns {
    pub fn new(is_shared: bool) -> Self {
        Self { left: is_shared.then_some(0) }
    }

    /// At a turn's end, says so and waits for a line on standard input. Returns how long that took.
    pub fn before(&mut self, entries: usize) -> Duration {
        let (Some(left), began) = (&mut self.left, Instant::now()) else { return Duration::ZERO };
        if *left == 0 {
            println!("waiting");
            std::io::stdin().read_line(&mut String::new()).expect("standard input can be read");
            *left = ENTRIES_PER_TURN;
        }
        *left = left.saturating_sub(entries);
        began.elapsed()
    }
}
