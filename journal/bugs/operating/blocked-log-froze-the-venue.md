# With the logs blocked, one replica's death froze the other six

**Cause.** Each wrote "link down" to standard error on its machine's thread.

**Fix.** A lossy queue. [never-waiting.md](../../never-waiting.md) lists the other calls of its kind.

**Test.** `a_log_that_nobody_reads_stops_neither_trading_nor_a_failover_nor_an_exit`.
