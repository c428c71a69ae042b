# The last 0.1 s before a crash escape the check of replayed hashes

- **Found by:** a reading of the code, by a model that had not written it.
- **How it showed:** Only in a test that makes a block run differently. It takes a second bug to do harm.
- **Cause:** The hashes that a node has served are written ten times a second.
- **Fix:** None, and none exists unless a seal waits for a disk. A hash exists only once its block has run. Until a sync ends the disk is the same whatever was served, so only waiting for it closes the gap.
  Every seal would then wait for the archive's disk, and trading would stop when that stalls, which
  `a_slow_disk_costs_trading_nothing_and_the_records_are_made_again_by_replay` forbids. Writing each hash at once was tried,
  and cuts the gap to one sync. But it moves the simulator's draws, and the stories of four forced survivors and of a
  tenfold overload then failed.
  The first was a real loss, and is fixed. The change stays out, since it closes nothing, and its syncs compete with the logs'.
- **Cost:** That would be a synced sector for each block.
- **Test:** `known_issue_a_block_that_was_served_just_before_a_crash_may_come_out_otherwise`.
