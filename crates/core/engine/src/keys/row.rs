//! One remembered key in 32 bytes. At full rate there are 18 million of them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::action::Fingerprint;
use tidewater_types::{AccountId, Effect, Fate, Height, Key, MarketId, Outcome, SenderId, Size};

use super::bucket::BUCKET_MS;
use crate::limits::MAX_MARKETS;
use crate::store::{Sum, pair};

/// The bits of a key that its bucket does not imply: the end of its time, and the ten bytes after.
const TAIL_BITS: u32 = BUCKET_MS.ilog2() + 80;
const TAIL: u128 = (1 << TAIL_BITS) - 1;
const NAME_BITS: u32 = TAIL_BITS + u32::BITS;
/// The kind of a `Placed` in market 0. Its sizes fill the detail, so each market has a kind of its own.
const PLACED: u16 = 7;
const QUOTED: u16 = PLACED + MAX_MARKETS as u16;
const _: () = assert!(Stage::Ran as usize + (QUOTED as usize) < 1 << (u128::BITS - NAME_BITS));

/// From the top: free bits, the sender, and the key's tail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Name(u128);

impl Name {
    #[inline(always)]
    pub fn new(sender: SenderId, key: Key) -> Self {
        Self(u128::from(sender.0) << TAIL_BITS | key.as_u128() & TAIL)
    }

    /// `neighbour` is any key of the same bucket.
    #[inline]
    pub fn expand(self, neighbour: Key) -> (SenderId, Key) {
        (
            SenderId((self.0 >> TAIL_BITS) as u32),
            Key((neighbour.as_u128() & !TAIL | self.0 & TAIL).to_be_bytes()),
        )
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Known only from a cancel.
    Awaited,
    Queued,
    QueuedAndCancelled,
    Ran,
}

#[derive(Clone, Copy, Default, BorshDeserialize)]
pub struct KeyRow {
    /// A [`Name`]. Its free bits hold the stage, plus the kind of effect once the key has run.
    head: u128,
    /// The fingerprint, and the height at which the key ran less its bucket's first.
    content_and_blocks: u64,
    /// The effect's fields.
    detail: u64,
}

// The derived form makes three writes and is not inlined, and these rows are most of a snapshot.
impl BorshSerialize for KeyRow {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let words = [self.head as u64, (self.head >> 64) as u64, self.content_and_blocks, self.detail];
        writer.write_all(words.map(u64::to_le_bytes).as_flattened())
    }
}

impl KeyRow {
    #[inline(always)]
    pub fn new(name: Name, stage: Stage, content: Fingerprint) -> Self {
        Self {
            head: (stage as u128) << NAME_BITS | name.0,
            content_and_blocks: pair(content.0, 0),
            detail: 0,
        }
    }

    #[inline(always)]
    pub fn ran(self, blocks: u32, effect: Effect) -> Self {
        let (kind, detail) = pack(effect);
        let head = u128::from(Stage::Ran as u16 + kind) << NAME_BITS | self.name().0;
        Self { head, content_and_blocks: pair(self.content().0, blocks), detail }
    }

    #[inline(always)]
    pub fn name(&self) -> Name {
        Name(self.head & ((1 << NAME_BITS) - 1))
    }

    #[inline(always)]
    pub fn content(&self) -> Fingerprint {
        Fingerprint((self.content_and_blocks >> 32) as u32)
    }

    #[inline(always)]
    pub fn stage(&self) -> Stage {
        match self.head >> NAME_BITS {
            0 => Stage::Awaited,
            1 => Stage::Queued,
            2 => Stage::QueuedAndCancelled,
            _ => Stage::Ran,
        }
    }

    #[inline(always)]
    pub fn is_queued(&self) -> bool {
        matches!(self.stage(), Stage::Queued | Stage::QueuedAndCancelled)
    }

    /// No key is queued between blocks, so the state hash never needs such a row.
    #[inline(always)]
    pub fn sum(&self) -> Sum {
        match self.stage() {
            Stage::Queued | Stage::QueuedAndCancelled => Sum::default(),
            _ => Sum::of_words([
                self.head as u64,
                (self.head >> 64) as u64,
                self.content_and_blocks,
                self.detail,
            ]),
        }
    }

    /// Of a key that ran.
    #[inline(always)]
    pub fn height(&self, first_height: Height) -> Height {
        first_height.plus(self.content_and_blocks as u32)
    }

    pub fn fate(&self, first_height: Height) -> Option<Fate> {
        let content = self.content();
        match self.stage() {
            Stage::Awaited => None,
            Stage::Queued | Stage::QueuedAndCancelled => Some(Fate::Committed { content }),
            Stage::Ran => {
                let height = self.height(first_height);
                let effect = unpack((self.head >> NAME_BITS) as u16 - Stage::Ran as u16, self.detail);
                Some(Fate::Ran { content, outcome: Outcome { height, effect } })
            }
        }
    }
}

#[inline(always)]
fn pack(effect: Effect) -> (u16, u64) {
    match effect {
        Effect::Placed { market, filled, resting } => (PLACED + market.0, pair(filled.0, resting.0)),
        Effect::Cancelled { market, size } => (1, pair(market.map_or(u32::MAX, |id| id.0.into()), size.0)),
        Effect::Swept { orders } => (2, orders.into()),
        Effect::Registered { sender } => (3, sender.0.into()),
        Effect::Opened { account } => (4, account.0.into()),
        Effect::Listed { market } => (5, market.0.into()),
        Effect::Done => (6, 0),
        Effect::Quoted { bids, asks } => (QUOTED, pair(bids, asks)),
        Effect::PartlyPriced { refused, market, reason } => {
            (0, pair(u32::from(refused) << 16 | u32::from(market.0), reason as u32))
        }
        Effect::Rejected(rejection) => (0, rejection as u64),
        Effect::Unknown(_) => unreachable!("only a client reads an effect as unknown"),
    }
}

fn unpack(kind: u16, detail: u64) -> Effect {
    let (high, low) = ((detail >> 32) as u32, detail as u32);
    match kind {
        0 => {
            let reason = borsh::from_slice(&[low as u8]).expect("it was packed from a rejection");
            match (high >> 16) as u16 {
                0 => Effect::Rejected(reason),
                refused => Effect::PartlyPriced { refused, market: MarketId(high as u16), reason },
            }
        }
        1 => Effect::Cancelled { market: high.try_into().ok().map(MarketId), size: Size(low) },
        2 => Effect::Swept { orders: low },
        3 => Effect::Registered { sender: SenderId(low) },
        4 => Effect::Opened { account: AccountId(low) },
        5 => Effect::Listed { market: MarketId(low as u16) },
        6 => Effect::Done,
        QUOTED => Effect::Quoted { bids: high, asks: low },
        PLACED.. => {
            Effect::Placed { market: MarketId(kind - PLACED), filled: Size(high), resting: Size(low) }
        }
    }
}
