//! The fixes of orders, cancels and stops.

fixes! {
    OrderFix:
    /// A cancel-many is judged by the roles that its sender had when it ran.
    CancelKeepsItsAuthority,
    /// An owner's cancel knows of an agent's order for as long as its key lives, though the grant has ended.
    CancelKnowsFormerAgents,
    /// A cancel-many stops an order that is on its way only if it names that order's sender.
    CancelManyNamesSender,
    /// A stop that fires bars only its own sender's entry and pair.
    FiringNamesSender,
    /// A stop follows the quote that replaces its entry or pair.
    RequoteKeepsStops,
    /// An agent's order does not stand in for its owner's of the same key, nor the other way round.
    SharedKeysStayApart,
}
