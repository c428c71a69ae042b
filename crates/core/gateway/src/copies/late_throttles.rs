//! Throttles that only an outcome shows: a mass quote that the engine cut down to its cancels, a take that it cut short, and
//! an order that it rejected as overloaded. Their workers passed them, and are told so that the operator sees who is throttled.

use std::collections::BTreeMap;

use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Shed, ToWorker};
use tidewater_types::seal::Rules;
use tidewater_types::{Effect, NodeId, Rejection};

use super::Context;
use crate::pending::{Copy, Stage};

#[derive(Default)]
pub struct LateThrottles(BTreeMap<NodeId, Vec<Shed>>);

impl LateThrottles {
    #[inline]
    pub fn note(&mut self, copy: &Copy, effect: Effect, cx: &mut Context) {
        let is_news = match effect {
            // One that left here as a pull was counted when it became one.
            Effect::Rejected(Rejection::CancelsOnly) => copy.entry.action.has_pull(),
            Effect::Rejected(Rejection::Overloaded) => true,
            _ => copy.is_cut(),
        };
        // Release 0.5.0 would close a link that told it of these.
        if !is_news || cx.venue.rules < Rules::V6 {
            return;
        }
        let worker = match copy.stage {
            Stage::Sent(worker) => Some(worker),
            _ => cx.routes.workers_of(copy.holder).current(),
        };
        if let Some((worker, class)) = worker.zip(copy.entry.action.class()) {
            let (holder, sender, copies) = (copy.holder, copy.entry.sender, copy.entry.action.cost());
            self.0.entry(worker).or_default().push(Shed { holder, sender, class, copies });
        }
    }

    pub fn report(&mut self, out: &mut Outbox) {
        while let Some((worker, throttled)) = self.0.pop_first() {
            out.send(worker, ToWorker::Throttled(throttled));
        }
    }
}
