# While its market was stale, a loser moved its money out by trades

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** An account that owed 90,000 at the true price opened an isolated position in a calm market, and kept
83,986 where 10,000 was right. Another lost 62,000 to its owner's second account.

**Cause.** Only withdrawals, transfers and moves of margin looked for stale markets. Orders and fills counted equity at the
stale mark.

**Fix.** Under rules 5 a trade must leave the whole value of the pool's stale positions, unless it closes near the mark. See
[what a stale market holds back](../../stale-positions.md).

**Cost.** Such an account may be unable to open positions elsewhere until prices return. Each order makes one look-up for
each stale market that has holders.

**Test.** `fixes::money::stale_binds_trades` in the engine's tests.
