//! The rough traffic, with what it lacks: the rarer messages, and makers that quote in long runs, with ample margin or none.

use rand::prelude::*;
use tidewater_engine::Engine;
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::clock::ClockState;
use tidewater_types::login::Signatory;
use tidewater_types::orders::{Ladder, Placement};
use tidewater_types::query::{Answer, Query};
use tidewater_types::risk::Control;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use super::super::rough::{Input, Rough};
use crate::generate::add_attempts;
use crate::venue::{post_only, public_key};

pub struct Mixed {
    rough: Rough,
    /// The longest run of makers' messages.
    longest_run: u32,
    /// What each account is given now and then, as a power of two.
    wealth_bits: Option<u32>,
    /// `None` lets the ledger of shares sleep. Otherwise the capacity is often one of these.
    capacities: Option<[u32; 2]>,
    /// Quotes that have not been cancelled. Some will have filled.
    quotes: Vec<(OrderRef, Order)>,
    blocks: u32,
}

impl Mixed {
    pub fn new(seed: u64, rules: seal::Rules) -> Self {
        let mut rough = Rough::new(seed);
        rough.traffic.rules = rules;
        let rng = &mut rough.traffic.rng;
        Self {
            longest_run: *[0, 12, 60, 60, 400].choose(rng).unwrap(),
            wealth_bits: *[None, Some(16), Some(22), Some(50)].choose(rng).unwrap(),
            capacities: *[None, None, None, Some([10, 100]), Some([500, 5_000]), Some([2_000, 50_000])]
                .choose(rng)
                .unwrap(),
            quotes: Vec::new(),
            blocks: 0,
            rough,
        }
    }

    pub fn rng(&mut self) -> &mut impl Rng {
        &mut self.rough.traffic.rng
    }

    fn below(&mut self, end: u32) -> u32 {
        self.rng().random_range(0..end)
    }

    pub fn recent(&mut self) -> OrderRef {
        let back = self.below(300) as usize;
        let entry = self.rough.traffic.made.iter().rev().take(back + 1).next_back();
        entry.map_or(OrderRef { sender: SenderId(0), key: Key::default() }, |it| OrderRef {
            sender: it.sender,
            key: it.key,
        })
    }

    /// A payment's. Some differ only in how they are written.
    pub fn reference(&mut self) -> String {
        let odd = ["", " wire", "wi\u{200b}re", "wire", "\u{e9}", "e\u{301}"];
        let number = self.below(40);
        odd.get(number as usize).map_or(format!("wire-{number}"), |it| it.to_string())
    }

    /// The `engine` is only read, to find prices at which quotes rest.
    pub fn block(&mut self, engine: &Engine) -> Input {
        let mut input = self.rough.block();
        self.blocks += 1;
        let Some(Answer::Markets(markets)) = engine.query(SenderId::OPERATOR, &Query::Markets) else {
            panic!("no markets")
        };
        let marks = Vec::from_iter(markets.iter().map(|it| it.mark));
        for (_, batch) in input.commits.iter_mut().filter(|_| !marks.is_empty()) {
            let mut actions = self.rare_messages();
            actions.extend(self.funding());
            actions.extend(self.step_to_an_edge(engine));
            let mut more =
                Vec::from_iter(actions.into_iter().map(|(sender, action)| self.route(sender, action)));
            for _ in 0..self.below(self.longest_run + 1) {
                more.extend(self.makers_message(&marks));
            }
            let is_starved = self.capacities.is_some_and(|[least, _]| least < 500);
            if is_starved {
                more.truncate(30);
                more.extend(self.rough.traffic.overload());
            }
            add_attempts(&mut more);
            for Routed { attempt, entry, signatory, .. } in &mut more {
                *attempt = attempt.map(|it| Attempt { is_trial: self.below(200) == 0, ..it });
                *signatory =
                    Signatory { generation: engine.generation(entry.sender), ..Signatory::default() }
                        .unless_default();
            }
            let place = self.below(batch.len() as u32 + 1) as usize;
            batch.splice(place..place, more);
            // The usual traffic soon leaves the operator's ceiling near 0.
            batch.retain(|it| {
                let is_tiny = |it: &Operation| matches!(it, Operation::SetCapacity { per_second: ..1_000 });
                is_starved || !matches!(&it.entry.action, Action::Operate(it) if is_tiny(it))
            });
        }
        let seal = &mut input.seal;
        seal.capacity = self.capacities.and_then(|them| them.get(self.below(3) as usize).copied());
        seal.tag = input.epoch.0.into();
        if self.below(30) == 0 {
            seal.clock = ClockState::Easing;
        }
        input
    }

    fn route(&mut self, sender: SenderId, action: Action) -> Routed {
        let now = self.rough.traffic.now;
        let entry = Entry { sender, key: Key::new(now, self.rng().random()), action };
        self.rough.traffic.made.push(entry.clone());
        Routed::new(GatewayId(self.below(3) as u16), Stamp::at(now - u64::from(self.below(4))), entry)
    }

    /// Money, and grants to the agent that makes markets.
    fn funding(&mut self) -> Vec<(SenderId, Action)> {
        let Some(bits) = self.wealth_bits.filter(|_| self.blocks == 2 || self.below(60) == 0) else {
            return Vec::new();
        };
        let for_account = |account: AccountId| {
            let deposit = Action::Operate(Operation::Deposit { account, amount: Money(1 << bits) }.into());
            let grant = Action::Grant { account, agent: SenderId(7), markets: Vec::new(), expires: None };
            [(SenderId::OPERATOR, deposit), (SenderId(2 + account.0 % 4), grant)]
        };
        (0..8).map(AccountId).flat_map(for_account).collect()
    }

    /// Chance seldom finds the very unit of money at which a rule decides otherwise. This takes an account there, or next to it.
    fn step_to_an_edge(&mut self, engine: &Engine) -> Option<(SenderId, Action)> {
        let (account, off) = (AccountId(self.below(8)), i128::from(self.below(3)) - 1);
        let Some(Answer::Margin(view)) = engine.query(SenderId::OPERATOR, &Query::Margin { account }) else {
            return None;
        };
        let position = view.positions.choose(self.rng())?;
        let deposit = |amount| {
            (
                SenderId::OPERATOR,
                Action::Operate(Operation::Deposit { account, amount: Money(amount) }.into()),
            )
        };
        Some(match self.below(8) {
            0..3 => {
                let for_a_lot = position.initial_margin.0 / i128::from(position.size.abs().max(1));
                let amount = Money(view.withdrawable.0 - for_a_lot * i128::from(self.below(6)) + off);
                (SenderId(2 + account.0 % 4), Action::Withdraw { account, amount })
            }
            3 => {
                let price = Price(position.liquidation_price?.0.saturating_add_signed(off as i32));
                (SenderId::ORACLE, Action::Prices(vec![(position.market, price)]))
            }
            4.. if view.equity.0 < 0 => deposit(off - view.equity.0),
            4.. if view.equity < view.maintenance_margin => {
                deposit(off + view.maintenance_margin.0 - view.equity.0)
            }
            4.. if view.equity < view.initial_margin => deposit(off + view.initial_margin.0 - view.equity.0),
            4.. => return None,
        })
    }

    /// Mostly a plain quote, cancel or replace that succeeds.
    fn makers_message(&mut self, marks: &[Price]) -> Option<Routed> {
        let (account, market) = (AccountId(self.below(8)), self.below(marks.len().min(3) as u32));
        let (side, mark) =
            (if self.rng().random() { Side::Buy } else { Side::Sell }, marks[market as usize].0);
        let step = (mark / 1_000).max(1);
        let away = |side: Side, steps: u32| {
            mark.saturating_add_signed(-(side.sign() as i32) * (step * steps) as i32)
        };
        let (size, price) = (2 + self.below(8), away(side, self.below(12)));
        let order = Order { market: MarketId(market as u16), ..post_only(account, side, size, price) };
        let sender = if self.below(3) == 0 { SenderId(7) } else { SenderId(2 + account.0 % 4) };
        let roll = self.below(100);
        let old = (!self.quotes.is_empty() && (roll < 45 || self.quotes.len() > 150)).then(|| {
            let place = self.below(self.quotes.len() as u32) as usize;
            self.quotes.swap_remove(place)
        });
        let (sender, action) = match (old, roll) {
            (Some((old, like)), ..12) => {
                let order =
                    Order { size: order.size, price: Price(like.price.0.saturating_add(roll % 2)), ..like };
                (old.sender, Action::Replace { old: old.key, order })
            }
            (Some((old, _)), _) => (old.sender, Action::Cancel { order: old.key }),
            (None, 97) => {
                let (time_in_force, price) =
                    (TimeInForce::ImmediateOrCancel, Price(away(side.opposite(), 6)));
                (sender, Action::Place(Order { time_in_force, price, size: Size(size * 5), ..order }))
            }
            (None, 96) => {
                let [bids, asks] = [Side::Buy, Side::Sell]
                    .map(|side| (1..4).map(|it| (Price(away(side, it)), order.size)).collect());
                (
                    sender,
                    Action::Quote(
                        Ladder { account, market: order.market, bids, asks, cancels_only: false }.into(),
                    ),
                )
            }
            (None, 95) => {
                (sender, Placement { order, after: None, deadline: None }.labelled("b".parse().ok()))
            }
            (None, 92..95) => {
                (sender, Action::Place(Order { time_in_force: TimeInForce::GoodTillCancelled, ..order }))
            }
            (None, 91) => {
                let back = self.below(20) as usize;
                let again = self.rough.traffic.made.iter().rev().nth(back)?.clone();
                return Some(Routed::new(
                    GatewayId(self.below(3) as u16),
                    Stamp::at(self.rough.traffic.now),
                    again,
                ));
            }
            (None, _) => (sender, Action::Place(order)),
        };
        let routed = self.route(sender, action);
        self.quotes.extend(
            routed.entry.action.order().map(|&order| (OrderRef { sender, key: routed.entry.key }, order)),
        );
        Some(routed)
    }

    fn rare_messages(&mut self) -> Vec<(SenderId, Action)> {
        let (account, sender, reference) =
            (AccountId(self.below(9)), SenderId(2 + self.below(10)), self.reference());
        let (amount, holder) = (Money((1 << self.below(14)) - 1), HolderId(sender.0));
        let admin = match self.below(120) {
            0 => {
                Admin::Enrol { public_key: public_key(self.below(24)), weight: 1, deposit: amount, reference }
            }
            1..4 => Admin::Credit { account, amount, reference },
            4..7 => Admin::Reverse { reference },
            7..9 => {
                Admin::PayFees { amount: Money(amount.0 / 64), to_insurance: self.rng().random(), reference }
            }
            9 => Admin::Restrict {
                holder,
                per_second: [None, None, Some(5), Some(5_000)][self.below(4) as usize],
            },
            10 => Admin::Disconnect { holder },
            11 => Admin::OpenAccount { owner: sender, deposit: amount, reference },
            12 => Admin::FundInsurance { amount, reference },
            13 if self.below(4) == 0 => {
                Admin::ReplaceKey { sender, public_key: public_key(1_000 + self.blocks) }
            }
            14 if self.below(4) == 0 => Admin::AddOracle(later::Delimited(public_key(2_000 + self.blocks))),
            15 => {
                return vec![(
                    SenderId::OPERATOR,
                    Action::Operate(Operation::Control(Control::SetClock).into()),
                )];
            }
            16 => {
                let per_second = [1_000, 2_000_000][self.below(2) as usize];
                return vec![(
                    SenderId::OPERATOR,
                    Action::Operate(Operation::SetCapacity { per_second }.into()),
                )];
            }
            17..20 => {
                let (name, address) =
                    ([None, "a".parse().ok()][self.below(2) as usize], [self.below(3) as u8; 20]);
                let expires = (self.below(2) == 0).then_some(self.rough.traffic.now + 500);
                return vec![(
                    SenderId(6),
                    Action::SetSigner(link::Signer { name, address, expires }.into()),
                )];
            }
            20..24 => {
                return (2..6)
                    .map(|owner| (SenderId(owner), Action::RetireKey { agent: SenderId(sender.0 + 5) }))
                    .collect();
            }
            _ => return Vec::new(),
        };
        vec![(SenderId::OPERATOR, Action::Operate(Operation::Admin(admin).into()))]
    }
}
