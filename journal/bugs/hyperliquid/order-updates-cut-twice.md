# `orderUpdates` said `filled` of a reduce-only order that rested

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** An order of 0.010 was cut to 0.005 just as a socket subscribed, and was sent as filled, with nothing
left.

**Cause.** A post-only order cuts others at its commit, so the list of open orders already had the cut of the open
block, and it was taken off again.

**Fix.** An order that is cut in the block that was open when it was read is read again.

**Cost.** One more reading of the open orders then.

**Test.** `a_cut_in_the_block_that_was_open_counts_once`, in `crates/roles/hyperliquid/src/tests/order_updates.rs`.
