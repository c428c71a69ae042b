# `verify` and `export` passed over stored blocks before a gap in the records alone

- **Found by:** a reading of [an earlier fix](sound-replica-was-a-mismatch.md), by a model that had not written it.
- **How it showed:** Only in a test of the cores. With one piece of records missing before the mark, `verify` began at block 201, though it
  could have read every block.
- **Cause:** Any gap before the mark was taken for what a returning replica leaves to the store. But a node also leaves records out under
  load, and those are made from the input.
- **Fix:** A gap in the records counts only if no snapshot and input lead through it. To count only gaps in the input would call a folder
  a mismatch for lacking a snapshot of blocks that the store has.
- **Cost:** None.
- **Test:** `stored_blocks_before_a_gap_in_the_records_alone_are_read_if_the_gap_can_be_run`.
