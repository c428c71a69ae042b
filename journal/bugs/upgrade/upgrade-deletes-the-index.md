# After the upgrade, fills and ledger lines of discarded blocks were no longer listed

**Found by** a reading of the change's upgrade steps, by a model that had not written it.

**How it showed.** The fixes to pages by time and to orders' states changed what the index holds, so a node makes it
again. With `discard_beyond_mb` the old one also listed fills and ledger lines of blocks that are gone. At first it was
deleted, and then kept but not read. No release had this.

**Cause.** The index was taken for a cache of the archive, which it is not once blocks are discarded.

**Fix.** The new index inherits each stretch of blocks that is gone and that `index/past-2` lists. It reads fills, trades,
ledger lines and withdrawals there, and files the clock and the candles again. The old index is never written, so a kill
costs only time. It is removed when nothing was inherited from it. Until the new one has caught up, the node discards no
block that neither lists.

**Cost.** The old index's room, for good on a node that had discarded. Its first start reads all the old trades once.

**Tests.** `crates/io/index/tests/older.rs`, on an index that commit 4d97630's code wrote, and
`fills_of_discarded_blocks_are_still_listed`, on a whole venue that its binary left.
