//! Remembers the load that the venue has lately carried with no limit, and kept up with.
//!
//! While no more is offered than that, the load is *usual*. A backlog then comes from a stall or a sweep, and will most likely go
//! by itself. The stages' speeds cannot show that, since a stall counts as time spent busy.

use super::stage::LEAST_PART;
use crate::Offers;

/// A load counts as its mean over this time. A stall on the way in and the bunch that follows it nearly cancel out there.
const MEAN_S: f64 = 1.0;
/// A mean counts as carried if the backlog is short this long afterwards. Busy executors are seldom quite without one.
const PROOF_S: f64 = 0.3;
const SHORT_S: f64 = 0.03;
/// What was carried is forgotten over this much time with a short backlog, since the next load may be of costlier messages.
const MEMORY_S: f64 = 10.0;
/// So many times that load is still usual.
const MARGIN: f64 = 1.15;
/// The mean remembers a flood for seconds. So the load is usual again once it has been within the margin for this long, which
/// outlasts the gap between pulses.
const ENDED_S: f64 = 0.3;

/// A holder that seldom sends is admitted at any capacity. This many messages a second for each of a crowd cover those, and leave a level
/// at which the engine keeps no debts for them.
const UNREFUSED_PER_S: f64 = 2.0;

#[derive(Clone, Copy, Default)]
struct Rates {
    /// At list prices, with what was refused.
    offered_per_s: f64,
    done_per_s: f64,
}

#[derive(Default)]
pub struct Carried {
    /// As it was last known.
    offered_per_s: f64,
    /// The largest of late. Workers count it afresh every 0.4 s.
    crowd: f64,
    mean: Rates,
    /// An earlier mean, and its age.
    unproven: Option<(Rates, f64)>,
    /// For how long there has been no limit.
    unlimited_s: f64,
    proven: Rates,
    /// For how long the offers have been within the margin.
    within_s: f64,
    is_usual: bool,
    was_limited: bool,
    /// A limit has been lifted since a load was last carried.
    was_lifted: bool,
}

impl Carried {
    /// The cost a second that ran under the load that was carried, while no more than that is offered.
    pub fn proven_per_s(&self) -> Option<f64> {
        self.is_usual.then_some(self.proven.done_per_s)
    }

    /// The same, in proportion to what is offered now.
    pub fn usual_per_s(&self) -> Option<f64> {
        Some(self.proven_per_s()? * (self.offered_per_s / self.proven.offered_per_s).min(MARGIN))
    }

    /// A lower capacity would refuse next to nothing more, and would make the engine keep a debt for each of a large crowd. That takes
    /// it longer than their messages do, so the backlog would never go. Great weights can make a crowd seem far larger than it is.
    pub fn least_useful_per_s(&self) -> f64 {
        (UNREFUSED_PER_S * self.crowd).min(LEAST_PART * self.proven.done_per_s)
    }

    /// Whether the usual load has come back after a limit, and has not been carried since. The machines may have become slower.
    pub fn is_in_doubt(&self) -> bool {
        self.was_lifted
    }

    /// The rates are known for the last `seen_s` of the span. Offers are unknown while a worker is silent.
    pub fn note_load(&mut self, span_s: f64, seen_s: f64, offers: Option<Offers>, done_per_s: f64) {
        let (kept, added) = ((-span_s / MEAN_S).exp(), 1.0 - (-seen_s / MEAN_S).exp());
        self.mean = Rates {
            offered_per_s: kept * self.mean.offered_per_s
                + added * f64::from(offers.unwrap_or_default().per_s),
            done_per_s: kept * self.mean.done_per_s + added * done_per_s,
        };
        self.unlimited_s += seen_s;
        self.unproven.iter_mut().for_each(|(_, age_s)| *age_s += seen_s);
        if let Some(Offers { per_s, crowd }) = offers {
            self.offered_per_s = per_s.into();
            self.crowd = (self.crowd * (-seen_s / MEMORY_S).exp()).max(crowd.into());
            let most_per_s = MARGIN * self.proven.offered_per_s;
            self.within_s = if self.offered_per_s < most_per_s { self.within_s + seen_s } else { 0.0 };
            self.is_usual = self.mean.offered_per_s < most_per_s || self.within_s >= ENDED_S;
        }
    }

    pub fn note_result(&mut self, is_limited: bool, backlog_s: f64) {
        if std::mem::replace(&mut self.was_limited, is_limited) && !is_limited {
            // What was offered under a limit was not carried.
            self.mean.offered_per_s = self.mean.offered_per_s.min(self.proven.offered_per_s);
            self.was_lifted = true;
        }
        match self.unproven {
            _ if is_limited => (self.unproven, self.unlimited_s) = (None, 0.0),
            _ if backlog_s > SHORT_S || self.was_lifted && self.unlimited_s < MEAN_S => {}
            None => self.unproven = Some((self.mean, 0.0)),
            Some((mean, age_s)) if age_s >= PROOF_S => {
                let kept = (-PROOF_S / MEMORY_S).exp();
                self.proven = Rates {
                    offered_per_s: mean.offered_per_s.max(kept * self.proven.offered_per_s),
                    done_per_s: mean.done_per_s.max(kept * self.proven.done_per_s),
                };
                (self.unproven, self.was_lifted) = (Some((self.mean, 0.0)), false);
            }
            Some(_) => {}
        }
    }
}
