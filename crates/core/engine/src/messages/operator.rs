//! The operator's actions, and money into and out of the venue.

use tidewater_types::action::Operation;
use tidewater_types::balance::Cause;
use tidewater_types::venue::Policy;
use tidewater_types::{AccountId, Effect, HolderId, Key, Money, PublicKey, Rejection, SenderId};

use crate::Engine;
use crate::controls::Setting;
use crate::engine::Verdict;
use crate::limits::{MAX_ACCOUNTS, MAX_DEPOSITS, MAX_WEIGHT};

pub(crate) fn in_range(is_in_range: bool) -> Result<(), Rejection> {
    if is_in_range { Ok(()) } else { Err(Rejection::OutOfRange) }
}

impl Engine {
    pub(crate) fn operate(&mut self, key: Key, operation: &Operation) -> Verdict {
        let result = self.try_operate(key, operation);
        let account = match (operation, result) {
            (&Operation::Deposit { account, .. }, _) | (_, Ok(Effect::Opened { account })) => Some(account),
            (Operation::Admin(admin), Ok(_)) => self.administered(admin),
            _ => None,
        };
        (account, result)
    }

    fn try_operate(&mut self, key: Key, operation: &Operation) -> Result<Effect, Rejection> {
        match *operation {
            Operation::Onboard { public_key, weight } => {
                return self.onboard(public_key, weight).map(|sender| Effect::Registered { sender });
            }
            Operation::OpenAccount { owner, deposit } => {
                return self.open_account(owner, deposit).map(|account| Effect::Opened { account });
            }
            Operation::Admin(ref admin) => return self.administer(key, admin),
            Operation::ListMarket(ref spec) => {
                return self.list(spec).map(|market| Effect::Listed { market });
            }
            Operation::Deposit { account, amount } => self.deposit(account, amount)?,
            Operation::FundInsurance { amount } => {
                self.receive(amount)?;
                self.add_to_fund(amount.0);
            }
            Operation::Halt { market } => self.set_halted(market, true, key)?,
            Operation::Resume { market } => self.set_halted(market, false, key)?,
            Operation::SetWeight { holder, weight } => {
                if !self.senders.is_holder(holder) {
                    return Err(Rejection::UnknownSender);
                }
                in_range((1..=MAX_WEIGHT).contains(&weight))?;
                self.decide(Setting::Weight(holder), key)?;
                self.set_weight(holder, weight);
            }
            Operation::Control(control) => self.control(control, key)?,
            Operation::SetCapacity { per_second } => {
                in_range(per_second > 0)?;
                self.decide(Setting::Capacity, key)?;
                self.policy_mut().capacity = per_second;
            }
            Operation::SetBudgets(budgets) => {
                let total: u32 = budgets.0.into_iter().map(u32::from).sum();
                in_range(total == 100 && !budgets.0.contains(&0))?;
                self.decide(Setting::Budgets, key)?;
                self.policy_mut().budgets = budgets;
            }
        }
        Ok(Effect::Done)
    }

    fn policy_mut(&mut self) -> &mut Policy {
        self.policy_version += 1;
        &mut self.policy
    }

    fn set_weight(&mut self, holder: HolderId, weight: u32) {
        match (self.policy.weights.binary_search_by_key(&holder, |&(holder, _)| holder), weight) {
            (Ok(at), 1) => drop(self.policy_mut().weights.remove(at)),
            (Ok(at), _) => self.policy_mut().weights[at].1 = weight,
            (Err(_), 1) => {}
            (Err(at), _) => self.policy_mut().weights.insert(at, (holder, weight)),
        }
    }

    pub(crate) fn onboard(&mut self, public_key: PublicKey, weight: u32) -> Result<SenderId, Rejection> {
        in_range((1..=MAX_WEIGHT).contains(&weight))?;
        self.check_unused(&public_key)?;
        let sender = self.senders.onboard(public_key)?;
        self.fit_tables();
        self.set_weight(HolderId(sender.0), weight);
        Ok(sender)
    }

    pub(crate) fn check_opening(&self, deposit: Money) -> Result<(), Rejection> {
        in_range(self.ledger.accounts.len() < MAX_ACCOUNTS)?;
        self.check_receivable(deposit)
    }

    pub(crate) fn open_account(&mut self, owner: SenderId, deposit: Money) -> Result<AccountId, Rejection> {
        self.senders.check(owner)?;
        if self.registry.is_retired(owner) {
            return Err(Rejection::UnknownSender);
        }
        self.check_opening(deposit)?;
        let account = self.ledger.open(owner);
        self.registry.add_account(owner, account);
        self.fit_tables();
        self.deposit(account, deposit).map(|()| account)
    }

    pub(crate) fn deposit(&mut self, account: AccountId, amount: Money) -> Result<(), Rejection> {
        self.ledger.owner(account)?;
        self.receive(amount)?;
        self.credit(account, amount.0, Cause::Deposit);
        Ok(())
    }

    fn check_receivable(&self, amount: Money) -> Result<(), Rejection> {
        in_range((0..=MAX_DEPOSITS - self.totals.deposits).contains(&amount.0))
    }

    fn receive(&mut self, amount: Money) -> Result<(), Rejection> {
        self.check_receivable(amount)?;
        self.totals.deposits += amount.0;
        Ok(())
    }

    pub(crate) fn withdraw(
        &mut self,
        sender: SenderId,
        account: AccountId,
        amount: Money,
    ) -> Result<(), Rejection> {
        self.check_owner(sender, account)?;
        self.check_unfrozen(account)?;
        self.check_open()?;
        self.take_out(account, amount, Cause::Withdrawal { number: self.totals.withdrawals + 1 })?;
        self.totals.withdrawals += 1;
        Ok(())
    }

    /// Open profit backs margin but cannot be withdrawn, and nor can more than the venue holds.
    pub(crate) fn take_out(
        &mut self,
        account: AccountId,
        amount: Money,
        cause: Cause,
    ) -> Result<(), Rejection> {
        in_range(amount.0 > 0)?;
        if self
            .ledger
            .open_positions(account)
            .any(|(_, position)| self.markets[position.market].is_stale(self.now))
        {
            return Err(Rejection::StaleOracle);
        }
        self.pay_all_funding(account);
        let most = loop {
            self.reclaim_all(account);
            let free = self.ledger.standing(&self.markets, account).free();
            let held = self.ledger.balance(account).min(self.totals.deposits);
            // Dead orders are cleared only as far as their margin is in the way.
            if free >= amount.0.min(held) || !self.clear_some_on(account) {
                break free.min(held);
            }
        };
        if amount.0 > most {
            return Err(self.lacks_margin(amount.0.saturating_sub(most)));
        }
        self.totals.deposits -= amount.0;
        self.credit(account, -amount.0, cause);
        Ok(())
    }
}
