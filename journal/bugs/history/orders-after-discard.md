# With `discard_beyond_mb`, one old order made the whole order history fail

- **Found by:** an independent test of the connectors, by a model that had not written it.
- **How it showed:** `too_old` for every page of a quiet account, also newest first.
- **Cause:** The index is not trimmed, and a page failed at the first block that it named and the archive had discarded.
- **Fix:** The page passes over such blocks, and is `incomplete`. Hyperliquid's `historicalOrders` has no room for that
  mark, and no span, so the index also keeps a copy of what a block says of an account's orders if one is a link's.
  Where another key's order is lost, that answer is still HTTP 410, since a short list would mislead.
- **Cost:** About 150 bytes of index for each order of a link, and a second pass over the blocks that have one.
- **Test:** `orders_whose_blocks_were_discarded_leave_the_rest_and_a_mark` and
  `a_links_orders_and_their_changes_outlast_their_blocks`.
