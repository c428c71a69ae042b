# A modify by cloid called an order gone that was on its way, and then rested

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** An order and its modify were posted one after the other, with 20 ms between regions. All 60 modifies
were told "never placed, already canceled, or filled", and all 60 orders rested.

**Cause.** The modify looked only at the open orders, and did nothing to stop one that had yet to run.

**Fix.** Before it says so, it cancels the cloid, which stops such an order.

**Cost.** A modify that misses uses one message of the cancel budget, and waits for it.

**Test.** `test_an_order_that_a_modify_has_called_gone_does_not_rest`, in `tests/hyperliquid/test_outcomes.py`.
