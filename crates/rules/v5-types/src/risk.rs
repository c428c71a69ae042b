//! The operator's controls over trading, and what anyone may know of the venue's risk.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Height, MarketId, Money, Price, Rejection, Size, UnixMillis};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Control {
    /// Stops all orders, liquidations and withdrawals. Cancels still run.
    StopTrading,
    /// Undoes `StopTrading`. Markets that were halted one by one stay halted.
    StartTrading,
    /// Rejects orders that would take liquidity for this long from now. 0 ends a reopening.
    Reopen {
        in_ms: u32,
    },
    SetTerms {
        market: MarketId,
        terms: Terms,
    },
    /// Closes a market for good, and settles its positions at `price`, or else at the mark.
    Delist {
        market: MarketId,
        price: Option<Price>,
    },
    /// Says that the replicas' wall clocks are right. The venue's leaps forward to them, or runs at half speed until
    /// they have caught up.
    SetClock,
}

/// Changes to a market's terms. `None` leaves a term as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub min_size: Option<Size>,
    pub band_bps: Option<u16>,
    pub max_leverage: Option<u16>,
    pub maker_fee_ppm: Option<i32>,
    pub taker_fee_ppm: Option<i32>,
    /// The most that all long positions may be worth together.
    pub max_open_interest: Option<Money>,
    /// What the insurance fund may pay towards the market's deficits.
    pub cover: Option<Money>,
}

/// Whether an order can run now, and if not, why.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub height: Height,
    /// The venue's clock at that block.
    pub time: UnixMillis,
    /// The operator has stopped all trading and withdrawals, or has yet to confirm a leap of the clock.
    pub stopped: bool,
    pub disks_full: bool,
    /// Until then, orders that would take liquidity are rejected.
    pub reopening_until: Option<UnixMillis>,
    /// How many markets are listed. Delisted ones count nowhere here.
    pub markets: u16,
    pub halted: Vec<MarketId>,
    pub stale: Vec<MarketId>,
    pub insurance: Money,
    pub fees: Money,
    /// Accounts that had negative equity when they were last reviewed.
    pub negative_equity: u32,
}

impl Status {
    /// What an order that takes liquidity would be rejected with, whatever its market.
    pub fn obstacle(&self) -> Option<Rejection> {
        let causes = [
            (self.disks_full, Rejection::DisksFull),
            (self.stopped, Rejection::Stopped),
            (self.reopening_until.is_some(), Rejection::Reopening),
        ];
        causes.into_iter().find_map(|(holds, cause)| holds.then_some(cause))
    }
}

/// A market's funding and limits. Rates are billionths of a position's value, which longs pay shorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarketRisk {
    pub market: MarketId,
    /// The last rate that was charged, and when. Both are 0 before the first.
    pub funding_rate_ppb: i64,
    pub funded_at: UnixMillis,
    /// The rate for a whole hour, going by this hour's samples so far.
    pub next_funding_rate_ppb: i64,
    /// A price far from the mark, which later prices have yet to bear out.
    pub pending_price: Option<Price>,
    /// The margins of one lot.
    pub initial_margin: Money,
    pub maintenance_margin: Money,
    pub max_open_interest: Money,
    /// What the insurance fund would pay now towards the market's deficits, at most.
    pub cover: Money,
    pub delisted: bool,
}
