//! How a message ends: its key's outcome, its cost and its records.

use tidewater_types::detail::Detail;
use tidewater_types::{AccountId, Effect, Entry, Fate, GatewayId, Outcome, Rejection, Side};

use super::claim::Claim;
use crate::Engine;
use crate::block::name_of;

/// What an action did, and the account that it concerned.
pub type Verdict = (Option<AccountId>, Result<Effect, Rejection>);

impl Engine {
    #[inline(always)]
    pub(super) fn judge(&mut self, entry: &Entry, claim: Claim, (account, result): Verdict) -> Fate {
        // A stranger must not be able to write to an account's feed.
        let is_stranger = matches!(result, Err(Rejection::NotAuthorised | Rejection::UnknownAccount));
        if let Err(rejection) = result {
            self.explain_rejection(entry, claim.gateway, rejection);
        }
        self.conclude(entry, claim, account.filter(|_| !is_stranger), result.unwrap_or_else(Effect::Rejected))
    }

    #[inline(always)]
    pub(super) fn conclude(
        &mut self,
        entry: &Entry,
        claim: Claim,
        account: Option<AccountId>,
        effect: Effect,
    ) -> Fate {
        let outcome = Outcome { height: self.block.height(), effect };
        self.keys.settle(claim.ticket, outcome);
        self.charge(entry, claim.gateway, claim.arrived);
        if self.books.labels().any() {
            self.conclude_label(entry, account);
        }
        if self.books.stops().awaits(name_of(entry)) {
            self.books.conclude_watched(name_of(entry));
        }
        self.block.ran(entry, account, effect);
        Fate::Ran { content: claim.content, outcome }
    }

    #[inline(always)]
    fn explain_rejection(&mut self, entry: &Entry, gateway: GatewayId, rejection: Rejection) {
        let detail = match (rejection, entry.action.order()) {
            (Rejection::Margin, _) => Detail::Margin { lacking: self.block.margin_lacking() },
            (Rejection::PriceBand, Some(order)) => {
                let [lowest, highest] =
                    [Side::Sell, Side::Buy].map(|side| self.markets[order.market].limit(side, u32::MAX));
                Detail::Band { market: order.market, lowest, highest }
            }
            _ => return,
        };
        self.block.explain(name_of(entry), gateway, detail);
    }
}
