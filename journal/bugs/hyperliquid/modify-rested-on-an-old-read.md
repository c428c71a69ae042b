# A modify by cloid at a second gateway left both orders open

- **Who found it:** An independent test of Hyperliquid's API, by a model that had not written it.
- **How it showed:** 11 to 14 of 48 modifies that followed an answered one at another gateway missed their order. With `"a": true` they doubled it.
- **Cause:** The cloid was turned into a key by a read that nothing had confirmed. A second read followed only if the cloid was missing, and not if it was found under an old key.
- **Fix:** The one read is confirmed first. Two modifies can still race after their reads, so one that has missed and places anyway first cancels the cloid, or else
  repeats it, which the engine rejects while another order has it.
- **The same mistake elsewhere:** A bracket's entry checked its exits by such a read, and now confirms it too. The other reads that decide a message follow an outcome at the same
  gateway, or can only refuse.
- **Tests:** `a_modify_by_cloid_replaces_the_order_that_another_gateway_has_answered_for` and `one_that_loses_a_race_leaves_one_order_open`.
- **Cost:** A modify by cloid and a bracket wait for one confirmation, which takes about as long as a cancel. Cancels and modifies by `oid` do not.

An independent test of this fix found that the cancel also stopped another item of the same batch that took the cloid. It is now left out in that case (`one_that_misses_does_not_cancel…`).
