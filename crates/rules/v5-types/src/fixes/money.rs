//! The fixes of marks, margin and liquidation.

fixes! {
    MoneyFix:
    /// A bankrupt pool's wait for pending prices counts from when the first in its market began.
    BankruptWaitsOnce,
    /// Cover that was cut to a quarter of the fund returns as the fund grows.
    CoverReturns,
    /// An order that closes a cross position, and cannot rest, has its limit moved in as far as its margin needs.
    CrossLimitMovesIn,
    /// A large ring of spent accounts is found once in a block, and closed all at once.
    CrowdsCloseAtOnce,
    /// A debtor's closing may not give away a pending gain that would pay its pledges.
    DebtBindsPendingGain,
    /// A position with a final price needs no maintenance margin.
    DelistedNeedsNoMargin,
    /// Deleveraging gives back what its price's tick takes beyond the deficit.
    ExactRelief,
    /// A fill pays for the unit by which it rounds positions up at the settled value.
    FillsPayTheirRounding,
    /// A grant's limits bound the margin that its agent moves.
    GrantBoundsMargin,
    /// An isolated position enters no tier whose margin a cut in leverage keeps its fills from bringing.
    GrowthInNotice,
    /// A far price waits in a market with no positions too.
    GuardEveryMarket,
    /// An isolated position's deficit falls first on its owner's other accounts too.
    IsolatedNetsWithOwner,
    /// A liquidation's maker pays no fee.
    LiquidationIsFree,
    /// An order needs margin for its holder's own fee, and not the market's.
    MarginCountsOwnFee,
    /// The mark moves exactly as far as most of all oracles agree.
    MarkByMajority,
    /// A pool that is sound at its best prices of the last second is not yet liquidated.
    NearSlipWaits,
    /// A deficit falls first on all of its owner's accounts, however many.
    NetWithEveryAccount,
    /// Each oracle's keys are read with its clock's lag.
    OracleClocksAlign,
    /// A bankrupt position that a pending price favours is not offered to the book, and its gain goes to the pool's creditors.
    PendingGainIsNotSold,
    /// Each market has its own pieces to deal, which its bankrupt positions share by their lots.
    PiecesByLots,
    /// No pledge is final while its debtor's market has a pending price, or has only just reopened.
    PledgeAwaitsPrices,
    /// A block's spare steps review the pools that were bankrupt, which a price may have saved.
    RecoveryIsNoticed,
    /// What rounding leaves of a forced fill adds nothing to its market's cover.
    RoundingIsNoCover,
    /// Every block has the whole budget to find out which markets can be settled.
    SettlingNeverRests,
    /// In a halt, equity is set against the maintenance margin at the same prices.
    SoundAtBothPrices,
    /// No trade spends what a position in a stale market may have lost.
    StaleBindsTrades,
    /// A stop that waits keeps its market's margin mode from changing, as any order does.
    StopLocksMarginMode,
    /// A tier that is eased or removed stops binding the positions in it.
    TiersEase,
    /// No order, and no solvent pool's liquidation, lets a winner out of an unsettled market.
    WinnersStay,
}
