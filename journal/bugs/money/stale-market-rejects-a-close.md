# A stale market made a close in another market fail whole

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** An immediate-or-cancel close of 100 lots got `StaleOracle`, though 99 were bid near the mark, because one more was bid
far off.

**Cause.** Two fixes met. One moves in the limit of such an order, and the other rejects an order that would have to trade beyond its moved
limit.

**Fix.** Under rules 5, an order that only closes takes what it can while its pool is in a stale market, unless it is fill-or-kill. The
first version asked that its limit had moved all the way in, so a second test found that a slightly richer account was still rejected.

**Cost.** None.

**Test.** `fixes::money::stale_binds_trades` in the engine's tests.
