//! What messages cost beyond their list prices, and which ran only in part for their share.

use foldhash::{HashMap, HashSet};
use tidewater_types::block::OrderRef;
use tidewater_types::detail::Detail;
use tidewater_types::{Effect, Entry, Outcome, Rejection, TimeInForce};

use super::name;
use crate::findings::{Findings, Promise};
use crate::records::short_name;

/// Messages go by their [`short_name`].
#[derive(Default)]
pub(crate) struct Bills {
    costs: HashMap<u64, u32>,
    cut: HashSet<u64>,
    /// Mass quotes that ran only as pulls, and whose outcomes name some other rejection.
    pulled: HashSet<u64>,
}

impl Bills {
    pub fn cost(&self, name: u64) -> Option<u32> {
        self.costs.get(&name).copied()
    }

    pub fn is_cut(&self, name: u64) -> bool {
        self.cut.contains(&name)
    }

    pub fn is_pulled(&self, name: u64) -> bool {
        self.pulled.contains(&name)
    }

    /// A message's details come before its own record.
    pub(super) fn note_detail(&mut self, message: OrderRef, detail: Detail) {
        match detail {
            Detail::CUT => _ = self.cut.insert(short_name(message)),
            Detail::Cost(cost) => _ = self.costs.insert(short_name(message), cost),
            _ => {}
        }
    }

    /// Only a take may be cut, and no closing order. That costs its list price, whatever its block says, unless open
    /// interest rejects it.
    pub(super) fn note_outcome(&mut self, entry: &Entry, outcome: Outcome, findings: &mut Findings) {
        if entry.action.is_pull() && outcome.effect != Effect::Rejected(Rejection::CancelsOnly) {
            self.pulled.insert(short_name(name(entry)));
        }
        let take = entry.action.order().filter(|order| order.time_in_force != TimeInForce::PostOnly);
        let is_closing = take.is_some_and(|it| it.reduce_only && it.time_in_force != TimeInForce::FillOrKill);
        if is_closing && outcome.effect != Effect::Rejected(Rejection::OpenInterest) {
            self.costs.remove(&short_name(name(entry)));
        }
        if (is_closing || take.is_none()) && !self.cut.is_empty() && self.is_cut(short_name(name(entry))) {
            findings.add(Promise::WronglyThrottled, || {
                format!("block {} cuts {entry:?}, which may never be cut", outcome.height)
            });
        }
    }
}
