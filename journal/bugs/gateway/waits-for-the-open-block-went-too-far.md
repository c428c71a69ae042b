# Waits for the open block held up look-ups and long reads

- **Found by:** an independent test of the fixes to the gateway, by a model that had not written them.
- **How it showed:** After one read of an account as an outage began, look-ups of old keys were `unavailable` until it ended.
  While a link traded, each page of `historicalOrders` took a block.
- **Cause:** [The fix for stale reads](reads-missed-the-open-block.md) made every query wait for a block that might never be
  sealed, and each page wait anew.
- **Fix:** A query about a record is first put to any node, and waits only if the answer is not final. A page that goes back
  from a cursor does not wait, so its statuses are only as new as the first page, at worst.
- **Cost:** Such a query may be asked twice.
- **Test:** `what_can_no_longer_change_is_read_though_a_block_that_was_shown_is_never_sealed` and the one after it.
