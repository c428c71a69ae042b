//! The fixes of marks, margin and liquidation.

fixes! {
    MoneyFix:
    /// Cover that was cut to a quarter of the fund returns as the fund grows.
    CoverReturns,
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
    /// What rounding leaves of a forced fill adds nothing to its market's cover.
    RoundingIsNoCover,
    /// In a halt, equity is set against the maintenance margin at the same prices.
    SoundAtBothPrices,
    /// No trade spends what a position in a stale market may have lost.
    StaleBindsTrades,
    /// A tier that is eased or removed stops binding the positions in it.
    TiersEase,
}
