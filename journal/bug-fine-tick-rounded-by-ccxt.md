# A ccxt limit order filled 3.8% beyond its limit in a market with a fine tick

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** A buy at 0.00001251 paid 0.00001299.

**Cause.** ccxt keeps 6 decimals at most, and the market was offered as it was listed.

**Fix.** Such a market is shown in a larger unit, as `kPEPE`. Where no unit fits, a price that may have been cut is
refused.

**Cost.** Those coins have new names and units.

**Test.** `test_ccxt_keeps_the_limit_and_sees_the_order_whatever_the_tick_and_symbol`, in
`tests/hyperliquid/test_markets.py`.
