//! From what the whole venue is offered, forecasts the level that the engine will find in each class.

use tidewater_types::venue::Policy;

use crate::gossip::Demand;

/// Until the machines' speed is known, they are trusted with this much that is not paced: three normal days.
const MODEST_PER_S: f64 = 250_000.0;
/// The venue is not overloaded until so much more than its capacity has been offered, or this time's worth if that is less. The
/// engine allows as much, since it may be only a stall on the way in.
const CHEAP_EXCESS: f64 = 20_000.0;
const CHEAP_EXCESS_S: f64 = 0.2;
/// The measure of demand trails the offers by about this.
const TRAILS_S: f64 = 0.05;
/// How many shares of a flood are passed on, so that the forecast may be low and the engine still decides. All of that is
/// replicated, and runs if it comes too late to refuse. So where the machines set the limit, it must fit in the tenth of their
/// speed that the capacity leaves.
pub const LEAST_LEEWAY: f64 = 1.05;
/// Elsewhere so much more a second is passed, up to this leeway. Small shares need it, since their copies come by chance.
const CHEAP_REFUSALS_PER_S: f64 = 15_000.0;
const MOST_LEEWAY: f64 = 1.4;
/// An overload passes the whole ceiling until a block lowers the capacity, and slow machines would take seconds to work that
/// off. So for this long, a worker that sees a queue does not wait for the block.
const WARY_S: f64 = 1.0;

/// One class's. Rates are for each unit of weight.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook {
    /// It is offered more than its guarantee and its part of what the other classes leave.
    pub is_overloaded: bool,
    /// The weighted max-min rate.
    pub level_per_s: f64,
    /// The class's guarantee, split among all who are known to have sent in it lately.
    pub floor_per_s: f64,
    /// The level at a capacity that the machines surely carry.
    pub modest_per_s: f64,
    /// See [`LEAST_LEEWAY`].
    pub leeway: f64,
    /// The engine misses so many of the crowd that its floor is above the level. It refuses nothing within that floor.
    pub is_engines_floor_high: bool,
    /// Holders that are being throttled get only the modest level.
    pub is_wary: bool,
}

#[derive(Default)]
pub struct Forecast {
    pub policy: Policy,
    /// What the machines were found to carry, if that sets a limit.
    pub working_per_s: Option<u32>,
    /// An imagined queue of all that was offered, served at the capacity.
    excess: f64,
    /// For how long that has not been empty.
    excess_s: f64,
    /// This worker's heavy batches wait for the executors.
    pub is_queued: bool,
    /// Heavy batches have lately waited at this worker, for links or disks.
    pub is_holding: bool,
    /// Its links do not carry all that would otherwise be light.
    pub are_links_narrow: bool,
    /// They do not even carry the venue's usual pace.
    pub is_pace_slow: bool,
    pub classes: [Outlook; 4],
    pub offered_per_s: [f64; 4],
    pub admitted_per_s: [f64; 4],
}

impl Forecast {
    pub fn capacity_per_s(&self) -> u32 {
        self.policy.capacity.min(self.working_per_s.unwrap_or(u32::MAX)).max(1)
    }

    /// Whether the capacity may be more than the machines carry.
    #[inline]
    pub fn is_untried(&self) -> bool {
        !self.are_machines_full() && f64::from(self.policy.capacity) > MODEST_PER_S
    }

    #[inline]
    fn are_machines_full(&self) -> bool {
        self.working_per_s.is_some_and(|per_s| per_s <= self.policy.capacity)
    }

    /// Demand that `venue` lacks, as that of a shard which is down, only raises the levels. More is then passed on, and the
    /// engine refuses it.
    pub fn step(&mut self, span_s: f64, venue: &Demand) {
        let capacity_per_s = f64::from(self.capacity_per_s());
        let modest_per_s = if self.is_untried() { MODEST_PER_S } else { capacity_per_s };
        // A class with no guarantee still needs a claim on what the others leave.
        let budgets = self.policy.budgets.0.map(|percent| (f64::from(percent) / 100.0).max(1e-6));
        self.offered_per_s = venue.offered_per_s;
        let (cheap, excess_per_s) = (
            CHEAP_EXCESS.min(CHEAP_EXCESS_S * capacity_per_s),
            venue.offered_per_s.iter().sum::<f64>() - capacity_per_s,
        );
        self.excess = (self.excess + excess_per_s * span_s).clamp(0.0, cheap + capacity_per_s);
        let is_overloaded = self.excess + excess_per_s * TRAILS_S > cheap;
        self.excess_s = if self.excess > 0.0 { self.excess_s + span_s } else { 0.0 };
        let is_wary = self.is_queued && self.is_untried() && self.excess_s < WARY_S;
        let spare = if self.are_machines_full() { 0.0 } else { CHEAP_REFUSALS_PER_S / capacity_per_s };
        let leeway = (LEAST_LEEWAY + spare).min(MOST_LEEWAY);
        for (class, outlook) in self.classes.iter_mut().enumerate() {
            let (curve, offered_per_s) = (&venue.curves[class], venue.offered_per_s[class]);
            let [budget_per_s, modest_per_s] = [capacity_per_s, modest_per_s]
                .map(|per_s| available_per_s(class, per_s, budgets, venue.offered_per_s));
            self.admitted_per_s[class] = offered_per_s.min(budget_per_s);
            let (level_per_s, unseen) = (curve.level_per_s(budget_per_s), venue.unseen[class]);
            let floor_per_s = |crowd: u64| capacity_per_s * budgets[class] / crowd.max(1) as f64;
            *outlook = Outlook {
                is_overloaded: is_overloaded && offered_per_s > budget_per_s,
                level_per_s,
                floor_per_s: floor_per_s(venue.crowds[class]),
                is_engines_floor_high: unseen > 0
                    && floor_per_s(venue.crowds[class].saturating_sub(unseen)) > LEAST_LEEWAY * level_per_s,
                modest_per_s: curve.level_per_s(modest_per_s),
                leeway,
                is_wary,
            };
        }
    }
}

/// What `class` could have if it wanted everything: what classes leave of their guarantees goes to the
/// others in proportion to theirs.
fn available_per_s(class: usize, capacity_per_s: f64, budgets: [f64; 4], demands_per_s: [f64; 4]) -> f64 {
    let mut others = [1, 2, 3].map(|offset| (class + offset) % 4);
    others.sort_by(|&a, &b| (demands_per_s[a] / budgets[a]).total_cmp(&(demands_per_s[b] / budgets[b])));
    let (mut left_per_s, mut claims) = (capacity_per_s, budgets.iter().sum::<f64>());
    for other in others {
        left_per_s -= demands_per_s[other].min(left_per_s * budgets[other] / claims);
        claims -= budgets[other];
    }
    left_per_s
}
