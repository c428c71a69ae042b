//! Traffic for the tests: one market, and two traders with an account each.

use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_executor::Retention;
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::batch::LaneKind;
use tidewater_types::peer::{ToExecutor, ToGateway};
use tidewater_types::query::{Answer, Query};
use tidewater_types::seal::Rules;
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use crate::world::World;

pub const ALICE: SenderId = SenderId(2);
pub const BOB: SenderId = SenderId(3);
pub const ALICE_KEY: PublicKey = PublicKey([3; 32]);

/// The default, with a snapshot every second.
pub fn frequent() -> Retention {
    Retention { snapshot_every_ms: 1_000, ..Retention::default() }
}

impl World {
    pub fn with_venue(replicas: u8, retention: Retention) -> Self {
        Self::with_venue_under(Rules::NEWEST, replicas, retention)
    }

    pub fn with_venue_under(rules: Rules, replicas: u8, retention: Retention) -> Self {
        let mut world = Self::new(replicas, retention);
        world.next.rules = rules;
        let market = MarketSpec {
            symbol: "BTC".into(),
            tick_micros: 1_000_000,
            lot_micros: 1_000,
            min_size: Size(1),
            band_bps: 1_000,
            max_leverage: 10,
            maker_fee_ppm: 0,
            taker_fee_ppm: 100,
            price: Price(1_000),
        };
        let deposit = Money(1_000_000_000_000);
        for operation in [
            Operation::ListMarket(market),
            Operation::Onboard { public_key: ALICE_KEY, weight: 1 },
            Operation::Onboard { public_key: PublicKey([4; 32]), weight: 1 },
            Operation::OpenAccount { owner: ALICE, deposit },
            Operation::OpenAccount { owner: BOB, deposit },
        ] {
            world.operate(operation);
        }
        world.submit(0, SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(1_000))]));
        world.run_ms(10);
        world
    }

    /// Brings the venue to today's rules, under which alone it answers.
    pub fn upgrade(&mut self) {
        while self.next.rules < Rules::CURRENT {
            self.next.rules.0 += 1;
            self.run_ms(10);
        }
    }

    pub fn operate(&mut self, operation: Operation) {
        self.submit(0, SenderId::OPERATOR, Action::Operate(Box::new(operation)));
        self.run_ms(10);
    }

    pub fn key(&self) -> Key {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        Key::new(self.time(), SERIAL.fetch_add(1, Ordering::Relaxed).into())
    }

    /// Puts one message in a batch of this replica's worker.
    pub fn submit(&mut self, author: u8, sender: SenderId, action: Action) -> Key {
        let key = self.key();
        self.batch(author, LaneKind::of(action.class()), vec![Entry { sender, key, action }]);
        key
    }

    pub fn place(&mut self, author: u8, sender: SenderId, side: Side) -> Key {
        let order = Order {
            account: AccountId(sender.0 - ALICE.0),
            market: MarketId(0),
            side,
            time_in_force: TimeInForce::GoodTillCancelled,
            reduce_only: false,
            self_trade: SelfTrade::default(),
            price: Price(1_000),
            size: Size(1),
        };
        self.submit(author, sender, Action::Place(order))
    }

    /// Puts this many cancels of orders that never were in one batch, and returns the last one's key.
    pub fn junk(&mut self, author: u8, count: usize) -> Key {
        let entry =
            |_| Entry { sender: ALICE, action: Action::Cancel { order: self.key() }, key: self.key() };
        let entries: Vec<Entry> = (0..count).map(entry).collect();
        let key = entries[count - 1].key;
        self.batch(author, LaneKind::Cancels, entries);
        key
    }

    /// For this long, each block has a trade and `junk` cancels.
    pub fn trade_ms(&mut self, span_ms: u64, junk: usize) {
        for block in 0..span_ms / 10 {
            self.submit(0, SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(1_000))]));
            self.place((block % 7) as u8, ALICE, Side::Buy);
            self.place(3, BOB, Side::Sell);
            self.junk(5, junk);
            self.run_ms(10);
        }
    }

    pub fn query(&mut self, node: NodeId, asker: SenderId, query: Query) -> Answer {
        self.wait_ms(20);
        match &self.ask(
            node,
            ToExecutor::Query {
                id: 7,
                asker: holder(asker),
                generation: Default::default(),
                connection: 0,
                query,
            },
        )[..]
        {
            [ToGateway::Answer { id: 7, answer }] => answer.clone(),
            other => panic!("got {other:?}"),
        }
    }

    /// The node's archive has no gap, runs again from the first block, and serves every block.
    #[track_caller]
    pub fn assert_whole(&mut self, node: NodeId) {
        let disk = std::sync::Arc::new(self.node(node).disk.copy());
        let verified = tidewater_verify::verify(disk, Some(Height(1)), None, |_| {}).unwrap();
        assert_eq!((verified.first, verified.hashed_blocks, verified.accounts), (Height(1), 0, 2));
        assert_eq!(self.metric(node, "archive_gaps") + self.metric(node, "archive_awaits_input"), 0.0);
        let newest = self.header(node).height.0;
        for height in (1..=newest).step_by(newest as usize / 40).map(Height) {
            let answer = self.query(node, SenderId::OPERATOR, Query::Block { height });
            assert!(matches!(&answer, Answer::Block(block) if block.header.height == height), "{answer:?}");
            // Readers get only part of the thread.
            self.run_ms(10 + borsh::object_length(&answer).unwrap() as u64 / 10_000);
        }
    }

    /// The fate of one of Alice's keys.
    pub fn fate(&mut self, node: NodeId, key: Key) -> Fate {
        self.wait_ms(2);
        match &self.ask(node, ToExecutor::LookUp(vec![(ALICE, key)]))[..] {
            [ToGateway::Fates(notices)] if notices.len() == 1 => notices[0].fate,
            other => panic!("got {other:?}"),
        }
    }
}

/// A sender that is a holder of its own.
pub fn holder(sender: SenderId) -> tidewater_types::venue::Identity {
    tidewater_types::venue::Identity { sender, holder: tidewater_types::HolderId(sender.0) }
}
