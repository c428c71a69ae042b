# After a failover, a read could be older than a margin feed's update

- **Who found it:** An independent test of the clients, by a model that had not written them, by reading.
- **How it showed:** In scripted tests, an update for block 110 held the margin of block 115, and the next gateway was asked at 110.
  On one connection, a book's snapshot lacked the block that had been open for the margin.
- **Cause:** A margin is read from the live engine, after the block that called for it. The gateway and both SDKs took it for a
  view of that block, as they [once did tickers](book-older-than-a-ticker.md).
- **Fix:** It counts as the answer to a query would. The feed also resumes after the view's own block, so it cannot go back either.
- **Cost:** A book's snapshot, or a query at another gateway, just after such an update waits for the next block.
- **Test:** The gateway's `a_books_snapshot_has_the_block_that_was_open_for_a_margin_feed`, and
  `…nothing_is_older_than_the_view_in_a_margin_feed` in both SDKs.
