//! Every action but orders and their cancels.

use tidewater_types::Rejection::*;
use tidewater_types::action::Operation;
use tidewater_types::balance::Cause;
use tidewater_types::batch::Routed;
use tidewater_types::block::{Record, Removal};
use tidewater_types::grants::Delegation;
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use super::markets::{check_price, check_terms};
use super::{Account, Exchange, Market, Open, ensure};

/// Every holder's earliest timer, then every holder's second, and so on.
pub fn in_turns<T: Copy + Ord>(all: Vec<(u64, T)>, holder: impl Fn(T) -> HolderId) -> Vec<(u64, T)> {
    let mut timers = all.clone();
    timers.sort_by_key(|timer| {
        let earlier = all.iter().filter(|other| holder(other.1) == holder(timer.1) && *other < timer);
        (earlier.count(), holder(timer.1))
    });
    timers
}

impl Exchange {
    pub fn check_sender(&self, sender: SenderId) -> Result<(), Rejection> {
        ensure((sender.0 as usize) < self.senders.len(), UnknownSender)
    }

    pub fn check_lead(&self, key: Key) -> Result<(), Rejection> {
        ensure(key.created() <= self.now.saturating_add(2_000), KeyInFuture)
    }

    pub fn check_market(&self, market: MarketId) -> Result<(), Rejection> {
        ensure(usize::from(market.0) < self.markets.len(), UnknownMarket)
    }

    pub fn owner(&self, account: AccountId) -> Result<SenderId, Rejection> {
        Ok(self.accounts.get(account.0 as usize).ok_or(UnknownAccount)?.owner)
    }

    pub fn is_agent(&self, account: AccountId, sender: SenderId) -> bool {
        self.grants
            .get(&(account, sender))
            .is_some_and(|(_, expires)| expires.is_none_or(|at| at >= self.now))
    }

    pub fn supervises(&self, account: AccountId, sender: SenderId) -> bool {
        self.is_agent(account, sender) && self.supervisors.contains(&(account, sender))
    }

    pub fn may_read(&self, asker: SenderId, account: AccountId) -> bool {
        let is_agent = self.is_agent(account, asker);
        self.owner(account).is_ok_and(|owner| owner == asker || asker.0 == 0 || is_agent)
    }

    pub fn note_removal(&mut self, Open { name, order }: &Open, cause: Removal) {
        let Order { account, market, size, .. } = *order;
        self.records.push(Record::Removed { order: *name, account, market, size, cause });
    }

    pub fn sweep(&mut self, cause: Removal, is_swept: impl Fn(&Open) -> bool) -> Effect {
        let stops = self.sweep_stops(cause, &is_swept);
        let is_spared = |open: &Open| super::stops::only_cuts_risk(cause) && self.exits.contains(&open.name);
        let mut swept: Vec<Open> =
            self.open.extract_if(.., |open| is_swept(open) && !is_spared(open)).collect();
        swept.sort_by_key(|open| (open.order.account, open.name.sender, open.order.market, open.name.key));
        swept.iter().for_each(|open| self.note_removal(open, cause));
        Effect::Swept { orders: (stops + swept.len()) as u32 }
    }

    fn set_switch(&mut self, switch: (SenderId, u32), key: Key, at: Option<u64>) -> Result<(), Rejection> {
        let latest = self.dead_men.get(&switch).map(|it| it.0).max(self.disarmed_all.get(&switch.0).copied());
        ensure(latest <= Some(key), Superseded)?;
        self.dead_men.insert(switch, (key, at));
        Ok(())
    }

    pub fn run_timers(&mut self) {
        // A sender's switches that are due fire as one, in the turn of the earliest.
        let mut due = std::collections::BTreeMap::<_, Vec<u64>>::new();
        for (&(sender, _), (_, at)) in &mut self.dead_men {
            if let Some(at) = at.take_if(|at| *at < self.now) {
                due.entry(sender).or_default().push(at);
            }
        }
        let switches = due.iter().map(|(&sender, times)| (*times.iter().min().unwrap(), sender)).collect();
        for (_, sender) in in_turns(switches, |sender| self.senders[sender.0 as usize].1) {
            self.cancel_alls.push((
                Some(sender),
                None,
                None,
                Key::new(*due[&sender].iter().max().unwrap(), 0),
            ));
            self.sweep(Removal::DeadMan, |open| open.name.sender == sender);
        }
        let mut expiries: Vec<_> =
            self.grants.iter().filter_map(|(&pair, (_, at))| Some(((*at)?, pair))).collect();
        expiries.retain(|&(at, _)| at < self.now);
        let grantor = |(account, _)| self.senders[self.account(account).owner.0 as usize].1;
        for (_, pair) in in_turns(expiries, grantor) {
            self.grants.remove(&pair);
            self.sweep(Removal::GrantExpired, |open| (open.order.account, open.name.sender) == pair);
        }
        while let Some(&(_, name)) = self.expiries.first().filter(|it| it.0 < self.now) {
            self.expiries.pop_first();
            self.take_out(name).inspect(|open| self.note_removal(open, Removal::EXPIRED));
        }
    }

    pub fn check_spare(&mut self, account: AccountId, amount: i128) -> Result<(), Rejection> {
        self.check_open()?;
        ensure(amount > 0, OutOfRange)?;
        ensure(self.account(account).positions.keys().all(|&market| !self.is_stale(market)), StaleOracle)?;
        let limits = [
            self.equity(account) - self.initial(account),
            self.account(account).balance,
            self.whole_balance(account),
            self.deposits,
        ];
        self.lacking = amount.saturating_sub(limits.into_iter().min().unwrap());
        ensure(self.lacking <= 0, Margin)
    }

    pub fn act(&mut self, entry: &Entry, concerned: &mut Option<AccountId>) -> Result<Effect, Rejection> {
        let (sender, key) = (entry.sender, entry.key);
        if let Action::GrantSupervisor(it) = entry.action {
            let orders::Supervisor { account, agent } = it.0;
            let action = Action::Grant { account, agent, markets: vec![], expires: None };
            self.act(&Entry { sender, key, action }, concerned)?;
            for market in self.market_ids() {
                self.sweep(Removal::Revoked, |it| {
                    (it.order.account, it.name.sender, it.order.market) == (account, agent, market)
                });
            }
            self.supervisors.insert((account, agent));
            return Ok(Effect::Done);
        }
        if let Action::Revoke { account, agent } = entry.action
            && self.supervises(account, sender)
            && !self.supervises(account, agent)
        {
            let key = Key(u128::from_be_bytes(key.0).saturating_add(1).to_be_bytes());
            return self.act(&Entry { sender: self.owner(account)?, key, ..entry.clone() }, concerned);
        }
        let grant = entry.action.delegation();
        let pair = grant.as_ref().map(|it| (it.account, it.agent));
        let pair =
            if let Action::Revoke { account, agent } = entry.action { Some((account, agent)) } else { pair };
        let withdrawn =
            if let Action::Withdraw { account, .. } = entry.action { Some(account) } else { None };
        if let Some(account) = withdrawn.or(pair.map(|it| it.0)) {
            *concerned = Some(account);
            ensure(self.owner(account)? == sender, NotAuthorised)?;
        }
        if let Some((_, agent)) = pair {
            self.check_sender(agent)?;
            ensure(agent != sender, OutOfRange)?;
        }
        match entry.action.clone() {
            Action::CancelAll { account, market, agent } => {
                *concerned = account.filter(|&account| self.may_read(sender, account));
                let whose = match account {
                    Some(account) if self.owner(account)? == sender || sender.0 == 0 => agent,
                    Some(account) if self.supervises(account, sender) => agent,
                    _ if agent.unwrap_or(sender) == sender => Some(sender),
                    _ => return Err(NotAuthorised),
                };
                agent.map_or(Ok(()), |agent| self.check_sender(agent))?;
                market.map_or(Ok(()), |market| self.check_market(market))?;
                self.cancel_alls.push((whose, account, market, key));
                let scope = (whose, account, market, Key([255; 16]));
                for Routed { entry, .. } in &self.queue {
                    let name = super::name(entry);
                    if entry.action.order().is_some_and(|&order| Open { name, order }.is_under(&scope)) {
                        self.swept_in_queue.push(name);
                    }
                }
                return Ok(self.sweep(Removal::CancelAll, |open| open.is_under(&scope)));
            }
            Action::Protect(terms) => self.protect(entry, terms.map(|terms| *terms))?,
            Action::PreventSelfTrades(choice) => {
                ensure(self.accounts.iter().any(|account| account.owner == sender), NotAuthorised)?;
                ensure(self.as_one.get(&sender).is_none_or(|&(latest, _)| latest <= key), Superseded)?;
                self.as_one.insert(sender, (key, choice.0));
            }
            Action::DeadMan { at } => {
                self.set_switch((sender, 0), key, at)?;
                if at.is_none() {
                    self.disarmed_all.insert(sender, key);
                    let switches = self.dead_men.range_mut((sender, 0)..=(sender, u32::MAX));
                    switches.filter(|(_, it)| it.0 < key).for_each(|(_, it)| it.1 = None);
                    let mut left = self.dead_men.range((sender, 0)..=(sender, u32::MAX));
                    ensure(left.all(|(_, it)| it.1.is_none()), Superseded)?;
                }
            }
            Action::ClientDeadMan(it) => self.set_switch((sender, it.0.client), key, it.0.at)?,
            Action::LiftBreach(it) => {
                *concerned = Some(it.0.account);
                self.lift(sender, it.0)?;
            }
            Action::ClosePositions(it) => {
                *concerned = Some(it.0.account);
                self.close_positions(sender, &it.0)?;
            }
            Action::RevokeAndClose(it) => {
                *concerned = Some(it.0.account);
                return self.dismiss(entry, it.0);
            }
            _ if let Some(grant) = grant => {
                let Delegation { account, agent, mut markets, expires, limits, budget, .. } = grant.clone();
                markets.iter().try_for_each(|&market| self.check_market(market))?;
                ensure(expires.unwrap_or(u64::MAX) >= self.now, OutOfRange)?;
                let values = [limits.max_order_value, limits.max_position_value, budget.max_total_value];
                ensure(values.iter().flatten().all(|it| it.0 >= 0), OutOfRange)?;
                ensure(budget.loss.is_none_or(|it| it.max_loss.0 > 0), OutOfRange)?;
                let latest = self.latest_delegation.entry((account, agent)).or_default();
                ensure(*latest <= key, Superseded)?;
                *latest = key;
                markets.sort();
                markets.dedup();
                for left_out in
                    self.market_ids().into_iter().filter(|it| !markets.is_empty() && !markets.contains(it))
                {
                    self.sweep(Removal::Revoked, |Open { name, order }| {
                        (order.account, name.sender, order.market) == (account, agent, left_out)
                    });
                }
                self.set_budget(&grant);
                self.limits.insert((account, agent), limits);
                self.supervisors.remove(&(account, agent));
                self.grants.insert((account, agent), (markets, expires));
            }
            Action::Revoke { account, agent } => {
                let latest = self.latest_delegation.entry((account, agent)).or_default();
                *latest = key.max(*latest);
                self.grants.remove(&(account, agent));
                return Ok(self.sweep(Removal::Revoked, |open| {
                    (open.order.account, open.name.sender) == (account, agent)
                }));
            }
            Action::MintAgent { public_key, .. } => {
                ensure(self.senders[sender.0 as usize].1.0 == sender.0, NotAuthorised)?;
                return self.register(public_key, sender.0);
            }
            Action::AddAccount => {
                let is_holder = self.senders[sender.0 as usize].1.0 == sender.0;
                ensure(
                    is_holder && self.accounts.iter().any(|account| account.owner == sender),
                    NotAuthorised,
                )?;
                let account = *concerned.insert(AccountId(self.accounts.len() as u32));
                self.accounts.push(Account { owner: sender, balance: 0, positions: Default::default() });
                self.credit(account, 0, Cause::Deposit);
                return Ok(Effect::Opened { account });
            }
            Action::Transfer(transfer) => {
                let balance::Transfer { from, to, amount: Money(amount) } = *transfer;
                *concerned = Some(from);
                ensure(self.owner(from)? == sender && self.owner(to)? == sender, NotAuthorised)?;
                ensure(from != to, OutOfRange)?;
                self.check_spare(from, amount)?;
                self.credit(from, -amount, Cause::Transfer { other: to });
                self.credit(to, amount, Cause::Transfer { other: from });
            }
            Action::SetLeverage(it) => {
                *concerned = Some(it.0.account);
                self.choose(entry, it.0)?;
            }
            Action::MoveMargin(it) => {
                *concerned = Some(it.0.account);
                self.move_margin(sender, it.0)?;
            }
            Action::RetireKey { .. } => unreachable!("`admin.rs` tests it, and nothing generates it"),
            Action::Withdraw { account, amount: Money(amount) } => {
                self.check_spare(account, amount)?;
                self.withdrawals += 1;
                self.credit(account, -amount, Cause::Withdrawal { number: self.withdrawals });
                self.deposits -= amount;
            }
            Action::Prices(prices) => {
                ensure(self.oracles.contains_key(&sender), NotAuthorised)?;
                return self.take_prices(&prices, block::OrderRef { sender, key });
            }
            Action::Operate(operation) => return self.operate_as(entry, *operation, concerned),
            _ => unreachable!(),
        }
        Ok(Effect::Done)
    }

    fn register(&mut self, public_key: PublicKey, holder: u32) -> Result<Effect, Rejection> {
        ensure(self.senders.iter().all(|&(known, _)| known != public_key), AlreadyExists)?;
        ensure(!self.operators.has(public_key), AlreadyExists)?;
        self.senders.push((public_key, HolderId(holder)));
        Ok(Effect::Registered { sender: SenderId(self.senders.len() as u32 - 1) })
    }

    fn take_in(&mut self, Money(amount): Money) -> Result<i128, Rejection> {
        ensure(amount >= 0 && self.deposits.saturating_add(amount) <= 1 << 90, OutOfRange)?;
        self.deposits += amount;
        Ok(amount)
    }

    fn weigh(&mut self, holder: HolderId, weight: u32) {
        self.policy.weights.push((holder, weight));
        self.policy.weights.retain(|&(other, its)| its != 1 && (other != holder || its == weight));
        self.policy.weights.sort();
        self.policy.weights.dedup();
    }

    pub fn operate(
        &mut self,
        operation: Operation,
        key: Key,
        concerned: &mut Option<AccountId>,
    ) -> Result<Effect, Rejection> {
        match operation {
            Operation::Onboard { public_key, weight } => {
                ensure(weight > 0 && weight <= 1_000_000, OutOfRange)?;
                let holder = self.senders.len() as u32;
                let effect = self.register(public_key, holder)?;
                self.weigh(HolderId(holder), weight);
                return Ok(effect);
            }
            Operation::OpenAccount { owner, deposit } => {
                self.check_sender(owner).and(self.check_not_removed(owner)).or(Err(UnknownSender))?;
                let (account, balance) = (AccountId(self.accounts.len() as u32), self.take_in(deposit)?);
                self.accounts.push(Account { owner, balance: 0, positions: Default::default() });
                self.credit(account, balance, Cause::Deposit);
                *concerned = Some(account);
                return Ok(Effect::Opened { account });
            }
            Operation::Deposit { account, amount } => {
                *concerned = Some(account);
                self.owner(account)?;
                let amount = self.take_in(amount)?;
                self.credit(account, amount, Cause::Deposit);
            }
            Operation::FundInsurance { amount } => {
                self.insurance += self.take_in(amount)?;
                self.share_out(amount.0);
            }
            Operation::ListMarket(spec) => return self.list(spec),
            Operation::Halt { market } => self.halt(market, true, key)?,
            Operation::Resume { market } => self.halt(market, false, key)?,
            Operation::ReduceOnly(market) => {
                self.halt(market.0, false, key)?;
                self.leverages.reduce_only.insert(market.0);
            }
            Operation::SetTiers(tiers) => self.set_tiers(tiers.0, key)?,
            Operation::SetFees(it) => {
                let fees::HolderFees { holder, rates } = it.0;
                ensure(self.senders.iter().any(|&(_, known)| known == holder), UnknownSender)?;
                let (maker, taker) = rates.map_or((0, 0), |it| (it.maker_fee_ppm, it.taker_fee_ppm));
                ensure(taker >= 0 && maker.unsigned_abs().max(taker as u32) <= 50_000, OutOfRange)?;
                self.decide(format!("fees {holder}"), key)?;
                self.own_fees.insert(holder, rates);
            }
            Operation::SetWeight { holder, weight } => {
                ensure(self.senders.iter().any(|&(_, known)| known == holder), UnknownSender)?;
                ensure(weight > 0 && weight <= 1_000_000, OutOfRange)?;
                self.decide(format!("weight {holder}"), key)?;
                self.weigh(holder, weight);
            }
            Operation::Admin(admin::Admin::AddOracle(later::Delimited(public_key))) => {
                let effect = self.register(public_key, 1)?;
                self.oracles.insert(SenderId(self.senders.len() as u32 - 1), false);
                return Ok(effect);
            }
            Operation::Admin(_) => unreachable!("`admin.rs` tests it, and nothing generates it"),
            Operation::Control(control) => self.control(control, key)?,
            Operation::SetCapacity { per_second } => {
                ensure(per_second != 0, OutOfRange)?;
                self.decide("capacity".into(), key)?;
                self.policy.capacity = per_second;
            }
            Operation::SetBudgets(budgets) => {
                let parts = budgets.0.map(i32::from);
                ensure(parts.iter().all(|&part| part > 0) && parts.iter().sum::<i32>() == 100, OutOfRange)?;
                self.decide("budgets".into(), key)?;
                self.policy.budgets = budgets;
            }
        }
        Ok(Effect::Done)
    }

    fn list(&mut self, spec: MarketSpec) -> Result<Effect, Rejection> {
        let product = u128::from(spec.tick_micros) * u128::from(spec.lot_micros);
        let rules = [
            product % 1_000_000 == 0 && product <= 10u128.pow(18),
            !spec.symbol.is_empty() && spec.symbol.len() <= 32,
            spec.symbol.chars().all(|letter| ('!'..='~').contains(&letter) || letter.is_alphabetic()),
        ];
        ensure(!rules.contains(&false), OutOfRange)?;
        check_terms(&spec)?;
        check_price(&spec, spec.price)?;
        ensure(
            self.markets.iter().all(|market| !market.spec.symbol.eq_ignore_ascii_case(&spec.symbol)),
            AlreadyExists,
        )?;
        self.markets.push(Market::new(spec));
        Ok(Effect::Listed { market: MarketId(self.markets.len() as u16 - 1) })
    }
}
