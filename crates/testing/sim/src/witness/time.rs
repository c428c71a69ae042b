//! Holds the committed anchors to what the venue promises of its clock, and of the outages that its seals say.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::clock::ClockState;
use tidewater_types::dag::{Anchor, AnchorId, Start, WorkerTips};
use tidewater_types::seal::Rules;
use tidewater_types::{Height, Micros, REPLICAS, UnixMillis};

use crate::MS;
use crate::outcome::Coverage;
use crate::world::Failure;

const LONGEST_LEAP_MS: u64 = 300_000;
/// An outage lasts over 1 s. A replica may learn of its end later than the witness does.
const SILENCE_US: Micros = 700 * MS;
/// A leader may say an outage this long after its end.
const SAYING_US: Micros = 1_500 * MS;

#[derive(Default)]
pub struct Time {
    /// The operator has said `set-clock`.
    pub is_confirmed: bool,
    /// As of the newest commit.
    pub state: ClockState,
    /// The longest outage that a seal has said, since this was last taken.
    pub said_ms: u32,
    /// Only three that count are caught up. What commits meanwhile was proposed before.
    pub lacks_a_fourth: bool,
    now_us: Micros,
    /// When the last block was made, and when each shard last had a batch committed.
    made_us: Micros,
    moved_us: Vec<Micros>,
    /// When each anchor was proposed, until it commits.
    proposed_us: BTreeMap<AnchorId, Micros>,
    /// The last time at which any of those had been long ago, or a cold start was under way.
    blocked_us: Micros,
    /// Seals that said an outage when there had been none. Those of a leader that was cut off never commit.
    groundless: BTreeSet<AnchorId>,
    /// A cold start has begun since the last seal.
    is_cold: bool,
    /// The clock has not moved since an anchor of rules before 4. Its next step may follow the wall clocks however far.
    is_handing_over: bool,
    /// The time of the last seal.
    sealed: UnixMillis,
}

impl Time {
    pub fn tick(&mut self, now_us: Micros) {
        self.now_us = now_us;
        if self.moved_us.iter().chain([&self.made_us]).any(|at_us| now_us > at_us + SILENCE_US)
            || self.is_cold
        {
            self.blocked_us = now_us;
        }
    }

    pub fn block_made(&mut self) {
        self.made_us = self.now_us;
    }

    pub fn proposed(&mut self, anchor: &Anchor) {
        self.proposed_us.entry(anchor.id).or_insert(self.now_us);
        if anchor.start == Start::Warm
            && anchor.seal.blocked_ms > 0
            && self.now_us > self.blocked_us + SAYING_US
        {
            self.groundless.insert(anchor.id);
        }
    }

    pub fn committed(
        &mut self,
        parent: &Anchor,
        anchor: &Anchor,
        coverage: &mut Coverage,
    ) -> Result<(), Failure> {
        let index = anchor.id.index;
        let Some(leap_ms) = anchor.time.checked_sub(parent.time) else {
            return Err(format!("the clock goes back at anchor {index}"));
        };
        let is_handing_over = parent.rules < Rules::V4 || self.is_handing_over && parent.rules == Rules::V4;
        self.is_handing_over = is_handing_over && leap_ms == 0;
        let is_new = parent.height == Height(0) || is_handing_over;
        if leap_ms > LONGEST_LEAP_MS + self.now_us / MS && !is_new && !self.is_confirmed {
            return Err(format!("the clock leaps by {leap_ms} ms at anchor {index}, unconfirmed"));
        }
        // Batches that only a later leader got committed show that makers could cancel when they were proposed, and not since.
        let is_inherited = self.proposed_us.keys().any(|it| it.term > anchor.id.term);
        let moved_us = self.proposed_us.remove(&anchor.id).filter(|_| is_inherited).unwrap_or(self.now_us);
        self.proposed_us.retain(|it, _| it.term >= anchor.id.term);
        self.moved_us.resize(anchor.cut.shards().into(), 0);
        let shards = parent.cut.0.chunks(REPLICAS).zip(anchor.cut.0.chunks(REPLICAS));
        for (at_us, (before, after)) in self.moved_us.iter_mut().zip(shards) {
            let has_moved = before.iter().zip(after).any(|(before, after)| adds_a_batch(before, after));
            *at_us = if has_moved && !self.lacks_a_fourth { moved_us.max(*at_us) } else { *at_us };
        }
        self.is_cold |= anchor.start != Start::Warm;
        // A block of older rules ends as of before the stop. The first of today's must say the outage.
        if anchor.height == parent.height || anchor.rules < Rules::CURRENT {
            return Ok(());
        }
        let has_gap = anchor.time > std::mem::replace(&mut self.sealed, anchor.time) + 1_000;
        let (was_cold, is_said) = (self.is_cold, anchor.seal.blocked_ms > 0);
        (self.is_cold, self.state) = (anchor.start != Start::Warm, anchor.seal.clock);
        self.said_ms = self.said_ms.max(anchor.seal.blocked_ms);
        coverage.add("outages said", (is_said && parent.seal.blocked_ms == 0).into());
        for (name, state) in
            [("unconfirmed leaps", ClockState::Unconfirmed), ("leads eased", ClockState::Easing)]
        {
            coverage.add(name, (anchor.seal.clock == state && parent.seal.clock != state).into());
        }
        if was_cold && !is_said && parent.height > Height(0) {
            Err(format!("block {} follows a cold start, and says no outage", anchor.height))
        } else if !was_cold && !has_gap && self.groundless.contains(&anchor.id) {
            Err(format!(
                "block {} says an outage of {} ms, and there was none",
                anchor.height, anchor.seal.blocked_ms
            ))
        } else {
            Ok(())
        }
    }
}

/// A new worker's lanes open empty, which serves nobody.
fn adds_a_batch(before: &WorkerTips, after: &WorkerTips) -> bool {
    before != after && after.tips.iter().any(|tip| tip.seq > 0)
}
