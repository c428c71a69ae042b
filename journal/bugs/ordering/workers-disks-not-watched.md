# Workers' own disks were not watched

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** With workers on machines of their own and their disks nearly full, orders went on and nothing warned.
  At their next restart all the workers failed, and nobody could cancel.
- **Cause:** Only the executor looked at its disk.
- **Fix:** A worker looks too, exports `disk_low` and `disk_free_bytes`, and tells its executor. A replica has room only if
  all its workers have. `reserve_mb` is meant for an archive, so it can only lower a worker's reserve.
- **Cost:** One `statvfs` every 250 ms on a worker's thread, and one more message between nodes.
- **Test:** `a_replica_whose_workers_disk_is_nearly_full_has_no_room`, of the executor.
  It failed without the fix.
