# One signed order ran twice if a resend differed in an unsigned field

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At a tick of 8 decimals an `Ioc` buy filled, and filled again when it was sent without
  `"vaultAddress": null`. The resend of a resting order or a modify was told that it had failed.
- **Cause:** That field told the SDK from ccxt, and so decided the limit. The copies then differed in content, and the
  second was taken for another request with the same nonce.
- **Fix:** The field chooses only which reading of the request a copy tries first. Each copy then tries the other, so
  [the first copy decides for all](edit-of-ccxts-passed-its-limit.md).
- **Cost:** A resend that differs in that field takes one more round trip.
- **Test:** `test_a_request_runs_once_whatever_is_sent_unsigned_beside_it`, in `tests/hyperliquid/test_markets.py`,
  which fails without the fix.

**Since 0.4.0** that fix is gone: such a market is shown in [a larger unit](../../coin-units.md). The tests are those of a fine
tick in `tests/hyperliquid/test_markets.py`, and `a_link_of_0_3_0_keeps_every_name_and_unit`.
