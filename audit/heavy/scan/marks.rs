//! Bounds on each mark, which blocks show only for a liquidation, from the one oracle's prices.

use crate::findings::Findings;
use crate::wire::*;

/// A price that has been repeated for this long is the mark, however far it jumped.
const SETTLES_MS: Time = 1200;

#[derive(Debug)]
pub struct Mark {
    pub least: Price,
    pub most: Price,
    /// What a liquidation of this block has recorded.
    pub exact: Option<Price>,
    /// The width of the bounds before they last closed, which the market may have yet to settle.
    pub last_move: Price,
    /// What a lot is worth for each tick of its price.
    pub tick_value: Money,
    taker_fee_ppm: Money,
    /// The newest price, and since when it has stood by the keys and by the blocks.
    standing: (Price, Time, Time),
}

impl Mark {
    pub fn new(spec: &MarketSpec) -> Self {
        let tick_value = Money::from(spec.tick_micros) * Money::from(spec.lot_micros) / 1_000_000;
        Self {
            least: spec.price,
            most: spec.price,
            exact: None,
            last_move: 0,
            tick_value,
            taker_fee_ppm: spec.taker_fee_ppm.into(),
            standing: (spec.price, 0, 0),
        }
    }

    /// A mark only ever moves toward the newest price.
    pub fn price(&mut self, price: Price, made: Time, now: Time) {
        if price != self.standing.0 {
            self.standing = (price, made, now);
        }
        if self.least < self.most {
            self.last_move = self.most - self.least;
        }
        (self.least, self.most) = if made > self.standing.1 + SETTLES_MS && now > self.standing.2 + SETTLES_MS
        {
            (price, price)
        } else {
            (self.least.min(price), self.most.max(price))
        };
    }

    /// A liquidation has recorded it.
    pub fn learn(&mut self, price: Price, found: &mut Findings) {
        found.require((self.least..=self.most).contains(&price), "marks", || {
            format!("{price} is not {self:?}")
        });
        self.exact = Some(price);
    }

    /// As narrow as this block has shown it.
    pub fn now(&self) -> Self {
        let (least, most) = self.exact.map_or((self.least, self.most), |it| (it, it));
        Self { least, most, ..*self }
    }

    pub fn has_no_pending_price(&self) -> bool {
        [self.least, self.most] == [self.standing.0; 2]
    }

    /// Rounded up.
    pub fn taker_fee(&self, fill: &Fill) -> Money {
        let value = Money::from(fill.price) * Money::from(fill.size) * self.tick_value;
        (value * self.taker_fee_ppm + 999_999) / 1_000_000
    }

    /// Whether it may have reached the trigger, and whether it must have.
    pub fn reaches(&self, side: &Side, trigger: &Trigger) -> (bool, bool) {
        if (*side == Side::Sell) == (trigger.kind == TriggerKind::Stop) {
            (self.least <= trigger.price, self.most <= trigger.price)
        } else {
            (self.most >= trigger.price, self.least >= trigger.price)
        }
    }
}
