# At a fine tick, ccxt's `edit_order` rested beyond the limit that was meant

- **Who found it:** its authors, who listed it as a limit.
- **How it showed:** An edit to 0.00001251 rested at 0.000013. So did an order of a ccxt whose builder was not approved.
- **Cause:** A request counted as ccxt's only if it named a builder, and a modify names none. What else tells ccxt from
  the SDK is unsigned, and [had once made one request run twice](unsigned-field-ran-an-order-twice.md).
- **Fix:** The unsigned `vaultAddress` chooses which reading a copy tries first, and no more. A copy that finds its key
  taken tries the other reading before it moves to another key. One that is turned down takes the key with a message that
  does nothing, as an expired one does. So all copies get the first one's answer.
- **Cost:** Such a refusal takes a commit, and a cancel from the link's share. As with any refused modify, the old order
  is cancelled. A third client that leaves out `vaultAddress` is read as ccxt, and the error tells it what to send.
- **Test:** `test_an_edit_of_ccxts_keeps_its_limit_at_a_fine_tick` and
  `test_the_first_copy_of_a_request_decides_how_its_price_is_read`, in `tests/hyperliquid/test_markets.py`.

**Since 0.4.0** that fix is gone: such a market is shown in [a larger unit](../../coin-units.md). The tests are those of a fine
tick in `tests/hyperliquid/test_markets.py`, and `a_link_of_0_3_0_keeps_every_name_and_unit`.
