//! The operator's and the oracle's actions, and withdrawals.

use tidewater_types::action::Operation;
use tidewater_types::{AccountId, Effect, HolderId, Key, MarketId, Money, Price, Rejection, SenderId};

use super::require;
use crate::{Account, Engine, Market};

const MAX_ACCOUNTS: usize = 16_000_000;
const MAX_DEPOSITS: i128 = 1 << 90;
const MAX_WEIGHT: u32 = 1_000_000;

fn in_range(holds: bool) -> Result<(), Rejection> {
    require(holds, Rejection::OutOfRange)
}

impl Engine {
    pub(crate) fn operate(&mut self, operation: &Operation) -> Result<Effect, Rejection> {
        match *operation {
            Operation::Onboard { public_key, weight } => {
                in_range((1..=MAX_WEIGHT).contains(&weight))?;
                let sender = self.register(public_key, None)?;
                self.set_weight(HolderId(sender.0), weight);
                return Ok(Effect::Registered { sender });
            }
            Operation::OpenAccount { owner, deposit } => {
                self.check_sender(owner)?;
                in_range(self.state.accounts.len() < MAX_ACCOUNTS)?;
                let (id, cash) = (AccountId(self.state.accounts.len() as u32), self.receive(deposit)?);
                self.state.accounts.put(Account { id, owner, cash, distressed: false });
                return Ok(Effect::Opened { account: id });
            }
            Operation::ListMarket(ref spec) => {
                let markets = &mut self.state.markets;
                let listed @ Market { id, .. } =
                    Market::list(markets.len(), spec, self.now).ok_or(Rejection::OutOfRange)?;
                require(markets.values().all(|it| it.spec.symbol != spec.symbol), Rejection::AlreadyExists)?;
                markets.put(listed);
                return Ok(Effect::Listed { market: id });
            }
            Operation::Deposit { account, amount } => {
                self.owner(account)?;
                let amount = self.receive(amount)?;
                self.credit(account, amount);
            }
            Operation::FundInsurance { amount } => self.state.totals.insurance += self.receive(amount)?,
            Operation::Halt { market } | Operation::Resume { market } => {
                self.market(market)?;
                self.state
                    .markets
                    .update(market, |it| it.halted = matches!(operation, Operation::Halt { .. }));
            }
            Operation::SetWeight { holder, weight } => {
                require(self.is_holder(holder), Rejection::UnknownSender)?;
                in_range((1..=MAX_WEIGHT).contains(&weight))?;
                self.set_weight(holder, weight);
            }
            Operation::SetCapacity { per_second: capacity @ 1.. } => self.state.policy.capacity = capacity,
            Operation::SetBudgets(budgets) => {
                in_range(budgets.0.map(u32::from).iter().sum::<u32>() == 100 && !budgets.0.contains(&0))?;
                self.state.policy.budgets = budgets;
            }
            _ => return Err(Rejection::OutOfRange),
        }
        Ok(Effect::Done)
    }

    fn set_weight(&mut self, holder: HolderId, weight: u32) {
        let weights = &mut self.state.policy.weights;
        let [from, to] =
            [holder.0, holder.0 + 1].map(|bound| weights.partition_point(|(it, _)| it.0 < bound));
        weights.splice(from..to, (weight != 1).then_some((holder, weight)));
    }

    fn receive(&mut self, Money(amount): Money) -> Result<i128, Rejection> {
        in_range((0..=MAX_DEPOSITS - self.state.totals.deposits).contains(&amount))?;
        self.state.totals.deposits += amount;
        Ok(amount)
    }

    /// Takes all of the prices or none.
    pub(crate) fn set_marks(&mut self, prices: &[(MarketId, Price)], key: Key) -> Result<Effect, Rejection> {
        prices.iter().try_for_each(|&(market, price)| in_range(self.market(market)?.allows_mark(price)))?;
        for &(market, price) in prices {
            self.state.markets.update(market, |market| market.set_mark(price, key, self.now));
        }
        Ok(Effect::Done)
    }

    pub(crate) fn withdraw(
        &mut self,
        sender: SenderId,
        account: AccountId,
        amount: i128,
    ) -> Result<Effect, Rejection> {
        require(self.owner(account)? == sender, Rejection::NotAuthorised)?;
        in_range(amount > 0)?;
        let is_stale =
            self.open_positions(account).iter().any(|it| self.state.markets[&it.market].is_stale(self.now));
        require(!is_stale, Rejection::StaleOracle)?;
        let most =
            self.standing(account).free.min(self.state.balance(account)).min(self.state.totals.deposits);
        require(amount <= most, Rejection::Margin)?;
        self.state.totals.deposits -= amount;
        self.credit(account, -amount);
        Ok(Effect::Done)
    }
}
