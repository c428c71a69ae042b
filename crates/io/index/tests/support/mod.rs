//! Blocks that are made up on demand, with the mix of records of a normal day.

use tidewater_past::Blocks;
use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::block::{Block, BlockHeader, Fill, OrderRef, Party, Record};
use tidewater_types::query::QueryError;
use tidewater_types::*;

pub const START_MS: UnixMillis = 1_800_000_000_000;
pub const BLOCK_MS: u64 = 25;
/// Every order ends this many blocks after its own.
pub const LIFE_BLOCKS: u64 = 40;

pub struct MadeUp {
    pub newest: u64,
    pub accounts: u64,
    /// In each block. Of those that end in it, one in twenty is filled and the rest are cancelled.
    pub orders: u64,
}

impl MadeUp {
    fn header(&self, number: u64) -> BlockHeader {
        BlockHeader { height: Height(number), time: START_MS + number * BLOCK_MS, ..BlockHeader::default() }
    }

    /// Half of all orders are those of the first hundredth of the accounts.
    fn order(&self, number: u64, place: u64) -> (AccountId, OrderRef) {
        let random = (u128::from(number * self.orders + place) + 1)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        let among = if place.is_multiple_of(2) { self.accounts.div_ceil(100) } else { self.accounts };
        let account = ((random >> 80) as u64 % among) as u32;
        (
            AccountId(account),
            OrderRef { sender: SenderId(account), key: Key::new(self.header(number).time, random) },
        )
    }

    fn placed(&self, number: u64, place: u64) -> Record {
        let ((account, OrderRef { sender, key }), market, size) =
            (self.order(number, place), MarketId(0), Size(1));
        let (side, time_in_force, self_trade) = (Side::Buy, TimeInForce::PostOnly, Default::default());
        let order = Order {
            account,
            market,
            side,
            time_in_force,
            reduce_only: false,
            self_trade,
            price: Price(9),
            size,
        };
        let effect = Effect::Placed { market, filled: Size(0), resting: size };
        Record::Ran {
            entry: Entry { sender, key, action: Action::Place(order) },
            account: Some(account),
            effect,
        }
    }

    /// Accounts take turns to make a withdrawal, and to pay funding.
    fn payments(&self, number: u64) -> impl Iterator<Item = BalanceChange> {
        let funding = Cause::Funding { market: MarketId(0), size: 1, rate_ppb: 5 };
        let causes = [Cause::Withdrawal { number }, funding, funding, funding, funding];
        (number * 5..).zip(causes).map(move |(turn, cause)| BalanceChange {
            account: AccountId((turn % self.accounts) as u32),
            amount: Money(-1),
            balance: Money(number.into()),
            cause,
        })
    }

    fn ended(&self, number: u64, place: u64) -> Vec<Record> {
        let ((account, order), market, size) = (self.order(number, place), MarketId(0), Size(1));
        if place % 20 != (number % 20) {
            let entry = Entry {
                sender: order.sender,
                key: self.order(number + LIFE_BLOCKS, place ^ 1).1.key,
                action: Action::Cancel { order: order.key },
            };
            return vec![Record::Ran {
                entry,
                account: Some(account),
                effect: Effect::Cancelled { market: Some(market), size },
            }];
        }
        let maker = Party { account, order: Some(order), fee: Money(7) };
        let taker = Party {
            account: AccountId(self.accounts as u32),
            order: Some(self.order(number + LIFE_BLOCKS, place).1),
            ..maker
        };
        let line = |party: Party| {
            let cause = Cause::Fill { market, kind: FillKind::Trade, profit: Money(0) };
            Record::Balance(BalanceChange {
                account: party.account,
                amount: Money(-7),
                balance: Money(number.into()),
                cause,
            })
        };
        vec![
            Record::Fill(Fill { market, price: Price(9), size, taker_side: Side::Sell, maker, taker }),
            line(maker),
            line(taker),
        ]
    }
}

impl Blocks for MadeUp {
    fn newest(&self) -> BlockHeader {
        self.header(self.newest)
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        let mut body = Vec::new();
        for place in 0..self.orders {
            codec::append(&mut body, &self.placed(number, place));
            if number > LIFE_BLOCKS {
                self.ended(number - LIFE_BLOCKS, place)
                    .iter()
                    .for_each(|record| codec::append(&mut body, record));
            }
        }
        self.payments(number).for_each(|line| codec::append(&mut body, &Record::Balance(line)));
        Ok(Block {
            header: BlockHeader { body: Digest::of(&body), ..self.header(number) },
            body: body.into(),
        })
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        (number <= self.newest).then_some(number)
    }
}
