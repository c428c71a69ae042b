//! Opening accounts, withdrawals and transfers.

use tidewater_types::balance::Transfer;
use tidewater_types::{AccountId, HolderId, Money, Rejection, SenderId};

use crate::Engine;
use crate::accounts::Pool;
use crate::limits::{MAX_ACCOUNTS, MAX_OWN_ACCOUNTS, in_range};
use crate::scope::Scope;

impl Engine {
    /// The operator opens a holder's first account. Minted keys open none, or else they would multiply the limit.
    pub(super) fn add_account(&mut self, owner: SenderId) -> Result<AccountId, Rejection> {
        let owned = self.accounts.owned_by(owner).take(MAX_OWN_ACCOUNTS).count();
        if owned == 0 || self.access.senders().holder(owner) != Some(HolderId(owner.0)) {
            return Err(Rejection::NotAuthorised);
        }
        in_range(owned < MAX_OWN_ACCOUNTS)?;
        self.open_account(owner, Money(0))
    }

    pub(super) fn transfer(&mut self, sender: SenderId, transfer: Transfer) -> Result<(), Rejection> {
        self.check_transfer(sender, transfer)?;
        self.ledger().transfer(transfer);
        self.access.losses_mut().note_transfer(transfer.from, -transfer.amount.0);
        self.access.losses_mut().note_transfer(transfer.to, transfer.amount.0);
        Ok(())
    }

    pub(super) fn deposit(&mut self, account: AccountId, amount: Money) -> Result<(), Rejection> {
        self.ledger().deposit(account, amount)?;
        self.access.losses_mut().note_transfer(account, amount.0);
        Ok(())
    }

    /// It may take what a withdrawal could.
    pub(crate) fn check_transfer(
        &mut self,
        sender: SenderId,
        Transfer { from, to, amount }: Transfer,
    ) -> Result<(), Rejection> {
        [from, to].into_iter().try_for_each(|account| self.accounts.check_owner(sender, account))?;
        [from, to].into_iter().try_for_each(|account| self.access.check_unfrozen(account))?;
        in_range(from != to)?;
        self.controls.check_open()?;
        self.check_free(from, amount)
    }

    pub(super) fn withdraw(
        &mut self,
        sender: SenderId,
        account: AccountId,
        amount: Money,
    ) -> Result<(), Rejection> {
        self.accounts.check_owner(sender, account)?;
        self.check_exit(account)?;
        self.check_free(account, amount)?;
        self.ledger().withdraw(account, amount);
        self.access.losses_mut().note_transfer(account, -amount.0);
        Ok(())
    }

    /// Whether the operator and the venue let any money leave the account.
    pub(crate) fn check_exit(&self, account: AccountId) -> Result<(), Rejection> {
        self.access.check_unfrozen(account)?;
        self.controls.check_open()
    }

    pub(super) fn check_opening(&self, deposit: Money) -> Result<(), Rejection> {
        in_range(self.accounts.len() < MAX_ACCOUNTS)?;
        self.accounts.treasury().check_receivable(deposit)
    }

    pub(super) fn open_account(&mut self, owner: SenderId, deposit: Money) -> Result<AccountId, Rejection> {
        self.access.senders().check(owner)?;
        if self.access.registry().is_retired(owner) {
            return Err(Rejection::UnknownSender);
        }
        self.check_opening(deposit)?;
        let account = self.accounts.open(owner);

        self.books.fit(&self.access, &self.accounts);
        self.deposit(account, deposit).map(|()| account)
    }

    /// Whether the pool can spare this much, once it has paid its funding.
    pub(super) fn check_free(&mut self, pool: impl Into<Pool>, amount: Money) -> Result<(), Rejection> {
        let pool @ Pool { account, .. } = pool.into();
        in_range(amount.0 > 0)?;
        let wanted = self.accounts.spare(&self.markets, pool, amount.0)?;
        self.ledger().pay_all_funding(pool);
        self.trading().net(account);
        let most = loop {
            let free = self.accounts.standing(&self.markets, pool).free();
            // Overdue timers are fired only if their orders' margin is in the way.
            if free >= wanted || !self.trading().release_overdue_in(Scope::of_account(account)) {
                break free.min(wanted);
            }
        };
        if amount.0 > most {
            return Err(self.block.lacks_margin(amount.0.saturating_sub(most)));
        }

        Ok(())
    }
}
