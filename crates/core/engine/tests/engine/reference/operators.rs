//! Named operator keys. Nothing is ever forgotten: what a key has used is added up from all that it has paid.

use tidewater_types::Rejection::*;
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::later::Delimited;
use tidewater_types::operators::{OperatorKey, OperatorKeyView, Proposal, Role};
use tidewater_types::risk::Control;
use tidewater_types::*;

use super::{Exchange, ensure};

const FIRST: u32 = 4_000_000_000;
const DAY: u64 = 24 * 3_600_000;

#[derive(Clone, Default)]
pub struct Operators {
    /// With the message that set each.
    keys: Vec<(OperatorKey, Key)>,
    removed: Vec<SenderId>,
    removed_oracles: Vec<SenderId>,
    paid_alone: Vec<(SenderId, u64, i128)>,
    proposals: Vec<Proposal>,
    /// With the time at which each was paid or dropped.
    ended: Vec<(Proposal, u64)>,
}

impl Operators {
    fn end(&mut self, now: u64, which: impl Fn(&Proposal) -> bool) {
        self.ended.extend(self.proposals.extract_if(.., |it| which(it)).map(|it| (it, now)));
    }

    pub fn key(&self, sender: SenderId) -> Option<&OperatorKey> {
        Some(&self.keys.get(sender.0.checked_sub(FIRST)? as usize)?.0)
    }

    pub fn has(&self, public_key: PublicKey) -> bool {
        self.keys.iter().any(|it| it.0.public_key == public_key)
    }
}

impl Exchange {
    pub fn operator_keys(&self) -> Vec<OperatorKeyView> {
        let view = |(sender, (key, _)): (SenderId, &(OperatorKey, Key))| OperatorKeyView {
            sender,
            key: key.clone(),
            used_today: Money(self.used_today(sender)),
            removed: self.operators.removed.contains(&sender),
        };
        (FIRST..).map(SenderId).zip(&self.operators.keys).map(view).collect()
    }

    pub fn proposals(&self) -> Vec<Proposal> {
        let mut open = self.operators.proposals.clone();
        open.retain(|it| it.expires >= self.now);
        open.sort_by_key(|it| it.by);
        open
    }

    pub fn check_not_removed(&self, sender: SenderId) -> Result<(), Rejection> {
        ensure(!self.operators.removed_oracles.contains(&sender), NotAuthorised)
    }

    fn used_today(&self, sender: SenderId) -> i128 {
        let todays =
            self.operators.paid_alone.iter().filter(|it| {
                it.0 == sender && self.now < (it.1 / 60_000 * 60_000).saturating_add(60_000 + DAY)
            });
        todays.map(|it| it.2).sum()
    }

    pub fn operate_as(
        &mut self,
        &Entry { sender, key, .. }: &Entry,
        operation: Operation,
        concerned: &mut Option<AccountId>,
    ) -> Result<Effect, Rejection> {
        let alone = self.paid_alone(sender, key, &operation)?;
        let effect = match operation.clone() {
            Operation::Admin(Admin::SetOperatorKey(Delimited(terms))) => self.set_operator_key(terms, key)?,
            Operation::Admin(Admin::RemoveOperatorKey(Delimited(sender))) => {
                self.operators.key(sender).ok_or(UnknownSender)?;
                self.operators.removed.push(sender);
                self.operators.end(self.now, |it| it.by == sender);
                Effect::Done
            }
            Operation::Admin(Admin::DropProposal(Delimited(id))) => {
                ensure(self.proposals().iter().any(|it| it.id == id), UnknownProposal)?;
                self.operators.end(self.now, |it| it.id == id);
                Effect::Done
            }
            Operation::Admin(Admin::RemoveOracle(Delimited(oracle))) => {
                let is_of_their_holder = self.senders.get(oracle.0 as usize).is_some_and(|it| it.1.0 == 1);
                ensure(is_of_their_holder && self.check_not_removed(oracle).is_ok(), UnknownSender)?;
                ensure(self.oracles.keys().any(|&other| other != oracle), OutOfRange)?;
                self.oracles.remove(&oracle);
                self.operators.removed_oracles.push(oracle);
                self.sweep(block::Removal::Revoked, |it| it.name.sender == oracle);
                Effect::Done
            }
            other => self.operate(other, key, concerned)?,
        };
        self.operators.end(self.now, |it| it.operation == operation);
        self.operators.paid_alone.extend((alone > 0).then_some((sender, self.now, alone)));
        Ok(effect)
    }

    fn paid_alone(&mut self, sender: SenderId, key: Key, operation: &Operation) -> Result<i128, Rejection> {
        use Operation::*;
        let terms = self.operators.key(sender);
        let has = |role| {
            terms.is_some_and(|it| it.roles.contains(&role)) && !self.operators.removed.contains(&sender)
        };
        let (is_allowed, Money(amount)) = match *operation {
            Halt { .. } | Resume { .. } | ReduceOnly(_) => (has(Role::Halts), Money(0)),
            Control(self::Control::SetTerms { .. } | self::Control::Delist { .. }) => {
                (has(Role::Markets), Money(0))
            }
            Control(control) => (has(Role::Halts) && control != self::Control::SetClock, Money(0)),
            ListMarket(_) | SetTiers(_) | SetCapacity { .. } | SetBudgets(_) => {
                (has(Role::Markets), Money(0))
            }
            Onboard { .. } | SetWeight { .. } | SetFees(_) => (has(Role::Customers), Money(0)),
            OpenAccount { deposit, .. } => {
                (has(Role::Customers) && (deposit.0 == 0 || has(Role::Money)), deposit)
            }
            Deposit { amount, .. } | FundInsurance { amount } => (has(Role::Money), amount),
            Admin(ref admin) => (has(Role::Money) && matches!(admin, self::Admin::DropProposal(_)), Money(0)),
        };
        ensure(is_allowed || sender.0 == 0, NotAuthorised)?;
        let amount = match *operation {
            OpenAccount { owner, .. } => self.check_sender(owner).map(|()| amount),
            Deposit { account, .. } => self.owner(account).map(|_| amount),
            Control(control) => self.at_stake(control),
            _ => Ok(amount),
        };
        let amount = if sender.0 == 0 { amount.unwrap_or(0) } else { amount? };
        if amount > 0 {
            ensure(!self.controls.unconfirmed, Stopped)?;
            let all = self.operators.ended.iter().map(|(it, at)| (it, u128::from(*at)));
            let mut all = all.chain(self.operators.proposals.iter().map(|it| (it, u128::MAX)));
            let is_between = |end: u128| u128::from(key.created()) < end && end <= self.now.into();
            let is_late = all
                .any(|(it, at)| it.operation == *operation && is_between(at.min(u128::from(it.expires) + 1)));
            ensure(!is_late, UnknownProposal)?;
        }
        let proposer = self.proposals().into_iter().find(|it| it.operation == *operation).map(|it| it.by);
        if amount <= 0 || sender.0 == 0 || proposer.is_some_and(|by| by != sender) {
            return Ok(0);
        }
        if self.used_today(sender).checked_add(amount).is_some_and(|all| all <= terms.unwrap().daily_limit.0)
        {
            return Ok(amount);
        }
        if proposer.is_none() {
            let (id, expires) = (Proposal::id_of(operation), self.now.saturating_add(DAY));
            self.operators.proposals.push(Proposal { id, by: sender, expires, operation: operation.clone() });
        }
        Err(AwaitsApproval)
    }

    fn at_stake(&self, control: Control) -> Result<i128, Rejection> {
        let listed = |id: MarketId| self.check_listed(id).map(|()| &self.markets[usize::from(id.0)]);
        Ok(match control {
            Control::Delist { market: id, price: Some(price) } => {
                let market = listed(id)?;
                let ticks = (i128::from(price.0) - market.mark).abs();
                (ticks * market.tick()).saturating_mul(self.open_interest(id))
            }
            Control::SetTerms { market: id, terms } => {
                let market = listed(id)?;
                let (old, mut new) = (&market.spec, market.spec.clone());
                terms.min_size.inspect(|&size| new.min_size = size);
                terms.band_bps.inspect(|&bps| new.band_bps = bps);
                terms.max_leverage.inspect(|&leverage| new.max_leverage = leverage);
                terms.maker_fee_ppm.inspect(|&ppm| new.maker_fee_ppm = ppm);
                terms.taker_fee_ppm.inspect(|&ppm| new.taker_fee_ppm = ppm);
                super::markets::check_terms(&new)?;
                let held = market.mark * market.tick() * self.open_interest(id);
                let rises = [new.maker_fee_ppm - old.maker_fee_ppm, new.taker_fee_ppm - old.taker_fee_ppm];
                let fees =
                    held * rises.into_iter().filter(|&it| it > 0).map(i128::from).sum::<i128>() / 1_000_000;
                let [before, after] = [old.max_leverage, new.max_leverage].map(|it| held / i128::from(it));
                let cover = terms.cover.map_or(0, |Money(cover)| {
                    cover.abs_diff(market.cover).max(cover.abs_diff(market.cover + market.cut_cover))
                });
                i128::try_from(cover).unwrap_or(i128::MAX).saturating_add(fees + (before - after).abs())
            }
            _ => 0,
        })
    }

    fn set_operator_key(&mut self, mut terms: OperatorKey, key: Key) -> Result<Effect, Rejection> {
        ensure(terms.daily_limit.0 >= 0, OutOfRange)?;
        terms.roles.sort();
        terms.roles.dedup();
        let namesake = self.operator_keys().into_iter().find(|it| it.key.name == terms.name && !it.removed);
        let operators = &mut self.operators;
        let Some(OperatorKeyView { sender, key: old, .. }) = namesake else {
            let is_a_senders = self.senders.iter().any(|it| it.0 == terms.public_key);
            ensure(!is_a_senders && !operators.has(terms.public_key), AlreadyExists)?;
            operators.keys.push((terms, key));
            return Ok(Effect::Registered { sender: SenderId(FIRST + operators.keys.len() as u32 - 1) });
        };
        let row = &operators.keys[(sender.0 - FIRST) as usize];
        ensure(old.public_key == terms.public_key, AlreadyExists)?;
        ensure(row.1 <= key, Superseded)?;
        operators.end(self.now, |it| {
            let needs: &[Role] = match it.operation {
                Operation::Control(_) => &[Role::Markets],
                Operation::OpenAccount { .. } => &[Role::Customers, Role::Money],
                _ => &[Role::Money],
            };
            it.by == sender && needs.iter().any(|role| !terms.roles.contains(role))
        });
        operators.keys[(sender.0 - FIRST) as usize] = (terms, key);
        Ok(Effect::Registered { sender })
    }
}
