# Hyperliquid's private channels skipped the blocks by which a gateway's follower lagged

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** With a follower 40 ms behind, a fill just before the subscription was in neither the `userFills`
snapshot nor the stream, and `orderUpdates` left its order open. No release had this.

**Cause.** The channel began after the gateway's newest block, but read its snapshot from a node that need not have that
block.

**Fix.** The snapshot is read from a node that has it.

**Cost.** A subscription waits out that lag.

**Test.** `the_open_orders_are_not_read_from_a_node_that_is_behind`, in
`crates/roles/hyperliquid/src/tests/order_updates.rs`.
