# A host that missed a change of the number of workers exited in a loop

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** Its primary said that its data was not written with 2 workers, and exited 1 every second.
- **Cause:** The log is opened before any peer can tell of the new epoch.
- **Fix:** If the cluster file names a later restore, the primary sets its data aside and starts afresh. Otherwise it
  exits 78 with advice.
- **Cost:** None.
- **Test:** `a_venue_gains_and_loses_workers_with_its_money_and_its_whole_record`.
