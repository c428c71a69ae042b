# The tests of a change of workers and of a live upgrade failed a right venue

- **Found by:** runs of the tests of real processes on a loaded machine, and with processes paused at random.
- **How it showed:** `a_change_outlives_a_kill_…` never saw the change wait for replica 6's worker, in three runs of four in which that
  replica's primary was paused now and then. Once, `a_trading_venue_goes_forward_…` could match the store's first ten blocks only by their hashes.
- **Cause:** A change waits only for replicas in reach, and after a kill of everything replica 6 could be the last to return. The store was
  verified as soon as it had those blocks' records, and before it had their input or the first snapshot (inferred).
- **Fix:** Four replicas lack the new worker, so any quorum waits. The simulator now shows that one replica in reach is enough for that.
  The upgrade's test waits until the blocks run again, and still fails if they never do.
- **Cost:** None.
- **Test:** Those, and `a_new_shard_gets_no_holders_until_every_replica_in_reach_has_its_worker`.
