# With `discard_beyond_mb`, one old order made the whole order history fail

- **Found by:** an independent test of the connectors, by a model that had not written it.
- **How it showed:** `too_old` for every page of a quiet account, also newest first.
- **Cause:** The index is not trimmed, and a page failed at the first block that it named and the archive had discarded.
- **Fix:** The page passes over such blocks, and is `incomplete`.
- **Cost:** None.
- **Test:** `orders_whose_blocks_were_discarded_leave_the_rest_and_a_mark`.
