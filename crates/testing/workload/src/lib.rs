//! Workload files, and the seeded schedule of messages that each one stands for.
//!
//! [`Workload::load`] reads and validates a file. [`Population`] numbers its senders, keys and accounts.
//! [`Schedule`] yields what any subset of the senders does, and when. `docs/workloads.md` has the format.
//!
//! # Messages
//!
//! | kind in `mix` | message |
//! |---|---|
//! | `quote` | A post-only order 1 to 8 ticks behind the market's reference price |
//! | `limit` | A good-till-cancelled order within 3 ticks of it, on either side |
//! | `take` | An immediate-or-cancel order 16 ticks through it |
//! | `cancel` | Cancels a random one of the sender's live orders, answered or not. With none, the last that went |
//! | `replace` | Moves a live order to a new quote's price. With none, it is a `quote` |
//! | `flash` | A `quote` with its `cancel` straight behind it. It counts as two messages |
//! | `cancel_all` | Cancels all of the sender's orders. With minted agents, all those of one account |
//! | `junk_cancel` | Cancels a key that was never used |
//! | `probe` | A fill-or-kill order at a `take`'s price, for 100 million lots, which is more than rests there |
//! | `dust` | A `quote` of one lot, one tick behind the reference price |
//! | `close` | A reduce-only order at a `take`'s price, for 50 lots of the position that `leverage` gave its account |
//! | `stop` | A market stop to sell, 0.4% below the reference price. It is reduce-only if `leverage` made its account long |
//! | `mass_quote` | Sets 32 bids and 32 asks in one market, a tick apart from a `quote`'s price |
//! | `mass_pull` | An empty ladder, which pulls a random one of the sender's mass quotes. It is timed as a cancel, but left out of stale fills and of the share that removed an order |
//! | `cancel_many` | Names 200 orders: the sender's live ones, and then keys that were never used |
//! | `grant` | Grants its account to an idle agent, in a message of 2 KB. An agent's is rejected |
//!
//! Every market opens at 100,000 ticks, and orders are of 1 to 10 lots. Accounts without `leverage` never run
//! short of margin. A sender follows no fills, so it may cancel an order that has traded.
//!
//! A price jump leaves orders behind that new quotes would cross. As a real maker would, senders then quote
//! behind those: each rejection doubles their distance, and four times a second one quote tries the reference
//! price again. In `signal-burst`, about 95% of each burst's cancels then remove an order.
//!
//! The file and the seed fix every message's due time, sender and kind, and every new order, however many
//! threads and machines share the work. Two things follow the replies: which order to cancel or replace,
//! since a refused order is not live, and a quote's price after a jump.
//!
//! # Senders
//!
//! Groups take their accounts in order, and the rest are idle. Each account of an agent has a separate owner.
//! With `leverage`, accounts open alternately long and short. `markets_each` draws by `market_skew`, and the
//! first market is the busiest. A sender uses its connections in turn, as a group does its region's gateways.
//!
//! # Events
//!
//! Every repeat must start within the measured time, and a burst or a fault that would outlast it ends with
//! it. An `old` disk is as it was before the clock started. A `restart` waits until the last restarted node
//! is ready, and on many machines `for_ms` stands for that time. The checker treats a `lag` of 250 ms or more
//! as a cut, unless four replicas are delayed.
//!
//! A file is refused if it goes beyond the fault model: more than three replicas gone for good, no gateway
//! left, more than three bad disks at once, or three while fewer than four replicas run.

mod calendar;
mod events;
mod fault_model;
mod model;
mod parse;
mod population;
mod prices;
mod reader;
mod schedule;

pub use model::*;
pub use population::{Member, Population};
pub use prices::{OPENING_PRICE, Prices};
pub use reader::Error;
pub use schedule::{Intent, LARGEST_ORDER, Schedule};
