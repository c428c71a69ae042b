# Orders that were already cancelled set the funding rate

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Just before each sample a short posted 257 bids at 5% over the mark and sent a cancel-all, all in one
block. Nobody could hit them, and the next rate went to its cap.

**Cause.** A sweep of over 256 orders only marks them dead, and they leave the book at the end of that seal or a later
one. The sample came first, and added up each level's lots, dead or alive.

**Fix.** Under rules 3 a sample reads the orders of each level beyond the mark, and leaves out those that a sweep or a
due timer has ended. A level with no live order is not one of the 256.

**Cost.** Every 5 s, a pass over the orders beyond the mark, as far as the impact size.

**Test.** `money::funding::cancelled_orders_set_no_rate` in the engine's tests.
