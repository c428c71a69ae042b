//! The usual seeded traffic, made rougher: fuller books, more sweeps and timers, long blocks, old keys, links and new epochs.

use rand::prelude::*;
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::batch::Routed;
use tidewater_types::login::{LinkTerms, Signatory};
use tidewater_types::orders::{Expiring, Placement, Predecessor};
use tidewater_types::risk::Control;
use tidewater_types::seal::Seal;
use tidewater_types::stamp::Stamp;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::generate::{Traffic, add_attempts};
use crate::venue::{post_only, public_key};

const LINK: SenderId = SenderId(6);

/// All that leads to one block.
pub struct Input {
    pub commits: Vec<(UnixMillis, Vec<Routed>)>,
    pub epoch: Epoch,
    pub seal: Seal,
}

pub struct Rough {
    pub traffic: Traffic,
    epoch: Epoch,
    blocks: u32,
    /// Time mostly moves in small steps, so that dead orders last.
    is_brisk: bool,
    has_budgets: bool,
    /// An agent is a link, whose messages may expire or be early, and an owner's key may be replaced.
    has_link: bool,
}

/// A delisted market's book is cleared by the slice, and an owner's cancel searches only three agents. A switch that
/// is set in the past is overdue at once if others are.
fn meets_a_budget(action: &Action, now: UnixMillis) -> bool {
    let is_stranger = |agent: SenderId| !(6..9).contains(&agent.0);
    match *action {
        Action::Operate(ref operation) => {
            matches!(**operation, Operation::Control(Control::Delist { .. }) | Operation::SetCapacity { .. })
        }
        _ if let Some(grant) = action.delegation() => is_stranger(grant.agent),
        _ if let Some((_, agent)) = action.revocation() => is_stranger(agent),
        Action::GrantSupervisor(it) => is_stranger(it.0.agent),
        Action::DeadMan { at } => at.is_some_and(|at| at < now),
        Action::ClientDeadMan(it) => it.0.at.is_some_and(|at| at < now),
        _ => false,
    }
}

impl Rough {
    pub fn new(seed: u64) -> Self {
        let traffic = Traffic::new(seed);
        Self {
            traffic,
            epoch: Epoch(0),
            blocks: 0,
            is_brisk: !seed.is_multiple_of(3),
            has_budgets: true,
            has_link: seed % 5 == 2,
        }
    }

    /// Leaves out what makes a result depend on how much work a block has done.
    pub fn without_budgets(self) -> Self {
        Self { has_budgets: false, ..self }
    }

    pub fn block(&mut self) -> Input {
        let mut commits = Vec::new();
        self.blocks += 1;
        if self.blocks == 1 {
            let mut set_up = self.traffic.set_up();
            let onboard = |public_key| Action::Operate(Operation::Onboard { public_key, weight: 1 }.into());
            for it in
                set_up.iter_mut().filter(|it| self.has_link && it.entry.action == onboard(public_key(LINK.0)))
            {
                it.entry.action = onboard(PublicKey::of_link(b"token"));
            }
            commits.push((self.traffic.now, set_up));
        }
        for _ in 0..if self.blocks == 1 { 0 } else { self.below(4) + 1 } {
            let time = if self.is_brisk && !self.traffic.one_in(10) {
                self.traffic.now += u64::from(self.below(20));
                self.traffic.now
            } else {
                self.traffic.tick()
            };
            let mut batch = self.traffic.batch();
            batch.extend(self.burst());
            if self.has_link {
                self.sign_for_link(&mut batch);
            }
            batch
                .retain(|routed| self.has_budgets || !meets_a_budget(&routed.entry.action, self.traffic.now));
            if self.has_budgets && self.traffic.one_in(3) {
                add_attempts(&mut batch);
            }
            commits.push((time, batch));
        }
        if self.traffic.one_in(25) {
            self.traffic.now += 2_500;
            commits.push((self.traffic.now, Vec::new()));
        }
        let mut seal = self.traffic.seal();
        seal.capacity = (self.has_budgets && self.traffic.one_in(2)).then_some(10);
        if self.has_link && self.traffic.one_in(20) {
            seal.clock = clock::ClockState::Unconfirmed;
        }
        if self.traffic.one_in(80) {
            self.epoch = self.epoch.next();
            self.traffic.now += [500, 20_000, 100_000][self.below(3) as usize];
            commits.push((self.traffic.now, Vec::new()));
        }
        Input { commits, epoch: self.epoch, seal }
    }

    fn sign_for_link(&mut self, batch: &mut [Routed]) {
        let now = self.traffic.now;
        for Routed { entry, signatory, .. } in batch.iter_mut().filter(|it| it.entry.sender == LINK) {
            if entry.action.may_be_early() && self.traffic.one_in(3) {
                entry.key = Key::new(now + 5_000, self.traffic.rng.random());
            } else if entry.action.order().is_some() && self.traffic.one_in(3) {
                entry.key = Key::new(now, u128::from(self.traffic.rng.random::<u8>()) << 64 | 1 << 63);
                let link = LinkTerms { agent: None, expires: Some(now + u64::from(self.below(30))) };
                *signatory = Signatory { link, ..Signatory::default() }.unless_default();
            }
        }
    }

    fn below(&mut self, end: u32) -> u32 {
        self.traffic.rng.random_range(0..end)
    }

    /// An order that was sent lately, whose price may still be near the mark.
    fn recent(&mut self) -> Option<(Entry, Order)> {
        let back = self.below(30) as usize;
        let mut made = self.traffic.made.iter().rev().skip(back);
        made.find_map(|entry| Some((entry.clone(), *entry.action.order()?)))
    }

    /// A few messages about one account.
    fn burst(&mut self) -> Vec<Routed> {
        let account = AccountId(self.below(8));
        let (owner, agent) = (SenderId(2 + account.0 % 4), SenderId(6 + self.below(3)));
        let trader = if self.traffic.one_in(3) { owner } else { agent };
        let Some((like, order)) = self.recent() else { return Vec::new() };
        let (now, market, count) = (self.traffic.now, MarketId(self.below(3) as u16), 1 + self.below(6));
        let operate = |operation: Operation| vec![(SenderId::OPERATOR, Action::Operate(operation.into()))];
        // Timers that are due together.
        let soon = (now / 100 + 1 + u64::from(self.below(2))) * 100;
        let actions: Vec<(SenderId, Action)> = match self.below(48) {
            0..14 => {
                let quote = |_| {
                    let market =
                        if self.traffic.one_in(2) { order.market } else { MarketId(self.below(3) as u16) };
                    let order =
                        Order { market, ..post_only(account, order.side, 2 + self.below(3), order.price.0) };
                    let label = "a".parse().ok().filter(|_| self.traffic.one_in(3));
                    (trader, Placement { order, after: None, deadline: None }.labelled(label))
                };
                (0..count).map(quote).collect()
            }
            14..18 => {
                let (side, time_in_force) = (order.side.opposite(), TimeInForce::FillOrKill);
                let take = Order { account, side, time_in_force, size: Size(2 + self.below(20)), ..order };
                vec![(owner, Action::Place(take)); count as usize]
            }
            18..21 => {
                let order = Order { size: Size(order.size.0.saturating_sub(1)), ..order };
                let after = Some(Predecessor::Amend(like.key));
                vec![(like.sender, Placement { order, after, deadline: None }.into())]
            }
            21..25 => {
                let [account, by_market] = [(); 2].map(|()| self.traffic.one_in(2).then_some(account));
                vec![(trader, Action::CancelAll { account, market: by_market.map(|_| market), agent: None })]
            }
            25..31 => {
                let markets = if self.traffic.one_in(3) { vec![market] } else { Vec::new() };
                let expires = self.traffic.one_in(3).then_some(soon);
                let grant = |agent| Action::Grant { account, agent, markets: markets.clone(), expires };
                (6..9).map(|agent| (owner, grant(SenderId(agent)))).collect()
            }
            31 => (2..9)
                .map(|sender| (SenderId(sender), self.traffic.switch(self.blocks % 4, Some(soon))))
                .collect(),
            32..36 => operate(Operation::Deposit { account, amount: Money(1 << (12 + self.below(10))) }),
            36 => operate(Operation::Admin(Admin::Freeze { account, frozen: self.traffic.one_in(5) })),
            37 if self.traffic.one_in(10) => vec![(owner, Action::RetireKey { agent: SenderId(9) })],
            38 if self.has_link && self.blocks > 60 => {
                let replace = Admin::ReplaceKey { sender: owner, public_key: public_key(100 + self.blocks) };
                [Admin::Freeze { account, frozen: true }, replace].map(Operation::Admin).map(operate).concat()
            }
            40..46 => {
                let quote = |_| {
                    let side = if self.traffic.one_in(4) { order.side.opposite() } else { order.side };
                    let order = Order { market: order.market, ..post_only(account, side, 2, order.price.0) };
                    let (placement, label) =
                        (Placement { order, after: None, deadline: None }, "a".parse().ok());
                    (
                        trader,
                        Expiring {
                            placement,
                            label: label.filter(|_| self.traffic.one_in(4)),
                            expires: soon,
                        }
                        .into(),
                    )
                };
                (0..2 + count).map(quote).collect()
            }
            46.. => {
                let stop = |_| {
                    let (side, reduce_only) = (order.side.opposite(), self.traffic.one_in(2));
                    let time_in_force = TimeInForce::GoodTillCancelled;
                    let exit = Order { side, reduce_only, time_in_force, size: Size(2), ..order };
                    let entry = (reduce_only && self.traffic.one_in(2)).then_some(like.key);
                    let trigger = Trigger { entry, ..Trigger::stop(order.price) };
                    let expires = self.traffic.one_in(2).then_some(soon);
                    (like.sender, Stop { expires, ..Stop::new(exit, trigger) }.into())
                };
                (0..count).map(stop).collect()
            }
            _ => {
                let recent = self.traffic.made.iter().rev().take(8);
                recent.map(|entry| (entry.sender, Action::Cancel { order: entry.key })).collect()
            }
        };
        let created = if self.traffic.one_in(6) { now - 9_990 } else { now };
        let route = |(sender, action)| {
            let entry = Entry { sender, key: Key::new(created, self.traffic.rng.random()), action };
            self.traffic.made.push(entry.clone());
            Routed::new(GatewayId(self.below(3) as u16), Stamp::at(now), entry)
        };
        actions.into_iter().map(route).collect()
    }
}
