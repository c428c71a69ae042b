//! Whether a sender may place an order. Its stake remembers the answer until a grant changes.

use tidewater_types::orders::Limits;
use tidewater_types::{AccountId, MarketId, Money, Order, Price, Rejection, SenderId, Size};

use super::Trading;
use crate::accounts::closable;
use crate::markets::reaches;
use crate::store::{Keyed, Slot};

impl Trading<'_> {
    /// The sender's stake, if it may trade this account in this market.
    #[inline(always)]
    pub fn authorise(
        &mut self,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
        guess: Slot,
    ) -> Result<Slot, Rejection> {
        if let Some((slot, stake)) = self.books.stakes.slab.find_near((account, sender, market), guess)
            && stake.is_authorised_at(self.access.grants().versions.oldest_that_holds(account))
            && (stake.len() > 0
                || self
                    .accounts
                    .positions()
                    .get(stake.position)
                    .is_some_and(|it| it.id() == (account, market)))
        {
            return Ok(slot);
        }
        self.aside().authorise_afresh(sender, account, market)
    }

    #[inline(never)]
    fn authorise_afresh(
        &mut self,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
    ) -> Result<Slot, Rejection> {
        let is_limited = self.access.authorise(self.accounts, sender, account, market)?.is_some();
        self.markets.get(market)?;
        self.drop_idle_rows();
        let stake = self.open_stake((account, sender, market)).stake;
        self.books.stakes.slab[stake].authorise(self.access.grants().version(), is_limited);
        Ok(stake)
    }

    /// A reduce-only order adds nothing by itself. But the other orders on its side may have been let through because of
    /// the position that it closes.
    #[inline(never)]
    pub(super) fn check_grant_limits(
        &self,
        agent: SenderId,
        order: &Order,
        position: Slot,
        price: Price,
        size: Size,
    ) -> Result<(), Rejection> {
        let limits =
            self.access.grants().terms(order.account, agent).and_then(|terms| terms.limits.as_deref());
        let Limits { max_order_value, max_position_value, max_distance_bps } =
            limits.copied().unwrap_or_default();
        let (market, position) = (&self.markets[order.market], &self.accounts.positions()[position]);
        let fits = |lots: i64, most: Option<Money>| {
            most.is_none_or(|most| i128::from(lots) * market.worth() <= most.0)
        };
        let lots = i64::from(size.0);
        let mut reached = order.side.sign() * position.lots + position.open_lots[order.side as usize] + lots;
        if order.reduce_only {
            let closing =
                self.books.reduce_only.lots(order.account, order.market, order.side) + u64::from(size.0);
            reached -= closing.saturating_sub(closable(position.lots, order.side)) as i64;
        }
        let is_within = fits(lots, max_order_value)
            && fits(reached, max_position_value)
            && max_distance_bps
                .is_none_or(|bps| reaches(order.side, market.limit(order.side, bps.into()), price));
        if is_within { Ok(()) } else { Err(Rejection::GrantLimit) }
    }
}
