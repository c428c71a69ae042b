//! The fixes of orders, cancels and stops.

fixes! {
    OrderFix:
    /// An amendment's size includes what a stop has filled in all its firings.
    AmendmentCountsStopsFills,
    /// A stop that awaits its entry outlives a sweep if that entry does.
    BracketOutlivesSweep,
    /// A link's cancel by label also ends the order that has that label's companion, and a new order repeats that.
    CancelEndsCompanion,
    /// A cancel-many is judged by the roles that its sender had when it ran.
    CancelKeepsItsAuthority,
    /// An owner's cancel knows of an agent's order for as long as its key lives, though the grant has ended.
    CancelKnowsFormerAgents,
    /// A cancel-many stops an order that is on its way only if it names that order's sender.
    CancelManyNamesSender,
    /// While the clock is unconfirmed, a link's cancels and its switch run however far ahead their keys are.
    EarlyCancelsRun,
    /// An entry that is on its stop's own side, or was of another account or market, arms nothing.
    EntryOpensPosition,
    /// Orders that have expired and wait to be removed turn no other away.
    ExpiredOrdersGiveWay,
    /// A stop that has fired is tried again wherever the mark then is.
    FiredStopFinishes,
    /// A stop that has fired and rests keeps its trigger, for queries.
    FiredStopKeepsTrigger,
    /// A stop that fires bars only its own sender's entry and pair.
    FiringNamesSender,
    /// A stop waits again if it could not place all that it asks for, in price or in size.
    HeldBackStopWaits,
    /// An order is rejected if its margin would make it pass over orders within its limit.
    LimitIsKept,
    /// A link's cancel by label also stops the orders of its own millisecond.
    LinksCancelWinsTie,
    /// Each fill of a liquidation records its mark.
    LiquidationRecordsMark,
    /// A stop is armed at once if an earlier order of its entry's chain has opened the position.
    MovedStopStaysArmed,
    /// A stop that was cancelled first leaves the order that it was to replace.
    RejectedStopReplacesNothing,
    /// An order that replaces a stop removes its resting pair, as firing does.
    ReplacedStopEndsPair,
    /// An order that is being replaced leaves room under its label for its replacement.
    ReplacementSharesLabel,
    /// A stop follows the quote that replaces its entry or pair.
    RequoteKeepsStops,
    /// What spares a reduce-only stop that waits also spares one that has fired and rests.
    RestingStopOutlivesSweep,
    /// An agent's order does not stand in for its owner's of the same key, nor the other way round.
    SharedKeysStayApart,
}
