# An order's history said that it ended when it was placed

**Found by** an independent test that tried other systems' public bug reports, by a model that had not written it.

**How it showed.** `statusTimestamp` was 5 s early, and an old order that had just filled was not in
`fetch_closed_orders`.

**Cause.** The index kept no time for a change, and orders were chosen by their placing.

**Fix.** The time is that of the last change. The index lists the blocks in which an account's resting orders changed, and
older orders that are named there are added.

**Cost.** A look-up for each order that is added, and 8 bytes of index for each account and block with a change.

**Test.** `test_an_old_order_that_has_just_filled_is_in_the_history` and
`test_an_old_order_that_has_just_been_cancelled_is_in_the_history`, in `tests/hyperliquid/test_history.py`.
