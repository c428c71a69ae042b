//! The fixes of the operator's keys, roles and payments.

fixes! {
    AuthorityFix:
    /// A payment whose key was made before a proposal of it ended is too late to answer that one, and pays nothing.
    LateApprovalPaysNothing,
    /// A key's limit is on any 24 hours.
    LimitSpansMidnight,
    /// A delisting away from the mark, a rise in fees, and a change of cover or leverage, count as payments.
    MarketsMoveMoneyByLimit,
    /// No payment runs or is proposed while the clock is unconfirmed.
    PaymentsAwaitTheClock,
    /// A proposal lasts for as long as its key has the roles for it.
    ProposalNeedsItsRoles,
    /// Replacing the key of a frozen account's owner ends what the old key has left out of sight.
    RecoveryEndsThiefsHold,
    /// References that look the same are one.
    ReferenceIsAsItLooks,
    /// A reference that another payment used, or that was reversed, has a rejection of its own.
    ReferenceNamesItsPayment,
    /// Removing an oracle ends its key.
    RemovalEndsOraclesKey,
    /// A supervisor's revocation also ends a grant that has the same key.
    RevocationWinsTie,
}
