# Damage to an old span stayed until somebody read it

- **Found by:** a reading of the code, by a model that had not written it.
- **How it showed:** Only in a test of the executor. By the first read, the follower that had the last copy may be gone.
- **Cause:** Nothing read a span after every node had read it back.
- **Fix:** Each node checks all files of one old span for every four new ones, and mends it. They are spread over the whole
  past, so seven replicas come to a span about twice while the venue's age doubles.
- **Cost:** A node reads a quarter more from the store.
- **Test:** `old_blocks_that_nobody_reads_are_mended_while_a_follower_still_has_them`.
