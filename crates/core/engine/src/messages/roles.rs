//! What a [named operator key](tidewater_types::operators) may do, and when it needs a second.

use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::operators::{OperatorKey, Proposal, Role};
use tidewater_types::risk::{Control, Terms};
use tidewater_types::{Action, Entry, Key, MarketId, Money, Rejection, SenderId};

use super::outcome::Verdict;
use crate::Engine;

/// `None` if it is for the operator's own key alone. Whoever chooses keys or oracles can do everything, and a leap of the
/// clock would renew every limit.
fn roles_for(operation: &Operation) -> Option<&'static [Role]> {
    use {Admin as A, Control as C, Operation as O};
    Some(match operation {
        O::Halt { .. } | O::Resume { .. } | O::ReduceOnly(_) => &[Role::Halts],
        O::Control(C::StopTrading | C::StartTrading | C::Reopen { .. }) => &[Role::Halts],
        O::ListMarket(_) | O::SetTiers(_) | O::SetCapacity { .. } | O::SetBudgets(_) => &[Role::Markets],
        O::Control(C::SetTerms { .. } | C::Delist { .. }) => &[Role::Markets],
        O::Onboard { .. } | O::SetWeight { .. } | O::SetFees(_) => &[Role::Customers],
        O::Admin(A::Freeze { .. } | A::Restrict { .. } | A::Disconnect { .. }) => &[Role::Customers],
        O::OpenAccount { deposit, .. }
        | O::Admin(A::OpenAccount { deposit, .. } | A::Enrol { deposit, .. }) => {
            if deposit.0 == 0 {
                &[Role::Customers]
            } else {
                &[Role::Customers, Role::Money]
            }
        }
        O::Deposit { .. } | O::FundInsurance { .. } | O::Admin(A::DropProposal(_)) => &[Role::Money],
        O::Admin(A::Credit { .. } | A::Reverse { .. } | A::PayFees { .. } | A::FundInsurance { .. }) => {
            &[Role::Money]
        }
        O::Control(C::SetClock) | O::Admin(A::ReplaceKey { .. } | A::AddOracle(_) | A::RemoveOracle(_)) => {
            return None;
        }
        O::Admin(A::SetOperatorKey(_) | A::RemoveOperatorKey(_) | A::RecallPayment(_) | A::RecallStop(_)) => {
            return None;
        }
    })
}

impl Engine {
    /// For a sender that is not in the table of senders. Only a named key's operation may run.
    #[cold]
    pub(super) fn check_named_operator(&self, entry: &Entry) -> Result<(), Rejection> {
        let is_known =
            matches!(entry.action, Action::Operate(_)) && self.access.is_named_operator(entry.sender);
        if is_known { Ok(()) } else { Err(Rejection::UnknownSender) }
    }

    pub(super) fn set_operator_key(&mut self, key: Key, terms: &OperatorKey) -> Result<SenderId, Rejection> {
        self.access.set_operator_key(key, terms, |proposed| {
            let needed = roles_for(proposed).unwrap_or(&[Role::Money]);
            needed.iter().all(|role| terms.roles.contains(role))
        })
    }

    #[inline(never)]
    pub(super) fn operate_as(&mut self, sender: SenderId, key: Key, operation: &Operation) -> Verdict {
        let proposals = self.access.proposals_ends(self.clock.now());
        let verdict = self.operate_if_cleared(sender, key, operation);
        self.access.note_ended_proposals(proposals, self.block.parent().time);
        verdict
    }

    fn operate_if_cleared(&mut self, sender: SenderId, key: Key, operation: &Operation) -> Verdict {
        let now = self.clock.now();
        let used = match self.clear(sender, key, operation) {
            Ok(used) => used,
            Err(rejection) => return (None, Err(rejection)),
        };
        let verdict = self.operate(key, operation);
        if verdict.1.is_ok() {
            // Whoever has made the payment, it must not be approved again.
            if self.access.proposals(now).next().is_some() {
                self.access.drop_proposal(Proposal::id_of(operation), now);
            }
            used.into_iter().for_each(|amount| self.access.use_limit(sender, amount, now));
        }
        verdict
    }

    /// Returns how much of its daily limit the sender uses, if the operation succeeds.
    fn clear(
        &mut self,
        sender: SenderId,
        key: Key,
        operation: &Operation,
    ) -> Result<Option<Money>, Rejection> {
        let (now, has_no_limit) = (self.clock.now(), sender == SenderId::OPERATOR);
        if !has_no_limit && !roles_for(operation).is_some_and(|roles| self.access.has_roles(sender, roles)) {
            return Err(Rejection::NotAuthorised);
        }
        let amount = match self.amount_moved_by(operation) {
            Ok(amount @ Money(1..)) => amount,
            Err(rejection) if !has_no_limit => return Err(rejection),
            _ => return Ok(None),
        };
        if self.controls.awaits_clock() {
            return Err(Rejection::Stopped);
        }
        if self.access.has_proposal_ended_since(Proposal::id_of(operation), key, now) {
            return Err(Rejection::UnknownProposal);
        }
        (!has_no_limit).then(|| self.access.clear_payment(sender, (operation, amount), now)).transpose()
    }

    /// It fails for a payment that has been made or names nothing, so that nobody is asked to approve one.
    fn amount_moved_by(&self, operation: &Operation) -> Result<Money, Rejection> {
        use {Admin as A, Operation as O};
        match *operation {
            O::OpenAccount { owner, deposit } => self.access.senders().check(owner).map(|()| deposit),
            O::Deposit { account, amount } => self.accounts.owner(account).map(|_| amount),
            O::FundInsurance { amount } => Ok(amount),
            O::Admin(ref admin @ A::Enrol { ref public_key, deposit, ref reference, .. }) => self
                .access
                .check_unused(public_key)
                .and(self.check_unpaid(reference, admin))
                .map(|()| deposit),
            O::Admin(ref admin @ A::OpenAccount { owner, deposit, ref reference }) => {
                self.check_unpaid(reference, admin).and(self.access.senders().check(owner)).map(|()| deposit)
            }
            O::Admin(ref admin @ A::Credit { account, amount, ref reference }) => {
                self.check_unpaid(reference, admin).and(self.accounts.owner(account)).map(|_| amount)
            }
            O::Admin(
                ref admin @ (A::PayFees { amount, ref reference, .. }
                | A::FundInsurance { amount, ref reference }),
            ) => self.check_unpaid(reference, admin).map(|()| amount),
            O::Control(control) => self.amount_at_stake(control),
            O::Admin(A::Reverse { ref reference }) => {
                self.reversible(self.reference(reference).hash).map(|it| it.1.amount)
            }
            _ => Ok(Money(0)),
        }
    }

    /// A delisting away from the mark moves money between longs and shorts.
    fn amount_at_stake(&self, control: Control) -> Result<Money, Rejection> {
        Ok(Money(match control {
            Control::Delist { market: id, price: Some(price) } => {
                let market = self.markets.listed(id)?;
                (market.lot_value(price) - market.worth())
                    .abs()
                    .saturating_mul(self.accounts.open_interest(id).into())
            }
            Control::SetTerms { market, ref terms } => self.amount_moved_by_terms(market, terms)?,
            _ => 0,
        }))
    }

    /// Those who hold positions must pay a higher fee to leave, which a rebate passes to makers. A change of leverage changes what
    /// their liquidation may cost, and one of cover moves the next deficit between the fund and the winners.
    fn amount_moved_by_terms(&self, id: MarketId, terms: &Terms) -> Result<i128, Rejection> {
        let (market, treasury) = (self.markets.listed(id)?, self.accounts.treasury());
        let (old, new) = (&market.spec, market.spec_with(terms)?);
        let held = market.worth().saturating_mul(self.accounts.open_interest(id).into());
        let rise_ppm =
            (new.maker_fee_ppm - old.maker_fee_ppm).max(0) + (new.taker_fee_ppm - old.taker_fee_ppm).max(0);
        let fees = held.saturating_mul(rise_ppm.into()) / 1_000_000;
        let margin = (held / i128::from(new.max_leverage) - held / i128::from(old.max_leverage)).abs();
        // A spent part that is set again is there at once, and one that is left out never returns.
        let cover = terms.cover.map_or(0, |Money(cover)| {
            cover
                .saturating_sub(treasury.unspent_cover(id))
                .max(treasury.whole_cover(id).saturating_sub(cover))
        });
        Ok(cover.saturating_add(fees + margin))
    }
}
