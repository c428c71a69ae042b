//! Which of its gateways a worker's watermark waits for. Every seal waits for that watermark, so one gateway must not
//! be able to hold it back for long.
//!
//! A gateway *trails* once its watermark is 8 ms behind that of the worker's median gateway, or a round trip and a half
//! more if it is far. One that says that it stalls is also held against the other workers, since it may be the only
//! gateway here. That counts only towards the last row, since a long turn in a burst looks like a stall.
//!
//! | a gateway that trails | is waited for |
//! |---|---|
//! | and speaks, as in a burst | Up to `gateway_patience_us` in each block |
//! | and is silent | Out of one allowance for all: 1% of the time, with 200 ms saved up |
//! | again and again for a second | Not at all, until it has kept up for a second. It is *slow* |

use std::collections::BTreeMap;

use tidewater_policy::failover::{LIMP_US, Race};
use tidewater_policy::timers::Timers;
use tidewater_policy::watermarks::WatermarkTracker;
use tidewater_types::machine::{Outbox, Status};
use tidewater_types::peer::{StallReport, ToGateway};
use tidewater_types::seal::Rules;
use tidewater_types::{GatewayId, Height, Micros, NodeId};

/// Silent gateways are waited for one part in this many of the time.
const SILENT_SHARE: Micros = 100;
const SAVED_US: Micros = 200_000;
/// A gateway is judged by slices of time, and its standing changes after so many in a row that speak against it. The
/// first and the last are a whole second apart.
const SLICES: u8 = 6;
const SLICE_US: Micros = LIMP_US / (SLICES as Micros - 2);
/// A slice in which a gateway trailed for longer than this counts against it.
const HARMLESS_US: Micros = SLICE_US / 25;
/// A worker that runs looks at its gateways at least this often.
const LONGEST_TURN_US: Micros = 10_000;

#[derive(Default)]
struct Gateway {
    height: Height,
    /// When it last forwarded all that it had read, and when it last said anything.
    forwarded_us: Micros,
    spoke_us: Micros,
    /// With the time until which it holds.
    stall_report: (StallReport, Micros),
    /// The allowance ran out during its present silence.
    is_passed_over: bool,
    /// A watermark that it has left and when, until word comes of when the other workers did.
    left: Option<(Height, Micros)>,
    /// Up to when it has been held against them.
    compared_us: Micros,
    /// In this slice.
    trailed_us: Micros,
    /// For how long in all it has been waited for while it trailed.
    awaited_us: Micros,
    is_slow: bool,
    /// Slices in a row that spoke against `is_slow`.
    contrary: u8,
}

impl Gateway {
    /// For how long it has been over `grace_us` behind the other workers, beyond what earlier calls have found.
    /// Word of their watermarks comes from other regions, often after this gateway has caught up.
    fn newly_trailed_us(&mut self, now_us: Micros, others: &Race, grace_us: Micros) -> Micros {
        let (height, until_us) = self.left.unwrap_or((self.height, now_us));
        if others.lag_us(now_us, height) == 0 {
            return 0;
        }
        let new_us = until_us.saturating_sub(self.compared_us);
        (self.left, self.compared_us) = (None, until_us);
        others.lag_us(until_us, height).saturating_sub(grace_us).min(new_us)
    }
}

#[derive(Default)]
pub struct Gateways {
    all: BTreeMap<GatewayId, Gateway>,
    /// Those that are not slow.
    tracker: WatermarkTracker<GatewayId>,
    /// The watermarks of the shard's other workers.
    others: Race,
    /// How much of the allowance is used up, times [`SILENT_SHARE`].
    owed_us: Micros,
    reviewed_us: Micros,
    slice_ends_us: Micros,
    /// Changes of standing that their gateways have yet to hear of.
    untold: Vec<(GatewayId, bool)>,
}

impl Gateways {
    pub fn ids(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.all.keys().copied().map(NodeId::Gateway)
    }

    /// The gateway has forwarded all that it has read. With no `height`, it has left.
    pub fn note(&mut self, now_us: Micros, id: GatewayId, height: Option<Height>) {
        let Some(height) = height else {
            self.untold.extend(self.all.remove(&id).filter(|it| it.is_slow).map(|_| (id, false)));
            return self.tracker.set(id, None);
        };
        let gateway = self.all.entry(id).or_default();
        if height > gateway.height && gateway.forwarded_us > 0 {
            gateway.left.get_or_insert((gateway.height, now_us));
        }
        (gateway.height, gateway.forwarded_us) = (height, now_us);
        (gateway.spoke_us, gateway.is_passed_over) = (now_us, false);
        self.tracker.set(id, (!gateway.is_slow).then_some(height));
    }

    pub fn note_stall_report(&mut self, now_us: Micros, id: GatewayId, stall_report: StallReport) {
        if let Some(gateway) = self.all.get_mut(&id) {
            gateway.stall_report = (stall_report, now_us + LIMP_US);
            (gateway.spoke_us, gateway.is_passed_over) = (now_us, false);
        }
    }

    pub fn note_front(&mut self, reached_us: Micros, front: Height) {
        self.others.heard(reached_us, front);
    }

    /// The lowest watermark of those that are waited for.
    pub fn lowest(&mut self, now_us: Micros, timers: &Timers, out: &mut Outbox) -> Option<Height> {
        if now_us >= self.slice_ends_us {
            self.slice_ends_us = now_us + SLICE_US;
            self.end_slice();
        }
        for (id, is_slow) in self.untold.drain(..) {
            out.send(NodeId::Gateway(id), ToGateway::Slow(is_slow));
        }
        self.tracker.lowest(now_us, timers.gateway_patience_us, Rules::CURRENT);
        let elapsed_us = (now_us - std::mem::replace(&mut self.reviewed_us, now_us)).min(LONGEST_TURN_US);
        let (mut lowest, mut spent_us) = (None, 0);
        for (id, gateway) in &mut self.all {
            let stall_report =
                if now_us < gateway.stall_report.1 { gateway.stall_report.0 } else { StallReport::default() };
            let late_us = self.tracker.late_us(now_us, gateway.height);
            let grace_us =
                timers.trailing_us + if stall_report.is_far { timers.round_trip_us * 3 / 2 } else { 0 };
            let trailed_us = late_us.saturating_sub(grace_us).min(elapsed_us);
            let after_others_us = gateway.newly_trailed_us(now_us, &self.others, grace_us);
            gateway.trailed_us += trailed_us.max(if stall_report.stalls { after_others_us } else { 0 });
            if !self.tracker.waits_for(id) {
                continue;
            }
            let is_silent = late_us > grace_us && now_us > gateway.spoke_us + timers.trailing_us;
            gateway.is_passed_over |= is_silent && self.owed_us >= SAVED_US * SILENT_SHARE;
            if !gateway.is_passed_over {
                gateway.awaited_us += trailed_us;
                lowest = Some(gateway.height.min(lowest.unwrap_or(gateway.height)));
                spent_us = spent_us.max(if is_silent { trailed_us } else { 0 });
            }
        }
        self.owed_us = (self.owed_us + spent_us * SILENT_SHARE).saturating_sub(elapsed_us);
        lowest
    }

    fn end_slice(&mut self) {
        for (&id, gateway) in &mut self.all {
            let has_trailed = std::mem::take(&mut gateway.trailed_us) > HARMLESS_US;
            gateway.contrary = if has_trailed == gateway.is_slow { 0 } else { gateway.contrary + 1 };
            if gateway.contrary == SLICES {
                (gateway.is_slow, gateway.contrary) = (has_trailed, 0);
                self.tracker.set(id, (!gateway.is_slow).then_some(gateway.height));
                self.untold.push((id, gateway.is_slow));
                tracing::info!(gateway = %id, gateway.is_slow, "judged a gateway anew");
            }
        }
    }

    fn awaited(&self) -> impl Iterator<Item = &Gateway> {
        self.all.iter().filter(|(id, it)| self.tracker.waits_for(id) && !it.is_passed_over).map(|(_, it)| it)
    }

    /// The time up to which all that are waited for have forwarded their input.
    pub fn forwarded_us(&self) -> Option<Micros> {
        self.awaited().map(|gateway| gateway.forwarded_us).min()
    }

    pub fn report(&self, status: &mut Status) {
        status.add("late_gateways", &[], (self.all.len() - self.awaited().count()) as f64);
        // From zero, since Prometheus sees no rise in a counter's first value.
        for (&id, gateway) in &self.all {
            let name = NodeId::Gateway(id).to_string();
            status.add("gateway_wait_seconds_total", &[("gateway", &name)], gateway.awaited_us as f64 / 1e6);
        }
        for (&id, _) in self.all.iter().filter(|(_, gateway)| gateway.is_slow) {
            status.add("slow_gateway", &[("gateway", &NodeId::Gateway(id).to_string())], 1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A block comes every 25 ms for 10 s. `trouble` says by how many milliseconds a gateway is behind at a time, and
    /// whether it speaks meanwhile. Returns the milliseconds in which the watermark was over 10 behind, and the slow.
    fn run(
        count: u16,
        stall_report: StallReport,
        trouble: impl Fn(u16, u64) -> (u64, bool),
    ) -> (Vec<u64>, Vec<u16>) {
        let (mut gateways, timers, mut held) = (Gateways::default(), Timers::new(2_000, 24_000), Vec::new());
        let height = |ms: u64, behind_ms| Height((1_000 + ms - behind_ms) / 25);
        for ms in 0..10_000 {
            gateways.note_front(1_000 * ms, height(ms, 0));
            for id in (0..count).map(GatewayId) {
                let (behind_ms, speaks) = trouble(id.0, ms);
                if gateways.all.get(&id).is_none_or(|it| it.height < height(ms, behind_ms)) {
                    gateways.note(1_000 * ms, id, Some(height(ms, behind_ms)));
                } else if !speaks {
                    continue;
                }
                gateways.note_stall_report(
                    1_000 * ms,
                    id,
                    if id.0 == 0 { stall_report } else { StallReport::default() },
                );
            }
            let lowest = gateways.lowest(1_000 * ms, &timers, &mut Outbox::default());
            held.extend(lowest.is_some_and(|it| it < height(ms, 10)).then_some(ms));
        }
        (held, gateways.all.iter().filter(|(_, it)| it.is_slow).map(|(id, _)| id.0).collect())
    }

    #[test]
    fn each_gateways_wait_is_counted_from_zero() {
        let (mut gateways, timers) = (Gateways::default(), Timers::new(2_000, 24_000));
        let mut waits_after = |from_ms: u64, lag_ms: u64| {
            for ms in from_ms..from_ms + 100 {
                for (id, lag_ms) in [(0, lag_ms), (1, 0), (2, 0)] {
                    gateways.note(1_000 * ms, GatewayId(id), Some(Height((ms - lag_ms) / 25)));
                }
                gateways.lowest(1_000 * ms, &timers, &mut Outbox::default());
            }
            let mut status = Status::default();
            gateways.report(&mut status);
            let waits = status.metrics.iter().filter(|it| it.name == "gateway_wait_seconds_total");
            Vec::from_iter(waits.map(|it| it.value > 0.0))
        };
        assert_eq!(waits_after(1_000, 0), [false; 3]);
        assert_eq!(waits_after(1_100, 20), [true, false, false]);
    }

    #[test]
    fn a_burst_is_waited_for_in_full() {
        let (held, slow) = run(5, StallReport::default(), |id, ms| {
            (if id == 0 && ms % 2_000 >= 1_100 { 50 } else { 0 }, true)
        });
        assert!(held.len() >= 5 * 850 && slow.is_empty(), "{} {slow:?}", held.len());
    }

    #[test]
    fn one_that_keeps_trailing_is_named_and_not_waited_for_until_it_keeps_up() {
        for (until_ms, expected) in [(10_000, &[0][..]), (8_000, &[])] {
            let (held, slow) = run(5, StallReport::default(), |id, ms| {
                (if id == 0 && ms < until_ms { 50 } else { 0 }, true)
            });
            assert!(held.last() < Some(&1_600) && slow == expected, "{:?} {slow:?}", held.last());
        }
    }

    #[test]
    fn gateways_that_stall_by_turns_share_one_allowance() {
        let (held, slow) = run(100, StallReport::default(), |id, ms| {
            (if ms / 100 == id.into() { ms % 100 % 70 } else { 0 }, false)
        });
        assert!((150..=300).contains(&held.len()) && slow.is_empty(), "{} {slow:?}", held.len());
    }

    #[test]
    fn one_in_another_region_is_allowed_its_distance() {
        let (held, slow) = run(5, StallReport { is_far: true, stalls: false }, |id, _| {
            (if id == 0 { 40 } else { 0 }, false)
        });
        assert_eq!((held.len(), slow), (10_000, Vec::new()));
    }

    #[test]
    fn a_workers_only_gateway_is_slow_only_if_the_delay_is_its_own() {
        for stalls in [false, true] {
            let (_, slow) = run(1, StallReport { is_far: false, stalls }, |_, ms| (ms % 55, false));
            assert_eq!(slow.len(), usize::from(stalls));
        }
    }
}
