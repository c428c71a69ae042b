# Fills beyond 2,000 in one block could not be read through Hyperliquid's API

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** Paging by time gave 2,001 of 2,501, and `userFills` gave one.

**Cause.** An answer ended inside a block, whose fills all have one time, or dropped that block.

**Fix.** `userFillsByTime` reads to the end of its last time, and `userFills` keeps a block that it cuts.

**Cost.** An answer may have over 2,000 rows.

**Test.** `test_all_fills_of_a_large_block_can_be_read`, in `tests/hyperliquid/test_history.py`.
