//! The engine's limits and periods. They are part of the protocol: all replicas must agree on them.
//!
//! Together they rule out overflow. A lot trades for less than 2^49 and a position is under 2^40 lots,
//! so a position is worth less than 2^89 and an account's 2^10 positions less than 2^99. That leaves 28
//! bits of an `i128` for scaling by millionths.

use tidewater_types::Rejection;

/// A threshold of size. This crate's own unit tests have the `tiny` one, so that a small venue crosses it.
pub(crate) const fn sized(real: usize, tiny: usize) -> usize {
    if cfg!(test) { tiny } else { real }
}

/// The most that one tick on one lot may be worth, in millionths of the quote currency.
pub const MAX_TICK_VALUE: u64 = 1_000_000_000_000;
/// The most that one lot may be worth at the mark, in millionths of the quote currency.
pub const MAX_LOT_VALUE: i128 = 1 << 48;
/// The most that a position and the open orders on one side may add up to.
pub const MAX_POSITION_LOTS: u64 = 1_000_000_000_000;
/// The most that may be deposited and not withdrawn, in millionths of the quote currency.
pub const MAX_DEPOSITS: i128 = 1 << 90;

pub const MAX_MARKETS: usize = 1024;
pub const MAX_ACCOUNTS: usize = 16_000_000;
pub const MAX_HOLDERS: usize = 16_000_000;
/// Minted keys, retired ones too. A holder may have one part in [`MINT_PARTS`] of what is left of them, so
/// some always are.
pub const MAX_MINTED: usize = 16_000_000;
pub const MINT_PARTS: usize = 64;
pub const MAX_MINTED_PER_HOLDER: u32 = 100_000;
/// The operator's new key can't be replaced by a message from less than this long after. Until gateways have
/// closed the old key's connections, whoever holds that key could otherwise take the role back.
pub const OPERATOR_HANDOVER_MS: u64 = 5_000;
/// On all of its accounts. A grant needs no margin, and an owner can open accounts by itself.
pub const MAX_GRANTS_PER_OWNER: u32 = 100_000;
/// Of one account.
pub const MAX_SUPERVISORS: usize = 16;
/// Of one account, and of one sender.
pub const MAX_OPEN_ORDERS: u32 = sized(100_000, 40) as u32;
pub const MAX_ORDERS: usize = sized(64_000_000, 200);
/// Waiting stops. A holder may have so many for each unit of its weight.
pub const STOPS_PER_WEIGHT: u32 = sized(1_000, 10) as u32;
pub const MAX_STOPS_PER_HOLDER: u32 = 100_000;
pub const MAX_STOPS_PER_POSITION: usize = sized(32, 4);
pub const MAX_STOPS: usize = sized(16_000_000, 30);
/// The agents among whose orders an owner's cancel looks for its key.
pub const MAX_AGENTS_SEARCHED: usize = sized(256, 3);
pub const MAX_WEIGHT: u32 = 1_000_000;
pub const MAX_SYMBOL_BYTES: usize = 32;
pub const MAX_BAND_BPS: u16 = 10_000;
pub const MAX_LEVERAGE: u16 = 200;
pub const MAX_TIERS: usize = 16;
pub const MAX_FEE_PPM: i32 = 50_000;
/// What a new market's long positions may be worth together: a billion of the quote currency.
pub const DEFAULT_MAX_OPEN_INTEREST: i128 = 1_000_000_000_000_000;
/// A market's cover is at most one of this many parts of the insurance fund.
pub const FUND_PARTS: i128 = 4;

/// The most resting orders that one incoming order may meet. Its rest is then dropped.
pub const MAX_MATCHES: usize = sized(4096, 4);
/// An order reads so many beyond what its margin reaches, to see whether it could trade there.
pub const MAX_LOOKS_BEYOND: u32 = sized(64, 2) as u32;
/// A message's list price covers this many steps, and each further step costs 1.
pub const FREE_STEPS: usize = sized(32, 0);
/// For each resting order that an order meets, and as many again if it goes on to trade.
pub const STEPS_PER_ORDER_MET: usize = 4;
/// A sweep of only some of a sender's or an account's orders takes a step for this many of them.
pub const ORDERS_PER_SEARCH_STEP: usize = sized(256, 1);
/// Once a seal's takes have made so many steps, the rest wait for the next seal, in their order.
pub const STEPS_PER_SEAL: u64 = sized(1 << 20, 24) as u64;
/// A seal's stops have this many steps, and as many again for those of accounts that are about to be liquidated.
pub const STOP_STEPS_PER_SEAL: u64 = sized(1 << 15, 80) as u64;
/// Each of the block's messages takes this many of the first, down to a quarter.
pub const STOP_STEPS_PER_MESSAGE: u64 = 2;
/// What one firing counts of them, beside the steps that a take would pay for.
pub const STEPS_PER_STOP: u64 = 32;
/// For each stop that it has time to fire, a seal finds so many that the marks have reached. These fire even if the mark then goes back.
pub const STOPS_FOUND_PER_FIRING: usize = sized(8, 2);
/// A reduce-only stop that could not fill waits for this long, and twice as long each time that it fills nothing.
pub const STOP_PAUSE_MS: u64 = 100;
pub const MAX_STOP_PAUSE_DOUBLINGS: u8 = 4;
/// A sweep of one market takes a step for so many of its sender's stops in others.
pub const STOPS_PER_SEARCH_STEP: usize = sized(32, 1);
/// Liquidation's budget in a block, in steps: a position reviewed, or a fill. The block's messages use it up.
pub const MAX_LIQUIDATION_STEPS: usize = sized(8192, 16);
pub const MIN_LIQUIDATION_STEPS: usize = sized(1024, 8);
pub const MESSAGES_PER_STEP: usize = 4;
/// Closing costs more than was budgeted if it takes many fills. Past this many budgets, only markets that have had
/// no turn get one, of this many fills.
pub const LIQUIDATION_OVERRUN: usize = 2;
pub const SHORT_TURN_FILLS: usize = sized(256, 1);
/// A block's bankrupt positions share so many pieces when they are dealt to the other side, and none is more than one such part
/// of open interest.
pub const DEALT_PIECES: u64 = sized(256, 2) as u64;
/// The bankrupt accounts that are usually remembered, so that no deficit goes round among them.
pub const MAX_CUT_ACCOUNTS: usize = sized(256, 3);
/// An account that returns after it has been forgotten so often gets a place beyond those.
pub const MOST_FORGETTINGS: u32 = sized(16, 1) as u32;
/// More of them than this are a crowd, unless they have over [`MAX_CROWD_POSITIONS`], which one block may have to close.
pub const CROWD: usize = sized(32, 2);
pub const MAX_CROWD_POSITIONS: usize = sized(65_536, 12);
/// Reading so many of their positions is one step.
pub const READS_PER_STEP: usize = sized(16, 2);
/// Whatever the budget, each market with a passed liquidation price gets a turn within this many blocks.
pub const BLOCKS_PER_TURN: usize = 8;
/// Positions that one search reads to find out which markets can be settled. Only quick searches follow a longer one,
/// until the blocks since have made up for it.
pub const SETTLING_STEPS: usize = sized(262_144, 48);
pub const QUICK_SETTLING_STEPS: usize = sized(4096, 12);
/// The pledges that a block reads to plan for rings. Past that, money goes round once in a block.
pub const RING_STEPS: usize = sized(1 << 16, 8);
/// How often one debtor passes money on in a plan for a ring of pledges.
pub const RING_PASSES: u32 = sized(64, 2) as u32;
/// Rounding can keep a few units of money going round a ring. Up to this much does not keep its pledges from being final.
pub const RING_DUST: i128 = 1_000;
/// Positions that pay funding in one block.
pub const FUNDING_STEPS_PER_BLOCK: usize = sized(1024, 1);
/// For each of a seal's two kinds of checks of accounts that have not traded in it. A step is a loss limit, or [`READS_PER_STEP`] positions.
pub const LOSS_CHECK_STEPS: usize = sized(1024, 2);
/// What a breach counts of them, with one more for each position.
pub const STEPS_PER_BREACH: usize = 4;
/// For the positions that the venue closes on request or after a breach. They are counted as for stops.
pub const CLOSING_STEPS_PER_SEAL: u64 = sized(1 << 14, 40) as u64;
/// A loss is counted from the highest equity of this period and so many before it.
pub const LOSS_PERIOD_MS: u64 = sized(3_600_000, 200) as u64;
pub const LOSS_PERIODS: u64 = 24;
/// Orders removed and positions closed in delisted markets, in one block.
pub const SETTLEMENT_STEPS_PER_BLOCK: usize = sized(1024, 3);
/// A sweep of more orders than this kills them at once, and removes them afterwards.
pub const SMALL_SWEEP: u32 = sized(256, 2) as u32;
/// A block clears this many dead orders, or more if it must to clear each sweep within [`CLEARING_MS`].
pub const CLEARED_PER_BLOCK: usize = sized(4096, 1);
pub const CLEARING_MS: u64 = 1_750;
pub const EXPIRED_PER_BLOCK: usize = sized(4096, 1);
/// A block searches so many orders for expired ones that are in a message's way, and after that only up to [`SMALL_SWEEP`] at a time.
pub const SEARCHED_PER_BLOCK: u32 = sized(1 << 18, 8) as u32;
/// Dead-man switches fired and the orders that they remove, after which the rest wait for their
/// turn in a later block. Expiring grants have as many.
pub const TIMER_STEPS_PER_BLOCK: usize = sized(4096, 1);

/// A market with no oracle price for longer than this takes cancels only.
pub const ORACLE_STALE_MS: u64 = 30_000;
/// A short in a stale market must be able to bear so many times its mark before its account may open positions elsewhere.
pub const STALE_RISE: i128 = 10;
/// An oracle is reported as silent in a market that it has not priced for this long.
pub const ORACLE_SILENT_MS: u64 = 5_000;
/// An oracle's clock is judged by its keys of two such periods.
pub const ORACLE_LAG_PERIOD_MS: u64 = 10_000;
pub const MAX_ORACLES: usize = 9;
pub const FUNDING_SAMPLE_MS: u64 = 5_000;
pub const FUNDING_INTERVAL_MS: u64 = 3_600_000;
/// A premium counts at the depth of the *impact size*. That is the greatest of what this much margin buys,
/// this many lots, and one in this many lots of open interest. It must lie within this many price levels.
pub const IMPACT_MARGIN: i128 = 200_000_000;
pub const MIN_IMPACT_LOTS: u64 = 10;
pub const IMPACT_PER_OPEN_INTEREST: u64 = 1000;
pub const IMPACT_LEVELS: usize = sized(256, 3);
/// For how long all prices must agree before the mark moves far.
pub const FAR_PRICE_WAIT_MS: u64 = 1_000;
/// The longest that a liquidation waits for the price which ends that.
pub const NEXT_PRICE_WAIT_MS: u64 = 2 * FAR_PRICE_WAIT_MS;
/// The longest that a bankrupt pool waits if it may be sound. A slip makes the guard's second begin again.
pub const SLIP_WAIT_MS: u64 = 2 * NEXT_PRICE_WAIT_MS;
/// Prices that are replaced within one such period are remembered as one, until the last of them is forgotten.
pub const PRICE_SLOT_MS: u64 = 100;
pub const MIN_REOPENING_MS: u64 = 2_000;
pub const MAX_REOPENING_MS: u64 = 60_000;
/// The time for makers to fill the book again after a halt, a stale price, a stop or full disks.
pub const LIQUIDATION_PAUSE_MS: u64 = 2_000;
/// How long after a cut in leverage the maintenance margin rises.
pub const MARGIN_NOTICE_MS: u64 = 3_600_000;
/// How long a key stays in memory after its deadline.
pub const KEY_GRACE_MS: u64 = 2_000;

/// The most levels on one side of a book that is shown whole.
pub const MAX_LEVELS_SHOWN: usize = 1 << 19;
/// The most orders or grants in one answer.
pub const PAGE: usize = sized(1000, 16);
/// The most grants in one answer that says how much of them is used.
pub const GRANTS_PAGE: usize = sized(100, 2);

/// Whether an account that has `own` of the venue's `all` resting orders may add one. Once half of the room is used,
/// it needs to have less than an equal part of what is left, so that no group of accounts can take all of it.
#[inline(always)]
pub fn has_room_for_order(own: u32, all: usize, accounts: usize) -> bool {
    all < MAX_ORDERS / 2 || own as usize * accounts < MAX_ORDERS.saturating_sub(all)
}

/// An owner that has this many accounts can open no more by itself.
pub const MAX_OWN_ACCOUNTS: usize = 100;

pub(crate) fn in_range(is_in_range: bool) -> Result<(), Rejection> {
    if is_in_range { Ok(()) } else { Err(Rejection::OutOfRange) }
}
