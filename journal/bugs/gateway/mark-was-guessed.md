# Two copies of a key could both lack the mark `duplicate`

- **Found by:** a reading of release 0.5.0's known issues.
- **How it showed:** In a scripted test, a copy that had not run was told that it had, after its gateway moved to an executor that had just loaded a snapshot.
- **Cause:** An executor knows which attempt claimed a key only for blocks that it has run itself. For others the gateway took its own first copy for the one.
- **Fix:** That copy is answered `InDoubt`, and the guess is gone. The gateway remembers the outcome's block, so a retry is known to be later and gets the outcome, marked.
- **Cost:** One retry, in a rare case. If the copy in doubt is the one that ran, no copy is unmarked.
- **Test:** `a_copy_is_in_doubt_if_the_next_executor_has_skipped_its_block_and_a_retry_gets_the_outcome`.
