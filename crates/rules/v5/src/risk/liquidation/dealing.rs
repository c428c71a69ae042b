//! Deals a bankrupt position's lots among the holders of the other side, in proportion to their positions.
//!
//! That is the only rule that no trade among friends can bend: any ranking goes by something that they can change for nothing.
//!
//! The holders' lots lie round a circle, in order of account. Evenly spaced pieces of it are closed, and the seal's draw turns the
//! circle, so every lot has the same chance. With pieces of one lot, each holder is within a lot of its share. Where that would take
//! too many fills the pieces are larger, and accounts that are neighbours are together within a piece and a lot of theirs.

use std::collections::BTreeMap;

use tidewater_types::{AccountId, MarketId};

use crate::limits::DEALT_PIECES;
use crate::store::Tally;

/// 2^64 over the golden ratio. Its multiples spread the deals of successive accounts evenly round the circle.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// What a block's deals have in common.
pub struct Dealer {
    draw: u64,
    /// A position may have this many, and more if it is a large part of its market, or of the block's bankrupt lots there.
    pieces: u64,
    bankrupt_lots: BTreeMap<MarketId, u128>,
}

impl Dealer {
    pub fn new(draw: u64, bankrupt: u32, bankrupt_lots: BTreeMap<MarketId, u128>) -> Self {
        Self { draw, pieces: DEALT_PIECES / u64::from(bankrupt.max(1)), bankrupt_lots }
    }

    /// Who takes how many of the debtor's `lots`. If that would be over `most` holders, fewer lots are dealt.
    pub fn deal(
        &self,
        holders: &Tally,
        (debtor, market): (AccountId, MarketId),
        lots: u64,
        most: usize,
    ) -> Vec<(AccountId, u64)> {
        let (all, most) = (u128::from(holders.total()), most.max(DEALT_PIECES as usize));
        let turn =
            (u128::from(self.draw.wrapping_add(debtor.0.into()).wrapping_mul(GOLDEN)) * all) >> u64::BITS;
        let mut lots = u128::from(lots).min(all);
        while lots > 0 {
            let pieces = (lots * u128::from(DEALT_PIECES)).div_ceil(all).max(self.pieces.into());
            let each_market = u128::from(DEALT_PIECES) / self.bankrupt_lots.len().max(1) as u128;
            let pieces = pieces
                .max(self.bankrupt_lots.get(&market).map_or(0, |&it| each_market * lots / it.max(lots)));
            let pieces = if holders.len() as u128 <= pieces { lots } else { pieces.min(lots) };
            let shares = Vec::from_iter(Circle { all, lots, pieces, turn }.shares(holders).take(most + 1));
            if shares.len() <= most {
                return shares;
            }
            lots = (lots / 2).max(most as u128);
        }
        Vec::new()
    }
}

/// Of `all` lots, `lots` are closed in so many `pieces`. The first holder's begin `turn` lots round.
struct Circle {
    all: u128,
    lots: u128,
    pieces: u128,
    turn: u128,
}

impl Circle {
    /// How many are closed from the top of the circle up to `place`. Measured in parts of a lot, `pieces` to each, a
    /// piece is the last `lots` of every `all`.
    fn closed_before(&self, place: u64) -> u128 {
        let parts = (u128::from(place) + self.turn) * self.pieces;
        (parts / self.all * self.lots + (parts % self.all).saturating_sub(self.all - self.lots)) / self.pieces
    }

    /// The place of the lot that is closed next after so many.
    fn next_after(&self, closed: u128) -> u128 {
        let last_part = (closed + 1) * self.pieces - 1;
        let parts = last_part / self.lots * self.all + self.all - self.lots + last_part % self.lots;
        parts / self.pieces - self.turn
    }

    /// It reads only the holders that get a lot.
    fn shares(self, holders: &Tally) -> impl Iterator<Item = (AccountId, u64)> {
        let mut closed = self.closed_before(0);
        std::iter::from_fn(move || {
            let place = Some(self.next_after(closed)).filter(|&place| place < self.all)?;
            let (account, end) = holders.find(place as u64);
            let before = std::mem::replace(&mut closed, self.closed_before(end));
            Some((AccountId(account), (closed - before) as u64))
        })
    }
}
