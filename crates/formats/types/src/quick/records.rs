//! Reads the records of orders, cancels and levels, which are most of every block.

use std::io;

use borsh::BorshDeserialize;

use super::{CANCEL_TAG, CANCELLED_TAG, PLACE_TAG, PLACED_TAG, RAN_TAG, REPLACE_TAG, take, take_order};
use crate::block::Record;
use crate::{AccountId, Action, Effect, Entry, Key, MarketId, Price, SenderId, Side, Size};

const LEVEL_TAG: u8 = 5;

/// The records of a block's body, up to the first that is malformed.
#[derive(Clone)]
pub struct Records<'a>(pub &'a [u8]);

impl Iterator for Records<'_> {
    type Item = io::Result<Record>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let mut rest = self.0;
        if let Some(record) = take_common(&mut rest) {
            self.0 = rest;
            return Some(Ok(record));
        }
        (!self.0.is_empty()).then(|| Record::deserialize(&mut self.0).inspect_err(|_| self.0 = &[]))
    }
}

#[inline(always)]
fn take_common(bytes: &mut &[u8]) -> Option<Record> {
    let market = |bytes: &mut &[u8]| take(bytes).map(u16::from_le_bytes).map(MarketId);
    let word = |bytes: &mut &[u8]| take(bytes).map(u32::from_le_bytes);
    match take(bytes)? {
        [RAN_TAG] => {
            let (sender, key) = (SenderId(word(bytes)?), Key(take(bytes)?));
            let action = match take(bytes)? {
                [PLACE_TAG] => Action::Place(take_order(bytes)?),
                [CANCEL_TAG] => Action::Cancel { order: Key(take(bytes)?) },
                [REPLACE_TAG] => Action::Replace { old: Key(take(bytes)?), order: take_order(bytes)? },
                _ => return None,
            };
            let account = if take(bytes)? == [1] { Some(AccountId(word(bytes)?)) } else { return None };
            let effect = match take(bytes)? {
                [PLACED_TAG] => Effect::Placed {
                    market: market(bytes)?,
                    filled: Size(word(bytes)?),
                    resting: Size(word(bytes)?),
                },
                [CANCELLED_TAG] if take(bytes)? == [1] => {
                    Effect::Cancelled { market: Some(market(bytes)?), size: Size(word(bytes)?) }
                }
                _ => return None,
            };
            Some(Record::Ran { entry: Entry { sender, key, action }, account, effect })
        }
        [LEVEL_TAG] => Some(Record::Level {
            market: market(bytes)?,
            side: *[Side::Buy, Side::Sell].get(usize::from(*bytes.split_off_first()?))?,
            price: Price(word(bytes)?),
            size: u64::from_le_bytes(take(bytes)?),
        }),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Order, TimeInForce, codec};

    #[test]
    fn it_reads_what_the_derived_code_does_whatever_byte_is_changed_or_cut() {
        let (account, market, side, price, size) = (AccountId(1), MarketId(2), Side::Sell, Price(3), Size(4));
        let (time_in_force, self_trade, old) = (TimeInForce::PostOnly, Default::default(), Key::new(5, 6));
        let order =
            Order { account, market, side, time_in_force, reduce_only: true, self_trade, price, size };
        let ran = |action, effect| {
            let entry = Entry { sender: SenderId(7), key: Key::new(8, 9), action };
            Record::Ran { entry, account: Some(account), effect }
        };
        let body: Vec<u8> = [
            ran(Action::Place(order), Effect::Placed { market, filled: Size(10), resting: size }),
            ran(Action::Replace { old, order }, Effect::Placed { market, filled: size, resting: Size(0) }),
            Record::Level { market, side, price, size: 11 },
            ran(Action::Cancel { order: old }, Effect::Cancelled { market: Some(market), size }),
        ]
        .iter()
        .flat_map(codec::encode)
        .collect();
        for (at, byte) in (0..body.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut changed = body.clone();
            changed[at] = byte;
            for bytes in [&changed[..], &changed[..=at]] {
                assert!(Records(bytes).map(Result::ok).eq(codec::sequence::<Record>(bytes).map(Result::ok)));
            }
        }
    }
}
