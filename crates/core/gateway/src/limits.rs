//! The limits that a client can meet. `docs/protocol.md` states each of them.

pub use tidewater_feeds::TICKERS_EVERY_US;
use tidewater_types::Micros;
pub use tidewater_types::peer::ANSWER_TIMEOUT_US;

/// When all are taken, the holder with the most gives way to a newcomer, or else the oldest stranger.
pub const MAX_CONNECTIONS: usize = 16_000;
/// Connections on which a sender of one holder was the first to log in. When all are taken, the minted key with the
/// most gives one up.
pub const MAX_CONNECTIONS_PER_HOLDER: u32 = 10_000;
/// Senders logged in, or logging in, on one connection.
pub const MAX_SENDERS_PER_CONNECTION: usize = 1 << 16;
/// Signatures that wait to be checked at one gateway, and likewise logins that wait for a replica.
pub const MAX_LOGINS: usize = 1 << 18;
/// Bad signatures that close a connection.
pub const MAX_BAD_LOGINS: u32 = 16;
/// A connection is closed if no sender has logged in on it by this time.
pub const LOGIN_TIMEOUT_US: Micros = 30_000_000;
/// A connection is closed once it has sent nothing for this long.
pub const IDLE_TIMEOUT_US: Micros = 300_000_000;

/// Copies that wait for a verdict at one gateway.
pub const MAX_PENDING: usize = 1 << 20;
/// The second half of [`MAX_PENDING`] is kept for connections with fewer waiting copies than this.
pub const QUIET_PENDING: u32 = 32;
/// Copies of one key that wait for a verdict at one gateway.
pub const MAX_COPIES_PER_KEY: usize = 64;
/// Copies of one holder that came after their deadline, and wait for a look-up. They meet no admission.
pub const MAX_OVERDUE_PER_HOLDER: u32 = 1024;
/// Those, and retries of keys that a batch holds, at one gateway. A holder may have as many as are left.
pub const MAX_RETRIES: u32 = 1 << 17;
/// Copies with keys from the future that one holder's links may send while the clock is unconfirmed.
pub const MAX_EARLY_PER_HOLDER: u32 = 1 << 18;
/// What one of those counts for if its time is not that of the last, since keys are kept in a table for each time.
pub const EARLY_TIME_COST: u32 = 32;
/// Markets in one grant.
pub const MAX_GRANT_MARKETS: usize = 1024;

/// Unanswered queries at one gateway.
pub const MAX_QUERIES: usize = 1 << 17;
/// Unanswered queries of one holder, look-ups of keys aside. Its own key has this and the next two limits to
/// itself, and its minted keys share as much again.
pub const MAX_QUERIES_PER_HOLDER: u32 = 64;
/// Unanswered look-ups of one holder.
pub const MAX_LOOKUPS_PER_HOLDER: u32 = 1 << 14;
/// Queries and new subscriptions of one holder. It may use a second's worth at once.
pub const QUERIES_PER_S: u64 = 5_000;
/// Look-ups that cost as much as one other query.
pub const LOOKUPS_PER_QUERY: u64 = 20;

/// When all are taken, the holder with the most gives one up. Inside a holder, the minted key with the most does.
pub const MAX_SUBSCRIPTIONS: usize = 1 << 17;
/// For a holder's own key, and as many again for all its minted keys. A newcomer beyond that is refused.
pub const MAX_SUBSCRIPTIONS_PER_HOLDER: u32 = 1024;
/// Unless it is for the same key and topic as one whose connection has sent nothing for this long, which it then replaces.
pub const ABANDONED_US: Micros = 5_000_000;
/// Subscriptions end once their connection has been too full to take more for this long.
pub const SLOW_READER_US: Micros = 5_000_000;
/// A topic that has said nothing for between one and two times this many blocks sends an empty update.
pub const CURSOR_EVERY_BLOCKS: u64 = 64;

/// Queries and new subscriptions of one connection that need no login. It may use two seconds' worth at once. All
/// such connections together have the rate of one holder.
pub const PUBLIC_QUERIES_PER_S: u64 = 100;
/// Unanswered, of all of them. It is several times what one connection can ask at once.
pub const MAX_PUBLIC_QUERIES: u32 = 1024;
pub const MAX_PUBLIC_SUBSCRIPTIONS: u32 = 1 << 14;
/// A connection that has this many subscriptions needs a login for more.
pub const MAX_PUBLIC_SUBSCRIPTIONS_PER_CONNECTION: usize = 128;
