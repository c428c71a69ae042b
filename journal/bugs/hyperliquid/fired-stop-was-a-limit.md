# A stop-limit that had fired was listed as a plain `Limit`

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** `frontendOpenOrders` gave it no trigger, while `orderStatus` did.

**Cause.** The engine forgot a trigger once its order rested.

**Fix.** Rules 5 keep it until the order ends, and `FullWorkingOrders` gives it. Asking the history instead would have
read blocks for every open order.

**Cost.** A row for each such order. One that fired before `finalize` is still a `Limit`.

**Test.** `fixes/orders/fired_stop_keeps_trigger.rs` of the engine, and `test_a_fired_stop_limit_is_listed_as_one`.
