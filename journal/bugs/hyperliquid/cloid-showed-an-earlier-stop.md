# `orderStatus` by cloid showed a stop from before a modify

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** A stop that had filled was `canceled` once a repeated modify had been rejected. So was one that was
rejected as it fired.

**Cause.** From any rejected order the search went back to the order that it named, past newer ones.

**Fix.** The search takes the newest order that is not a rejected modify. A stop that has fired is not one.

**Cost.** A second search where the newest order is a rejected modify.

**Test.** `test_a_rejected_modify_does_not_hide_a_stop_that_has_filled` and
`test_a_modified_stop_that_is_rejected_as_it_fires_keeps_its_cloid`, in `tests/hyperliquid/test_triggers.py`.
