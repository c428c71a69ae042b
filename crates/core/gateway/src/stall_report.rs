//! Tells the workers why this gateway's watermarks are late, so that they need not guess. They wait for one that is
//! busy or far away, and not for one that stands still.

use tidewater_policy::timers::Timers;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{StallReport, ToWorker};
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId};

use crate::routes::Routes;

/// What lasts is said again this often.
const REPEAT_US: Micros = 100_000;
/// Stalls are forgotten at one part in this many of the time, so rarer ones never add up.
const STALL_SHARE: Micros = 10;
/// It says that it stalls while it remembers half of this.
const MOST_STALLED_US: Micros = 100_000;

pub struct StallReporter {
    is_far: [bool; REPLICAS],
    trailing_us: Micros,
    /// When the last poll asked for the next.
    poll_due_us: Micros,
    polled_us: Micros,
    stalled_us: Micros,
    /// Since when a block has been published whose watermark is not released.
    holding_since_us: Option<Micros>,
    told_us: Micros,
}

impl StallReporter {
    pub fn new(home: ReplicaId, layout: &Layout) -> Self {
        Self {
            is_far: layout.regions.map(|region| region != layout.regions[home.index()]),
            trailing_us: Timers::of(layout).trailing_us,
            poll_due_us: Micros::MAX,
            polled_us: 0,
            stalled_us: 0,
            holding_since_us: None,
            told_us: 0,
        }
    }

    /// Ends a poll that would have the next at `due_us`, and returns when to have it.
    pub fn poll(
        &mut self,
        now_us: Micros,
        due_us: Micros,
        is_holding: bool,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Micros {
        let forgotten_us =
            now_us / STALL_SHARE - std::mem::replace(&mut self.polled_us, now_us) / STALL_SHARE;
        let stall_us =
            Some(now_us.saturating_sub(self.poll_due_us)).filter(|&late_us| late_us > self.trailing_us);
        self.stalled_us =
            (self.stalled_us + stall_us.unwrap_or(0)).saturating_sub(forgotten_us).min(MOST_STALLED_US);
        self.holding_since_us = is_holding.then(|| self.holding_since_us.unwrap_or(now_us));
        let is_hold_due = now_us >= self.hold_due_us();
        if is_hold_due || now_us >= self.told_us + REPEAT_US {
            self.told_us = now_us;
            let is_far = |node: NodeId| node.replica().is_some_and(|replica| self.is_far[replica.index()]);
            let (reads_far, stalls) =
                (routes.executor().is_some_and(is_far), 2 * self.stalled_us > MOST_STALLED_US);
            for worker in routes.workers.iter().flat_map(|workers| workers.peers.engaged(now_us)) {
                let stall_report = StallReport { is_far: reads_far || is_far(worker), stalls };
                if is_hold_due || stall_report != StallReport::default() {
                    out.send(worker, ToWorker::StallReport(stall_report));
                }
            }
        }
        self.poll_due_us = due_us.min(self.hold_due_us()).max(now_us);
        self.poll_due_us
    }

    /// The usual hold, for a block's time in transit, is over sooner.
    fn hold_due_us(&self) -> Micros {
        self.holding_since_us
            .map_or(Micros::MAX, |since_us| since_us.max(self.told_us) + self.trailing_us - 3_000)
    }
}
