# A ccxt limit order filled 3.8% beyond its limit in a market with a fine tick

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** A buy at 0.00001251 paid 0.00001299.

**Cause.** ccxt keeps 6 decimals at most, and the market was offered as it was listed.

**Fix.** In such a market a price that may have been cut is refused, since the gateway never sees the one that was
meant. The SDK does not round limits, and its requests, which always have `vaultAddress`, are taken as they are.

**Cost.** ccxt cannot place orders in such a market. It must be listed in a larger unit.

**Test.** `test_a_fine_tick_keeps_its_unit_and_no_limit_is_rounded`, in `tests/hyperliquid/test_markets.py`.
