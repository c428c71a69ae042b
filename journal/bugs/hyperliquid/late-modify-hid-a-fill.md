# `orderStatus` called a filled order rejected after a modify that came too late

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** Asked by cloid, it gave `rejected` with nothing filled, so a bot would buy again.

**Cause.** The failed modify carried the cloid, and the newest order with it was shown.

**Fix.** A modify that missed its order is passed over. Another test then showed the same of a modify that is rejected
after it has ended its order, which had filled 90%. For that one, the order that it ended is shown.

**Cost.** One more look-up in the second case.

**Test.** `test_a_modify_that_came_too_late_does_not_hide_a_fill` and
`test_a_rejected_modify_does_not_hide_what_its_order_had_filled`, in `tests/hyperliquid/test_outcomes.py`.
