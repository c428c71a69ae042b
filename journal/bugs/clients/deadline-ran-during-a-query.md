# `place --within-ms` was spent before the order was sent

- **Who found it:** An independent test of the clients, by a model that had not written them. No release had the bug.
- **How it showed:** On an idle venue with 20 ms between regions, `--within-ms 75` was rejected as late 17 times of 30. With 0.4.0 it
  never was.
- **Cause:** The deadline counts from the key, and the command made its key before it read the markets. Since an earlier fix, a
  connection's first query waits for a commit and a block.
- **Fix:** `place` and `replace` make all their queries first. The SDKs make none between a key and its send.
- **Test:** `an_orders_time_counts_from_when_the_markets_have_been_read` in the clients' tests.
- **Cost:** None.
