//! The limits on what a match may add to a market's positions.

use tidewater_policy::planted::Mistake;
use tidewater_types::{MarketId, Rejection, Side};

use super::Trading;
use super::matching::Taker;

impl Trading<'_> {
    /// Whether the plan just made for `taker`, which fills `lots`, keeps the market within its limit on open
    /// interest, or at least adds nothing. Only a taker can add, so resting orders need no such check.
    /// In an unsettled market it must also leave the winning side as it is, since that will share the deficit.
    #[inline]
    pub(super) fn check_open_interest(&self, taker: &Taker, lots: u64) -> Result<(), Rejection> {
        let (market, open) = (&self.markets[taker.market], self.accounts.open_interest(taker.market));
        if self.winners_in_doubt(taker.market).is_some_and(|side| self.changes_winners(side, taker, lots)) {
            return Err(Rejection::OpenInterest);
        }
        let fits =
            |added: i64| (i128::from(open) + i128::from(added)) * market.worth() <= market.max_open_interest;
        if fits(lots as i64) {
            return Ok(());
        }
        let added = self.planned(taker, lots).map(|(before, after)| after.max(0) - before.max(0)).sum();
        if added <= 0 || fits(added) { Ok(()) } else { Err(Rejection::OpenInterest) }
    }

    /// The side whose positions no trade may change.
    #[inline]
    pub(super) fn winners_in_doubt(&self, market: MarketId) -> Option<Side> {
        let market = &self.markets[market];
        market.is_unsettled.then(|| market.winners())?
    }

    #[cold]
    fn changes_winners(&self, side: Side, taker: &Taker, lots: u64) -> bool {
        let won = |lots: i64| (side.sign() * lots).max(0);
        let is_barred = |added| added > 0 || added < 0 && !Mistake::WinnersLeave.is_planted();
        self.planned(taker, lots).any(|(before, after)| is_barred(won(after) - won(before)))
    }

    /// Each party's position before the plan, and after.
    fn planned(&self, taker: &Taker, lots: u64) -> impl Iterator<Item = (i64, i64)> {
        let held = self.accounts.positions()[taker.position].lots;
        let makers = self.books.plan.makers.values().map(|maker| (maker.first_lots, maker.lots));
        makers.chain([(held, held + taker.side.sign() * lots as i64)])
    }
}
