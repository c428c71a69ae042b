//! The fixes of shares and costs.

fixes! {
    AdmissionFix:
    /// Large weights neither round a floor up nor a payment down.
    ExactWeights,
    /// While takes are cut, a flooder is paid as its copies arrive, however late they run.
    FloodKeepsItsClock,
    /// What runs while a large message is being paid off is owed too.
    LargeDebtGrows,
    /// The operator's cancels and exits are never refused.
    OperatorIsExempt,
    /// The pull of a throttled mass quote uses no share.
    PullIsFree,
    /// A key that keeps to its part waits for no other key's large message.
    QuietKeyGoesAhead,
    /// A take that waited has credit for its steps only from before it arrived.
    StepsKeepTheirTurn,
    /// A stop that is not reduce-only fires by its holder's debt, and has no floor.
    StopWaitsForShare,
    /// Where shares are tiny, holders' turns are staggered, and debtors wait while the venue is ahead of its capacity.
    TinySharesFit,
}
