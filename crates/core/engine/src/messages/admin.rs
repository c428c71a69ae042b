//! The operator's dealings with customers, and its questions about them.

use tidewater_types::admin::{
    Activity, Admin, AdminAnswer, AdminQuery, MAX_REFERENCE_BYTES, Payment, SenderView,
};
use tidewater_types::balance::Cause;
use tidewater_types::block::Removal;
use tidewater_types::venue::Identity;
use tidewater_types::{AccountId, Digest, Effect, HolderId, Key, Money, Rejection, SenderId};

use crate::Engine;
use crate::fences::Scope;
use crate::limits::PAGE;
use crate::open_block::Phase;
use crate::operate::in_range;
use crate::registry::{Fact, Subject};

fn hash_of(reference: &str) -> Digest {
    Digest::of(reference.as_bytes())
}

/// Money moves only at a seal. All else runs at its commit.
pub(crate) fn phase(admin: &Admin) -> Option<Phase> {
    match admin {
        Admin::Enrol { .. } | Admin::OpenAccount { .. } | Admin::Credit { .. } => Some(Phase::Deposits),
        Admin::Reverse { .. } | Admin::PayFees { .. } => Some(Phase::Last),
        Admin::ReplaceKey { .. }
        | Admin::Freeze { .. }
        | Admin::Restrict { .. }
        | Admin::Disconnect { .. } => None,
    }
}

impl Engine {
    pub(crate) fn administer(&mut self, key: Key, admin: &Admin) -> Result<Effect, Rejection> {
        match *admin {
            Admin::ReplaceKey { sender, public_key } => self.replace_key(key, sender, public_key)?,
            Admin::Freeze { account, frozen } => {
                self.ledger.owner(account)?;
                self.registry.check_newest(Subject::Freeze(account), key)?;
                self.registry.put(Fact::Freeze { account, frozen, by: key });
                if frozen {
                    self.grants.invalidate();
                    let scope = Scope { sender: None, account: Some(account), market: None };
                    return Ok(Effect::Swept { orders: self.sweep_all(scope, Removal::Frozen) as u32 });
                }
            }
            Admin::Enrol { public_key, weight, deposit, ref reference } => {
                // All that can fail comes before the first change, so that a second try does all or nothing.
                self.check_unused(&public_key)?;
                self.check_unpaid(reference)?;
                self.check_opening(deposit)?;
                let owner = self.onboard(public_key, weight)?;
                let account = self.open_account(owner, deposit)?;
                self.record_payment(reference, Some(account), deposit);
                return Ok(Effect::Opened { account });
            }
            Admin::OpenAccount { owner, deposit, ref reference } => {
                self.check_unpaid(reference)?;
                let account = self.open_account(owner, deposit)?;
                self.record_payment(reference, Some(account), deposit);
                return Ok(Effect::Opened { account });
            }
            Admin::Credit { account, amount, ref reference } => {
                self.check_unpaid(reference)?;
                self.deposit(account, amount)?;
                self.record_payment(reference, Some(account), amount);
            }
            Admin::Reverse { ref reference } => self.reverse(hash_of(reference))?,
            Admin::PayFees { amount, to_insurance, ref reference } => {
                self.check_unpaid(reference)?;
                self.pay_fees(amount, to_insurance)?;
                self.record_payment(reference, None, amount);
            }
            Admin::Restrict { holder, per_second } => {
                self.check_customer(holder)?;
                self.registry.check_newest(Subject::Restriction(holder), key)?;
                self.registry.put(Fact::Restriction { holder, per_second, by: key });
                self.policy_version += 1;
            }
            Admin::Disconnect { holder } => {
                self.check_customer(holder)?;
                self.disconnect(holder);
            }
        }
        Ok(Effect::Done)
    }

    /// The account on whose feed the outcome shows.
    pub(crate) fn administered(&self, admin: &Admin) -> Option<AccountId> {
        match *admin {
            Admin::Freeze { account, .. } | Admin::Credit { account, .. } => Some(account),
            Admin::Reverse { ref reference } => self.registry.payment(hash_of(reference))?.account,
            _ => None,
        }
    }

    fn check_customer(&self, holder: HolderId) -> Result<(), Rejection> {
        let is_customer = self.senders.is_holder(holder) && !SenderId(holder.0).is_privileged();
        if is_customer { Ok(()) } else { Err(Rejection::UnknownSender) }
    }

    fn check_unpaid(&self, reference: &str) -> Result<(), Rejection> {
        in_range((1..=MAX_REFERENCE_BYTES).contains(&reference.len()))?;
        if self.registry.payment(hash_of(reference)).is_some() {
            Err(Rejection::ReferenceUsed)
        } else {
            Ok(())
        }
    }

    fn record_payment(&mut self, reference: &str, account: Option<AccountId>, amount: Money) {
        let payment = Payment { account, amount, height: self.open_height(), reversed: None };
        self.registry.put(Fact::Payment(hash_of(reference), payment));
    }

    /// It works on a frozen account and while trading is stopped, which is when it is most needed.
    fn reverse(&mut self, reference: Digest) -> Result<(), Rejection> {
        let payment = self.registry.payment(reference).ok_or(Rejection::UnknownReference)?;
        let account = payment.account.ok_or(Rejection::UnknownReference)?;
        if payment.reversed.is_some() {
            return Err(Rejection::ReferenceUsed);
        }
        self.take_out(account, payment.amount, Cause::Reversal)?;
        self.registry
            .put(Fact::Payment(reference, Payment { reversed: Some(self.open_height()), ..payment }));
        Ok(())
    }

    fn pay_fees(&mut self, Money(amount): Money, to_insurance: bool) -> Result<(), Rejection> {
        in_range((1..=self.totals.fees.min(self.totals.deposits)).contains(&amount))?;
        self.totals.fees -= amount;
        if to_insurance {
            self.add_to_fund(amount);
        } else {
            self.totals.deposits -= amount;
        }
        Ok(())
    }

    /// Call before each message of the operator's runs.
    #[cold]
    pub(crate) fn note_activity(&mut self) {
        let height = self.open_height();
        if self.registry.table.find(Subject::Activity(height)).is_none() {
            let public_key = self.public_key(SenderId::OPERATOR).expect("the operator is in the genesis");
            self.registry.put(Fact::Activity(Activity { height, time: self.now, public_key }));
        }
    }

    /// The holders that [`Admin::Restrict`] limits, in order. [`Self::policy_version`] covers them.
    pub fn restrictions(&self) -> Vec<(HolderId, u32)> {
        self.registry.restrictions.iter().map(|(&holder, &per_second)| (holder, per_second)).collect()
    }

    /// `None` if nothing is found. A fate is only as the engine knows it, without the archive.
    pub(crate) fn admin_answer(&self, query: &AdminQuery) -> Option<AdminAnswer> {
        Some(match *query {
            AdminQuery::KeyOwner { public_key } => {
                AdminAnswer::Sender(self.sender_view(self.key_owner(&public_key)?)?)
            }
            AdminQuery::Sender { sender } => AdminAnswer::Sender(self.sender_view(self.identity(sender)?)?),
            AdminQuery::Fate { sender, key } => AdminAnswer::Fate(self.fate(sender, key)),
            AdminQuery::Payment { ref reference } => {
                AdminAnswer::Payment(self.registry.payment(hash_of(reference))?)
            }
            AdminQuery::OldKeysUntil => AdminAnswer::OldKeysUntil(self.old_keys_until()?),
            AdminQuery::Activity { since } => {
                // A page ends between two milliseconds, so that the next can start from a time.
                let until = self.registry.activity(since).nth(PAGE).map_or(u64::MAX, |it| it.time);
                AdminAnswer::Activity(
                    self.registry.activity(since).take_while(|it| it.time <= until).collect(),
                )
            }
        })
    }

    fn sender_view(&self, identity: Identity) -> Option<SenderView> {
        let Identity { sender, holder } = identity;
        let accounts: Vec<AccountId> = self.registry.accounts(sender).take(PAGE).collect();
        Some(SenderView {
            identity,
            public_key: self.public_key(sender)?,
            retired: self.registry.is_retired(sender),
            restricted_per_s: self.registry.restrictions.get(&holder).copied(),
            frozen: accounts.iter().copied().filter(|&account| self.registry.is_frozen(account)).collect(),
            accounts,
        })
    }
}
