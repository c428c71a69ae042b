# While the store was down, no ccxt bot could start, even to cancel

- **Who found it:** A script in which the store refuses every request and the primaries restart.
- **How it showed:** `metaAndAssetCtxs` got 503, and ccxt loads that before any call. So did `orderStatus` for the cloid of an order that had just filled.
- **Cause:** The last day's candles lie in the store. The look-up by cloid went on into the store for more rows than it needed.
- **Fix:** The day's figures are null while they cannot be read. The look-up falls back on the last minute, or the last 5 s, and answers only if that settles it.
- **Test:** `the_days_figures_are_unknown_while_the_history_cannot_be_read`, `while_older_history_cannot_be_read_a_cloid_shows_a_recent_order`. The second part was not run against a store.
- **Cost:** The figures can also be null for a moment after a failover. A new `userFills` subscription still waits for the store, since an empty snapshot would mislead.
