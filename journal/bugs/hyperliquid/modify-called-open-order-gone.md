# A modify by cloid called an order gone while it rested

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** It took an order whose nonce was later than the modify's.

**Cause.** Newer orders were passed over, so that a resend could not take one.

**Fix.** A modify takes any open order with the cloid. One that finds none takes its key with a message that does
nothing, so no resend can run. It says "gone" only if a second look finds no such order.

**Cost.** A modify that finds no order waits for a seal.

**Test.** `test_a_modify_by_cloid_takes_an_order_with_a_later_nonce_unless_it_was_told_of_none`, in
`tests/hyperliquid/test_outcomes.py`.
