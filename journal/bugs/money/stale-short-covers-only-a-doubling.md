# A short in a stale market was covered only up to a doubling

**Found by** reasoning about [the guard](../../stale-positions.md).

**How it showed.** An account could trade away all but the value of its short, and a greater rise then fell on others.

**Cause.** A long cannot lose more than its value, and a short was treated alike.

**Fix.** Under rules 5 a short holds back what it would lose at ten times its mark.

**Cost.** A maker whose short in a stale market is worth over a ninth of its free margin can only close elsewhere.

**Test.** `fixes::money::stale_binds_trades` in the engine's tests.
