# A host that missed a change of the number of workers exited in a loop

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** Its primary said that its data was not written with 2 workers, and exited 1 every second.
- **Cause:** The log is opened before any peer can tell of the new epoch.
- **Fix:** At first such a primary set its data aside. Now a log opens whatever its number of workers, which
  [changes in place](../../changing-shards.md).
- **Cost:** None.
- **Test:** `a_change_outlives_a_kill_of_everything_at_each_stage_and_no_worker_is_removed_too_soon`.
