# A `/` in a symbol hid that market's orders, position and fills from ccxt

**Found by** an independent test that tried other systems' public bug reports, by a model that had not written it.

**How it showed.** In `EUR/USD-PERP` a bot could trade, and saw itself flat.

**Cause.** ccxt takes a coin with `/` or `@` for a spot pair.

**Fix.** Both become `-`.

**Cost.** Those coins have new names.

**Test.** `test_ccxt_keeps_the_limit_and_sees_the_order_whatever_the_tick_and_symbol`, in
`tests/hyperliquid/test_markets.py`.
