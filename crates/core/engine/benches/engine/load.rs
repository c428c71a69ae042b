//! A venue shaped like the standard workloads, and a stopwatch around its engine.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_engine::Engine;
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::Routed;
use tidewater_types::block::Block;
use tidewater_types::seal::Seal;
use tidewater_types::stamp::Stamp;
use tidewater_types::venue::{Genesis, MarketSpec};
use tidewater_types::*;

pub const MARKETS: u16 = 150;
pub const MARK: u32 = 100_000;
pub const MAKERS: usize = 40;
pub const BLOCK_MS: u64 = 15;
/// Entries that a busy executor applies in one call.
const BATCH: usize = 600;
/// Entries in a commit at 1.5 million a second.
const COMMIT: usize = 3000;
const RICH: i128 = 1 << 60;

pub struct Trader {
    pub sender: SenderId,
    pub accounts: Vec<(AccountId, SenderId)>,
    pub markets: Vec<MarketId>,
    pub live: Vec<Key>,
}

/// Time spent inside the engine.
#[derive(Default)]
pub struct Timing {
    pub messages: usize,
    pub applying: Duration,
    pub sealing: Duration,
    pub longest_batch: Duration,
    pub longest_seal: Duration,
}

pub struct Load {
    pub engine: Engine,
    pub timing: Timing,
    pub rng: Xoshiro256PlusPlus,
    /// The makers come first.
    pub traders: Vec<Trader>,
    /// With one, the engine judges messages by their shares.
    pub attempt: Option<Attempt>,
    now: UnixMillis,
    keys: u128,
    senders: u32,
    accounts: u32,
    unsent: Vec<Routed>,
}

fn public_key(number: u32) -> PublicKey {
    PublicKey(Digest::of(&number.to_le_bytes()).0)
}

/// A copy of the engine's code of its own, so that a profile shows cancels apart.
#[inline(never)]
fn apply_cancels(engine: &mut Engine, batch: &[Routed]) {
    engine.apply(batch, &mut |gateway, notice| _ = black_box((gateway, notice, "cancel")));
}

impl Load {
    /// Forty makers with 125 accounts and 30 markets each, and `quiet` traders with one account and 3.
    pub fn new(quiet: usize, market_skew: f64) -> Self {
        let mut load = Self {
            engine: Engine::new(&Genesis { operator: public_key(0), oracle: public_key(1) }),
            timing: Timing::default(),
            rng: Xoshiro256PlusPlus::seed_from_u64(1),
            traders: Vec::new(),
            attempt: None,
            now: 1_800_000_000_000,
            keys: 0,
            senders: 2,
            accounts: 0,
            unsent: Vec::new(),
        };
        for market in 0..MARKETS {
            load.operate(Operation::ListMarket(MarketSpec {
                symbol: format!("M{market}"),
                tick_micros: 10_000,
                lot_micros: 10_000,
                min_size: Size(1),
                band_bps: 1000,
                max_leverage: 25,
                maker_fee_ppm: 100,
                taker_fee_ppm: 400,
                price: Price(MARK),
            }));
        }
        load.set_marks(MARK);
        let skew = Zipf::new(MARKETS.into(), market_skew).expect("the skew is not negative");
        for number in 0..MAKERS + quiet {
            let (accounts, markets) = if number < MAKERS { (125, 30) } else { (1, 3) };
            let markets = (0..markets).map(|_| MarketId(load.rng.sample(skew) as u16 - 1)).collect();
            load.add_trader(accounts, markets, RICH);
            if load.unsent.len() > 10_000 {
                load.block();
            }
        }
        load.block();
        load
    }

    /// An agent, and accounts that their own owners grant to it. Returns its place in `traders`.
    pub fn add_trader(&mut self, accounts: usize, markets: Vec<MarketId>, deposit: i128) -> usize {
        let agent = self.onboard();
        let open = |_| {
            let (owner, account) = (self.onboard(), AccountId(self.accounts));
            self.accounts += 1;
            self.operate(Operation::OpenAccount { owner, deposit: Money(deposit) });
            self.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
            (account, owner)
        };
        let accounts = (0..accounts).map(open).collect();
        self.traders.push(Trader { sender: agent, accounts, markets, live: Vec::new() });
        self.traders.len() - 1
    }

    fn onboard(&mut self) -> SenderId {
        self.operate(Operation::Onboard { public_key: public_key(self.senders), weight: 1 });
        self.senders += 1;
        SenderId(self.senders - 1)
    }

    pub fn operate(&mut self, operation: Operation) {
        self.send(SenderId::OPERATOR, Action::Operate(operation.into()));
    }

    /// Queues a message for the next block.
    pub fn send(&mut self, sender: SenderId, action: Action) -> Key {
        self.keys += 1;
        let key = Key::new(self.now, self.keys);
        self.unsent.push(Routed {
            // As from three regions, whose commits take different times.
            gateway: GatewayId((sender.0 % 6) as u16),
            stamp: Stamp::at(self.now - u64::from(sender.0 % 3) * 4),
            entry: Entry { sender, key, action },
            attempt: self.attempt,
            signatory: None,
        });
        key
    }

    /// An order a few ticks behind the mark if it is post-only, and through the book if not.
    pub fn order(&mut self, trader: usize, time_in_force: TimeInForce) -> Order {
        let Trader { accounts, markets, .. } = &self.traders[trader];
        let side = if self.rng.random() { Side::Buy } else { Side::Sell };
        let ticks = if time_in_force == TimeInForce::PostOnly { -self.rng.random_range(1..=20) } else { 20 };
        Order {
            account: accounts[self.rng.random_range(0..accounts.len())].0,
            market: markets[self.rng.random_range(0..markets.len())],
            side,
            time_in_force,
            reduce_only: false,
            self_trade: SelfTrade::default(),
            price: Price((i64::from(MARK) + side.sign() * ticks) as u32),
            size: Size(self.rng.random_range(1..=10)),
        }
    }

    pub fn quote(&mut self, trader: usize, replacing: Option<Key>) {
        let order = self.order(trader, TimeInForce::PostOnly);
        let action = replacing.map_or(Action::Place(order), |old| Action::Replace { old, order });
        let key = self.send(self.traders[trader].sender, action);
        self.traders[trader].live.push(key);
    }

    pub fn pick_live(&mut self, trader: usize) -> Option<Key> {
        let live = &mut self.traders[trader].live;
        (!live.is_empty()).then(|| live.swap_remove(self.rng.random_range(0..live.len())))
    }

    pub fn cancel(&mut self, trader: usize) {
        let order = self.pick_live(trader).unwrap_or_default();
        self.send(self.traders[trader].sender, Action::Cancel { order });
    }

    /// One message of the mix in `sustained.toml`.
    pub fn mixed(&mut self) {
        let is_maker = self.rng.random_ratio(14, 15);
        let trader = self.rng.random_range(if is_maker { 0..MAKERS } else { MAKERS..self.traders.len() });
        match self.rng.random_range(0..100) {
            0..44 => self.cancel(trader),
            44..54 => {
                let old = self.pick_live(trader);
                self.quote(trader, old);
            }
            roll if roll == 54 || (roll < 60 && !is_maker) => {
                let order = self.order(trader, TimeInForce::ImmediateOrCancel);
                self.send(self.traders[trader].sender, Action::Place(order));
            }
            _ => self.quote(trader, None),
        }
    }

    /// Rests this many quotes for each maker, and 3 for each other trader.
    pub fn rest(&mut self, each_maker: usize) {
        let quiet = (MAKERS..self.traders.len()).flat_map(|trader| [trader; 3]);
        for trader in (0..MAKERS).cycle().take(MAKERS * each_maker).chain(quiet) {
            self.quote(trader, None);
            if self.unsent.len() >= 20_000 {
                self.block();
            }
        }
        self.block();
    }

    pub fn set_marks(&mut self, price: u32) {
        let prices = (0..MARKETS).map(|market| (MarketId(market), Price(price))).collect();
        self.send(SenderId::ORACLE, Action::Prices(prices));
    }

    /// `count` messages in each of `blocks` blocks, with new prices every half second.
    pub fn run(&mut self, blocks: usize, count: usize, mut message: impl FnMut(&mut Self)) {
        for _ in 0..blocks {
            if self.now % 500 < BLOCK_MS {
                self.set_marks(MARK + (self.now / 500 % 2) as u32);
            }
            (0..count).for_each(|_| message(self));
            self.block();
        }
    }

    /// Commits what was sent, and seals a block.
    pub fn block(&mut self) -> Block {
        let mut notify = |gateway, notice| _ = black_box((gateway, notice));
        for commit in self.unsent.chunks(COMMIT) {
            let start = Instant::now();
            self.engine.advance(self.now);
            self.timing.applying += start.elapsed();
            // Cancels have lanes of their own, which run first.
            let (cancels, rest): (Vec<_>, Vec<_>) =
                commit.iter().partition(|routed| matches!(routed.entry.action, Action::Cancel { .. }));
            for batch in cancels.chunks(BATCH).chain(rest.chunks(BATCH)) {
                // An executor has just decoded the batch, so it is in cache.
                let batch: Vec<Routed> = batch.iter().copied().cloned().collect();
                let start = Instant::now();
                match batch[0].entry.action {
                    Action::Cancel { .. } => apply_cancels(&mut self.engine, &batch),
                    _ => self.engine.apply(&batch, &mut notify),
                }
                let took = start.elapsed();
                self.timing.applying += took;
                self.timing.longest_batch = self.timing.longest_batch.max(took);
            }
        }
        self.engine.advance(self.now);
        let start = Instant::now();
        let block = self.engine.seal(Seal::default(), &mut notify);
        let took = start.elapsed();
        self.timing.sealing += took;
        self.timing.longest_seal = self.timing.longest_seal.max(took);
        self.timing.messages += self.unsent.len();
        self.unsent.clear();
        self.engine.take_retired();
        self.now += BLOCK_MS;
        block
    }
}
