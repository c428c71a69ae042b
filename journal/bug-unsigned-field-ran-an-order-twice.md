# One signed order ran twice if a resend differed in an unsigned field

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At a tick of 8 decimals an `Ioc` buy filled, and filled again when it was sent without
  `"vaultAddress": null`. The resend of a resting order or a modify was told that it had failed.
- **Cause:** That field told the SDK from ccxt, and so decided the limit. The copies then differed in content, and the
  second was taken for another request with the same nonce.
- **Fix:** The field decides nothing. An order counts as ccxt's if its signed action names a builder. ccxt's approval of
  its own builder is accepted, since it otherwise names none in its first orders over a socket.
- **Cost:** ccxt signs a modify just as the SDK does, so at a fine tick `edit_order` gets the price that ccxt has
  rounded to, as under 4d97630. So does an order of a ccxt that has had no approval. An SDK that names a builder is
  treated as ccxt there. ccxt's own fee is on all its orders, and is not charged.
- **Test:** `test_a_request_runs_once_whatever_is_sent_unsigned_beside_it`, in `tests/hyperliquid/test_markets.py`,
  which fails without the fix. `test_known_issue_an_edit_of_ccxts_keeps_its_limit_at_a_fine_tick` shows what is left.
