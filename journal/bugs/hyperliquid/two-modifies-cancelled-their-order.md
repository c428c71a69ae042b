# Two overlapping modifies by cloid cancelled their order

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** In 11 of 40 pairs nothing rested afterwards. No release had this.

**Cause.** A modify that misses [cancels its cloid](modify-called-an-order-on-its-way-gone.md) if no open order has
it. None has while the winner's new order waits for a seal.

**Fix.** It cancels only if the history shows that the cloid's newest order has ended without handing it on. Otherwise
it says that it changed nothing.

**Cost.** One or two look-ups for a modify that misses.

**Test.** `test_modifies_that_overlap_leave_their_order_live`, in `tests/hyperliquid/test_outcomes.py`.
