//! Bugs that a test can switch on, to show that the simulator or one of the engine's searches catches each of them.
//!
//! The switches exist only in builds with debug assertions. In any other, [`Bug::is_planted`] is a constant.

use std::cell::Cell;

use tidewater_types::{Class, Key};

macro_rules! bugs {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug {
            $($(#[$doc])* $name,)*
        }

        impl Bug {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

bugs! {
    /// Five replicas start the venue, though two of them may have old disks.
    ColdStartWithFive,
    /// Any four replicas start the venue, caught up or not.
    ColdStartWithFour,
    /// Three votes commit an anchor.
    CommitWithThree,
    /// A candidate counts promises from replicas whose chains are ahead of its own.
    ElectAStaleChain,
    /// Three promises elect a leader.
    ElectWithThree,
    /// The log returns records without checking them.
    IgnoreChecksums,
    /// A worker's duplicate filter keeps the keys of attempts that the engine refused.
    KeepRefusedKeys,
    /// A primary keeps its votes for anchors whose batches are gone for good.
    KeepStrandedVotes,
    /// The leader of a cold start names replicas that have restarted since they elected it.
    NameLaterIncarnations,
    /// Six replicas start the venue, though the seventh may be running with the only good disk.
    PresumeTheSeventhDead,
    /// Anchors and batches are let go once they are executed, whatever snapshots exist.
    PruneWithoutSnapshots,
    /// A read is confirmed by ballots from before it came.
    ReadOnOldBallots,
    /// A read is confirmed by any four replicas, caught up or not.
    ReadWithAnyFour,
    /// Three that are caught up readmit a fourth, though nobody has been struck out.
    ReadmitWithoutAStrike,
    /// A worker gives a receipt for a batch before its sync has completed.
    ReceiptBeforeSync,
    /// A gateway takes the engine's refusal of one attempt for a refusal of every attempt at that key.
    RefuseByKey,
    /// A gateway that loses touch refuses a copy that it has already passed on.
    RefuseWhatIsInDoubt,
    /// A restarted replica counts as caught up once it has the anchors, before it has their batches or state.
    RejoinWithoutBatches,
    /// The engine's direct path runs an entry that it has refused.
    RunWhatTheDirectPathRefused,
    /// The engine runs an entry that it has refused.
    RunWhatWasRefused,
    /// The leader seals blocks without waiting for the gateways' watermarks.
    SealWithoutWatermarks,
    /// A primary votes without an anchor's batches once one other has voted for it.
    SecondWithOne,
    /// A cold start counts promises that never held at one moment.
    StartOnOldPromises,
    /// The venue's clock leaps to the median of the clocks in reach, however few they are.
    TrustTheClocksInReach,
    /// A restarted primary trusts a disk that looks whole, and votes at once as if it had never stopped.
    VoteBeforeCatchUp,
    /// A primary shows its promise and its vote before they are on its disk.
    VoteBeforeSync,
    /// A primary votes for an anchor without holding the batches that it names.
    VoteWithoutBatches,
    /// The leader works its cut out without one of the vertices that it links to.
    IgnoreAnEdge,
    /// Three receipts pass for a certificate.
    CertifyWithThree,
}

thread_local!(static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) });

impl Bug {
    /// Switches the bug on, for this thread alone.
    #[cfg(debug_assertions)]
    pub fn plant(self) {
        PLANTED.set(Some(self));
    }

    #[inline]
    pub fn is_planted(self) -> bool {
        cfg!(debug_assertions) && PLANTED.get() == Some(self)
    }
}

/// A mistake in the rules of trading, which the simulator does not look for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// An amendment of a stop leaves out what that has filled.
    AmendmentForgetsFills,
    /// An owner's cancel of many orders does not stop its agents' that are on their way.
    CancelMissesAgentsOrders,
    /// An owner's cancel of an agent's order that has gone says that it never ran.
    CancelForgetsWhatRan,
    /// It stops every agent's order of that key, and not only the one that it names.
    CancelBarsEveryAgent,
    /// A stop that has fired in part is never tried again.
    FiredStopSleeps,
    /// A stop whose price was held back ends with that firing.
    HeldBackStopEnds,
    /// A stop that is rejected still ends the order that it names.
    RejectedStopReplaces,
    /// A stop's resting pair outlives its replacement.
    ReplacedStopLeavesPair,
    /// A dead-man switch ends reduce-only stops.
    SwitchEndsExits,
    /// Liquidation does not wait to see whether a near price was a slip.
    SlipLiquidates,
    /// A position in a delisted market still needs maintenance margin.
    DelistedNeedsMargin,
    /// A position in a stale market holds nothing back.
    StaleHoldsNothing,
    /// The winners of an unsettled market may close their positions.
    WinnersLeave,
}

thread_local!(static MADE: Cell<Option<Mistake>> = const { Cell::new(None) });

impl Mistake {
    /// Switches it on, for this thread alone.
    #[cfg(debug_assertions)]
    pub fn plant(self) {
        MADE.set(Some(self));
    }

    #[inline(always)]
    pub fn is_planted(self) -> bool {
        cfg!(debug_assertions) && MADE.get() == Some(self)
    }
}

thread_local!(static REFUSE_ONE_IN: Cell<u64> = const { Cell::new(0) });
thread_local!(static REFUSES_COPIES: Cell<bool> = const { Cell::new(false) });

/// Makes every engine on this thread refuse one attempt in so many, whatever its holder's share. 0 ends that. It is no
/// bug: nothing but `wrongly_throttled` may break. Such a refusal names a rate of 0.
pub fn refuse_at_random(one_in: u64) {
    REFUSE_ONE_IN.set(one_in);
    REFUSES_COPIES.set(false);
}

/// The same for whole copies. One that ran only at a second attempt was over its share and may be late, which no client's
/// record shows. So a gateway's attempts at a key all get one verdict, and cancels are spared, since it sends those until
/// they run if their refusal comes too late to be told.
pub fn refuse_copies_at_random(one_in: u64) {
    REFUSE_ONE_IN.set(one_in);
    REFUSES_COPIES.set(true);
}

/// It depends on nothing else, so all replicas and replays agree.
#[inline(always)]
pub fn refuses_at_random(key: Key, serial: u32, class: Class) -> bool {
    let mix = |bits: u64| (bits ^ bits >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let draw = |serial: u32| {
        let bits = mix(mix(key.as_u128() as u64) ^ u64::from(serial) << 2 ^ class as u64);
        // That alone gives some ninety serials in a row the same lowest bit, and a key would be refused until it expires.
        (if REFUSE_ONE_IN.get() == 2 { mix(bits) } else { bits }) >> 32
    };
    if !cfg!(debug_assertions) || REFUSE_ONE_IN.get() == 0 {
        false
    } else if REFUSES_COPIES.get() {
        // Each gateway counts its serials from a random start.
        matches!(class, Class::Make | Class::Take) && draw(serial >> 16) % REFUSE_ONE_IN.get() == 0
    } else {
        draw(serial) % REFUSE_ONE_IN.get() == 0
    }
}
