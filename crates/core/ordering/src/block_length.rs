//! How long a busy block lasts at least.
//!
//! A seal waits for the watermarks of the block two before it, so two blocks together last as long as a watermark takes to come round.
//! A take waits for the rest of its block, and more takes fall into a long block than into a short one. So they wait least if the two
//! are equal. The leader times the watermarks, and gives each block half of their usual time.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_policy::timers::Timers;
use tidewater_types::Micros;

/// The usual time is the median of so many. A failure holds up only two blocks, and must not lengthen those that follow.
const TIMED_BLOCKS: usize = 7;

#[derive(Default)]
pub struct BlockLength {
    /// When this leader wrote the last seal.
    sealed_us: Option<Micros>,
    /// When it wrote the one before, until that one's watermarks have come.
    awaited_us: Option<Micros>,
    rounds_us: VecDeque<Micros>,
    usual_round_us: Option<Micros>,
    /// From when the pacer began to hold a burst, until it is taken to have ended.
    burst_us: Range<Micros>,
}

impl BlockLength {
    /// The open block has all the watermarks that it needs.
    pub fn note_watermarks(&mut self, now_us: Micros) {
        let Some(sealed_us) = self.awaited_us.take() else { return };
        self.rounds_us.push_front(now_us - sealed_us);
        self.rounds_us.truncate(TIMED_BLOCKS);
        let mut rounds_us = Vec::from(self.rounds_us.clone());
        rounds_us.sort_unstable();
        self.usual_round_us = (rounds_us.len() == TIMED_BLOCKS).then(|| rounds_us[TIMED_BLOCKS / 2]);
    }

    pub fn note_seal(&mut self, now_us: Micros, was_idle: bool) {
        // After an idle block the watermarks have long been there, and nothing shows when they came.
        self.awaited_us = self.sealed_us.replace(now_us).filter(|_| !was_idle);
    }

    /// A burst's watermarks come round ever later, and the usual time does not show that. The leader sees only the part of it
    /// that has arrived, and that comes in lumps. So from when the pacer `is_holding` until a round trip after, a block takes half
    /// of what it may, and the next need not take more than it can. That begins after a round trip, by when a flood shows itself.
    pub fn in_a_burst_us(&mut self, now_us: Micros, is_holding: bool, timers: &Timers) -> Micros {
        if is_holding {
            let start_us = if self.burst_us.contains(&now_us) { self.burst_us.start } else { now_us };
            self.burst_us = start_us..now_us + timers.round_trip_us;
        }
        let has_lasted = now_us >= self.burst_us.start + timers.round_trip_us;
        if has_lasted && now_us < self.burst_us.end { timers.longest_block_us / 2 } else { 0 }
    }

    pub fn shortest_us(&self, timers: &Timers) -> Micros {
        let half_us = self.usual_round_us.map_or(timers.shortest_block_us, |round_us| round_us / 2);
        half_us.clamp(timers.least_block_us, timers.idle_block_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lengths of 40 blocks in milliseconds, if the watermarks of each take `round_ms` of its number to come round.
    fn lengths_ms(round_ms: impl Fn(usize) -> u64) -> Vec<u64> {
        let (timers, mut length) = (Timers::new(2_000, 24_000), BlockLength::default());
        let mut seals_us = vec![0, 24_000];
        seals_us.iter().for_each(|&at_us| length.note_seal(at_us, false));
        for block in 0..40 {
            let (last_us, come_us) = (seals_us[block + 1], seals_us[block] + 1_000 * round_ms(block));
            length.note_watermarks(come_us.max(last_us));
            seals_us.push(come_us.max(last_us + length.shortest_us(&timers)));
            length.note_seal(seals_us[block + 2], false);
        }
        seals_us[1..].windows(2).map(|pair| (pair[1] - pair[0]) / 1_000).collect()
    }

    #[test]
    fn blocks_become_even_whether_watermarks_are_quick_or_slow() {
        assert_eq!(lengths_ms(|_| 100)[..2], [76, 24]);
        for (round_ms, block_ms) in [(100, 50), (36, 18), (4, 10)] {
            assert_eq!(lengths_ms(|_| round_ms)[10..], [block_ms; 30]);
        }
    }

    #[test]
    fn a_burst_keeps_blocks_long_between_its_lumps_and_no_longer() {
        let (timers, mut length) = (Timers::new(2_000, 24_000), BlockLength::default());
        let turns = [
            (0, false),
            (10, true),
            (30, false),
            (32, true),
            (34, false),
            (55, false),
            (56, false),
            (60, true),
        ];
        let least_ms =
            turns.map(|(ms, is_holding)| length.in_a_burst_us(1_000 * ms, is_holding, &timers) / 1_000);
        assert_eq!(least_ms, [0, 0, 0, 0, 100, 100, 0, 0]);
    }

    #[test]
    fn a_delay_that_has_passed_lengthens_only_a_few_later_blocks() {
        assert_eq!(lengths_ms(|block| if block == 20 || block == 21 { 150 } else { 40 })[22..], [20; 18]);
        assert_eq!(lengths_ms(|block| if block < 20 { 150 } else { 40 })[30..], [20; 10]);
    }
}
