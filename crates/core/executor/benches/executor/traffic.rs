//! A workload's messages, as the batches and anchors that would reach an executor.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Routed};
use tidewater_types::block::OrderRef;
use tidewater_types::dag::Anchor;
use tidewater_types::grants::{Budget, Delegation, LossLimit};
use tidewater_types::later::Delimited;
use tidewater_types::margin::{LeverageChoice, MarketTiers, Tier};
use tidewater_types::orders::{Ladder, LimitedGrant, Limits, MAX_CANCELS, MAX_SLOTS, Placement, Predecessor};
use tidewater_types::seal::Seal;
use tidewater_types::stamp::Stamp;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::venue::{Genesis, MarketSpec};
use tidewater_types::*;
use tidewater_workload::{Happening, Intent, Kind, Member, OPENING_PRICE, Population, Role, Schedule};

use crate::rows::{Change, Setting};

pub const SHARDS: u8 = 2;
pub const BEAT_US: Micros = 2_000;
const START_MS: UnixMillis = 1_800_000_000_000;
const BEATS_PER_BLOCK: u64 = 12;
/// From arrival to commit, beyond that of a cancel in the leader's region: for the other regions, and for orders.
const FAR_US: Micros = 8_000;
const ORDER_US: Micros = 10_000;
const ORACLE_US: Micros = 500_000;
/// The rate at which the venue is set up, and the pause after each step of that.
const SETUP_GAP_US: Micros = 5;
const SETTLE_US: Micros = 100_000;
/// A sender of a group this small has its cancels in the heavy lane.
const FEW_SENDERS: u32 = 200;
/// A leveraged account's position, and what that is worth.
const POSITION_LOTS: Size = Size(10_000);
const POSITION_VALUE: f64 = 1e10;
/// The golden ratio, so that the keys of one millisecond come in no order.
const KEY_STEP: u128 = 0x9e37_79b9_7f4a_7c15_f39d;
/// At so low a capacity the ledger of shares wakes, and it then stays awake for 2 s. One block in so many gets it, unless it
/// has too many entries for that.
const WAKING_CAPACITY: u32 = 800_000;
const BLOCKS_PER_WAKING: u64 = 20;
const MOST_WAKING_ENTRIES: usize = 4_000;
/// They make a grant 2 KB long.
const GRANT_MARKETS: usize = 1_000;
const TIER_LOTS: u64 = 20_000;
const AMPLE_BUDGET: Money = Money(1 << 44);
const AMPLE_LIMITS: Limits = Limits {
    max_order_value: Some(Money(1 << 40)),
    max_position_value: Some(Money(1 << 50)),
    max_distance_bps: Some(500),
};

pub fn genesis() -> Genesis {
    Genesis { operator: public_key(0), oracle: public_key(1) }
}

fn public_key(number: u32) -> PublicKey {
    PublicKey(Digest::of(&number.to_le_bytes()).0)
}

pub struct Commit {
    pub anchor: Arc<Anchor>,
    pub batches: Vec<Batch>,
    pub entries: usize,
    pub cancels: usize,
}

#[derive(Default)]
struct Beat {
    bodies: BTreeMap<LaneId, Vec<u8>>,
    entries: usize,
    cancels: usize,
}

struct Trader {
    sender: SenderId,
    is_heavy: bool,
    live: Vec<(Key, Order)>,
    /// With no order live, it cancels this one again.
    last_sent: Key,
}

#[derive(Default)]
struct Traffic {
    beats: Vec<Beat>,
    now_us: Micros,
    keys: u128,
    /// By gateway.
    serials: [u32; REPLICAS],
    senders: u32,
    marks: Vec<Price>,
    traders: Vec<Trader>,
    changes: &'static [Change],
    /// By account.
    owners: BTreeMap<AccountId, SenderId>,
}

/// The commits that set the venue up, and those of the measured time. Every mark moves by a tick twice a second, and
/// follows the workload's jumps. Orders follow only large jumps, since nobody here learns which quotes would cross.
pub fn commits(Setting { workload, changes }: Setting) -> (Vec<Commit>, Vec<Commit>) {
    let population = Arc::new(Population::new(workload));
    let members: Vec<Member> = population.members().collect();
    let mut schedule = Schedule::new(population.clone(), &members);
    let marks = schedule.prices().all().collect();
    let mut traffic = Traffic { senders: 2, marks, changes, ..Traffic::default() };
    traffic.open_venue(&population);
    if changes.contains(&Change::ChosenLeverage) {
        traffic.choose_leverage(&population);
    }
    traffic.open_positions(&population);
    for intent in (0..members.len()).flat_map(|sender| schedule.resting(sender)) {
        traffic.advance(traffic.now_us + SETUP_GAP_US);
        traffic.act(intent);
    }
    let start_us = traffic.now_us + SETTLE_US;
    let mut jump_us = schedule.prices().next_jump_us();
    let mut events = population.workload.events.iter().peekable();
    while let Some(mut intent) = schedule.next() {
        traffic.advance(start_us + intent.due_us);
        while let Some(event) = events.next_if(|it| it.at_us <= intent.due_us) {
            if let Happening::Revoke { group, agents } = event.happening {
                (0..agents).for_each(|rank| traffic.revoke(&population, Member { group, rank }));
            }
        }
        if intent.kind == Kind::MassQuote && changes.contains(&Change::ShortLadders) {
            let markets = population.markets(members[intent.sender]);
            intent.market = markets[intent.account as usize % markets.len()];
        }
        if jump_us != schedule.prices().next_jump_us() {
            (jump_us, traffic.marks) = (schedule.prices().next_jump_us(), schedule.prices().all().collect());
            traffic.send_prices();
        }
        traffic.act(intent);
    }
    let mut setup = traffic.into_commits(start_us / BEAT_US);
    let measured = setup.split_off((start_us / BEAT_US) as usize);
    (setup, measured)
}

impl Traffic {
    fn open_venue(&mut self, population: &Population) {
        for market in 0..population.workload.venue.markets {
            self.operate(Operation::ListMarket(MarketSpec {
                symbol: format!("M{market}"),
                tick_micros: 1_000,
                lot_micros: 10_000,
                min_size: Size(1),
                band_bps: 5_000,
                max_leverage: 25,
                maker_fee_ppm: 100,
                taker_fee_ppm: 300,
                price: OPENING_PRICE,
            }));
        }
        for market in (0..self.marks.len() as u16).filter(|_| self.changes.contains(&Change::Tiers)) {
            let tiers = vec![Tier { above: TIER_LOTS, max_leverage: 10 }];
            self.operate(MarketTiers { market: MarketId(market), tiers }.into());
        }
        let capacity = population.workload.venue.capacity;
        capacity.inspect(|&per_second| self.operate(Operation::SetCapacity { per_second }));
        // Their numbers follow one another, and so spread over the gateways and shards.
        for member in population.members() {
            let group = population.group(member);
            let (sender, is_heavy) = (self.onboard(group.weight), group.senders < FEW_SENDERS);
            self.traders.push(Trader { sender, is_heavy, live: Vec::new(), last_sent: Key::default() });
        }
        let mut grants = Vec::new();
        for (place, member) in population.members().enumerate() {
            let (group, sender) = (population.group(member), self.traders[place].sender);
            let deposit = match group.leverage {
                leverage if leverage > 1.0 => (POSITION_VALUE * (1.0 / leverage + 0.000_3)).ceil() as i128,
                _ => 1 << 60,
            };
            for account in population.accounts(member).map(AccountId) {
                let owner = if group.role == Role::Agent { self.onboard(1) } else { sender };
                self.operate(Operation::OpenAccount { owner, deposit: Money(deposit) });
                self.owners.insert(account, owner);
                let (agent, markets, expires, limits) = (sender, Vec::new(), None, AMPLE_LIMITS);
                let grant = if self.changes.contains(&Change::Budgets) {
                    let loss = Some(LossLimit::new(AMPLE_BUDGET));
                    let budget = Budget { max_total_value: Some(AMPLE_BUDGET), loss };
                    Delegation { budget, ..Delegation::new(account, agent) }.into()
                } else if self.changes.contains(&Change::LimitedGrants) {
                    Action::GrantWithin(LimitedGrant { account, agent, markets, expires, limits }.into())
                } else {
                    Action::Grant { account, agent, markets, expires }
                };
                grants.extend((owner != sender).then_some((owner, grant)));
            }
        }
        self.now_us += SETTLE_US;
        for (owner, grant) in grants {
            self.now_us += SETUP_GAP_US;
            self.send(owner, grant, false);
        }
        self.now_us += SETTLE_US;
        self.send_prices();
        self.now_us += SETTLE_US;
    }

    fn choose_leverage(&mut self, population: &Population) {
        for member in population.members() {
            for account in population.accounts(member).map(AccountId) {
                for market in population.markets(member) {
                    let choice = LeverageChoice { account, market, leverage: Some(10), isolated: false };
                    self.advance(self.now_us + SETUP_GAP_US);
                    self.send(self.owners[&account], Action::SetLeverage(Delimited(choice).into()), false);
                }
            }
        }
        self.advance(self.now_us + SETTLE_US);
    }

    fn revoke(&mut self, population: &Population, member: Member) {
        let agent = self.traders[population.number(member) as usize].sender;
        for account in population.accounts(member).map(AccountId) {
            self.send(self.owners[&account], Action::Revoke { account, agent }, false);
        }
    }

    /// The leveraged accounts trade in pairs, at the opening price.
    fn open_positions(&mut self, population: &Population) {
        let members = population.members().enumerate().filter(|&(_, it)| population.group(it).leverage > 1.0);
        let accounts: Vec<_> = members
            .flat_map(|(place, member)| {
                population.accounts(member).map(move |it| (place, member, AccountId(it)))
            })
            .collect();
        for (side, time_in_force) in
            [(Side::Buy, TimeInForce::PostOnly), (Side::Sell, TimeInForce::FillOrKill)]
        {
            for pair in accounts.chunks_exact(2) {
                let (place, _, account) = pair[side as usize];
                let order = Order {
                    account,
                    market: population.markets(pair[0].1)[0],
                    side,
                    time_in_force,
                    reduce_only: false,
                    self_trade: SelfTrade::default(),
                    price: OPENING_PRICE,
                    size: POSITION_LOTS,
                };
                self.advance(self.now_us + SETUP_GAP_US);
                self.send(self.traders[place].sender, Action::Place(order), false);
            }
            self.advance(self.now_us + SETTLE_US);
        }
    }

    fn onboard(&mut self, weight: u32) -> SenderId {
        self.operate(Operation::Onboard { public_key: public_key(self.senders), weight });
        self.senders += 1;
        SenderId(self.senders - 1)
    }

    fn operate(&mut self, operation: Operation) {
        self.now_us += SETUP_GAP_US;
        self.send(SenderId::OPERATOR, Action::Operate(operation.into()), false);
    }

    fn advance(&mut self, now_us: Micros) {
        if std::mem::replace(&mut self.now_us, now_us) / ORACLE_US != now_us / ORACLE_US {
            self.send_prices();
        }
    }

    fn send_prices(&mut self) {
        let prices = self.marks.iter().map(|mark| Price(mark.0 + (self.now_us / ORACLE_US % 2) as u32));
        self.send(SenderId::ORACLE, Action::Prices((0..).map(MarketId).zip(prices).collect()), false);
    }

    fn act(&mut self, intent: Intent) {
        let Trader { sender, is_heavy, ref mut live, last_sent } = self.traders[intent.sender];
        let removes = matches!(intent.kind, Kind::Cancel | Kind::Replace) && !live.is_empty();
        let old = removes.then(|| live.swap_remove(intent.pick as usize % live.len()));
        let drawn = (AccountId(intent.account), intent.market, intent.side);
        let (account, market, side) = old.map_or(drawn, |(_, old)| (old.account, old.market, old.side));
        let mark = self.marks[usize::from(market.0)];
        let base = if mark.0.abs_diff(OPENING_PRICE.0) > OPENING_PRICE.0 / 10 { mark } else { OPENING_PRICE };
        let order = Order {
            account,
            market,
            side,
            time_in_force: match intent.kind {
                Kind::Take | Kind::Close => TimeInForce::ImmediateOrCancel,
                Kind::Probe => TimeInForce::FillOrKill,
                Kind::Stop => TimeInForce::Market,
                Kind::Limit => TimeInForce::GoodTillCancelled,
                _ => TimeInForce::PostOnly,
            },
            reduce_only: intent.kind == Kind::Close,
            self_trade: SelfTrade::default(),
            price: intent.price(side, base),
            size: intent.size,
        };
        let action = match (intent.kind, old) {
            (Kind::Cancel, old) => Action::Cancel { order: old.map_or(last_sent, |(key, _)| key) },
            (Kind::Replace, old) => self.place(order, old.map(|(key, _)| Predecessor::Replace(key))),
            (Kind::Quote | Kind::Dust | Kind::Limit | Kind::Take | Kind::Probe | Kind::Close, _) => {
                self.place(order, None)
            }
            (Kind::Stop, _) => {
                let order = Order { side: Side::Sell, price: Price(1_000), ..order };
                Stop::new(order, Trigger::stop(Price(mark.0 / 250 * 249))).into()
            }
            (Kind::MassQuote, _) => {
                let slots = if self.changes.contains(&Change::ShortLadders) { 5 } else { MAX_SLOTS as i32 };
                let [bids, asks] = [Side::Buy, Side::Sell].map(|side| {
                    let slot = |more| Intent { ticks_behind: intent.ticks_behind + more, ..intent };
                    (0..slots).map(|more| (slot(more).price(side, base), intent.size)).collect()
                });
                Action::Quote(Ladder { account, market, bids, asks, cancels_only: false }.into())
            }
            (Kind::CancelMany, _) => {
                let unused = |number| Key::new(START_MS + self.now_us / 1_000, !self.keys ^ number as u128);
                let name = |number| OrderRef { sender, key: live.pop().map_or(unused(number), |it| it.0) };
                Action::CancelMany { orders: (0..MAX_CANCELS).map(name).collect() }
            }
            (Kind::CancelAll, _) => {
                let market = self.changes.contains(&Change::SweepsOneMarket).then_some(MarketId(0));
                live.retain(|(_, order)| market.is_some_and(|it| it != order.market));
                Action::CancelAll { account: None, market, agent: None }
            }
            (Kind::Grant, _) => {
                let markets =
                    (0..self.marks.len() as u16).map(MarketId).cycle().take(GRANT_MARKETS).collect();
                Action::Grant { account, agent: self.traders[0].sender, markets, expires: None }
            }
            (kind @ (Kind::Flash | Kind::JunkCancel | Kind::MassPull), _) => {
                panic!("this benchmark does not send {kind:?}")
            }
        };
        let key = self.send(sender, action, is_heavy);
        if matches!(intent.kind, Kind::Quote | Kind::Dust | Kind::Limit | Kind::Replace) {
            self.traders[intent.sender].live.push((key, order));
            self.traders[intent.sender].last_sent = key;
        }
    }

    fn place(&self, order: Order, after: Option<Predecessor>) -> Action {
        let deadline =
            self.changes.contains(&Change::Deadlines).then_some(START_MS + self.now_us / 1_000 + 500);
        let label = self.changes.contains(&Change::Labels).then(|| format!("{:016x}", self.keys as u64));
        Placement { order, after, deadline }.labelled(label.map(|it| it.parse().expect("it is short")))
    }

    fn send(&mut self, sender: SenderId, action: Action, is_heavy: bool) -> Key {
        let time = START_MS + self.now_us / 1_000;
        self.keys = self.keys.wrapping_add(KEY_STEP);
        let (key, replica) = (Key::new(time, self.keys), (sender.0 % REPLICAS as u32) as u8);
        let kind = match LaneKind::of(action.class()) {
            LaneKind::Cancels if is_heavy => LaneKind::Heavy,
            kind => kind,
        };
        let delay_us = Micros::from(replica > 2) * FAR_US + Micros::from(kind == LaneKind::Orders) * ORDER_US;
        let number = ((self.now_us + delay_us) / BEAT_US) as usize;
        self.beats.resize_with(self.beats.len().max(number + 1), Beat::default);
        let beat = &mut self.beats[number];
        beat.entries += 1;
        beat.cancels += usize::from(matches!(action, Action::Cancel { .. }));
        let shard = HolderId(sender.0).shard(SHARDS);
        let lane = LaneId { shard, replica: ReplicaId(replica), kind, incarnation: Incarnation(1) };
        let entry = Entry { sender, key, action };
        let serial = &mut self.serials[usize::from(replica)];
        *serial += 1;
        let attempt =
            Some(Attempt { serial: *serial, is_heavy: kind == LaneKind::Heavy, ..Attempt::default() });
        let routed = Routed { attempt, ..Routed::new(GatewayId(replica.into()), Stamp::at(time), entry) };
        codec::append(beat.bodies.entry(lane).or_default(), &routed);
        key
    }

    /// The first commit only opens the lanes.
    fn into_commits(self, first_measured: u64) -> Vec<Commit> {
        let entries = Vec::from_iter(self.beats.iter().map(|beat| beat.entries));
        let capacity_after = |index: u64| {
            self.changes.iter().filter(|_| index >= first_measured).find_map(|change| match *change {
                Change::Capacity(per_second) => Some(per_second),
                Change::AwakeLedger => {
                    let next_block = entries.iter().skip(index as usize).take(BEATS_PER_BLOCK as usize + 1);
                    let is_due = index.is_multiple_of(BLOCKS_PER_WAKING * BEATS_PER_BLOCK);
                    (is_due && next_block.sum::<usize>() < MOST_WAKING_ENTRIES).then_some(WAKING_CAPACITY)
                }
                _ => None,
            })
        };
        let mut anchor = Anchor::genesis(SHARDS);
        anchor.cut.0.iter_mut().for_each(|worker| worker.incarnation = Incarnation(1));
        let commit = |Beat { bodies, entries, cancels }| {
            anchor.id.index += 1;
            anchor.time = START_MS + anchor.id.index * BEAT_US / 1_000;
            if anchor.id.index.is_multiple_of(BEATS_PER_BLOCK) {
                anchor.height.0 += 1;
                let complete = anchor.time - (FAR_US + ORDER_US) / 1_000;
                let (draw, capacity) = (anchor.id.index, capacity_after(anchor.id.index));
                anchor.seal = Seal { complete, draw, capacity, ..Seal::default() };
            }
            let batch = |(lane, body): (LaneId, Vec<u8>)| {
                let previous = anchor.cut.tip(lane).expect("every lane is open");
                let batch = Batch::new(lane, 0, previous, None, body.into_boxed_slice().into());
                anchor.cut.raise(lane, batch.tip);
                batch
            };
            let batches = bodies.into_iter().map(batch).collect();
            Commit { anchor: Arc::new(anchor.clone()), batches, entries, cancels }
        };
        std::iter::once(Beat::default()).chain(self.beats).map(commit).collect()
    }
}
