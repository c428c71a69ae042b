# Hyperliquid's API lost sight of an open order whose block had been discarded

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** `orderStatus` by `oid` gave HTTP 410 for an order that `openOrders` listed, and `historicalOrders`
was empty with no error after it filled.

**Cause.** The first looked only in the history. The second ignored that its page was `incomplete`.

**Fix.** `orderStatus` then looks among the open orders, and `historicalOrders` gives HTTP 410 if it could lack any.

**Cost.** None.

**Test.** `an_order_that_outlasts_its_block_is_open_and_not_silently_left_out`, in
`crates/roles/hyperliquid/src/tests.rs`.
