# At a fine tick the SDK's `market_close` could not close, and an exact `Ioc` limit missed

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** A limit that meant 0.00001339 was sent as 0.000013 and taken as 0.0000125, which was under the bid.
- **Cause:** The SDK rounds to 6 - `szDecimals` decimals, so each of its round `Ioc` limits was taken at the strictest
  that can have been meant. An exact limit and a rounded one are the same bytes.
- **Fix:** Such a market's `szDecimals` goes below 0, as far as its lot allows and down to -2. The SDK then keeps up to
  8 decimals, and its limits are taken as they are.
- **Cost:** Where the tick is finer still, and for ccxt, no rule serves both callers. The strict one stays, since a miss
  is reported and can be sent again, and a fill beyond a limit cannot be undone. An SDK that read the markets before the
  upgrade rounds as before until it is started again.
- **Why the rest cannot be fixed here:** At a tick of 9 decimals, the SDK sends the same bytes for an `Ioc` buy at exactly
  0.00000126 and for `market_open` at 0.000001251 with 0.5% of slippage. An ask at 0.00000126 must fill the first and must not
  fill the second. With `szDecimals` of -3 it would keep the ninth decimal, and then raise an error instead of sending it.
- **Test:** `test_the_sdk_closes_and_takes_at_a_round_limit_with_a_fine_tick`, in `tests/hyperliquid/test_markets.py`.
  `test_known_issue_the_sdk_takes_at_its_limit_where_it_cannot_reach_the_tick` shows what is left.

**Since 0.4.0** that fix is gone: such a market is shown in [a larger unit](../../coin-units.md). The tests are those of a fine
tick in `tests/hyperliquid/test_markets.py`, and `a_link_of_0_3_0_keeps_every_name_and_unit`.
