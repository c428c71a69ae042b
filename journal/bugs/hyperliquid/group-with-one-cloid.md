# ccxt's bracket with a `clientOrderId` was a duplicate of itself

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** A `normalTpsl` placed nothing, and a `positionTpsl` lost its stop-loss.

**Cause.** ccxt gives one cloid to every order of a group, and no two open orders of a link may share one.

**Fix.** The entry keeps it, or else the first exit, whose cancel [ends the second too](cancel-left-half-a-pair.md). A gateway of release 0.4.0 cannot place such an exit again: it
sends the cloid, which is taken, or names an order that has ended.

**Cost.** The other exits have no cloid.

**Test.** `test_ccxt_places_a_group_that_has_one_cloid_and_only_once`, in `tests/hyperliquid/test_triggers.py`.
