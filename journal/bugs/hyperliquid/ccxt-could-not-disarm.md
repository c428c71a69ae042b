# ccxt could not turn the dead-man switch off

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** `cancel_all_orders_after(0)` was turned down, and the switch fired.

**Cause.** It sends its nonce as the time, which the SDK could send to mean "now".

**Fix.** That turns the switch off if it is signed as ccxt signs. The SDK's is still turned down.

**Cost.** None.

**Test.** `test_ccxt_turns_the_dead_man_switch_off`, in `tests/hyperliquid/test_closing.py`.
