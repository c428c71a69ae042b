//! The common records as bytes: where each ends, and which of its fields repeat those of its neighbours.
//!
//! Clients read records, so their layouts never change. A wrong guess here would cost room, and nothing else.

use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_types::block::Record;
use tidewater_types::cache;
use tidewater_types::quick::RAN_TAG;

const FILL_TAG: u8 = 3;
const REMOVED_TAG: u8 = 4;
const LEVEL_TAG: u8 = 5;
const BALANCE_TAG: u8 = 8;
const PLACE_TAG: u8 = 0;
const CANCEL_TAG: u8 = 1;
const REPLACE_TAG: u8 = 2;

/// A `Ran` has its tag, a sender and a key, and then the action.
const ACTION_AT: usize = 21;
const ORDER_BYTES: usize = 18;
/// After the action of an order that was placed: its account, and the effect.
const PLACED_BYTES: usize = 16;
const LEVEL_BYTES: usize = 16;
/// Between two orders. Each side is an account, a tag, a sender, a key and a fee.
const FILL_BYTES: usize = 94;
const SIDES_AT: [usize; 2] = [12, 53];
const FILL_LINE_BYTES: usize = 57;
const REPLACED_BYTES: usize = 48;
const STRETCH_BYTES: usize = 2048;

/// Cuts a block's body into records. What does not parse is one row, so any bytes come back as they were.
#[inline]
pub fn split(mut body: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = common_length(body).filter(|&length| length <= body.len()).unwrap_or_else(|| {
            let mut rest = body;
            Record::deserialize(&mut rest).map_or(body.len(), |_| body.len() - rest.len())
        });
        body.split_off(..length).filter(|row| !row.is_empty())
    })
}

/// Gives `visit` each row of `body`, [toggled](toggle_repeats). A large block is taken in stretches that stay in the cache.
#[inline]
pub fn each_toggled(mut body: &[u8], mut visit: impl FnMut(&[u8])) {
    let (mut toggled, mut ends) = (Vec::new(), Vec::new());
    while !body.is_empty() {
        let mut end = 0;
        for row in split(body) {
            cache::prefetch(row.as_ptr().wrapping_add(STRETCH_BYTES));
            end += row.len();
            ends.push(end);
            // No field repeats one beyond the next `Ran`.
            if end >= STRETCH_BYTES && row[0] == RAN_TAG {
                break;
            }
        }
        body.split_off(..end).expect("its rows are of it").clone_into(&mut toggled);
        toggle_repeats(&mut toggled, &ends);
        let mut start = 0;
        for end in ends.drain(..) {
            visit(&toggled[std::mem::replace(&mut start, end)..end]);
        }
    }
}

/// Several times quicker than decoding the record.
#[inline(always)]
fn common_length(record: &[u8]) -> Option<usize> {
    let at = |place: usize| record.get(place).copied();
    match at(0)? {
        RAN_TAG => {
            let end =
                if at(ACTION_AT)? == CANCEL_TAG { ACTION_AT + 17 } else { order_at(record)? + ORDER_BYTES };
            let effect_at = end + if at(end)? == 0 { 1 } else { 5 };
            match (at(effect_at)?, at(effect_at + 1)?) {
                (0, _) => Some(effect_at + 11),
                (1, 1) => Some(effect_at + 8),
                (7, _) => Some(effect_at + 2),
                _ => None,
            }
        }
        LEVEL_TAG => Some(LEVEL_BYTES),
        FILL_TAG if SIDES_AT.map(|side| at(side + 4)) == [Some(1); 2] => Some(FILL_BYTES),
        BALANCE_TAG if at(37)? == 2 => Some(FILL_LINE_BYTES),
        REMOVED_TAG if at(31)? == 0 => Some(REPLACED_BYTES),
        _ => None,
    }
}

/// Where a `Ran` has its order.
#[inline]
fn order_at(ran: &[u8]) -> Option<usize> {
    match *ran.get(ACTION_AT)? {
        PLACE_TAG => Some(ACTION_AT + 1),
        REPLACE_TAG => Some(ACTION_AT + 17),
        _ => None,
    }
}

#[inline(always)]
fn xor<const N: usize>(body: &mut [u8], target: usize, source: usize) {
    let source: [u8; N] = body[source..][..N].try_into().expect("it has that length");
    xor_with(body, target, source);
}

#[inline(always)]
fn xor_with<const N: usize>(body: &mut [u8], target: usize, source: [u8; N]) {
    let target = &mut body[target..][..N];
    // An iterator over the array is not inlined, and goes a byte at a time.
    for at in 0..N {
        target[at] ^= source[at];
    }
}

/// XORs each field that most likely repeats another with that one, which leaves zeros. No such field is itself a
/// source, a tag or part of an entry, so doing this twice gives the body back. `ends` are those of its rows.
pub fn toggle_repeats(body: &mut [u8], ends: &[usize]) {
    let row = |number: usize| number.checked_sub(1).map_or(0, |before| ends[before])..ends[number];
    let mut first = 0;
    for number in 0..ends.len() {
        let ran = row(number);
        if body[ran.clone()].first() != Some(&RAN_TAG) {
            continue;
        }
        let caused = std::mem::replace(&mut first, number + 1)..number;
        let order = order_at(&body[ran.clone()]).map(|at| ran.start + at);
        let Some(order) = order.filter(|order| order + ORDER_BYTES + PLACED_BYTES == ran.end) else {
            continue;
        };
        // The account, the market, and the size that rests.
        xor::<4>(body, order + ORDER_BYTES + 1, order);
        xor::<2>(body, order + ORDER_BYTES + 6, order + 4);
        xor::<4>(body, order + ORDER_BYTES + 12, order + 14);
        toggle_caused(body, caused.map(row), ran.start + 1, order);
    }
}

/// For the records before an order's `Ran`. That has its sender and key at `name`, and the order at `order`.
fn toggle_caused(body: &mut [u8], rows: impl Iterator<Item = Range<usize>>, name: usize, order: usize) {
    // The sides of the last fill whose ledger lines are still to come.
    let mut sides = [None; 2];
    for row in rows {
        let at = row.start;
        match (body[row.clone()].first(), row.len()) {
            (Some(&FILL_TAG), FILL_BYTES) => {
                let [maker, taker] = SIDES_AT.map(|side| at + side);
                xor::<2>(body, at + 1, order + 4);
                xor::<4>(body, taker, order);
                xor::<20>(body, taker + 5, name);
                sides = [Some((maker, maker + 25)), Some((order, taker + 25))];
            }
            (Some(&BALANCE_TAG), FILL_LINE_BYTES) => {
                let Some((account, fee)) = sides.iter_mut().find_map(Option::take) else { continue };
                let number = |at: usize| i128::from_le_bytes(body[at..][..16].try_into().expect("16 bytes"));
                // The amount is the profit less the fee.
                xor_with(body, at + 5, number(at + 41).wrapping_sub(number(fee)).to_le_bytes());
                xor::<4>(body, at + 1, account);
                xor::<2>(body, at + 38, order + 4);
            }
            (Some(&REMOVED_TAG), REPLACED_BYTES) if order - name > ACTION_AT => {
                // The sender, the old key, the account with the market, and the new key.
                xor::<4>(body, at + 1, name);
                xor::<16>(body, at + 5, order - 16);
                xor::<6>(body, at + 21, order);
                xor::<16>(body, at + 32, name + 4);
            }
            _ => {}
        }
    }
}
