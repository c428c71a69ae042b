//! The labels beside an account's fills, however long ago their orders were placed.

use tidewater_past::{Blocks, Index, Memory};
use tidewater_types::block::{Block, BlockHeader, Fill, OrderRef, Party, Record};
use tidewater_types::label::Label;
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{MOST_ROWS, PastAnswer, PastQuery, Span};
use tidewater_types::*;

const ACCOUNT: AccountId = AccountId(0);
const BLOCKS: u64 = 200;
const ORDERS: u64 = 300;

/// Each block places [`ORDERS`] of a link's. The first of them takes, and one that an earlier block placed is taken.
struct Chain {
    first_kept: u64,
}

fn header(number: u64) -> BlockHeader {
    BlockHeader { height: Height(number), time: 1_800_000_000_000 + 1_000 * number, ..BlockHeader::default() }
}

fn name(number: u64, at: u64) -> OrderRef {
    OrderRef { sender: SenderId(2), key: Key::new(header(number).time - 2_000 + at, 1 << 63) }
}

fn label(name: OrderRef) -> Option<Label> {
    (!name.key.created().is_multiple_of(7)).then(|| name.key.created().to_string().parse().unwrap())
}

impl Blocks for Chain {
    fn newest(&self) -> BlockHeader {
        header(BLOCKS)
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        if number < self.first_kept {
            return Err(QueryError::TooOld);
        }
        let (market, side, price, size) = (MarketId(0), Side::Buy, Price(1), Size(1));
        let own = |name| Party { account: ACCOUNT, order: Some(name), fee: Money(0) };
        let other = Party { account: AccountId(1), order: None, fee: Money(0) };
        let fill = |maker, taker| Record::Fill(Fill { market, price, size, taker_side: side, maker, taker });
        let mut records = vec![fill(other, own(name(number, 0)))];
        for name in (0..ORDERS).map(|at| name(number, at)) {
            let (time_in_force, self_trade) = (TimeInForce::GoodTillCancelled, Default::default());
            let order = Order {
                account: ACCOUNT,
                market,
                side,
                time_in_force,
                reduce_only: false,
                self_trade,
                price,
                size,
            };
            let entry = Entry { sender: name.sender, key: name.key, action: Action::Place(order) };
            let effect = Effect::Placed { market, filled: Size(0), resting: size };
            records.extend(label(name).map(|label| Record::Labelled {
                order: name,
                account: ACCOUNT,
                label,
            }));
            records.push(Record::Ran { entry, account: Some(ACCOUNT), effect });
        }
        records.push(fill(own(name(number.div_ceil(2), ORDERS - number)), other));
        Ok(Block {
            header: header(number),
            body: records.iter().flat_map(codec::encode).collect::<Vec<_>>().into(),
        })
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        Some(number.max(self.first_kept))
    }
}

#[test]
fn a_links_fills_have_their_labels_after_the_blocks_are_discarded() {
    let mut index = Index::new(Box::new(Memory::default()));
    while index.advance(&Chain { first_kept: 1 }, usize::MAX) {}
    for newest_first in [false, true] {
        let (mut span, mut count) = (Span { newest_first, limit: MOST_ROWS, ..Span::default() }, 0);
        loop {
            let answer = index
                .answer(&Chain { first_kept: BLOCKS }, PastQuery::LabelledFills { account: ACCOUNT, span });
            let Ok(PastAnswer::LabelledFills(page)) = answer else { panic!("got {answer:?}") };
            for row in &page.rows {
                assert_eq!(row.item.1, label(row.item.0.order.unwrap()), "at {}", row.cursor);
            }
            (span.after, count) = (page.rows.last().map(|row| row.cursor), count + page.rows.len() as u64);
            if !page.more {
                break;
            }
        }
        assert_eq!(count, 2 * BLOCKS);
    }
}
