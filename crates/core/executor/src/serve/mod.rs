//! All that the executor tells gateways and followers.
//!
//! | reader | limit | past it |
//! |---|---|---|
//! | Queries | about a fifth of the executor's thread; holders take turns, and within them keys and visitors | They wait, for up to 5 s |
//! | Pages, old blocks and old keys | one thread of low priority; holders and nodes take turns | They wait, for up to 5 s |
//! | Queries waiting | 16,384 for each holder, or twice that for a key with few, and 524,288 in all | `Busy` |
//! | Reads that wait for a quorum | 524,288 | The gateway asks another executor |
//! | Logins or look-ups waiting, for each gateway | 131,072 | Dropped; the gateway asks again |
//! | `fills` by height | 1,000 fills, and the rest of the last block | Ask again from `next` |
//! | A stream of blocks | 8 MiB unacknowledged, also across a gateway's restarts of it | It waits |
//! | Blocks that a gateway holds for a `Blocks` feed that lags | 512 MiB, or 4,096 blocks | They are fetched again as queries |

mod answer;
mod confirmations;
mod heartbeats;
mod kept;
mod notices;
mod queries;
mod recent;
mod refusals;
mod requests;
mod streams;

pub use self::answer::Reader;
pub use self::confirmations::{Confirmations, Read};
pub use self::heartbeats::Heartbeats;
pub use self::notices::Notices;
pub use self::recent::Recent;
pub use self::refusals::Refusals;
pub use self::requests::Requests;
pub use self::streams::Streams;
