# A ccxt limit order filled 3.8% beyond its limit in a market with a fine tick

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** A buy at 0.00001251 paid 0.00001299.

**Cause.** ccxt keeps 6 decimals at most, and the market was offered as it was listed.

**Fix.** The gateway never sees the price that was meant, and no description of the market changes that: ccxt keeps
6 decimals less those of a size, and counts none for a size step of 1,000. So an `Ioc` limit that may have been cut is
moved to the strictest that can have been meant, and an order that may rest is refused. The SDK rounds only the `Ioc`
limits of its market orders, as another test showed, so its other orders, which [have a null `vaultAddress`](edit-of-ccxts-passed-its-limit.md), are
taken as they are.

**Cost.** ccxt can take and close positions in such a market, but can rest orders only if it is listed in a larger unit.
An `Ioc` limit of ccxt's that is meant to be round there is taken half a step stricter, and the reply says so if nothing fills.

**Why the rest cannot be fixed here.** ccxt rounds before it signs. For a resting buy at 0.00001251 and one at 0.00001349
it sends the same bytes, with 0.000013, so no gateway can rest both where they were meant. It sends that price also for an
`Ioc` buy at 0.00001251 and for a market buy at 0.00001275 with 5% of slippage. An ask at 0.0000128 must fill the second
and must not fill the first, so one has to miss. Its `price_to_precision` keeps more than 6 decimals only for a spot
market, or a size step of 10^16 or more, and would then round every size to that step.

**Test.** `test_a_fine_tick_keeps_its_unit_and_no_limit_is_rounded` and
`test_ccxt_takes_in_a_market_with_a_fine_tick_and_never_beyond_its_limit`, in `tests/hyperliquid/test_markets.py`.
`test_known_issue_ccxt_rests_an_order_at_a_fine_tick` and
`test_known_issue_a_market_order_of_ccxts_fills_within_its_slippage_at_a_fine_tick` show what is left.

**Since 0.4.0** that fix is gone: such a market is shown in [a larger unit](../../coin-units.md). The tests are those of a fine
tick in `tests/hyperliquid/test_markets.py`, and `a_link_of_0_3_0_keeps_every_name_and_unit`.
