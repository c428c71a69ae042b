//! The engine's limits and periods. They are part of the protocol: all replicas must agree on them.
//!
//! Together they rule out overflow. A lot trades for less than 2^49 and a position is under 2^40 lots,
//! so a position is worth less than 2^89 and an account's 2^10 positions less than 2^99. That leaves 28
//! bits of an `i128` for scaling by millionths.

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
pub const MAX_GRANTS_PER_ACCOUNT: u32 = 100_000;
/// Of one account, and of one sender. A sweep covers no more, so this bounds the work of one message.
pub const MAX_OPEN_ORDERS: u32 = 100_000;
pub const MAX_ORDERS: usize = 64_000_000;
pub const MAX_WEIGHT: u32 = 1_000_000;
pub const MAX_SYMBOL_BYTES: usize = 32;
pub const MAX_BAND_BPS: u16 = 10_000;
pub const MAX_LEVERAGE: u16 = 200;
pub const MAX_FEE_PPM: i32 = 50_000;

/// The most resting orders that one incoming order may meet. Its rest is then dropped.
pub const MAX_MATCHES: usize = 4096;
/// Positions that one block may look at because a price passed their trigger.
pub const REVIEWS_PER_BLOCK: usize = 512;
/// Positions, orders and fills that liquidation may handle in one block.
pub const LIQUIDATION_STEPS_PER_BLOCK: usize = 512;
/// Dead-man switches fired and the orders that they remove, after which the rest wait for their
/// turn in a later block. Expiring grants have as many.
pub const TIMER_STEPS_PER_BLOCK: usize = 4096;

/// A market with no oracle price for longer than this takes cancels only.
pub const ORACLE_STALE_MS: u64 = 30_000;
pub const FUNDING_SAMPLE_MS: u64 = 5_000;
pub const FUNDING_INTERVAL_MS: u64 = 3_600_000;
/// How long a key stays in memory after its deadline.
pub const KEY_GRACE_MS: u64 = 2_000;

/// The most orders or grants in one answer.
pub const PAGE: usize = 1000;
