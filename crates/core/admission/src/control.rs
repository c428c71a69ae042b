//! The control step: from the venue's demand, decides which classes to limit and at what level.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_policy::failover::LONGEST_WAIT_US;
use tidewater_types::Micros;
use tidewater_types::venue::Policy;

use crate::gossip::Demand;
use crate::seconds;

/// The excess over capacity that the venue absorbs before it limits anyone, as time at capacity. A venue
/// that is offered half its capacity in every 100 ms can be 50 ms ahead, and must throttle nobody.
const LEAST_BURST_S: f64 = 0.06;
/// A small venue absorbs more, up to this time or this many messages, which cost it little to run. That
/// keeps a stall on the way in, whose copies then arrive together, from looking like overload.
const MOST_BURST_S: f64 = 0.2;
const CHEAP_BURST: f64 = 20_000.0;
/// The most excess that is remembered, as time at capacity, so that limits outlast the gap between pulses.
const MEMORY_S: f64 = 0.5;
/// How slowly the trim moves. It must be well above the longest delay between replicas.
const TRIM_S: f64 = 0.4;
const TRIM_RANGE: (f64, f64) = (0.5, 8.0);
/// The trim works only while copies are refused at least this often.
const REFUSAL_GAP_S: f64 = 0.12;
/// Until the machines' speed is known, they are trusted with this much that is not paced: three normal days.
const LIGHT_PER_S: f64 = 250_000.0;
/// The time over which the rates of [`Load`] are averaged.
const LOAD_S: f64 = 0.2;

/// What the control step decided for one class. Rates are for each unit of weight.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Limit {
    pub enforced: bool,
    /// The weighted max-min rate.
    pub level_per_s: f64,
    /// The class's guarantee, split among all who sent in it lately.
    pub floor_per_s: f64,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    pub classes: [Limit; 4],
    /// The logarithm of the factor on capacity that makes up for errors in the measure of demand.
    trim: f64,
}

impl Limits {
    #[inline]
    pub fn is_limiting(&self) -> bool {
        self.classes.iter().any(|class| class.enforced)
    }
}

/// The whole venue's recent traffic, as this worker knows it.
#[derive(Default)]
pub struct Load {
    pub capacity_per_s: f64,
    pub offered_per_s: [f64; 4],
    pub admitted_per_s: [f64; 4],
}

/// An imagined queue of all that was offered, served at a budget. Overload is a long one.
#[derive(Default)]
struct Gate {
    excess: f64,
    /// What the budget had to spare lately. Copies that the venue kept waiting were sent in that time.
    unused: f64,
    closed: bool,
}

impl Gate {
    fn step(&mut self, span_s: f64, offered: u64, waited_s: f64, budget_per_s: f64, burst_s: f64) -> bool {
        let burst = budget_per_s * burst_s;
        self.excess += offered as f64 - budget_per_s * span_s;
        self.unused = (self.unused - self.excess.min(0.0)).min(budget_per_s * seconds(LONGEST_WAIT_US));
        if self.excess > burst {
            self.unused = self.unused.min(budget_per_s * waited_s);
            let overdue = self.unused.min(self.excess);
            (self.excess, self.unused) = (self.excess - overdue, self.unused - overdue);
        }
        self.excess = self.excess.clamp(0.0, burst + budget_per_s * MEMORY_S + 1.0);
        self.closed = self.excess > if self.closed { 0.0 } else { burst };
        self.closed
    }
}

pub struct Controller {
    delay_s: f64,
    pub ceiling_per_s: u32,
    /// What the machines were found to carry, if that sets a limit.
    pub working_per_s: Option<u32>,
    budgets: [f64; 4],
    venue_gate: Gate,
    class_gates: [Gate; 4],
    /// How long copies have been refused without a break, and how long since the last.
    refusing_s: f64,
    since_refusal_s: f64,
    /// How far admissions have fallen short of the capacity since the last refusal, as time at capacity.
    shortfall_s: f64,
    limits: Limits,
    /// For each class, the part of the level that would be left at a capacity which the machines surely carry.
    pub light_parts: [f64; 4],
    pub load: Load,
}

impl Controller {
    pub fn new(delay_us: Micros) -> Self {
        let mut controller = Self {
            delay_s: seconds(delay_us),
            ceiling_per_s: 0,
            working_per_s: None,
            budgets: [0.0; 4],
            venue_gate: Gate::default(),
            class_gates: Default::default(),
            refusing_s: 0.0,
            since_refusal_s: f64::INFINITY,
            shortfall_s: 0.0,
            limits: Limits::default(),
            light_parts: [1.0; 4],
            load: Load::default(),
        };
        controller.set_policy(&Policy::default());
        controller
    }

    pub fn set_policy(&mut self, policy: &Policy) {
        self.ceiling_per_s = policy.capacity;
        // A class with no guarantee still needs a claim on what the others leave.
        self.budgets = policy.budgets.0.map(|percent| (f64::from(percent) / 100.0).max(1e-6));
    }

    #[inline]
    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Whether the capacity may be more than the machines carry.
    #[inline]
    pub fn is_untried(&self) -> bool {
        self.working_per_s.is_none_or(|per_s| per_s > self.ceiling_per_s)
            && f64::from(self.ceiling_per_s) > LIGHT_PER_S
    }

    /// Works out new limits from `venue`, which is `complete` if every shard is in it. `peers` are the
    /// limits of the same shard on other replicas, nearest first.
    pub fn step<'a>(
        &mut self,
        venue: &Demand,
        complete: bool,
        peers: impl Iterator<Item = &'a Limits> + Clone,
    ) -> Limits {
        let span_s = seconds(venue.span_us.max(1));
        self.measure(span_s, venue);
        self.trim(span_s, venue, peers.clone());

        let capacity_per_s = self.load.capacity_per_s;
        let burst_s = (CHEAP_BURST / capacity_per_s).clamp(LEAST_BURST_S, MOST_BURST_S);
        let (offered, waited_s) = (venue.flow.offered, seconds(venue.flow.waited_us.into()));
        let overloaded =
            self.venue_gate.step(span_s, offered.iter().sum(), waited_s, capacity_per_s, burst_s);
        let demands_per_s = venue.curves.each_ref().map(|curve| curve.total_per_s());
        let trimmed_per_s = capacity_per_s * self.limits.trim.exp();
        let light_per_s = if self.is_untried() { LIGHT_PER_S } else { trimmed_per_s };
        for (class, limit) in self.limits.classes.iter_mut().enumerate() {
            let guarantee_per_s = capacity_per_s * self.budgets[class];
            // A class within its guarantee is never limited, so it takes back at once what it lent.
            let borrowing =
                self.class_gates[class].step(span_s, offered[class], waited_s, guarantee_per_s, burst_s);
            let [level_per_s, light_per_s] = [trimmed_per_s, light_per_s].map(|venue_per_s| {
                venue.curves[class].level_per_s(available_per_s(
                    class,
                    venue_per_s,
                    self.budgets,
                    demands_per_s,
                ))
            });
            self.light_parts[class] = (light_per_s / level_per_s).min(1.0);
            *limit = Limit {
                enforced: overloaded && borrowing,
                level_per_s,
                floor_per_s: guarantee_per_s / venue.weights[class].max(1) as f64,
            };
        }
        // The holders of a dead sibling still use capacity, through replicas that can see them.
        if let Some(peer) = peers.into_iter().next().filter(|_| !complete) {
            self.limits = *peer;
        }
        self.limits
    }

    fn measure(&mut self, span_s: f64, venue: &Demand) {
        let load = &mut self.load;
        let blend = 1.0 - (-span_s / LOAD_S).exp();
        let rates = load.offered_per_s.iter_mut().chain(&mut load.admitted_per_s);
        for (rate_per_s, &count) in rates.zip(venue.flow.offered.iter().chain(&venue.flow.admitted)) {
            *rate_per_s += blend * (count as f64 / span_s - *rate_per_s);
        }
        load.capacity_per_s = self.ceiling_per_s.min(self.working_per_s.unwrap_or(u32::MAX)).max(1).into();
    }

    /// Steers what is really admitted to the capacity. Curves overstate what pulsing holders can take,
    /// and understate a crowd of sparse ones.
    fn trim<'a>(&mut self, span_s: f64, venue: &Demand, peers: impl Iterator<Item = &'a Limits>) {
        let admitted = venue.flow.admitted.iter().sum::<u64>() as f64;
        let refused = venue.flow.offered != venue.flow.admitted;
        self.since_refusal_s = if refused { 0.0 } else { self.since_refusal_s + span_s };
        self.refusing_s = if self.since_refusal_s < REFUSAL_GAP_S { self.refusing_s + span_s } else { 0.0 };

        let mut trim = self.limits.trim;
        let blend = 1.0 - (-span_s / TRIM_S).exp();
        if self.refusing_s == 0.0 {
            trim -= blend * trim;
            self.shortfall_s = 0.0;
        } else if self.refusing_s > REFUSAL_GAP_S + 2.0 * self.delay_s {
            // By now the excess of the onset has been reported, and is not mistaken for an error.
            self.shortfall_s += span_s - admitted / self.load.capacity_per_s;
            // Until the next refusal it may be a stall on the way in, which the deficits make up by themselves.
            if refused {
                trim += std::mem::take(&mut self.shortfall_s) / TRIM_S;
            }
        }
        // Replicas that drifted apart would give their holders different shares for ever.
        let pull: f64 = peers.map(|peer| peer.trim - trim).sum();
        trim += blend * pull / 4.0;
        self.limits.trim = trim.clamp(TRIM_RANGE.0.ln(), TRIM_RANGE.1.ln());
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
