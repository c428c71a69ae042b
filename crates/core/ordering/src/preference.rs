//! The region in which the operator wants the leader (`journal/leader-region.md`).
//!
//! A replica elsewhere adds a surcharge to its cost of leading, and the usual handover does the rest. Each replica states its
//! own, so all compare the same figures even while their cluster files differ. The surcharge only makes up for the map. Real trouble,
//! such as slow links, stalls or a stuck worker, still outweighs it.

use tidewater_policy::timers::Timers;
use tidewater_types::{Micros, ReplicaId};

use crate::election::handover_margin_us;
use crate::view::View;

/// What this replica adds to its cost: as much as the best place outside the region has over it, and two margins.
pub fn surcharge_us(now_us: Micros, view: &View) -> Micros {
    let is_inside = |replica: ReplicaId| view.leader_region == Some(view.layout.regions[replica.index()]);
    if view.leader_region.is_none() || is_inside(view.me) {
        return 0;
    }
    let live = view.peers.live(now_us).map(|it| it.author).chain([view.me]);
    let distance_us = |from| live.clone().map(|to| view.layout.round_trip_us(from, to)).sum::<Micros>();
    let least_us = |inside| live.clone().filter(|&it| is_inside(it) == inside).map(distance_us).min();
    let lead_us =
        least_us(true).zip(least_us(false)).map_or(0, |(inside, outside)| inside.saturating_sub(outside));
    lead_us + 2 * handover_margin_us(&Timers::of(&view.layout))
}
