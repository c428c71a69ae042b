//! Stops' part of a seal: after its cancels and prices, and before its liquidations.
//!
//! A seal fires as many as [`STOP_STEPS_PER_SEAL`] allow, so that a crash delays no cancel. Liquidation does not wait for
//! the rest, since anybody could then hold it up. But nobody is liquidated before its own stops have had their turn.

use tidewater_types::block::OrderRef;
use tidewater_types::stamp::Stamp;
use tidewater_types::{Action, Entry};

use crate::Engine;
use crate::books::Stage;
use crate::limits::{STEPS_PER_STOP, STOP_STEPS_PER_MESSAGE, STOP_STEPS_PER_SEAL, STOPS_FOUND_PER_FIRING};
use crate::risk::Distressed;

#[derive(Default)]
struct Tally {
    steps: u64,
    has_traded: bool,
}

impl Engine {
    /// The markets must just have been settled, and are so again afterwards. The work of the block's `messages` comes first.
    pub(super) fn fire_stops(&mut self, distressed: &mut Distressed, messages: usize) {
        if !self.books.stops().any() {
            return;
        }
        let steps = STOP_STEPS_PER_SEAL
            .saturating_sub(STOP_STEPS_PER_MESSAGE * messages as u64)
            .max(STOP_STEPS_PER_SEAL / 4);
        self.trading().find_due_stops(steps.div_ceil(STEPS_PER_STOP) as usize * STOPS_FOUND_PER_FIRING);
        let mut tally = Tally::default();
        while tally.steps < steps
            && let Some(name) = self.books.stops().next_due()
        {
            self.fire(name, &mut tally);
        }
        tally.steps = 0;
        distressed.retain(|pool| {
            self.trading().reached_stops(pool).into_iter().all(|(name, is_tried)| {
                let has_time = tally.steps < STOP_STEPS_PER_SEAL;
                if has_time {
                    self.fire(name, &mut tally);
                }
                has_time || is_tried
            })
        });
        if tally.has_traded {
            self.risk_pass().settle_markets();
        }
    }

    /// A reduce-only stop costs nothing more. Any other adds its steps to its holder's debt, and waits while that holder
    /// has no share left.
    fn fire(&mut self, name @ OrderRef { sender, key }: OrderRef, tally: &mut Tally) {
        let Some(order) = self.books.stops().get(name).map(|stop| stop.order) else { return };
        self.trading().fire_overdue_around(&order);
        if self.books.stops().get(name).is_none_or(|stop| stop.stage == Stage::AwaitsEntry) {
            return;
        }
        tally.steps += STEPS_PER_STOP;
        let entry = (!order.reduce_only).then_some(Entry { sender, key, action: Action::Place(order) });
        let offer = entry.and_then(|entry| self.offer(&entry, Stamp::at(self.clock.now())));
        let has_share = offer.is_none_or(|offer| self.shares.ledger.has_share(offer));
        let before = self.block.meter.steps_total();
        (self.block.meter.steps, self.block.meter.room) = (0, u32::MAX);
        tally.has_traded |= self.trading().fire_stop(name, has_share);
        if let Some((extra, offer)) = self.block.meter.take_extra().zip(offer) {
            self.shares.ledger.charge_unsent(offer, extra);
        }
        tally.steps += self.block.meter.steps_total() - before;
        self.block.catch_up();
    }
}
