//! The operator's actions.

use tidewater_types::action::Operation;
use tidewater_types::fees::HolderFees;
use tidewater_types::risk::Control;
use tidewater_types::{Effect, HolderId, Key, PublicKey, Rejection, SenderId};

use super::outcome::Verdict;
use crate::Engine;
use crate::controls::Setting;
use crate::limits::{MAX_FEE_PPM, MAX_WEIGHT, in_range};

impl Engine {
    pub(super) fn operate(&mut self, key: Key, operation: &Operation) -> Verdict {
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
                self.accounts.treasury_mut().fund_insurance(amount)?;
            }
            Operation::Halt { market } => self.set_halted(market, true, key)?,
            Operation::Resume { market } => self.set_halted(market, false, key)?,
            Operation::ReduceOnly(market) => self.set_reduce_only(market.0, key)?,
            Operation::SetTiers(ref tiers) => self.set_tiers(&tiers.0, key)?,
            Operation::SetFees(fees) => self.set_fees(fees.0, key)?,
            Operation::SetWeight { holder, weight } => {
                if !self.access.senders().is_holder(holder) {
                    return Err(Rejection::UnknownSender);
                }
                in_range((1..=MAX_WEIGHT).contains(&weight))?;
                self.controls.decide(Setting::Weight(holder), key, &self.clock)?;
                self.policy.set_weight(holder, weight);
            }
            Operation::Control(control) => self.control(control, key)?,
            Operation::SetCapacity { per_second } => {
                in_range(per_second > 0)?;
                self.controls.decide(Setting::Capacity, key, &self.clock)?;
                self.policy.change().capacity = per_second;
            }
            Operation::SetBudgets(budgets) => {
                let total: u32 = budgets.0.into_iter().map(u32::from).sum();
                in_range(total == 100 && !budgets.0.contains(&0))?;
                self.controls.decide(Setting::Budgets, key, &self.clock)?;
                self.policy.change().budgets = budgets;
            }
        }
        Ok(Effect::Done)
    }

    fn set_fees(
        &mut self,
        fees @ HolderFees { holder, rates }: HolderFees,
        key: Key,
    ) -> Result<(), Rejection> {
        if !self.access.senders().is_holder(holder) {
            return Err(Rejection::UnknownSender);
        }
        in_range(rates.is_none_or(|it| (-MAX_FEE_PPM..=MAX_FEE_PPM).contains(&it.maker_fee_ppm)))?;
        in_range(rates.is_none_or(|it| (0..=MAX_FEE_PPM).contains(&it.taker_fee_ppm)))?;
        self.controls.decide(Setting::Fees(holder), key, &self.clock)?;
        self.access.set_fees(fees);
        Ok(())
    }

    fn control(&mut self, control: Control, key: Key) -> Result<(), Rejection> {
        match control {
            Control::StopTrading | Control::StartTrading => {
                self.controls.decide(Setting::Stop, key, &self.clock)?;
                self.controls.set_stopped(control == Control::StopTrading);
            }
            Control::Reopen { in_ms } => {
                self.controls.decide(Setting::Reopening, key, &self.clock)?;
                self.controls.reopen_at(self.clock.now().saturating_add(in_ms.into()));
            }
            Control::SetClock => self.clock.ask_to_be_set(self.block.height()),
            Control::SetTerms { market, terms } => self.set_terms(market, terms, key)?,
            Control::Delist { market, price } => self.delist(market, price)?,
        }
        Ok(())
    }

    pub(super) fn onboard(&mut self, public_key: PublicKey, weight: u32) -> Result<SenderId, Rejection> {
        in_range((1..=MAX_WEIGHT).contains(&weight))?;
        let sender = self.access.onboard(public_key)?;
        self.books.fit(&self.access, &self.accounts);
        self.policy.set_weight(HolderId(sender.0), weight);
        Ok(sender)
    }
}
