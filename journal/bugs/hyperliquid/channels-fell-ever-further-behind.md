# `userFills` and `orderUpdates` fell ever further behind at a gateway with no replica nearby

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** With a fill in every block and the nearest replica 60 ms away, their messages grew older without end,
and no error said so.

**Cause.** Each block took a query of its own, after that of the block before.

**Fix.** The blocks that have come together share one query of fills. Their headers are read 16 at a time.

**Cost.** A message of `userFills` may have the fills of several blocks.

**Test.** `the_fills_of_blocks_that_have_come_together_are_read_together`, in `crates/roles/hyperliquid`.
