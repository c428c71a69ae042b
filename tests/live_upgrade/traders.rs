//! Clients that trade and follow a feed all through an upgrade, and then hold the venue to what it told them.

use std::cell::Cell;
use std::sync::{Arc, Mutex};

use tidewater_client::{Client, Error, Failure, Options, Sender, SigningKey};
use tidewater_config::keys;
use tidewater_types::action::Operation;
use tidewater_types::block::BlockHeader;
use tidewater_types::client::{Topic, Update};
use tidewater_types::query::past::Span;
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::venue::{PATIENCE, Venue, eventually};
use crate::visitor::{Rounds, TOPICS, follow, visit};

pub const MARKET: MarketId = MarketId(0);
pub const MARK: u32 = 50_000;
const MAKERS: AccountId = AccountId(0);
pub const TAKERS: AccountId = AccountId(1);

#[derive(Default)]
struct Told {
    /// By the place of each key's sender.
    fates: Vec<(usize, Key, Result<Outcome, Failure>)>,
    headers: Vec<BlockHeader>,
    lots_in_the_feed: u64,
    must_stop: bool,
}

pub struct Traders {
    /// The owners of the accounts, in order.
    senders: Vec<Sender>,
    told: Arc<Mutex<Told>>,
    trading: JoinHandle<()>,
    following: JoinHandle<()>,
    visits: Vec<JoinHandle<()>>,
    rounds: Rounds,
    /// How many it has made, so that each is tried with another leverage.
    grants: Cell<u16>,
    runtime: Runtime,
}

pub fn order(account: AccountId, side: Side, price: u32, time_in_force: TimeInForce) -> Order {
    let (price, size, self_trade) = (Price(price), Size(1), Default::default());
    Order { account, market: MARKET, side, time_in_force, reduce_only: false, self_trade, price, size }
}

/// Release 0.5.0 calls a stall of this machine an outage, and refuses messages meanwhile. One that was refused or
/// expired never runs.
pub async fn execute(sender: &Sender, action: Action) -> Effect {
    loop {
        match sender.execute(action.clone()).await {
            Err(Failure::Refused(Refusal::Unavailable) | Failure::Expired) => {}
            fate => return fate.unwrap().effect,
        }
    }
}

fn key_of(venue: &Venue, name: &str) -> SigningKey {
    keys::read_or_generate(&venue.cluster.folder.sender_key(name)).unwrap()
}

async fn open(venue: &Venue) -> (Sender, Vec<Sender>) {
    let key = |name| key_of(venue, name);
    let login = async |name| {
        let options = Options { patience: PATIENCE, ..Options::from_cluster(&venue.cluster).unwrap() };
        Client::connect(options).await.unwrap().login(key(name)).await.unwrap()
    };
    let operator = login("operator").await;
    let operate = async |operation| execute(&operator, Action::Operate(Box::new(operation))).await;
    operate(Operation::ListMarket(MarketSpec {
        symbol: "BTC-PERP".into(),
        tick_micros: 1_000_000,
        lot_micros: 1_000,
        min_size: Size(1),
        band_bps: 1_000,
        max_leverage: 20,
        maker_fee_ppm: 100,
        taker_fee_ppm: 400,
        price: Price(MARK),
    }))
    .await;
    let mut senders = Vec::new();
    for name in ["maker", "taker", "visitor-0", "visitor-1", "typist"] {
        let onboarded = operate(Operation::Onboard { public_key: keys::public(&key(name)), weight: 1 }).await;
        let Effect::Registered { sender: owner } = onboarded else { panic!("{onboarded:?}") };
        operate(Operation::OpenAccount { owner, deposit: Money(10i128.pow(15)) }).await;
        senders.push(operator.client().login(key(name)).await.unwrap());
    }
    // From rules 6 on, a market takes no orders before its first price.
    let oracle = login("oracle").await;
    assert_eq!(execute(&oracle, Action::Prices(vec![(MARKET, Price(MARK))])).await, Effect::Done);
    (oracle, senders)
}

async fn trade(oracle: Sender, senders: Vec<Sender>, told: Arc<Mutex<Told>>) {
    let send = async |place: usize, action| {
        let pending = senders[place].submit(action).await;
        let (key, fate) = (pending.key(), pending.await);
        told.lock().unwrap().fates.push((place, key, fate));
        key
    };
    while !told.lock().unwrap().must_stop {
        oracle.submit(Action::Prices(vec![(MARKET, Price(MARK))])).await;
        let ask = Order { size: Size(2), ..order(MAKERS, Side::Sell, MARK, TimeInForce::PostOnly) };
        let ask = send(0, Action::Place(ask)).await;
        send(1, Action::Place(order(TAKERS, Side::Buy, MARK, TimeInForce::ImmediateOrCancel))).await;
        send(0, Action::Cancel { order: ask }).await;
        let header = senders[0].header(None).await.unwrap();
        told.lock().unwrap().headers.push(header);
    }
}

/// Starts a visitor and every kind of feed at each gateway.
async fn visit_each_gateway(venue: &Venue, rounds: &Rounds) -> Vec<JoinHandle<()>> {
    let all = Options { patience: PATIENCE, ..Options::from_cluster(&venue.cluster).unwrap() };
    let mut visits = Vec::new();
    for (number, gateway) in (0..).zip(&all.gateways) {
        let counter = |what: String| {
            let (rounds, name) = (rounds.clone(), format!("{what} at gateway {number}"));
            rounds.lock().unwrap().insert(name.clone(), 0);
            move || *rounds.lock().unwrap().get_mut(&name).unwrap() += 1
        };
        let client =
            Client::connect(Options { gateways: vec![gateway.clone()], ..all.clone() }).await.unwrap();
        let visitor = client.login(key_of(venue, &format!("visitor-{number}"))).await.unwrap();
        visits.push(tokio::spawn(visit(visitor, AccountId(2 + number), counter("the visitor".into()))));
        let operator = client.login(key_of(venue, "operator")).await.unwrap();
        visits
            .extend(TOPICS.map(|it| tokio::spawn(follow(operator.clone(), it, counter(format!("{it:?}"))))));
    }
    visits
}

impl Traders {
    pub fn start(venue: &Venue) -> Self {
        let (runtime, told) = (Runtime::new().unwrap(), Arc::<Mutex<Told>>::default());
        let (oracle, senders) = runtime.block_on(open(venue));
        let first = runtime.block_on(senders[0].header(None)).unwrap().height;
        let mut feed = runtime.block_on(senders[0].subscribe(Topic::Trades(MARKET), Some(first))).unwrap();
        let heard = told.clone();
        let following = runtime.spawn(async move {
            loop {
                if let (_, Update::Trades(trades)) = feed.next().await.unwrap() {
                    heard.lock().unwrap().lots_in_the_feed +=
                        trades.iter().map(|it| u64::from(it.2.0)).sum::<u64>();
                }
            }
        });
        let rounds = Rounds::default();
        let visits = runtime.block_on(visit_each_gateway(venue, &rounds));
        runtime.block_on(senders[0].cancel_on_disconnect(PATIENCE)).unwrap();
        let trading = runtime.spawn(trade(oracle, senders.clone(), told.clone()));
        Self { senders, told, trading, following, visits, rounds, grants: Cell::new(0), runtime }
    }

    /// Waits until the feed, which comes through the relays, has shown some more trades, and every visitor and its feeds have gone on. Returns a height before them.
    pub fn await_trades(&self) -> Height {
        let height = self.runtime.block_on(self.senders[0].header(None)).unwrap().height;
        let lots = || self.told.lock().unwrap().lots_in_the_feed;
        let wanted = self.position() + 5;
        eventually(|| {
            assert!(!self.trading.is_finished() && !self.following.is_finished());
            if lots() >= wanted {
                Ok(())
            } else {
                Err(format!("{:?}", self.told.lock().unwrap().fates.last_chunk::<3>()))
            }
        });
        let before = self.rounds.lock().unwrap().clone();
        eventually(|| {
            assert!(!self.visits.iter().any(JoinHandle::is_finished));
            let now = self.rounds.lock().unwrap();
            before
                .iter()
                .find(|&(name, count)| now[name] == *count)
                .map_or(Ok(()), |it| Err(format!("stuck: {it:?}")))
        });
        height
    }

    fn position(&self) -> u64 {
        let account = self.runtime.block_on(self.senders[1].account(TAKERS)).unwrap();
        account.positions.first().map_or(0, |position| position.size.unsigned_abs())
    }

    /// Whether a client may have a dead-man switch of its own, as from rules 6 on. No gateway of 0.5.0 can be asked.
    pub fn has_clients_switches(&self) -> bool {
        let action = Action::from(orders::ClientSwitch { client: 7, at: None });
        eventually(|| match self.runtime.block_on(self.senders[4].execute(action.clone())) {
            Ok(Outcome { effect: Effect::Done, .. }) => Ok(true),
            Err(Failure::Refused(Refusal::Invalid(why))) if why == orders::AWAITS_FINALIZE => Ok(false),
            other => Err(format!("{other:?}")),
        })
    }

    /// Whether grants have budgets, as from rules 7 on. Either way, one that is made in full lets its agent set leverage.
    pub fn has_budgets(&self) -> bool {
        let (owner, agent, account) = (&self.senders[4], &self.senders[3], AccountId(4));
        self.runtime.block_on(async {
            assert_eq!(owner.grant_in_full(account, agent.id()).await.unwrap().effect, Effect::Done);
            let (market, leverage) = (MARKET, Some(2 + self.grants.replace(self.grants.get() + 1)));
            let choice = margin::LeverageChoice { account, market, leverage, isolated: false };
            assert_eq!(execute(agent, choice.into()).await, Effect::Done);
            match owner.grants(account).await {
                Err(Error::Query(query::QueryError::NotFound)) => false,
                grants => grants.unwrap().iter().any(|it| it.agent == agent.id()),
            }
        })
    }

    /// The messages that have had no outcome so far. All are sent through either gateway.
    pub fn failures(&self) -> Vec<String> {
        let told = self.told.lock().unwrap();
        let failed = told.fates.iter().filter_map(|(_, key, fate)| Some((key, fate.as_ref().err()?)));
        failed.map(|(key, failure)| format!("{key}: {failure}")).collect()
    }

    /// Every fate and header stands, and the feed and the past each show every trade once.
    pub fn stop_and_check(mut self) -> u64 {
        self.told.lock().unwrap().must_stop = true;
        self.runtime.block_on(&mut self.trading).unwrap();
        assert!(!self.visits.iter().any(JoinHandle::is_finished));
        let position = self.position();
        let in_the_feed = || self.told.lock().unwrap().lots_in_the_feed;
        eventually(|| if in_the_feed() >= position { Ok(()) } else { Err("the feed lacks trades".into()) });
        let Told { fates, headers, lots_in_the_feed, .. } = std::mem::take(&mut *self.told.lock().unwrap());
        self.runtime.block_on(async {
            let mut lots_in_outcomes = 0;
            for (place, key, given) in fates {
                let now = self.senders[place].fate(key).await.unwrap();
                match (&given, now) {
                    (Ok(given), Fate::Ran { outcome, .. }) => assert_eq!(*given, outcome),
                    (Err(Failure::Refused(_) | Failure::Expired), Fate::NeverRan | Fate::Unseen) => {}
                    _ => panic!("{key} was given {given:?}, and is now {now:?}"),
                }
                if let Ok(Outcome { effect: Effect::Placed { filled, .. }, .. }) = given {
                    lots_in_outcomes += u64::from(filled.0);
                }
            }
            for header in headers {
                assert_eq!(self.senders[0].header(Some(header.height)).await.unwrap(), header);
            }
            let (mut span, mut lots_in_the_past) = (Span::default(), 0);
            loop {
                let page = self.senders[1].fill_history(TAKERS, span).await.unwrap();
                assert!(!page.incomplete);
                lots_in_the_past += page.rows.iter().map(|row| u64::from(row.item.size.0)).sum::<u64>();
                span.after = page.rows.last().map(|row| row.cursor).or(span.after);
                if !page.more {
                    break;
                }
            }
            assert_eq!([lots_in_outcomes, lots_in_the_feed, lots_in_the_past], [position; 3]);
        });
        position
    }
}
