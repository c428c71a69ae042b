# A price that was 1.2% wrong for 50 ms liquidated a sound account

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** It had 1.4 times its maintenance margin, and lost 1,335 of 3,500.

**Cause.** A near price becomes the mark at once, and liquidation went by it in the same block.

**Fix.** Under rules 5 a pool is spared while it is sound at its best marks of the last second. See [a slip or a
slide](../../slip-or-slide.md).

**Cost.** Liquidation after a small move comes 1 to 2 s later, as it already did after a large one.

**Test.** `fixes::money::near_slip_waits` in the engine's tests.
