# Lists lacked an order, or had it twice, while a stop was modified

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** About 4% of `openOrders` were wrong while an order changed between a limit and a stop.
`historicalOrders` had a trailing stop open twice.

**Cause.** Stops and resting orders were read by two queries, with commits between them.

**Fix.** The stops are read on both sides of the orders, by queries that go out together, until both readings agree. One
new query would be exact, but an executor of release 0.4.0 could not read it.

**Cost.** A third query. After 32 readings that differ, the answer is 503.

**Test.** `an_order_is_listed_once_whenever_it_changes_between_a_stop_and_a_limit`, in
`crates/roles/hyperliquid/src/tests/reads.rs`.
