# Hyperliquid's clients saw no liquidation, no penalty and no liquidation price

**Found by** an independent test that tried other systems' public bug reports, by a model that had not written it.

**How it showed.** `fetch_my_liquidations` was empty, and 602.5 had left the account with no fill to show it.

**Cause.** A fill's kind was dropped, the penalty is a ledger line, and `liquidationPx` was a constant.

**Fix.** The fill is marked and has the penalty as its fee. The price is worked out from the account's margins.

**Cost.** One more query for an answer that has a liquidation.

**Test.** `test_a_liquidation_is_foretold_marked_and_paid_for`, in `tests/hyperliquid/test_markets.py`.
