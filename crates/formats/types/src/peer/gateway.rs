//! What a gateway is sent.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Refused;
use crate::admin::Logout;
use crate::block::{Block, BlockHeader, OrderRef};
use crate::clock::{ClockState, Reading};
use crate::detail::Detail;
use crate::login::Login;
use crate::query::usage::Usage;
use crate::query::{Answer, QueryError};
use crate::quick::notices::{read_notices, write_notices};
use crate::seal::Rules;
use crate::{Class, Fate, Height, Key, PublicKey, SenderId, UnixMillis};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToGateway {
    /// From a worker: copies that entered no batch.
    Declined(Vec<(u64, Decline)>),
    /// From an executor: attempts that were committed and did not run. One may come more than once.
    Refused(Vec<Refused>),
    /// From a worker: keys that it called duplicates, for an attempt that the engine has since refused.
    Freed(Vec<(SenderId, Key)>),
    Rations(Vec<Ration>),
    /// From a worker, when the link comes up and on a change: whether it takes messages.
    Health {
        healthy: bool,
    },
    /// From a worker, on a change: whether its replica is out of touch with every quorum. It still takes
    /// messages, since every other replica may be too. It repeats `false` every 10 ms while its batches wait for links that
    /// are slow and deliver, so that their copies are not sent again.
    CutOff(bool),
    /// From a worker, on a change: whether this gateway has trailed for so long that it is not waited for.
    Slow(bool),
    Usage {
        id: u64,
        usage: Usage,
    },
    /// From an executor, after running committed anchors: the fate of each entry that came through
    /// this gateway, and the block that they sealed, if any.
    Executed {
        time: UnixMillis,
        #[borsh(serialize_with = "write_notices", deserialize_with = "read_notices")]
        notices: Vec<Notice>,
        sealed: Option<BlockHeader>,
    },
    /// From an executor: when the link comes up, when `serving`, `clock` or `shards` changes, and for each block that the
    /// gateway is not sent in an `Executed`. It is serving once it has caught up.
    Heartbeat {
        serving: bool,
        height: Height,
        time: UnixMillis,
        clock: ClockState,
        /// How many holders are dealt to.
        shards: u8,
    },
    /// Whose keys these were, as of a block that was sealed at `time`.
    Identified {
        time: UnixMillis,
        keys: Vec<(PublicKey, Option<Login>)>,
    },
    Fates(Vec<Notice>),
    /// The answer to a probe. `time` is that of the newest anchor that has run to its end.
    Probed {
        notice: Notice,
        time: UnixMillis,
    },
    Answer {
        id: u64,
        answer: Answer,
    },
    Block(Block),
    BlocksEnded {
        next: Height,
        reason: QueryError,
    },
    /// From an executor or a follower, to each gateway with a link, as it runs what causes them.
    LogOut(Vec<Logout>),
    /// Keys of a look-up whose fates this node has yet to get back. Another may have them.
    FatesLacking(Vec<(SenderId, Key)>),
    /// The numbers behind outcomes, ahead of those. One may come more than once.
    Details(Vec<(OrderRef, Detail)>),
    /// From a worker, a few times a second to the gateways that use it: a time that the venue's clock has reached.
    Clock(Reading),
    /// From a relay, in place of `Block`: a block with only the records of the topics in that edition.
    Cut(Block, super::Edition),
    /// Attempts, by serial, that found their keys taken. They come ahead of their notices, and only once rules 5 are required.
    Duplicates(Vec<Trace>),
    /// From an executor, ahead of a heartbeat: every node now knows these rules. It comes only from rules 5 on.
    Required(Rules),
    /// With each `Required` of an executor that serves, and on a change: whether the venue's disks are nearly full at this block.
    DisksFull(Height, bool),
    Traced(Traced),
    /// The answer to a [`Confirm`](super::ToExecutor::Confirm).
    Confirmed {
        id: u64,
        position: Position,
    },
    /// This executor cannot confirm that read or query for now. Another may.
    Unconfirmed {
        id: u64,
    },
    /// Once rules 6 are required, in place of an `Answer` that was read from the present state.
    View {
        id: u64,
        answer: Answer,
        position: Position,
    },
    /// From a worker, with each heartbeat while narrow links have slowed the venue's pace, which takes rules 7.
    PaceIsSlow,
}

/// How far an executor or a follower has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub sealed: Height,
    /// It has run a part of the next block too.
    pub is_in_next_block: bool,
}

/// An attempt of the gateway's own: its key and its serial.
pub type Trace = (OrderRef, u32);

/// The answer to [`ToExecutor::Trace`](super::ToExecutor::Trace). It leaves out attempts whose keys are still free.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traced {
    pub claimed: Vec<Trace>,
    /// These have not claimed their keys in any block after `since`, and never will.
    pub others: Vec<Trace>,
    pub since: Option<Height>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Decline {
    Throttled(Class, Throttle),
    /// A batch already holds this key with this content. Look it up.
    Duplicate,
    /// This worker cannot get batches committed. Try another.
    Unavailable,
    /// Once rules 7 are required: its sender is heavy, and would wait too long behind the heavy batches. The worker is sound.
    Full,
}

/// The terms of a refusal by admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Throttle {
    /// The holder's current share of the class.
    pub rate_per_s: u32,
    pub retry_after_ms: u32,
    /// If not 0, the gateway should for a while pass on no more of the sender's new keys in the class than this.
    pub ration_per_s: u32,
}

/// A worker's answer to a [`Shed`](super::Shed): the holder's share now, and a new [`Throttle::ration_per_s`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ration {
    pub sender: SenderId,
    pub class: Class,
    pub share_per_s: u32,
    pub per_s: u32,
}

/// The fate of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    pub sender: SenderId,
    pub key: Key,
    pub fate: Fate,
}
