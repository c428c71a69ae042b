# `orderUpdates` dropped thousands of cancels of a large sweep that came while it was set up

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** Of 20,000 orders, up to 11,808 got no end.

**Cause.** A sweep's orders leave the list of open ones at once, and get their records over many blocks. Unknown orders
were looked up only in the first.

**Fix.** The removal of an unknown order is looked up in any block, 16 at a time.

**Cost.** None.

**Test.** `an_order_that_a_large_sweep_had_ended_is_told_when_its_record_comes`, in
`crates/roles/hyperliquid/src/tests/order_updates.rs`.
