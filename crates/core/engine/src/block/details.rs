//! The numbers behind outcomes.

use tidewater_types::block::{OrderRef, Record};
use tidewater_types::detail::{Detail, Traded};
use tidewater_types::{GatewayId, Money, Rejection};

use super::OpenBlock;
use crate::store::prefetch_beyond;

/// None of it is state.
#[derive(Default)]
pub struct Details {
    untaken: Vec<(GatewayId, OrderRef, Detail)>,
    /// By the last match.
    traded: Traded,
    /// At the last rejection for margin.
    margin_lacking: i128,
}

impl OpenBlock {
    pub fn take_details(&mut self) -> impl Iterator<Item = (GatewayId, OrderRef, Detail)> {
        self.details.untaken.drain(..)
    }

    /// What the taker of the last match has traded.
    #[inline]
    pub fn traded(&mut self) -> &mut Traded {
        &mut self.details.traded
    }

    pub fn margin_lacking(&self) -> Money {
        Money(self.details.margin_lacking)
    }

    /// Call it before the message is concluded.
    pub fn explain(&mut self, message: OrderRef, gateway: GatewayId, detail: Detail) {
        if !matches!(detail, Detail::Traded(_)) {
            self.record(&Record::Detail { message, detail });
        }
        self.details.untaken.push((gateway, message, detail));
        prefetch_beyond(&self.details.untaken);
    }

    /// The rejection for want of this much margin.
    pub fn lacks_margin(&mut self, lacking: i128) -> Rejection {
        self.details.margin_lacking = lacking;
        Rejection::Margin
    }
}
