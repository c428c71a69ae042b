# After the clock was set back, paging `userFillsByTime` skipped every later fill

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** A client that went on from the last time that it got ended with 2,500 fills of 2,520.

**Cause.** The answer had the first 2,000 in the order of blocks, and so could end at a time beyond those of later
blocks.

**Fix.** It has the first 2,000 by time.

**Cost.** One more page is read for a full answer.

**Test.** `fills_are_paged_by_time_across_a_set_back`, in `crates/roles/hyperliquid/src/tests.rs`.
