# One wrong price during a jump liquidated a sound hedge

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Two markets rose by 6%, and one price of the first repeated the old value. An account that was long the first and short
the second lost its long.

**Cause.** The slip made the first market's second begin again, while the other mark jumped. An account was spared only by its recent marks,
and no mark of the first market was true yet.

**Fix.** Under rules 5 it is spared while it is sound at its best prices of the last second, whether or not they have acted. A true price is
always among those. If it is bankrupt at the marks, that lasts for at most 4 s: a second for the slip, one for the guard, one for the next
price, and one to spare.
After that it must be sound at the newest prices. The search found that true prices which swing to and fro can keep two marks apart for longer.
No limit at all would let one wrong feeder beside a sound one keep a market unsettled for good.

**Cost.** A bankrupt hedger can keep its losing market unsettled for 4 s in a fast slide. One wrong price in an account's favour puts off
its liquidation by a second.

**Test.** `fixes::money::near_slip_waits` in the engine's tests.
