//! What the simulated senders send. They are few, and all near one price, so their messages collide.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use tidewater_check::history::{Expect, Group, Sender};
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::block::OrderRef;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::orders::{Expiring, Placement};
use tidewater_types::stops::{Stop, Trigger, TriggerKind};
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use super::{Clients, budgets, leverage, operators, public_key, switches};
use crate::Random;
use crate::scenario::{Profile, Scenario, pick};

/// Owner `n` owns account `n`, and agent `n` trades it too.
const OWNERS: Range<u32> = 2..5;
const AGENTS: Range<u32> = 5..8;
/// These flood the venue in an overload. The first has twice the weight.
const FLOODERS: Range<u32> = 8..11;
/// In a storm they offer about three times the capacity, by cost.
const STORM_FLOOD_GAP_US: Micros = 2_500;
/// Some storms have these oracles besides the first.
const MORE_ORACLES: Range<u32> = 11..13;
/// The last owner also supervises the others' accounts.
const SUPERVISOR: SenderId = SenderId(OWNERS.end - 1);
const ACCOUNTS: u32 = OWNERS.end - OWNERS.start;
const MARKETS: u16 = 2;
const FIRST_PRICE: u32 = 1000;
/// The first account is so small that moves of the price liquidate it.
const DEPOSITS: [i128; ACCOUNTS as usize] = [3_000_000, 1 << 40, 1 << 40];
const MESSAGES_PER_S: u64 = 150;

/// The three paths that a message can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Cancel,
    Quote,
    Take,
}

pub struct Traders {
    random: Random,
    profile: Profile,
    capacity: u32,
    /// In a storm during an overload: how much the flooders have sent.
    flooded: Option<u32>,
    price: u32,
    has_more_oracles: bool,
    has_named_operators: bool,
    cancels_on_disconnect: bool,
    has_budgets: bool,
    /// Orders that may still rest.
    orders: Vec<(SenderId, Key)>,
    next_us: Micros,
    next_flood_us: Micros,
}

impl Traders {
    pub const SENDERS: u32 = FLOODERS.end - OWNERS.start;

    pub fn new(now_us: Micros, scenario: &Scenario, random: &mut Random) -> Self {
        let Scenario { profile, capacity, .. } = *scenario;
        let random = Random::from_rng(random);
        Self {
            random,
            profile,
            capacity,
            flooded: profile.is_overloaded_storm(scenario.seed).then_some(0),
            price: FIRST_PRICE,
            has_more_oracles: Self::more_oracles(scenario).next().is_some(),
            has_named_operators: operators::keys(scenario).next().is_some(),
            cancels_on_disconnect: profile == Profile::Storm && scenario.seed % 3 == 1,
            // A storm is mostly spent reopening, when nothing trades. So some mild runs have them too.
            has_budgets: profile == Profile::Storm && scenario.seed % 7 == 3
                || profile == Profile::Mild && scenario.seed % 200 == 53,
            orders: Vec::new(),
            next_us: now_us,
            next_flood_us: now_us,
        }
    }

    /// The operator's work before anyone else can log in.
    pub fn founding(scenario: &Scenario) -> Vec<Operation> {
        let onboard = (OWNERS.start..FLOODERS.end)
            .map(|place| Operation::Onboard { public_key: public_key(place), weight: 1 });
        let list = (0..MARKETS).map(|market| {
            Operation::ListMarket(MarketSpec {
                symbol: format!("M{market}"),
                tick_micros: 1000,
                lot_micros: 1_000_000,
                min_size: Size(1),
                band_bps: 2000,
                max_leverage: 20,
                maker_fee_ppm: -70,
                taker_fee_ppm: 333,
                price: Price(FIRST_PRICE),
            })
        });
        onboard.chain(list).chain([Operation::SetCapacity { per_second: scenario.capacity }]).collect()
    }

    pub fn more_oracles(scenario: &Scenario) -> impl Iterator<Item = Operation> + use<> {
        let has_them = scenario.profile == Profile::Storm && scenario.seed % 3 == 1;
        let add = |place| Operation::Admin(admin::Admin::AddOracle(later::Delimited(public_key(place))));
        MORE_ORACLES.filter(move |_| has_them).map(add)
    }

    /// The operator's work once the senders have numbers. It runs in order.
    pub fn funding() -> Vec<Operation> {
        let open = OWNERS.zip(DEPOSITS).map(|(owner, deposit)| Operation::OpenAccount {
            owner: SenderId(owner),
            deposit: Money(deposit),
        });
        open.chain(
            Self::weights().into_iter().map(|(holder, weight)| Operation::SetWeight { holder, weight }),
        )
        .collect()
    }

    /// With the owners' first choices of leverage, and the prices that open the markets.
    pub fn grants() -> impl Iterator<Item = (SenderId, Action)> {
        let prices = (0..MARKETS).map(|market| (MarketId(market), Price(FIRST_PRICE)));
        let grants = (0..ACCOUNTS).flat_map(|account| {
            let supervisor = (account < ACCOUNTS - 1)
                .then(|| orders::Supervisor { account: AccountId(account), agent: SUPERVISOR }.into());
            let actions = [grant(account)]
                .into_iter()
                .chain(supervisor)
                .chain(leverage::first_choice(AccountId(account)));
            actions.map(move |action| (SenderId(OWNERS.start + account), action))
        });
        grants.chain([(SenderId::ORACLE, Action::Prices(prices.collect()))])
    }

    pub fn weights() -> Vec<(HolderId, u32)> {
        vec![(HolderId(FLOODERS.start), 2)]
    }

    pub fn groups(profile: Profile) -> Vec<Group> {
        let flooders = if profile == Profile::Overload { Expect::Throttled } else { Expect::Any };
        [("traders", Expect::Served), ("flooders", flooders)]
            .map(|(name, expect)| Group { name: name.into(), expect, reads: true, failover: false })
            .into()
    }

    pub fn senders() -> Vec<Sender> {
        let sender = |id| Sender {
            id: SenderId(id),
            holder: HolderId(id),
            group: Some(FLOODERS.contains(&id).into()),
        };
        (OWNERS.start..FLOODERS.end).map(sender).collect()
    }

    pub fn trade(&mut self, now_us: Micros, clients: &mut Clients) {
        while self.next_us <= now_us {
            self.next_us += self.random.random_range(0..2_000_000 / MESSAGES_PER_S);
            self.trade_once(now_us, clients);
        }
        while self.profile == Profile::Overload && self.next_flood_us <= now_us {
            self.next_flood_us += 1_000_000 / (3 * u64::from(self.capacity));
            let (sender, key) = (SenderId(self.random.random_range(FLOODERS)), clients.key(now_us, 0));
            let action = Action::Cancel { order: clients.key(now_us, 0) };
            clients.submit(now_us, Entry { sender, key, action }, None, 0);
        }
        while let Some(sent) = self.flooded.filter(|_| self.next_flood_us <= now_us) {
            (self.flooded, self.next_flood_us) = (Some(sent + 1), self.next_flood_us + STORM_FLOOD_GAP_US);
            let (key, (sender, action)) =
                (clients.key(now_us, 0), self.costly_action(sent, clients.key(now_us, 0)));
            clients.submit(now_us, Entry { sender, key, action }, None, if sent == 0 { 10 } else { 0 });
        }
    }

    /// One flooder gets an account, rests dust far from the mark, and probes it. All send large cancels.
    fn costly_action(&mut self, sent: u32, unused: Key) -> (SenderId, Action) {
        let prober = SenderId(FLOODERS.start);
        let dust = Order {
            account: AccountId(ACCOUNTS),
            market: MarketId(0),
            side: Side::Sell,
            time_in_force: TimeInForce::PostOnly,
            reduce_only: false,
            self_trade: SelfTrade::CancelResting,
            price: Price(FIRST_PRICE + FIRST_PRICE / 10),
            size: Size(1),
        };
        let probe =
            Order { side: Side::Buy, time_in_force: TimeInForce::FillOrKill, size: Size(10_000), ..dust };
        match self.random.random_range(0..4) {
            _ if sent == 0 => {
                let open = Operation::OpenAccount { owner: prober, deposit: Money(1 << 40) };
                (SenderId::OPERATOR, Action::Operate(open.into()))
            }
            0 => (prober, Action::Place(dust)),
            1 => (prober, Action::Place(probe)),
            _ => (
                SenderId(self.random.random_range(FLOODERS)),
                Action::CancelMany { orders: vec![OrderRef { sender: prober, key: unused }; 20] },
            ),
        }
    }

    fn trade_once(&mut self, now_us: Micros, clients: &mut Clients) {
        let unruly = !self.profile.judges_service();
        let earlier = self.random.random_range(0..clients.intents.len());
        match self.random.random_range(0..100) {
            0..3 => return clients.look_up(earlier),
            3..7 => return clients.send(now_us, earlier),
            // A probe must get its own outcome.
            7 if unruly && clients.intents[earlier].through.is_none() => {
                let entry = Entry { action: Action::DeadMan { at: None }, ..clients.intents[earlier].entry };
                clients.submit(now_us, entry, None, 1);
                return;
            }
            8 if unruly => return clients.audit(),
            _ => {}
        }
        // Some keys are born near their deadline, so that a short run sees expiries.
        let old = unruly && self.random.random_ratio(1, 8);
        let key =
            clients.key(now_us, if old { KEY_LIFETIME_MS - self.random.random_range(0..400) } else { 0 });
        let (sender, action) = self.action(key);
        if let (Action::Prices(prices), true) = (&action, self.has_more_oracles) {
            // The second agrees, and the third is wrong.
            for (oracle, factor) in MORE_ORACLES.zip(1..) {
                let action = Action::Prices(prices.iter().map(|it| (it.0, Price(it.1.0 * factor))).collect());
                clients.submit(now_us, Entry { sender: SenderId(oracle), key, action }, None, 3);
            }
        }
        let retries = pick(&mut self.random, &[0, 0, 1, 3, 10]);
        let entry = Entry { sender, key, action };
        _ = if retries == 1 {
            let home = GatewayId((sender.0 as usize % clients.gateways().count()) as u16);
            clients.submit_with_failover(now_us, entry, home)
        } else {
            clients.submit(now_us, entry, None, retries)
        };
    }

    fn action(&mut self, key: Key) -> (SenderId, Action) {
        if self.has_named_operators && self.random.random_ratio(1, 12) {
            return operators::action(&mut self.random);
        }
        if self.cancels_on_disconnect && self.random.random_ratio(1, 10) {
            return switches::renewal(key);
        }
        let account = self.random.random_range(0..ACCOUNTS);
        let (owner, agent) = (SenderId(OWNERS.start + account), SenderId(AGENTS.start + account));
        if self.has_budgets && self.random.random_ratio(1, 10) {
            return budgets::action(&mut self.random, AccountId(account), [owner, agent, SUPERVISOR]);
        }
        let trader = pick(&mut self.random, &[owner, agent]);
        let roll = self.random.random_range(0..100);
        if roll < 35 && !self.orders.is_empty() {
            // The newest order is often still on its way, so its cancel overtakes it.
            let place = self.random.random_range(0..2 * self.orders.len()).min(self.orders.len() - 1);
            let (sender, old) = self.orders.remove(place);
            if roll < 28 {
                return (sender, Action::Cancel { order: old });
            }
            self.orders.push((sender, key));
            let order = self.order((sender.0 - OWNERS.start) % ACCOUNTS, TimeInForce::PostOnly);
            return (sender, Action::Replace { old, order });
        }
        match roll {
            35..39 => {
                let market = MarketId(self.random.random_range(0..MARKETS));
                leverage::action(
                    &mut self.random,
                    (trader, AccountId(account)),
                    market,
                    !self.profile.judges_service(),
                )
            }
            ..70 if key.0[15].is_multiple_of(5) => (trader, self.stop((trader, key), account).into()),
            ..70 => {
                self.orders.push((trader, key));
                let resting =
                    pick(&mut self.random, &[TimeInForce::PostOnly, TimeInForce::GoodTillCancelled]);
                let placement =
                    Placement { order: self.order(account, resting), after: None, deadline: None };
                match key.0[15] % 8 {
                    0 => (trader, Expiring { placement, label: None, expires: key.created() + 200 }.into()),
                    _ => (trader, placement.into()),
                }
            }
            70..85 => (trader, Action::Place(self.order(account, TimeInForce::ImmediateOrCancel))),
            87 => (
                SUPERVISOR,
                Action::CancelAll { account: Some(AccountId(account)), market: None, agent: None },
            ),
            85..87 => {
                let market = pick(&mut self.random, &[None, Some(MarketId(0))]);
                (trader, Action::CancelAll { account: None, market, agent: None })
            }
            88..90 => (
                if roll == 88 { owner } else { SUPERVISOR },
                Action::Revoke { account: AccountId(account), agent },
            ),
            90..95 if self.has_budgets => {
                (owner, budgets::grant(&mut self.random, AccountId(account), agent))
            }
            90..95 => (owner, grant(account)),
            95 if key.0[15].is_multiple_of(4) => {
                (owner, Action::PreventSelfTrades(later::Delimited(key.0[15] > 99)))
            }
            95 => (owner, Action::Withdraw { account: AccountId(account), amount: Money(100_003) }),
            _ => {
                self.price = self.random.random_range(FIRST_PRICE - 80..FIRST_PRICE + 80);
                let prices = (0..MARKETS).map(|market| (MarketId(market), Price(self.price)));
                (SenderId::ORACLE, Action::Prices(prices.collect()))
            }
        }
    }

    /// Its trigger is near the mark. It may name its sender's newest order, which is often still on its way.
    fn stop(&mut self, name @ (sender, _): (SenderId, Key), account: u32) -> Stop {
        let newest = self.orders.iter().rfind(|it| it.0 == sender).map(|it| it.1);
        self.orders.push(name);
        let (tie, time_in_force) = (
            self.random.random_range(0..5),
            pick(&mut self.random, &[TimeInForce::Market, TimeInForce::GoodTillCancelled]),
        );
        let ([entry, pair, replaces], mut order) =
            ([0, 1, 2].map(|it| newest.filter(|_| it == tie)), self.order(account, time_in_force));
        let (kind, whole_position) = (
            pick(&mut self.random, &[TriggerKind::Stop, TriggerKind::TakeProfit]),
            self.random.random_ratio(1, 5),
        );
        let price =
            Price(pick(&mut self.random, &[FIRST_PRICE, self.price]) + self.random.random_range(0..9) - 4);
        order.reduce_only = whole_position || entry.is_some() || self.random.random_ratio(1, 3);
        order.size.0 *= u32::from(!whole_position);
        Stop { replaces, ..Stop::new(order, Trigger { kind, price, entry, pair, whole_position }) }
    }

    /// A message that trades nothing, from an owner with money to spare. Cancels remove the quotes.
    pub fn harmless(&mut self, kind: Kind, key: Key) -> (SenderId, Action) {
        let account = self.random.random_range(1..ACCOUNTS);
        let owner = SenderId(OWNERS.start + account);
        let time_in_force = match kind {
            Kind::Cancel => {
                let (sender, order) = self.orders.pop().unwrap_or((owner, key));
                return (sender, Action::Cancel { order });
            }
            Kind::Quote => TimeInForce::PostOnly,
            Kind::Take => TimeInForce::ImmediateOrCancel,
        };
        self.orders.extend((kind == Kind::Quote).then_some((owner, key)));
        let order = self.order(account, time_in_force);
        (owner, Action::Place(Order { side: Side::Buy, reduce_only: false, ..order }))
    }

    fn order(&mut self, account: u32, time_in_force: TimeInForce) -> Order {
        let side = pick(&mut self.random, &[Side::Buy, Side::Sell]);
        let behind =
            self.random.random_range(0..4) - if time_in_force == TimeInForce::PostOnly { 0 } else { 3 };
        Order {
            account: AccountId(account),
            market: MarketId(self.random.random_range(0..MARKETS)),
            side,
            time_in_force,
            reduce_only: self.random.random_ratio(1, 20),
            self_trade: SelfTrade::default(),
            price: Price(self.price.strict_add_signed(if side == Side::Buy { -behind } else { behind })),
            size: Size(self.random.random_range(1..20)),
        }
    }
}

fn grant(account: u32) -> Action {
    Action::Grant {
        account: AccountId(account),
        agent: SenderId(AGENTS.start + account),
        markets: Vec::new(),
        expires: None,
    }
}
