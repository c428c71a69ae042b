//! Every bound that the API puts on its clients.

use std::time::Duration;

/// The longest HTTP body or WebSocket message.
pub const MESSAGE_BYTES: usize = 64 << 10;
/// Requests in one WebSocket message.
pub const BATCH: usize = 1024;
/// The longest request line and headers.
pub const HEAD_BYTES: usize = 16 << 10;
/// Connections at once, HTTP and WebSocket together. When all are taken, the holder with the most gives
/// way to a newcomer, or else the oldest that has not logged in. If there is neither, newcomers are turned away.
pub const CONNECTIONS: usize = 8192;
/// The replies that all connections are in the middle of writing. Beyond it, the connection whose reply has waited longest is
/// closed. Replies that wait their turn have the gateway's limits.
pub const HALF_WRITTEN_BYTES: usize = 256 << 20;
/// Subscriptions on one WebSocket. The gateway has its own limit for each holder.
pub const SUBSCRIPTIONS: usize = 4096;
pub const THREADS: usize = 4;

/// For an HTTP body.
pub const READ_TIME: Duration = Duration::from_secs(10);
/// How long an HTTP connection may wait between requests.
pub const IDLE_TIME: Duration = Duration::from_secs(30);
/// An HTTP connection is then closed between requests, which also ends one that never reads.
pub const HTTP_LIFETIME: Duration = Duration::from_secs(600);
/// How long an HTTP request waits for the venue. It is more than a key's lifetime.
pub const ANSWER_TIME: Duration = Duration::from_secs(15);
/// A WebSocket that takes no bytes for this long is dropped as a slow reader.
pub const STALL_TIME: Duration = Duration::from_secs(10);
/// How long a closing connection has to read its last words.
pub const PARTING_TIME: Duration = Duration::from_secs(30);
/// How long input is then thrown away, while waiting for the client to close its end.
pub const LINGER_TIME: Duration = Duration::from_secs(3);

pub const CHALLENGE_LIFETIME: Duration = Duration::from_secs(30);
pub const TOKEN_LIFETIME: Duration = Duration::from_secs(900);
