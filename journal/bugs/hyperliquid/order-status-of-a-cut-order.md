# `orderStatus` gave the wrong size of a reduce-only order that was cut

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** It said that 1.0 was open where 0.1 rested, and then `filled` with 0.9 left.

**Cause.** It took the size less what had filled.

**Fix.** It shows what the index says is unfilled.

**Cost.** None.

**Test.** `test_an_order_is_shown_as_its_channel_last_showed_it`, in `tests/hyperliquid/test_history.py`.
