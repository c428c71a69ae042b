//! What a worker is sent.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::Refused;
use crate::batch::{Batch, LaneId, Tip};
use crate::clock::Reading;
use crate::login::Signatory;
use crate::packed::PackedBatch;
use crate::seal::Rules;
use crate::venue::Policy;
use crate::{Class, Entry, Height, HolderId, Key, Micros, REPLICAS, SenderId, Shard, UnixMillis};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToWorker {
    /// From a gateway. `watermark` says: all that reached me before I published this block has now been
    /// sent. `None` says that the gateway uses another worker. `sent_us` is by the gateway's own clock.
    Submit { copies: Vec<Submission>, watermark: Option<Height>, sent_us: Micros },
    /// From a gateway: the copies that it refused itself, under [`Throttle::ration_per_s`].
    Shed(Vec<Shed>),
    /// From a gateway.
    AskUsage { id: u64, holder: HolderId },
    /// From the batch's author, as it is made. `list_price` is that of all its entries.
    Batch { batch: PackedBatch, list_price: u32 },
    /// From its primary, after an upgrade: a batch that the release kept in the primary's log.
    Returned(Batch),
    /// From the same shard on another replica: what its holders were admitted and refused.
    Usage(Bytes),
    /// From a worker or an executor: send the batches of `lane` in `from..=to`.
    Fetch { lane: LaneId, from: u64, to: u64 },
    /// The start of what a `Fetch` asked for, up to a size limit. Empty if the sender lacks `from`.
    Fetched { lane: LaneId, batches: Vec<Batch> },
    /// From an executor: start or stop sending [`ToExecutor::PackedBatches`] for all that arrives from now on.
    Stream(bool),
    /// From its executor, when the link comes up and at each change, or in answer to `AskSettings`.
    Policy(Policy),
    /// With each `Policy`: the holders that the operator holds to so many orders a second.
    Restrictions(Vec<(HolderId, u32)>),
    /// From its executor: what this shard's holders were charged beyond list prices.
    Bills(Vec<Bill>),
    /// From its executor, or from a worker that it has sent `AskSettings`: this shard's attempts that did not run.
    Refused(Vec<Refused>),
    /// From its primary, every few milliseconds.
    Progress(Box<Progress>),
    /// From its primary: another shard's [`ToPrimary::Demand`].
    Demand(Shard, Bytes),
    /// From the same shard on another replica, whose executor is down, silent or behind: send `Policy` and `Restrictions`.
    AskSettings,
    /// From its executor, every [`SETTINGS_HOLD_US`]: those that it last sent hold as of the anchor of this time.
    SettingsHold(UnixMillis),
    /// From a gateway, while its watermarks may be late. That it speaks at all shows that it holds one on purpose.
    StallReport(StallReport),
    /// From its primary, with each `Progress` once an upgrade is final.
    Require(Rules),
    /// From its executor, under rules 5: takes have been cut, at this share for each unit of weight.
    TakesCut { level_per_s: u32 },
    /// From a gateway, under rules 6: copies that a worker passed, and whose outcomes say that the engine throttled them.
    /// They are shown, and decide nothing.
    Throttled(Vec<Shed>),
    /// From a batch's author, under rules 6: every key in that batch belongs to one of these groups. It is sent ahead of the
    /// batch, and may be lost or overtaken.
    Contents { lane: LaneId, seq: u64, groups: Vec<KeyGroup> },
    /// Under rules 7, in place of `Policy`, while nearly full disks set its capacity. That then binds even the quietest holders.
    StrictPolicy(Policy),
    /// From the primary, once rules 7 are required: narrow links allow no quicker pace than this. It follows each `Progress`, and
    /// holds until the next.
    Pace(Micros),
}

impl ToWorker {
    pub fn policy(policy: Policy, is_strict: bool) -> Self {
        if is_strict { Self::StrictPolicy(policy) } else { Self::Policy(policy) }
    }
}

pub const SETTINGS_HOLD_US: Micros = 100_000;

/// The keys that one sender made within one span of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyGroup {
    /// When the span begins.
    pub time: UnixMillis,
    pub sender: SenderId,
}

impl KeyGroup {
    pub const SPAN_MS: u64 = 8;

    #[inline]
    pub fn of(sender: SenderId, key: Key) -> Self {
        Self { time: key.created() / Self::SPAN_MS * Self::SPAN_MS, sender }
    }
}

/// What a gateway knows of why its watermarks come late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StallReport {
    /// This worker, or the executor that it gets its blocks from, is in another region.
    pub is_far: bool,
    /// It has lately stood still for much of the time.
    pub stalls: bool,
}

/// One copy on its way to admission. A worker answers it only if it does not enter a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// The gateway's name for this copy.
    pub ticket: u64,
    /// Its name for this [attempt](crate::attempt::Attempt::serial).
    pub serial: u32,
    pub holder: HolderId,
    /// Skip the duplicate filter: the copy that the worker saw before has not been committed in time.
    pub insist: bool,
    /// The gateway has sent it to a worker before, and has not heard what became of it.
    pub is_repeat: bool,
    /// See [`Attempt::is_trial`](crate::attempt::Attempt::is_trial). A worker never answers one.
    pub is_trial: bool,
    /// How long ago the copy reached the gateway. The worker takes it off its own time to make the stamp.
    pub age_us: u32,
    /// How long it may have lain unread besides: while the gateway was paused, and, as the worker adds, on the way.
    pub unread_us: u32,
    pub entry: Entry,
    pub signatory: Option<Box<Signatory>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shed {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub copies: u32,
}

/// For one or more messages of a sender that cost more than their list price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bill {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub listed: u32,
    pub extra: u32,
}

/// What a primary tells a worker about its shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// How many shards holders are dealt to.
    pub shards: u8,
    /// The indexes of the oldest anchor that the primary keeps, and of the newest committed one.
    pub base: u64,
    pub committed: u64,
    pub time: UnixMillis,
    /// What the clock that stamps messages reads. It is a guess, and may be ahead of the venue's.
    pub stamp_clock: Reading,
    /// The leader's last word on the venue's clock, which has therefore come at least this far.
    pub reached: Reading,
    /// How long a commit has been waited for.
    pub idle_us: Micros,
    /// The round trip to set timers by.
    pub round_trip_us: Micros,
    /// How long the leader now waits for a worker that trails the others.
    pub lane_patience_us: Micros,
    /// The primary leads, and wants to hear of cancel batches before they are synced.
    pub leading: bool,
    /// As the newest committed [seal](crate::seal::Seal::capacity) has it.
    pub capacity: Option<u32>,
    /// The replica has caught up.
    pub active: bool,
    /// It is out of touch with every quorum.
    pub cut_off: bool,
    /// The watermark that most of the shard's workers have reached, and when by the clock that stamps.
    pub front: (Height, UnixMillis),
    pub lanes: Vec<LaneProgress>,
}

/// A lane that the primary's chain lists. Any other lane of the same worker is over, or not yet open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneProgress {
    pub lane: LaneId,
    /// Snapshots on a quorum cover the lane up to here, so these batches can go.
    pub floor: Tip,
    /// `None` until the anchor that opens the lane is committed.
    pub committed: Option<u64>,
    /// Its worker has restarted, and no batch after `committed` will ever be.
    pub has_ended: bool,
    /// The furthest that any anchor proposes.
    pub proposed: u64,
    /// Each replica's newest receipt.
    pub held: [u64; REPLICAS],
}
