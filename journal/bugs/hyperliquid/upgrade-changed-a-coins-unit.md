# After an upgrade, a running Hyperliquid bot's orders were read in a unit 1,000 times larger

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** A sale of 1,000,000 made a position of -1,000,000,000, and `market_close` found no position. No
release had this.

**Cause.** The first fix for [ccxt's rounding](fine-tick-rounded-by-ccxt.md) showed a market with a fine tick in a
larger unit. Orders name a market by number, and clients read its unit once.

**Fix.** That is undone: a coin always has its market's unit. ccxt's rounded prices are refused instead.

**Cost.** ccxt cannot rest orders in such a market.

**Test.** `test_a_fine_tick_keeps_its_unit_and_no_limit_is_rounded`, in `tests/hyperliquid/test_markets.py`.

**Since 0.4.0** that fix is gone: such a market is shown in [a larger unit](../../coin-units.md). The tests are those of a fine
tick in `tests/hyperliquid/test_markets.py`, and `a_link_of_0_3_0_keeps_every_name_and_unit`.
