# `orderStatus` called a filled order rejected after a modify that came too late

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** Asked by cloid, it gave `rejected` with nothing filled, so a bot would buy again.

**Cause.** The failed modify carried the cloid, and the newest order with it was shown.

**Fix.** A modify that missed its order is passed over.

**Cost.** None.

**Test.** `test_a_modify_that_came_too_late_does_not_hide_a_fill`, in `tests/hyperliquid/test_outcomes.py`.
