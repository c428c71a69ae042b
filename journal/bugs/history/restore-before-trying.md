# `restore` set the live data aside before it had tried the backup

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** By reading: a backup that could not be run, or a disk with no room for it, left the host with a new
  epoch and no data in place.
- **Cause:** The files were copied and run only after the old ones had moved.
- **Fix:** The backup is copied and run in a hidden folder first. The operator's folder runs it too, before it chooses
  an epoch.
- **Cost:** Every host runs the last seconds of input once more.
- **Test:** `a_part_of_a_backup_is_refused_and_one_that_cannot_be_run_costs_no_data`.
