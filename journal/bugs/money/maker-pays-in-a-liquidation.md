# A maker paid its fee on a liquidation's fill

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** It paid 1.79, where the manual has no fee or rebate.

**Cause.** Only the taker's rate was set to 0.

**Fix.** Under rules 5 both are.

**Cost.** The venue loses those fees.

**Test.** `fixes::money::liquidation_is_free` in the engine's tests.
