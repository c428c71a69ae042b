# A primary's restart forgot that its stopped worker's disk was full

- **Found by:** an independent test of full and failing disks, by a model that had not written the code.
- **How it showed:** 50 of 50 takes filled while only three replicas had room.
- **Cause:** The worker's last word was only in memory.
- **Fix:** The archivist stores which disks are nearly full, in `.low-disks`. Release 0.4.0 passes over that file.
  Until its executor has loaded, a primary says what the last seal said.
- **Cost:** A write of nine bytes at each change.
- **Test:** `a_restart_forgets_no_full_disk_though_its_worker_has_stopped`.
