# A book's snapshot was older than the ticker just before it

- **Who found it:** An independent test of the clients, by a model that had not written them.
- **How it showed:** While another trader only raised the best bid, the snapshot's was below the ticker's in 342 of 600 tries.
- **Cause:** Tickers and counted depth come from the live engine, and show the open block. The gateway took them for reads of
  sealed blocks.
- **Fix:** They count as live views, in the gateway and in both SDKs. So do the updates of the `tickers` feed.
- **Cost:** A query just after such an update waits for the next block.
- **Test:** `a_books_snapshot_has_the_block_that_was_open_for_a_ticker`, and `…waits_for_the_block_that_was_open_for_a_ticker` in
  both SDKs.
