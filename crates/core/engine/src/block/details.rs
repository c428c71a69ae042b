//! The numbers behind outcomes.

use tidewater_types::block::{OrderRef, Record};
use tidewater_types::detail::Detail;
use tidewater_types::{Entry, GatewayId, Money, Rejection, Side};

use crate::Engine;
use crate::placement::name_of;

impl Engine {
    /// The details of the outcomes since the last call, each for the gateway whose copy ran. Those that are not taken
    /// before the next seal are dropped.
    pub fn take_details(&mut self) -> impl Iterator<Item = (GatewayId, OrderRef, Detail)> {
        self.block.details.drain(..)
    }

    /// Call it before the message is concluded.
    pub(crate) fn explain(&mut self, entry: &Entry, gateway: GatewayId, detail: Detail) {
        let message = name_of(entry);
        if !matches!(detail, Detail::Traded(_)) {
            self.block.record(&Record::Detail { message, detail });
        }
        self.block.details.push((gateway, message, detail));
    }

    #[inline(always)]
    pub(crate) fn explain_rejection(&mut self, entry: &Entry, gateway: GatewayId, rejection: Rejection) {
        let detail = match (rejection, entry.action.order()) {
            (Rejection::Margin, _) => Detail::Margin { lacking: Money(self.block.margin_lacking) },
            (Rejection::PriceBand, Some(order)) => {
                let [lowest, highest] =
                    [Side::Sell, Side::Buy].map(|side| self.markets[order.market].limit(side, u32::MAX));
                Detail::Band { market: order.market, lowest, highest }
            }
            _ => return,
        };
        self.explain(entry, gateway, detail);
    }

    /// The rejection for want of this much margin.
    pub(crate) fn lacks_margin(&mut self, lacking: i128) -> Rejection {
        self.block.margin_lacking = lacking;
        Rejection::Margin
    }
}
