# The backup of a follower that was cut off exited 0, however old it was

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** It ended at block 127, and a withdrawal had been confirmed in block 297.
- **Cause:** A follower that heard no replica was taken to have outlived them.
- **Fix:** The copy is kept, and the command exits 1.
- **Cost:** So it does when the replicas really are gone.
- **Test:** `a_follower_that_outlives_the_replicas_is_backed_up_with_every_block_that_it_ran`.
