//! Keeps books of its own from the blocks, and holds each audit to them.
//!
//! An account's cash is its balance less what its positions cost. Unlike the balance, it does not
//! depend on how the engine rounds realised profit, so it can be checked to the last unit.

use std::collections::BTreeMap;
use std::io;

use foldhash::HashMap;
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Fill, Record};
use tidewater_types::query::Audit;
use tidewater_types::{AccountId, Action, Effect, MarketId, Side};

use super::isolation::Isolated;
use super::ledger::Ledger;
use super::{replay, succeeded};
use crate::findings::{Findings, Promise};
use crate::history::{Facts, Stream};

#[derive(Default)]
struct Books {
    /// Deposits less withdrawals, those into the insurance fund included.
    deposited: i128,
    accounts: HashMap<AccountId, Account>,
    markets: HashMap<MarketId, Market>,
    /// The deposits that can be reversed, by reference.
    payments: HashMap<String, (AccountId, i128)>,
}

#[derive(Default)]
struct Account {
    cash: i128,
    positions: BTreeMap<MarketId, i128>,
}

#[derive(Clone, Copy, Default)]
struct Market {
    /// What one lot is worth for each tick of its price.
    unit: i128,
    /// What a long lot owes at the last funding rate, in billionths of a unit of money.
    funding: i128,
}

pub(crate) fn replay_money(facts: &Facts, stream: &Stream, audits: Vec<Audit>) -> io::Result<Findings> {
    let (mut books, mut findings, mut checked) = (Books::default(), Findings::default(), 0);
    let mut ledger = (!facts.has_no_ledger).then(Ledger::default);
    let mut isolated = Isolated::default();
    replay(stream, |block, records, _| {
        isolated.check_block(block.header.height, records, &mut findings);
        for record in records {
            books.apply(record);
            match (record, &mut ledger) {
                (Record::Balance(change), Some(ledger)) => {
                    ledger.apply(block.header.height, change, &mut findings)
                }
                (&Record::Funding { market, per_lot }, None) => books.charge_every_lot(market, per_lot.0),
                _ => {}
            }
        }
        for audit in audits.iter().filter(|audit| audit.height == block.header.height) {
            books.check_totals(audit, &mut findings);
            books.check_accounts(audit, &mut findings);
            ledger.iter().for_each(|ledger| ledger.check(audit, &mut findings));
            checked += 1;
        }
        Ok(())
    })?;
    if checked == 0 {
        findings.unmet.push("money was not checked: no audit was taken at a recorded block".into());
    }
    Ok(findings)
}

impl Books {
    fn apply(&mut self, record: &Record) {
        match *record {
            Record::Ran { ref entry, effect, .. } if succeeded(effect) => match entry.action {
                Action::Withdraw { account, amount } => self.deposit(account, -amount.0),
                Action::Operate(ref operation) => self.operate(operation, effect),
                _ => {}
            },
            Record::Fill(ref fill) => self.trade(fill),
            Record::FundingRate { market, rate_ppb, price } => {
                let market = self.markets.entry(market).or_default();
                market.funding = i128::from(price.0) * market.unit * i128::from(rate_ppb);
            }
            // The amount is worked out again, rounded against the account.
            Record::Balance(BalanceChange { account, cause: Cause::Funding { market, .. }, .. }) => {
                let (per_lot, account) =
                    (self.market(market).funding, self.accounts.entry(account).or_default());
                let lots = account.positions.get(&market).copied().unwrap_or(0);
                account.cash += (-lots * per_lot).div_euclid(1_000_000_000);
            }
            Record::Insurance { account, amount } => {
                self.accounts.entry(account).or_default().cash += amount.0
            }
            _ => {}
        }
    }

    fn operate(&mut self, operation: &Operation, effect: Effect) {
        match (operation, effect) {
            (&Operation::OpenAccount { deposit: amount, .. }, Effect::Opened { account })
            | (&Operation::Deposit { account, amount }, _) => self.deposit(account, amount.0),
            (
                Operation::FundInsurance { amount } | Operation::Admin(Admin::FundInsurance { amount, .. }),
                _,
            ) => self.deposited += amount.0,
            (
                &Operation::Admin(
                    Admin::Enrol { deposit: amount, ref reference, .. }
                    | Admin::OpenAccount { deposit: amount, ref reference, .. },
                ),
                Effect::Opened { account },
            )
            | (&Operation::Admin(Admin::Credit { account, amount, ref reference }), _) => {
                self.deposit(account, amount.0);
                self.payments.insert(reference.clone(), (account, amount.0));
            }
            (Operation::Admin(Admin::Reverse { reference }), _) => {
                if let Some((account, amount)) = self.payments.remove(reference) {
                    self.deposit(account, -amount);
                }
            }
            (Operation::Admin(Admin::PayFees { amount, to_insurance: false, .. }), _) => {
                self.deposited -= amount.0
            }
            (Operation::ListMarket(spec), Effect::Listed { market }) => {
                let unit = spec.tick_picos() * i128::from(spec.lot_micros) / 10i128.pow(12);
                self.markets.entry(market).or_default().unit = unit;
            }
            _ => {}
        }
    }

    fn deposit(&mut self, account: AccountId, amount: i128) {
        self.deposited += amount;
        self.accounts.entry(account).or_default().cash += amount;
    }

    fn charge_every_lot(&mut self, market: MarketId, per_lot: i128) {
        for account in self.accounts.values_mut() {
            account.cash -= account.positions.get(&market).map_or(0, |lots| lots * per_lot);
        }
    }

    fn market(&self, market: MarketId) -> Market {
        self.markets.get(&market).copied().unwrap_or_default()
    }

    fn trade(&mut self, fill: &Fill) {
        let market = self.market(fill.market);
        let bought = i128::from(fill.size.0) * if fill.taker_side == Side::Buy { 1 } else { -1 };
        for (party, lots) in [(fill.taker, bought), (fill.maker, -bought)] {
            let account = self.accounts.entry(party.account).or_default();
            account.cash -= lots * i128::from(fill.price.0) * market.unit + party.fee.0;
            *account.positions.entry(fill.market).or_default() += lots;
        }
    }

    fn check_totals(&self, audit: &Audit, findings: &mut Findings) {
        let mut total = audit.fees.0 + audit.insurance.0;
        let mut net_lots = BTreeMap::<MarketId, i128>::new();
        for (balance, positions) in &audit.accounts {
            total += balance.0;
            for position in positions {
                total -= position.cost.0;
                *net_lots.entry(position.market).or_default() += i128::from(position.size);
            }
        }
        let height = audit.height;
        for (market, lots) in net_lots.into_iter().filter(|&(_, lots)| lots != 0) {
            findings.add(Promise::Money, || {
                format!("at block {height} longs exceed shorts by {lots} in market {market}")
            });
        }
        // Where longs equal shorts, open profit adds up to the negative of the costs at any mark.
        if total != self.deposited {
            findings.add(Promise::Money, || {
                format!("at block {height} the venue holds {total}, and {} was deposited", self.deposited)
            });
        }
    }

    fn check_accounts(&self, audit: &Audit, findings: &mut Findings) {
        let unknown = Account::default();
        for ((balance, positions), id) in audit.accounts.iter().zip((0..).map(AccountId)) {
            let ours = self.accounts.get(&id).unwrap_or(&unknown);
            let held =
                ours.positions.iter().map(|(&market, &lots)| (market, lots)).filter(|&(_, lots)| lots != 0);
            let expected = (ours.cash, held.collect::<BTreeMap<_, _>>());
            let cost: i128 = positions.iter().map(|position| position.cost.0).sum();
            let open = positions.iter().filter(|position| position.size != 0);
            let found =
                (balance.0 - cost, open.map(|position| (position.market, position.size.into())).collect());
            if found != expected {
                findings.add(Promise::Money, || {
                    let height = audit.height;
                    format!("at block {height} account {id} has cash and lots {found:?}; its blocks give {expected:?}")
                });
            }
        }
    }
}
