//! What an owner can do among its own accounts: list them, open more, and move money between them.

use tidewater_types::balance::{Cause, Transfer};
use tidewater_types::query::{AccountSummary, Answer};
use tidewater_types::{AccountId, HolderId, Money, Rejection, SenderId};

use crate::Engine;
use crate::limits::{MAX_OWN_ACCOUNTS, PAGE};
use crate::operate::in_range;

impl Engine {
    /// The operator opens a holder's first account. Minted keys open none, or else they would multiply the limit.
    pub(crate) fn add_account(&mut self, owner: SenderId) -> Result<AccountId, Rejection> {
        let owned = self.registry.accounts(owner).take(MAX_OWN_ACCOUNTS).count();
        if owned == 0 || self.senders.holder(owner) != Some(HolderId(owner.0)) {
            return Err(Rejection::NotAuthorised);
        }
        in_range(owned < MAX_OWN_ACCOUNTS)?;
        self.open_account(owner, Money(0))
    }

    /// It may take what a withdrawal could.
    pub(crate) fn transfer(
        &mut self,
        sender: SenderId,
        Transfer { from, to, amount }: Transfer,
    ) -> Result<(), Rejection> {
        [from, to].into_iter().try_for_each(|account| self.check_owner(sender, account))?;
        [from, to].into_iter().try_for_each(|account| self.check_unfrozen(account))?;
        in_range(from != to)?;
        self.check_open()?;
        self.take_out(from, amount, Cause::Transfer { other: to })?;
        self.totals.deposits += amount.0;
        self.credit(to, amount.0, Cause::Transfer { other: from });
        Ok(())
    }

    pub(crate) fn accounts_of(&self, owner: SenderId, after: Option<AccountId>) -> Answer {
        let summary = |id| AccountSummary {
            id,
            balance: Money(self.ledger.balance(id)),
            equity: Money(self.ledger.appraise(&self.markets, id).equity),
        };
        let mut rest = self.registry.accounts(owner).skip_while(|&account| Some(account) <= after);
        let accounts = rest.by_ref().take(PAGE).map(summary).collect();
        Answer::Accounts { accounts, more: rest.next().is_some() }
    }
}
