//! The fixes of marks, margin and liquidation.

fixes! {
    MoneyFix:
    /// A position with a final price needs no maintenance margin.
    DelistedNeedsNoMargin,
    /// A grant's limits bound the margin that its agent moves.
    GrantBoundsMargin,
    /// An isolated position enters no tier whose margin a cut in leverage keeps its fills from bringing.
    GrowthInNotice,
    /// A far price waits in a market with no positions too.
    GuardEveryMarket,
    /// The mark moves exactly as far as most of all oracles agree.
    MarkByMajority,
    /// In a halt, equity is set against the maintenance margin at the same prices.
    SoundAtBothPrices,
    /// No trade spends what a position in a stale market may have lost.
    StaleBindsTrades,
    /// A tier that is eased or removed stops binding the positions in it.
    TiersEase,
}
