# ccxt showed a delisted market as active

**Found by** an independent test that tried other systems' public bug reports, by a model that had not written it.

**How it showed.** `active` was true, and every order was rejected.

**Cause.** `meta` had no `isDelisted`.

**Fix.** It has.

**Cost.** One more query, at most ten times a second.

**Test.** `test_a_delisted_market_is_not_active`, in `tests/hyperliquid/test_markets.py`.
