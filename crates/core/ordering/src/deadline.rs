//! How long the open block may wait for watermarks. Clients see a block when its seal commits, and are promised one
//! in every four round trips or 250 ms, even while the venue is slowing down.
//!
//! A block that waits for a [stuck](crate::stuck) worker is sealed soon enough to leave time for a takeover, in case the
//! leader fails next. That costs only messages which the first failure has made late already. Full machines keep the
//! whole wait, since sound workers then trail each other by as much.

use tidewater_types::Micros;

use crate::view::View;

pub struct Deadline {
    /// The timers' round trip when the block began.
    round_trip_us: Micros,
    /// How old the block was when the one whose watermarks it needs committed.
    needed_at_age_us: Option<Micros>,
    /// How old it was when the executors were last seen to lack that one.
    unmade_at_age_us: Micros,
    /// How old it was when the seal that began it committed.
    shown_at_age_us: Option<Micros>,
}

impl Deadline {
    /// For a block that begins now.
    pub fn new(view: &View) -> Self {
        Self {
            round_trip_us: view.timers.round_trip_us,
            needed_at_age_us: None,
            unmade_at_age_us: 0,
            shown_at_age_us: None,
        }
    }

    /// For the block that a new leader finds open. Its age at the takeover is no time that its watermarks lacked.
    pub fn inherited(view: &View) -> Self {
        let shown_at_age_us = Some(view.timers.round_trip_us);
        Self { needed_at_age_us: has_needed_block(view).then_some(0), shown_at_age_us, ..Self::new(view) }
    }

    pub fn longest_block_us(&mut self, age_us: Micros, is_full: bool, view: &View) -> Micros {
        let (timers, round_trip_us) = (&view.timers, view.timers.round_trip_us);
        // The gap is the block's length, and what commits have slowed by since the last seal.
        let slowed_us = round_trip_us.saturating_sub(self.round_trip_us) * 5 / 2;
        let limit_us = if !is_full && awaits_a_stuck_worker(view) {
            // A sound worker's watermark waits for disks too.
            let sound_us =
                self.needed_at_age_us.unwrap_or(age_us) + 2 * (round_trip_us + view.unheeded_syncs_us);
            timers.stuck_block_us().max(sound_us).min(timers.longest_block_us)
        } else {
            timers.longest_block_us
        };
        if view.chain.committed().height == view.chain.tip().height {
            self.shown_at_age_us.get_or_insert(age_us);
        }
        // A seal that slow disks took less than their usual time for has begun the gap that much sooner.
        let shown_us = self.shown_at_age_us.filter(|_| view.spares_the_disks());
        let limit_us =
            limit_us - shown_us.map_or(0, |it| self.round_trip_us.min(round_trip_us).saturating_sub(it));
        let longest_us = limit_us.min(timers.stall_us() - slowed_us);
        // While earlier seals wait to commit, one more would close no gap, and no watermark for it can exist.
        if has_needed_block(view) {
            self.needed_at_age_us.get_or_insert(age_us);
        }
        if view.outage.awaits(tidewater_dag::needed_watermark(view.chain.tip().height)) {
            self.unmade_at_age_us = age_us;
        }
        match self.needed_at_age_us.unwrap_or(age_us) {
            // Nor while they wait for executors that are behind. Busy gateways then get what time the promise leaves.
            waited_us if self.unmade_at_age_us > waited_us + round_trip_us => {
                let in_time_us = (timers.stall_us() - slowed_us).saturating_sub(round_trip_us);
                let ample_us = (self.unmade_at_age_us + longest_us / 2).min(in_time_us);
                longest_us.max(ample_us).max(self.unmade_at_age_us + 2 * round_trip_us)
            }
            waited_us if waited_us > round_trip_us => longest_us.max(waited_us + 2 * round_trip_us),
            _ => longest_us,
        }
    }
}

fn awaits_a_stuck_worker(view: &View) -> bool {
    let patience_us = view.timers.absence_us.max(2 * view.timers.round_trip_us);
    view.stuck.places(patience_us).any(|place| !view.chain.tip().absent.contains(&place))
}

fn has_needed_block(view: &View) -> bool {
    view.chain.committed().height >= tidewater_dag::needed_watermark(view.chain.tip().height)
}

#[cfg(test)]
mod tests {
    use tidewater_store::FakeDisk;
    use tidewater_types::dag::Standing;
    use tidewater_types::venue::Layout;
    use tidewater_types::{Incarnation, REPLICAS, ReplicaId};

    use super::*;
    use crate::chain::Chain;

    #[test]
    fn a_takeover_does_not_put_the_seal_off() {
        let layout =
            Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![220_000]], pace_us: 2_000 };
        let chain = Chain::open(FakeDisk::default().handle(), 1).unwrap();
        let view = View::new(ReplicaId(0), Incarnation(1), Standing::Active, layout, chain);
        assert_eq!(Deadline::inherited(&view).longest_block_us(500_000, false, &view), 660_000);
    }
}
