# With a small `discard_beyond_mb`, a restart lost listed fills and ledger lines

- **Found by:** an independent test of operating, by a model that had not written it.
- **How it showed:** With a limit of 1 MB, a ledger went from 4,348 lines to 1,487 at a restart, and was then `incomplete`.
- **Cause:** The index writes its rows every 2,048 blocks or 24 MB, and a restart files the later blocks again. The archive
  had discarded those.
- **Fix:** A piece is discarded only once the index has written its blocks, and the index writes early when a piece waits
  for that. The archive waits only until it is 32 MB over its limit, so an index that is stuck cannot fill the disk.
- **Cost:** Up to 32 MB of disk, and smaller writes of the index under a tiny limit. An index that falls further behind than
  the limit and those 32 MB still misses blocks, and its pages say `incomplete`.
- **Test:** `a_restart_loses_no_rows_of_blocks_that_were_discarded` and `an_index_that_is_stuck_does_not_fill_the_disk`,
  of the executor.
