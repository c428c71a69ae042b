//! The operator's dealings with customers.

use tidewater_types::admin::{Admin, Payment};
use tidewater_types::balance::Cause;
use tidewater_types::block::Removal;
use tidewater_types::later::Delimited;
use tidewater_types::{
    AccountId, Digest, Effect, HolderId, Key, Money, PublicKey, Rejection, SenderId, codec,
};

use super::claim::Phase;
use crate::Engine;
use crate::access::Reference;
use crate::limits::in_range;
use crate::scope::Scope;

/// It leaves the reference out, which may be spelt in several ways.
fn purpose_of(admin: &Admin) -> Digest {
    let mut admin = admin.clone();
    if let Admin::PayFees { reference, .. } | Admin::FundInsurance { reference, .. } = &mut admin {
        reference.clear();
    }
    Digest::of(&codec::encode(&admin))
}

/// Money moves only at a seal. All else runs at its commit.
pub(super) fn phase(admin: &Admin) -> Option<Phase> {
    match admin {
        Admin::Enrol { .. }
        | Admin::OpenAccount { .. }
        | Admin::Credit { .. }
        | Admin::FundInsurance { .. } => Some(Phase::Deposits),
        Admin::Reverse { .. } | Admin::PayFees { .. } => Some(Phase::Last),
        Admin::ReplaceKey { .. }
        | Admin::Freeze { .. }
        | Admin::Restrict { .. }
        | Admin::AddOracle(_)
        | Admin::RemoveOracle(_)
        | Admin::SetOperatorKey(_)
        | Admin::RemoveOperatorKey(_)
        | Admin::DropProposal(_)
        | Admin::RecallPayment(_)
        | Admin::RecallStop(_)
        | Admin::Disconnect { .. } => None,
    }
}

impl Engine {
    pub(super) fn administer(&mut self, key: Key, admin: &Admin) -> Result<Effect, Rejection> {
        match *admin {
            Admin::ReplaceKey { sender, public_key } => self.replace_key(key, sender, public_key)?,
            Admin::Freeze { account, frozen } => {
                let owner = self.accounts.owner(account)?;
                self.access.set_frozen(account, frozen, key)?;
                if frozen {
                    let scope = Scope::of_account(account);
                    return Ok(Effect::Swept {
                        orders: self.trading().sweep_all(scope, Removal::Frozen) as u32,
                    });
                }
                self.continue_recovery(owner);
            }
            Admin::Enrol { public_key, weight, deposit, ref reference } => {
                // All that can fail comes before the first change, so that a second try does all or nothing.
                self.access.check_unused(&public_key)?;
                self.check_unpaid(reference, admin)?;
                self.check_opening(deposit)?;
                let owner = self.onboard(public_key, weight)?;
                let account = self.open_account(owner, deposit)?;
                self.record_payment(reference, Some(account), deposit);
                return Ok(Effect::Opened { account });
            }
            Admin::OpenAccount { owner, deposit, ref reference } => {
                self.check_unpaid(reference, admin)?;
                let account = self.open_account(owner, deposit)?;
                self.record_payment(reference, Some(account), deposit);
                return Ok(Effect::Opened { account });
            }
            Admin::Credit { account, amount, ref reference } => {
                self.check_unpaid(reference, admin)?;
                self.deposit(account, amount)?;
                self.record_payment(reference, Some(account), amount);
            }
            Admin::Reverse { ref reference } => self.reverse(self.reference(reference).hash)?,
            Admin::PayFees { amount, to_insurance, ref reference } => {
                self.check_unpaid(reference, admin)?;
                self.accounts.treasury_mut().pay_fees(amount, to_insurance)?;
                self.record_own_payment(reference, amount, admin);
            }
            Admin::FundInsurance { amount, ref reference } => {
                self.check_unpaid(reference, admin)?;
                self.accounts.treasury_mut().fund_insurance(amount)?;
                self.record_own_payment(reference, amount, admin);
            }
            Admin::Restrict { holder, per_second } => {
                self.check_customer(holder)?;
                self.access.restrict(holder, per_second, key)?;
                self.policy.change();
            }
            Admin::AddOracle(Delimited(public_key)) => {
                let sender = self.markets.add_oracle(|| self.access.mint(SenderId::ORACLE, public_key))?;
                self.books.fit(&self.access, &self.accounts);
                return Ok(Effect::Registered { sender });
            }
            Admin::RemoveOracle(Delimited(oracle)) => self.remove_oracle(oracle)?,
            Admin::SetOperatorKey(Delimited(ref terms)) => {
                return self.set_operator_key(key, terms).map(|sender| Effect::Registered { sender });
            }
            Admin::RemoveOperatorKey(Delimited(sender)) => self.access.remove_operator_key(sender)?,
            Admin::DropProposal(Delimited(id)) => {
                self.access
                    .drop_proposal(id, self.clock.now())
                    .then_some(())
                    .ok_or(Rejection::UnknownProposal)?;
            }
            Admin::RecallPayment(Delimited(ref reference)) => self.access.recall_payment(reference)?,
            Admin::RecallStop(Delimited(order)) => self.trading().recall_exit(order)?,
            Admin::Disconnect { holder } => {
                self.check_customer(holder)?;
                self.access.disconnect(holder);
            }
        }
        Ok(Effect::Done)
    }

    /// The account on whose feed the outcome shows.
    pub(super) fn administered(&self, admin: &Admin) -> Option<AccountId> {
        match *admin {
            Admin::Freeze { account, .. } | Admin::Credit { account, .. } => Some(account),
            Admin::Reverse { ref reference } => {
                self.access.registry().payment(self.reference(reference).hash)?.account
            }
            _ => None,
        }
    }

    fn replace_key(&mut self, key: Key, sender: SenderId, public_key: PublicKey) -> Result<(), Rejection> {
        self.access.replace_key(key, sender, public_key, self.clock.now())?;
        // All that waits for a seal came by the old key.
        for (_, claim) in self.queues.iter_mut().filter(|(it, _)| it.sender == sender) {
            claim.veto = Some(Rejection::NotAuthorised);
        }
        if self.has_frozen_account(sender) {
            self.begin_recovery(sender);
        }
        Ok(())
    }

    fn check_customer(&self, holder: HolderId) -> Result<(), Rejection> {
        let is_customer = self.access.senders().is_holder(holder) && !SenderId(holder.0).is_privileged();
        if is_customer { Ok(()) } else { Err(Rejection::UnknownSender) }
    }

    /// It also ends a key of the oracles' holder that is no oracle, such as one that was removed under rules 4.
    fn remove_oracle(&mut self, oracle: SenderId) -> Result<(), Rejection> {
        if self.markets.is_oracle(oracle) {
            self.markets.remove_oracle(oracle)?;
        }
        self.access.end_oracles_key(oracle)?;
        self.trading().sweep_all(Scope::of_sender(oracle), Removal::Revoked);
        Ok(())
    }

    pub(crate) fn reference(&self, text: &str) -> Reference {
        self.access.reference(text)
    }

    /// `ReferenceUsed` says that this very payment stands.
    pub(super) fn check_unpaid(&self, reference: &str, admin: &Admin) -> Result<(), Rejection> {
        let (registry, Reference { hash: reference, is_valid }) =
            (self.access.registry(), self.reference(reference));
        in_range(is_valid)?;
        let Some(paid) = registry.payment(reference) else { return Ok(()) };
        let is_the_same = match *admin {
            Admin::Credit { account, amount, .. } => (paid.account, paid.amount) == (Some(account), amount),
            Admin::OpenAccount { owner, deposit, .. } => {
                paid.amount == deposit && paid.account.is_some_and(|it| self.accounts.owner(it) == Ok(owner))
            }
            Admin::PayFees { amount, .. } | Admin::FundInsurance { amount, .. } => {
                (paid.account, paid.amount) == (None, amount)
                    && registry.purpose(reference).is_none_or(|it| it == purpose_of(admin))
            }
            // An enrolment that stands has been rejected for its public key by now.
            _ => false,
        };
        Err(match () {
            () if !is_the_same || paid.reversed.is_some() => Rejection::ReferenceTaken,
            () if paid.account.is_none() && registry.purpose(reference).is_none() => {
                Rejection::ReferenceUnclear
            }
            () => Rejection::ReferenceUsed,
        })
    }

    fn record_payment(&mut self, reference: &str, account: Option<AccountId>, amount: Money) {
        let payment = Payment { account, amount, height: self.block.height(), reversed: None };
        self.access.record_payment(self.reference(reference).hash, payment);
    }

    /// One of the venue's own money, which names no account.
    fn record_own_payment(&mut self, reference: &str, amount: Money, admin: &Admin) {
        self.record_payment(reference, None, amount);
        self.access.record_purpose(self.reference(reference).hash, purpose_of(admin));
    }

    pub(super) fn reversible(&self, reference: Digest) -> Result<(AccountId, Payment), Rejection> {
        let payment = self.access.registry().payment(reference).ok_or(Rejection::UnknownReference)?;
        let account = payment.account.ok_or(Rejection::UnknownReference)?;
        if payment.reversed.is_some() { Err(Rejection::ReferenceUsed) } else { Ok((account, payment)) }
    }

    /// It works on a frozen account and while trading is stopped, which is when it is most needed.
    fn reverse(&mut self, reference: Digest) -> Result<(), Rejection> {
        let (account, payment) = self.reversible(reference)?;
        self.check_free(account, payment.amount)?;
        self.ledger().pay_out(account, payment.amount, Cause::Reversal);
        self.access.losses_mut().note_transfer(account, -payment.amount.0);
        self.access.record_payment(reference, Payment { reversed: Some(self.block.height()), ..payment });
        Ok(())
    }
}
