# `verify` exited 0 on damage and on gaps

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** It passed a damaged newest snapshot, damaged or missing fates and missing oldest pieces, and exited
  2 on other gaps. A backup with that snapshot could not be restored.
- **Cause:** It read only the snapshot that it started from, looked for fates without the shift of a set-back, and took
  any first block for the start.
- **Fix:** It checks every file, compares each snapshot with its block, and looks for gaps at the start, at the end and
  in the fates. `backup` checks snapshots and logs, and reports gaps. `restore` falls back to an older snapshot.
- **Cost:** `verify` reads the archive twice, and exits 1 on a node that is still fetching.
- **Test:** `damage_to_any_one_file_is_found`, `a_missing_start_a_missing_end_and_missing_fates_are_gaps`, and
  `with_any_one_file_damaged_or_gone_a_backup_is_refused_or_restores_all_that_verified`.
