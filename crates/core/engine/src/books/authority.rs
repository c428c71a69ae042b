//! Whether a sender may place an order, and the limits of its grant.

use tidewater_types::orders::Limits;
use tidewater_types::{AccountId, MarketId, Money, Order, Price, Rejection, SenderId, Size};

use super::Trading;
use crate::accounts::closable;
use crate::markets::reaches;

/// Shows that a sender may trade an account in a market, and that both exist.
#[derive(Clone, Copy)]
pub struct Authority {
    /// Its grant has limits, or is breached.
    pub(super) is_limited: bool,
}

impl Trading<'_> {
    #[inline(always)]
    pub fn authorise(
        &self,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
    ) -> Result<Authority, Rejection> {
        let is_limited = self.access.authorise(self.accounts, sender, account, market)?;
        let is_listed = usize::from(market.0) < self.markets.len();
        if is_listed { Ok(Authority { is_limited }) } else { Err(Rejection::UnknownMarket) }
    }

    /// It may fail wrongly unless the account is [netted](Self::net).
    #[inline(never)]
    pub(super) fn check_grant_limits(
        &self,
        agent: SenderId,
        order: &Order,
        price: Price,
        size: Size,
    ) -> Result<(), Rejection> {
        if !order.reduce_only && self.access.grants().losses().is_breached(order.account, agent) {
            return Err(Rejection::LossLimit);
        }
        let limits =
            self.access.grants().terms(order.account, agent).and_then(|terms| terms.limits.as_deref());
        let Limits { max_order_value, max_position_value, max_distance_bps } =
            limits.copied().unwrap_or_default();
        let market = &self.markets[order.market];
        let fits = |lots: i64, most: Option<Money>| {
            most.is_none_or(|most| i128::from(lots) * market.worth() <= most.0)
        };
        let lots = i64::from(size.0);
        let is_within = fits(lots, max_order_value)
            && (max_position_value.is_none() || fits(self.lots_reached_by(order, lots), max_position_value))
            && max_distance_bps
                .is_none_or(|bps| reaches(order.side, market.limit(order.side, bps.into()), price));
        if is_within { Ok(()) } else { Err(Rejection::GrantLimit) }
    }

    /// The position on the order's side, if so many of its lots filled with all other orders there.
    ///
    /// A reduce-only order adds nothing by itself. But the other orders on its side may have been let through because of
    /// the position that it closes.
    #[inline]
    pub(super) fn lots_reached_by(&self, order: &Order, lots: i64) -> i64 {
        let (held, open) = self.books.lots_held_and_open(self.accounts, order);
        let mut reached = order.side.sign() * held + open + lots;
        if order.reduce_only {
            let closing = self.books.reduce_only.lots(order.account, order.market, order.side) + lots as u64;
            reached -= closing.saturating_sub(closable(held, order.side)) as i64;
        }
        reached
    }
}
