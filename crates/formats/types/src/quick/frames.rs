//! The commonest frames between a client and a gateway: an order or a cancel, and its outcome.

use std::io;

use super::{
    CANCEL_TAG, CANCELLED_TAG, Cursor, MOST_BYTES, PLACE_TAG, PLACED_TAG, REPLACE_TAG, take, take_order,
};
use crate::client::{Reply, Request, Verdict, append_frame};
use crate::{Action, Effect, Entry, Height, Key, MarketId, Outcome, SenderId, Size};

const SUBMIT_TAG: u8 = 1;
const COPY_TAG: u8 = 3;
const OUTCOME_TAG: u8 = 1;

impl Request {
    /// The sender and the key, if `frame` begins as a [`Request::Submit`] does.
    #[inline(always)]
    pub fn submitted_key(mut frame: &[u8]) -> Option<(SenderId, Key)> {
        let [SUBMIT_TAG, _, _, _, _] = take(&mut frame)? else { return None };
        Some((SenderId(u32::from_le_bytes(take(&mut frame)?)), Key(take(&mut frame)?)))
    }

    /// The id and the entry, if `frame` is a sound [`Request::Submit`] of an order or a cancel.
    #[inline(always)]
    pub fn common_submit(mut frame: &[u8]) -> Option<(u32, Entry)> {
        let rest = &mut frame;
        let [SUBMIT_TAG] = take(rest)? else { return None };
        let (id, entry) = (u32::from_le_bytes(take(rest)?), take_entry(rest)?);
        rest.is_empty().then_some((id, entry))
    }
}

#[inline(always)]
fn take_entry(rest: &mut &[u8]) -> Option<Entry> {
    let (sender, key) = (SenderId(u32::from_le_bytes(take(rest)?)), Key(take(rest)?));
    let action = match take(rest)? {
        [PLACE_TAG] => Action::Place(take_order(rest)?),
        [CANCEL_TAG] => Action::Cancel { order: Key(take(rest)?) },
        [REPLACE_TAG] => Action::Replace { old: Key(take(rest)?), order: take_order(rest)? },
        _ => return None,
    };
    Some(Entry { sender, key, action })
}

impl Reply {
    /// As [`append_frame`].
    #[inline(always)]
    pub fn append_frame(&self, buffer: &mut Vec<u8>) {
        let &Self::Copy { id, arrived, verdict: Verdict::Outcome { outcome, duplicate } } = self else {
            return append_frame(buffer, self);
        };
        let mut bytes = [0; MOST_BYTES];
        let head = Cursor::new(&mut bytes).put([0, 0, 0, 0, COPY_TAG]).put(id.to_le_bytes());
        let head = head.put(arrived.0.to_le_bytes()).put([OUTCOME_TAG]).put(outcome.height.0.to_le_bytes());
        match outcome.effect {
            Effect::Placed { market, filled, resting } => {
                let placed = head.put([PLACED_TAG]).put(market.0.to_le_bytes()).put(filled.0.to_le_bytes());
                placed.put(resting.0.to_le_bytes()).put([duplicate.into()]).end_frame(buffer)
            }
            Effect::Cancelled { market: Some(market), size } => {
                let cancelled = head.put([CANCELLED_TAG, 1]).put(market.0.to_le_bytes());
                cancelled.put(size.0.to_le_bytes()).put([duplicate.into()]).end_frame(buffer)
            }
            _ => append_frame(buffer, self),
        }
    }

    /// As [`borsh::from_slice`].
    #[inline(always)]
    pub fn from_frame(frame: &[u8]) -> io::Result<Self> {
        Self::common_outcome(frame).map_or_else(|| borsh::from_slice(frame), Ok)
    }

    #[inline(always)]
    fn common_outcome(mut frame: &[u8]) -> Option<Self> {
        let rest = &mut frame;
        let [COPY_TAG] = take(rest)? else { return None };
        let (id, arrived) = (u32::from_le_bytes(take(rest)?), Height(u64::from_le_bytes(take(rest)?)));
        let [OUTCOME_TAG] = take(rest)? else { return None };
        let height = Height(u64::from_le_bytes(take(rest)?));
        let effect = match take(rest)? {
            [PLACED_TAG] => Effect::Placed {
                market: MarketId(u16::from_le_bytes(take(rest)?)),
                filled: Size(u32::from_le_bytes(take(rest)?)),
                resting: Size(u32::from_le_bytes(take(rest)?)),
            },
            [CANCELLED_TAG] if take(rest)? == [1] => Effect::Cancelled {
                market: Some(MarketId(u16::from_le_bytes(take(rest)?))),
                size: Size(u32::from_le_bytes(take(rest)?)),
            },
            _ => return None,
        };
        let [duplicate @ (0 | 1)] = **rest else { return None };
        let verdict = Verdict::Outcome { outcome: Outcome { height, effect }, duplicate: duplicate == 1 };
        Some(Self::Copy { id, arrived, verdict })
    }
}

impl Cursor<'_> {
    /// It must have begun with four zeros, for the length.
    #[inline(always)]
    fn end_frame(self, buffer: &mut Vec<u8>) {
        self.bytes[0] = (self.len - size_of::<u32>()) as u8;
        buffer.extend_from_slice(&self.bytes[..self.len]);
    }
}
