//! The fixes of the operator's keys, roles and payments.

fixes! {
    AuthorityFix:
    /// A payment whose key was made before a proposal of it ended is too late to answer that one, and pays nothing.
    LateApprovalPaysNothing,
    /// A delisting away from the mark, and a change of cover, count as payments.
    MarketsMoveMoneyByLimit,
    /// No payment runs or is proposed while the clock is unconfirmed.
    PaymentsAwaitTheClock,
    /// A reference that another payment used, or that was reversed, has a rejection of its own.
    ReferenceNamesItsPayment,
    /// Removing an oracle ends its key.
    RemovalEndsOraclesKey,
}
