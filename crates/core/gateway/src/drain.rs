//! Sends a stopping gateway's clients elsewhere, each once it has every verdict that it is owed.
//!
//! A client that always has copies waiting may add no more at the end. Its new ones are *withheld*: it sends them
//! elsewhere after its `Goodbye`, where a refusal would fail them. Orders take longest, so they are withheld first,
//! and cancels wait only for other cancels.

use std::mem;

use tidewater_types::{Class, Entry, Micros};

use crate::ConnectionId;
use crate::limits::MAX_CONNECTIONS;
use crate::sessions::Sessions;
use crate::venue::Venue;

/// A full gateway's clients are sent away over this time, so that they do not all reach the others at once.
const DRAIN_US: Micros = 800_000;
const STEP_US: Micros = 2_000;
const SENT_AWAY_PER_STEP: usize = MAX_CONNECTIONS / (DRAIN_US / STEP_US) as usize;
/// Copies are withheld for this long, or for three times what a commit may take if that is more. Then they are refused.
const WITHHOLD_US: Micros = 300_000;

pub struct Drain {
    began_us: Micros,
    stepped_us: Option<Micros>,
    withholding_since_us: Option<Micros>,
    withheld: Vec<(ConnectionId, u32)>,
}

impl Drain {
    pub fn new(now_us: Micros) -> Self {
        Self { began_us: now_us, stepped_us: None, withholding_since_us: None, withheld: Vec::new() }
    }

    pub fn step(&mut self, now_us: Micros, sessions: &mut Sessions) {
        if now_us >= self.began_us + DRAIN_US {
            self.withholding_since_us.get_or_insert(now_us);
        }
        // A turn may take several steps' time.
        let steps = self.stepped_us.map_or(1, |stepped_us| now_us.saturating_sub(stepped_us) / STEP_US);
        if steps > 0 {
            self.stepped_us = Some(now_us);
            sessions.send_away(SENT_AWAY_PER_STEP * steps as usize);
        }
    }

    fn has_withheld_for(&self, now_us: Micros, span_us: Micros) -> bool {
        self.withholding_since_us.is_some_and(|since_us| now_us >= since_us + span_us)
    }

    /// Says whether it has kept this copy, of a client that can move.
    pub fn withholds(
        &mut self,
        now_us: Micros,
        copy: (ConnectionId, u32),
        entry: &Entry,
        venue: &Venue,
    ) -> bool {
        let cancels = matches!(entry.action.class(), Some(Class::Cancel | Class::Exit));
        let is_withheld = self.has_withheld_for(now_us, if cancels { venue.patience_us } else { 0 });
        self.withheld.extend(is_withheld.then_some(copy));
        is_withheld
    }

    /// This process did not run for a while, so the verdicts that it waits for may be there unread.
    pub fn excuse(&mut self, now_us: Micros, gap_us: Micros) {
        self.withholding_since_us = self.withholding_since_us.map(|since_us| (since_us + gap_us).min(now_us));
    }

    /// The withheld copies, once their clients must not be kept waiting any longer.
    pub fn overdue(&mut self, now_us: Micros, venue: &Venue) -> Vec<(ConnectionId, u32)> {
        let limit_us = (3 * venue.patience_us).clamp(WITHHOLD_US, venue.least_outage_us);
        if self.has_withheld_for(now_us, limit_us) { mem::take(&mut self.withheld) } else { Vec::new() }
    }
}
