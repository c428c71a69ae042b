# A follower that outlived the replicas lost up to 20 s of blocks, even on SIGTERM

- **Found by:** an independent test of operations, by a model that had not written it.
- **How it showed:** It had run block 725. `backup` refused it and advised a stop, and the backup then ended at block 122.
- **Cause:** Input was written only with a snapshot or at 32 MiB, and both need another block.
- **Fix:** The [tail](../../the-archivist.md#the-last-second). A process that ends lets its archivist finish first, and
  `backup` takes a running follower when no replica answers.
- **Test:** `a_block_outlives_a_power_cut_a_second_later_whatever_follows_it`,
  `a_follower_that_outlives_the_replicas_is_backed_up_with_every_block_that_it_ran`.
