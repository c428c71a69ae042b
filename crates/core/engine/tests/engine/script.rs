//! Runs the worked examples in `docs/trading.md`, `docs/risk.md` and `examples.md`, and compares what they print
//! with the page.
//!
//! In a `trading` block, a line after `>` holds commands split by `;`, and the other lines are output.

use std::collections::BTreeMap;

use rust_decimal::Decimal;
use tidewater_types::action::Operation;
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{OrderRef, Party, Record};
use tidewater_types::orders::{
    Ladder, LimitedGrant, Limits, Placement, Predecessor, Protection, QuoteSlot, Quoted,
};
use tidewater_types::query::{Answer, Query};
use tidewater_types::seal::Seal;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::venue::{Venue, audit, order};

pub struct Script {
    pub venue: Venue,
    senders: BTreeMap<String, SenderId>,
    /// Owners' names, by account.
    owners: Vec<String>,
    labels: BTreeMap<Key, String>,
    delayed: Vec<Entry>,
    output: Vec<String>,
}

fn scaled(text: &str, places: u32) -> i128 {
    let mut number: Decimal = text.parse().unwrap();
    number.rescale(places);
    number.mantissa()
}

fn dollars(amount: Money) -> Decimal {
    Decimal::from_i128_with_scale(amount.0, 6).normalize()
}

fn millis(text: &str) -> u64 {
    text.strip_suffix('s').unwrap().parse::<u64>().unwrap() * 1000
}

impl Script {
    pub fn after(commands: &str) -> Self {
        let (senders, owners, labels, delayed, output) = Default::default();
        let mut script = Self { venue: Venue::new(), senders, owners, labels, delayed, output };
        script.play(commands);
        script
    }

    pub fn play(&mut self, commands: &str) {
        for command in commands.split_terminator(';') {
            self.command(&command.split_whitespace().collect::<Vec<_>>());
        }
    }

    #[track_caller]
    pub fn assert_printed(&self, line: &str) {
        assert!(self.output.iter().any(|it| it == line), "no \"{line}\" in {:#?}", self.output);
    }

    #[track_caller]
    pub fn assert_lots(&self, owner: &str, lots: i64) {
        assert_eq!(self.venue.lots(self.trader(owner), MarketId(0)), lots, "after {:#?}", self.output);
    }

    pub fn trader(&self, owner: &str) -> (SenderId, AccountId) {
        (self.senders[owner], self.account(owner))
    }

    fn account(&self, owner: &str) -> AccountId {
        AccountId(self.owners.iter().position(|name| name == owner).unwrap() as u32)
    }

    pub fn key(&self, label: &str) -> Key {
        *self.labels.iter().find(|(_, known)| *known == label).unwrap().0
    }

    fn command(&mut self, words: &[&str]) {
        match *words {
            ["open", name, deposit] => {
                self.senders.insert(name.into(), self.venue.open(scaled(deposit, 6)).0);
                self.owners.push(name.into());
            }
            ["agent", name] => drop(self.senders.insert(name.into(), self.venue.onboard())),
            ["insurance", amount] => {
                self.venue.operate(Operation::FundInsurance { amount: Money(scaled(amount, 6)) })
            }
            ["mark", price] => {
                let records = self.venue.move_marks(&[(MarketId(0), scaled(price, 2) as u32)]);
                self.print(&records);
            }
            ["outage", time] => {
                self.venue.wait(millis(time));
                self.venue.seal_on(Seal::default());
            }
            ["wait", time] => self.venue.wait(millis(time)),
            ["deliver"] => self.delayed.drain(..).for_each(|entry| _ = self.venue.commit(entry)),
            ["seal"] => {
                let records = self.venue.seal();
                self.print(&records);
            }
            ["show", "fund"] => {
                self.output.push(format!("fund: {}", dollars(audit(&self.venue.engine).insurance)))
            }
            ["show", name] => self.show(name),
            ["delay", ref message @ ..] => {
                let entry = self.message(message);
                self.delayed.push(entry);
            }
            _ => {
                let entry = self.message(words);
                self.venue.commit(entry);
            }
        }
    }

    fn print(&mut self, records: &[Record]) {
        let lines: Vec<_> = records.iter().filter_map(|record| self.describe(record)).collect();
        self.output.extend(lines);
    }

    fn message(&mut self, words: &[&str]) -> Entry {
        if let Some(label) = words[0].strip_suffix(':') {
            let entry = self.message(&words[1..]);
            self.labels.insert(entry.key, label.into());
            return entry;
        }
        if let ["oracle", price] = *words {
            let prices = vec![(MarketId(0), Price(scaled(price, 2) as u32))];
            return self.venue.entry(SenderId::ORACLE, Action::Prices(prices));
        }
        let (name, now) = (words[0], self.venue.now);
        let action = match words[1..] {
            ["cancel", label] => Action::Cancel { order: self.key(label) },
            ["cancel-all"] => Action::CancelAll { account: None, market: None, agent: None },
            ["dead-man", time] => Action::DeadMan { at: Some(now + millis(time)) },
            ["grant", agent, ref time @ ..] => Action::Grant {
                account: self.account(name),
                agent: self.senders[agent],
                markets: Vec::new(),
                expires: time.first().map(|time| now + millis(time)),
            },
            ["limit", agent, "to", value] => {
                let limits = match value.strip_suffix('%') {
                    Some(it) => Limits { max_distance_bps: Some(scaled(it, 2) as u16), ..Limits::default() },
                    None => Limits { max_position_value: Some(Money(scaled(value, 6))), ..Limits::default() },
                };
                let (account, agent) = (self.account(name), self.senders[agent]);
                Action::GrantWithin(
                    LimitedGrant { account, agent, markets: Vec::new(), expires: None, limits }.into(),
                )
            }
            ["protect", limit, time] => {
                let window_ms = millis(time) as u32;
                Action::Protect(Some(Protection { limit: Money(scaled(limit, 6)), window_ms }.into()))
            }
            ["quote", ref quotes @ ..] => {
                let quote = |text: &&str| {
                    let (size, price) = text.split_once('@').unwrap();
                    (Price(scaled(price, 2) as u32), Size(size.parse().unwrap()))
                };
                let mut sides =
                    quotes.split(|word| *word == "/").map(|side| side.iter().map(quote).collect());
                let [bids, asks] = [(); 2].map(|()| sides.next().unwrap_or_default());
                let (account, market) = (self.account(name), MarketId(0));
                Action::Quote(Ladder { account, market, bids, asks, cancels_only: false }.into())
            }
            ["revoke", agent] => Action::Revoke { account: self.account(name), agent: self.senders[agent] },
            ["withdraw", amount, ref owner @ ..] => Action::Withdraw {
                account: self.account(owner.last().unwrap_or(&name)),
                amount: Money(scaled(amount, 6)),
            },
            [side, size, kind, price, ref options @ ..] => {
                let has = |word| options.contains(&word);
                let after = |word| options.iter().skip_while(|&&option| option != word).nth(1);
                let side = if side == "buy" { Side::Buy } else { Side::Sell };
                let account = self.account(after("for").unwrap_or(&name));
                // Cents and hundredths of a percent are both the price field's own unit.
                let mut order = order(
                    account,
                    side,
                    if size == "all" { 0 } else { size.parse().unwrap() },
                    scaled(price.trim_end_matches('%'), 2) as u32,
                );
                order.reduce_only = has("reduce-only");
                order.time_in_force = match () {
                    () if kind == "within" => TimeInForce::Market,
                    () if has("post-only") => TimeInForce::PostOnly,
                    () if has("ioc") => TimeInForce::ImmediateOrCancel,
                    () if has("fok") => TimeInForce::FillOrKill,
                    () => TimeInForce::GoodTillCancelled,
                };
                let replaced = after("replacing").map(|old| Predecessor::Replace(self.key(old)));
                let amended = after("amending").map(|old| Predecessor::Amend(self.key(old)));
                let deadline = after("for-up-to").map(|time| now + millis(time));
                let price = |word| after(word).map(|price| Price(scaled(price, 2) as u32));
                match price("stop").map(Trigger::stop).or(price("take-profit").map(Trigger::take_profit)) {
                    None => Placement { order, after: replaced.or(amended), deadline }.into(),
                    Some(trigger) => {
                        let [entry, pair, replaces] =
                            ["entry", "pair", "replacing"].map(|word| after(word).map(|it| self.key(it)));
                        let trigger = Trigger { entry, pair, whole_position: size == "all", ..trigger };
                        Stop { order, trigger, replaces, deadline, label: None, expires: None }.into()
                    }
                }
            }
            _ => panic!("unknown command {words:?}"),
        };
        self.venue.entry(self.senders[name], action)
    }

    fn show(&mut self, name: &str) {
        let query = Query::Account { account: self.account(name) };
        let Some(Answer::Account(view)) = self.venue.engine.query(self.senders[name], &query) else {
            panic!("no account")
        };
        let position = view.positions.first().map_or(0, |position| position.size);
        let [balance, equity, initial, maintenance] =
            [view.balance, view.equity, view.initial_margin, view.maintenance_margin].map(dollars);
        self.output.push(format!(
            "{name}: position {position}, balance {balance}, equity {equity}, initial {initial}, maintenance {maintenance}"
        ));
    }

    /// Messages without a label print only if they are rejected.
    fn describe(&self, record: &Record) -> Option<String> {
        let owner = |account: AccountId| &self.owners[account.0 as usize];
        let label = |key| match (self.labels.get(&key), QuoteSlot::of(key)) {
            (None, Some(QuoteSlot { side, number })) => format!("{side:?} slot {number}"),
            (label, _) => label.map_or("?".into(), String::clone),
        };
        Some(match *record {
            Record::Ran { ref entry, effect: Effect::Rejected(why), .. } => {
                format!("{}: rejected, {why:?}", label(entry.key))
            }
            Record::Ran { ref entry, effect, .. } => {
                let label = self.labels.get(&entry.key)?;
                match effect {
                    Effect::Placed { filled, resting, .. } => {
                        format!("{label}: filled {filled}, resting {resting}")
                    }
                    Effect::Cancelled { size, .. } => format!("{label}: cancelled {size}"),
                    Effect::Swept { orders } => format!("{label}: swept {orders}"),
                    Effect::Quoted { bids, asks } => format!("{label}: bids {bids:b}, asks {asks:b}"),
                    _ => format!("{label}: done"),
                }
            }
            Record::Fill(fill) => {
                let party = |party: Party| match party.order {
                    Some(_) => format!("{} (fee {})", owner(party.account), dollars(party.fee)),
                    None => format!("{} (forced)", owner(party.account)),
                };
                let (verb, to) =
                    if fill.taker_side == Side::Buy { ("buys", "from") } else { ("sells", "to") };
                let price = Decimal::new(fill.price.0.into(), 2).normalize();
                format!("{} {verb} {} at {price} {to} {}", party(fill.taker), fill.size, party(fill.maker))
            }
            Record::Reduced { order, size, .. } => format!("{}: cut by {size}", label(order.key)),
            Record::Fired(ref it) => {
                let ((filled, left, status), limit) =
                    (it.0.result(), Decimal::new(it.0.order.price.0.into(), 2).normalize());
                let status = if it.0.waits_again { "Waiting".into() } else { format!("{status:?}") };
                format!(
                    "{}: fired with limit {limit}, filled {filled}, left {left}, {status}",
                    label(it.0.name.key)
                )
            }
            Record::Sweep(sweep) => format!("{} removals pending", sweep.pending),
            Record::Quoted(Quoted { name, order: Order { size, price, .. }, rejection }) => {
                let fate = rejection.map_or("rests".into(), |why| format!("rejected, {why:?}"));
                format!(
                    "{}: {size} at {} {fate}",
                    label(name.key),
                    Decimal::new(price.0.into(), 2).normalize()
                )
            }
            Record::Removed { order: OrderRef { key, .. }, size, cause, .. } => {
                let cause = format!("{cause:?}");
                format!("{}: {size} removed, {}", label(key), cause.split(' ').next().unwrap())
            }
            Record::FundingRate { rate_ppb, .. } => format!("longs pay {rate_ppb} billionths"),
            Record::Balance(BalanceChange { account, amount, cause: Cause::Funding { .. }, .. }) => {
                format!("{}'s funding is {}", owner(account), dollars(amount))
            }
            Record::Insurance { account, amount } if amount.0 > 0 => {
                format!("the fund pays {} {}", owner(account), dollars(amount))
            }
            Record::Insurance { account, amount } => {
                format!("{} pays the fund {}", owner(account), dollars(Money(-amount.0)))
            }
            _ => return None,
        })
    }
}

fn transcript(example: &str) -> Vec<String> {
    let mut script = Script::after("");
    for line in example.lines().filter(|line| line.starts_with('>')) {
        script.output.push(line.into());
        script.play(&line[1..]);
    }
    script.output
}

#[test]
fn the_worked_examples_print_what_the_page_says() {
    let page = concat!(
        include_str!("../../../../../docs/trading.md"),
        include_str!("../../../../../docs/risk.md"),
        include_str!("examples.md")
    );
    let examples: Vec<&str> =
        page.split("```trading").skip(1).map(|rest| rest.split("```").next().unwrap().trim()).collect();
    assert!(examples.len() >= 10, "the page has lost its examples");
    for example in examples {
        let printed = transcript(example);
        assert!(
            example.lines().eq(&printed),
            "the page says:\n{example}\n\nthe engine says:\n{}",
            printed.join("\n")
        );
    }
}
