//! A small venue with something in every table, and a message of every kind for it.

use std::sync::LazyLock;

use tidewater_engine::Engine;
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::batch::Routed;
use tidewater_types::seal::Seal;
use tidewater_types::units::Catalog;
use tidewater_types::venue::{Budgets, Genesis, MarketSpec};
use tidewater_types::*;

pub const TIME: UnixMillis = 1_800_000_000_000;
pub const ALICE: SenderId = SenderId(2);
const BOB: SenderId = SenderId(3);
const MARKET: MarketId = MarketId(0);

pub static CATALOG: LazyLock<Catalog> = LazyLock::new(|| Catalog::from_iter([market("BTC")]));

/// The venue after [`messages`] have run once.
pub static SNAPSHOT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut engine = Engine::new(&Genesis { operator: PublicKey([0; 32]), oracle: PublicKey([1; 32]) });
    engine.advance(TIME);
    for message in messages(0) {
        engine.apply(&[message], &mut |_, _| {});
        engine.seal(Seal::default(), &mut |_, _| {});
    }
    snapshot(&mut engine)
});

pub fn snapshot(engine: &mut Engine) -> Vec<u8> {
    let mut bytes = Vec::new();
    engine.snapshot().write_to(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

pub fn market(symbol: &str) -> MarketSpec {
    MarketSpec {
        symbol: symbol.into(),
        tick_micros: 500_000,
        lot_micros: 1_000,
        min_size: Size(1),
        band_bps: 1_000,
        max_leverage: 20,
        maker_fee_ppm: -100,
        taker_fee_ppm: 500,
        price: Price(10_000),
    }
}

fn order(account: u32, side: Side, time_in_force: TimeInForce, size: u32) -> Order {
    let (account, self_trade) = (AccountId(account), SelfTrade::CancelResting);
    let (price, size) = (Price(10_000), Size(size));
    Order { account, market: MARKET, side, time_in_force, reduce_only: false, self_trade, price, size }
}

/// Each `round` has keys of its own.
pub fn messages(round: u64) -> Vec<Routed> {
    let key = |serial| Key::new(TIME + round, serial);
    let operate = |operation| (SenderId::OPERATOR, Action::Operate(Box::new(operation)));
    let (account, amount) = (AccountId(0), Money(1_000_000_000));
    let actions = [
        operate(Operation::Onboard { public_key: PublicKey([2; 32]), weight: 1 }),
        operate(Operation::Onboard { public_key: PublicKey([3; 32]), weight: 1 }),
        operate(Operation::OpenAccount { owner: ALICE, deposit: amount }),
        operate(Operation::OpenAccount { owner: BOB, deposit: Money(30_000_000) }),
        operate(Operation::ListMarket(market("BTC"))),
        (SenderId::ORACLE, Action::Prices(vec![(MARKET, Price(10_000))])),
        (ALICE, Action::Place(order(0, Side::Buy, TimeInForce::PostOnly, 1))),
        (
            ALICE,
            Action::Replace { old: key(6), order: order(0, Side::Buy, TimeInForce::GoodTillCancelled, 200) },
        ),
        (BOB, Action::Place(order(1, Side::Sell, TimeInForce::ImmediateOrCancel, 100))),
        (ALICE, Action::Cancel { order: key(999) }),
        (BOB, Action::CancelAll { account: Some(AccountId(1)), market: Some(MARKET), agent: None }),
        (ALICE, Action::DeadMan { at: Some(TIME + 60_000) }),
        (ALICE, Action::MintAgent { public_key: PublicKey([4; 32]), proof: Box::new([0; 64]) }),
        (ALICE, Action::Grant { account, agent: BOB, markets: vec![MARKET], expires: Some(TIME + 60_000) }),
        (ALICE, Action::Revoke { account, agent: SenderId(4) }),
        (ALICE, Action::Withdraw { account, amount: Money(1) }),
        (SenderId::ORACLE, Action::Prices(vec![(MARKET, Price(10_001))])),
        operate(Operation::Deposit { account, amount }),
        operate(Operation::FundInsurance { amount: Money(5) }),
        operate(Operation::Halt { market: MARKET }),
        operate(Operation::Resume { market: MARKET }),
        operate(Operation::SetWeight { holder: HolderId(2), weight: 3 }),
        operate(Operation::SetCapacity { per_second: 1_000 }),
        operate(Operation::SetBudgets(Budgets([10, 40, 25, 25]))),
    ];
    let route = |((sender, action), serial)| Routed {
        stamp: Default::default(),
        gateway: GatewayId(0),
        entry: Entry { sender, key: key(serial), action },
        attempt: None,
        signatory: None,
    };
    actions.into_iter().zip(0..).map(route).collect()
}
