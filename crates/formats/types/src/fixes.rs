//! All that sets rules 5, 6 and 7 apart, which run on one engine. Nothing stores these names.

use std::cell::Cell;

use crate::seal::Rules;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fix {
    /// Each client of a sender may have a dead-man switch of its own.
    ClientsKeepOwnSwitches,
    /// A closing order keeps its fills from before the first that an unsettled market bars, whatever its holder's share.
    CloseEndsWhereBarred,
    /// A market is stale from its listing until the oracles have priced it.
    NewMarketIsStale,
    /// Plain reduce-only orders give way before stops that have fired, whatever their prices.
    FiredStopGivesWayLast,
    /// The operator can tell the engine what rules 4 did not note of a payment or a stop.
    OperatorRecallsRules4,
    /// A grant may have a [budget](crate::grants), and the venue closes positions when it is asked to.
    GrantsHaveBudgets,
    /// A sender can [fence](crate::label::Fence) a label, which cancels no order that has run.
    LabelsHaveFences,
    /// A new grant lets its agent change leverage and the margin mode only if it says so.
    LeverageNeedsGrant,
    /// While a holder floods with takes that are being cut, nobody may pass its share because the venue seems to have room.
    FloodLeavesNoRoom,
    /// A stale market opens only at a price that most oracles have borne out since it went stale.
    MajorityEndsStaleness,
    /// A message that disarms all of a sender's switches is `Superseded` if a greater key keeps one armed.
    DisarmingNamesWhatItLeft,
    /// The [cancel of a chain](crate::chain_cancel) has the outcome and the fingerprint of what its caller asked for.
    ChainsCancelIsPlain,
}

impl Fix {
    /// The first rules that have it. Released rules never change, so a new fix belongs to the newest.
    #[inline(always)]
    pub const fn since(self) -> Rules {
        match self {
            Self::ClientsKeepOwnSwitches
            | Self::CloseEndsWhereBarred
            | Self::NewMarketIsStale
            | Self::FiredStopGivesWayLast
            | Self::OperatorRecallsRules4 => Rules::V6,
            Self::GrantsHaveBudgets
            | Self::LabelsHaveFences
            | Self::LeverageNeedsGrant
            | Self::FloodLeavesNoRoom
            | Self::MajorityEndsStaleness
            | Self::DisarmingNamesWhatItLeft
            | Self::ChainsCancelIsPlain => Rules::V7,
        }
    }
}

thread_local!(static WITHHELD: Cell<Option<Fix>> = const { Cell::new(None) });

/// Takes one fix from all rules, for this thread alone, so that a test can show that its loss is noticed.
#[cfg(debug_assertions)]
pub fn withhold(fix: Fix) {
    WITHHELD.set(Some(fix));
}

impl Rules {
    #[inline(always)]
    pub fn has(self, fix: Fix) -> bool {
        self >= fix.since() && !(cfg!(debug_assertions) && WITHHELD.get() == Some(fix))
    }
}
