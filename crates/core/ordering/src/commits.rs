//! How long anchors take to commit here, and how long the next has been waited for.

use std::collections::VecDeque;

use tidewater_policy::timers::Timers;
use tidewater_types::Micros;
use tidewater_types::venue::Layout;

use crate::chain::Chain;

/// The usual time is the shortest of the last two windows with a commit. A window begins only with an anchor that came
/// after the last one began, so the waits that one outage ends all fall in one window, and never count.
const WINDOW_US: Micros = 200_000;
/// Syncs and turns of the loop may add this much to two round trips before the venue counts as slow.
pub const SLACK_US: Micros = 30_000;

#[derive(Default)]
pub struct Commits {
    index: u64,
    committed_us: Micros,
    /// When the uncommitted anchors of this term came, each with the last index that came then.
    pending: VecDeque<(u64, Micros)>,
    /// Of the open window and the one before. They begin at 0, since a start knows of no slowness.
    shortest_us: [Micros; 2],
    window_us: Micros,
}

impl Commits {
    pub fn new(now_us: Micros, chain: &Chain) -> Self {
        Self { index: chain.committed().id.index, committed_us: now_us, ..Self::default() }
    }

    /// A new term may drop the anchors that are waiting.
    pub fn note_term(&mut self) {
        self.pending.clear();
    }

    /// Returns whether an anchor has committed since the last call.
    pub fn follow(&mut self, now_us: Micros, chain: &Chain) -> bool {
        let (committed, tip) = (chain.committed().id.index, chain.tip().id);
        if tip.term == chain.term() && tip.index > self.pending.back().map_or(committed, |&(last, _)| last) {
            self.pending.push_back((tip.index, now_us));
        }
        // A slow disk commits many at once, and the oldest of them shows how slow it is.
        let settled = self.pending.front().copied().filter(|&(last, _)| last <= committed);
        while self.pending.pop_front_if(|(last, _)| *last <= committed).is_some() {}
        if let Some((_, came_us)) = settled {
            if now_us >= self.window_us + WINDOW_US && came_us >= self.window_us {
                (self.shortest_us, self.window_us) = ([Micros::MAX, self.shortest_us[0]], now_us);
            }
            self.shortest_us[0] = self.shortest_us[0].min(now_us - came_us);
        }
        let is_news = committed > self.index;
        if is_news {
            (self.index, self.committed_us) = (committed, now_us);
        }
        is_news
    }

    /// The timers for a venue as slow as this one has proved to be. `votes_us` is what a quorum's links and disks take.
    /// That needs no leader, and so is known before the first slow commit. Commits show any other cause.
    /// `syncs_us` of it is the disks'. A vote may wait for a worker's and then a primary's, each behind another sync.
    pub fn timers(&self, layout: &Layout, votes_us: Option<Micros>, syncs_us: Micros) -> Timers {
        let round_trip_us = round_trip_us(layout, votes_us);
        let usual_us = self.shortest_us[0].min(self.shortest_us[1]);
        let explained_us = 2 * (round_trip_us + syncs_us + layout.pace_us) + SLACK_US;
        Timers::new(layout.pace_us, if usual_us > explained_us { usual_us } else { round_trip_us })
    }

    /// How long a commit has been due, counting from no earlier than `since_us`. With nothing waiting, the next
    /// is due with the next idle block.
    pub fn waited_us(&self, now_us: Micros, since_us: Micros, timers: &Timers) -> Micros {
        let since_us = since_us.max(self.committed_us);
        now_us.saturating_sub(match self.pending.front() {
            Some(&(_, came_us)) => came_us.max(since_us),
            None => since_us + timers.idle_block_us,
        })
    }

    pub fn committed_us(&self) -> Micros {
        self.committed_us
    }
}

/// The round trip that links and disks account for, if they take `votes_us` for a quorum's votes.
pub fn round_trip_us(layout: &Layout, votes_us: Option<Micros>) -> Micros {
    let given_us = layout.longest_round_trip_us();
    votes_us.filter(|&votes_us| votes_us > given_us + SLACK_US).unwrap_or(given_us)
}
