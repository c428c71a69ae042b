# A restore brought back a shard that had no workers

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** The replica had been down while the number of workers fell. After its restore, `status` failed for
  good.
- **Cause:** The guard counted the workers' logs in the backup, and not the shards of its chain.
- **Fix:** `restore` counts those too, and names `--archive-only`.
- **Cost:** None.
- **Test:** `a_change_outlives_a_kill_of_everything_at_each_stage_and_no_worker_is_removed_too_soon`.
