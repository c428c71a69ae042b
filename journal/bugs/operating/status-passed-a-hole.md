# `status` exited 0 while the only archive had a hole

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** An archive was down for longer than the replicas kept blocks. It held blocks 1 to 181 and those from
  807 on, and `status`, the manual's test before an old disk is given up, passed it.
- **Cause:** `status` read only the archive's oldest block.
- **Fix:** A node also says from which block it has every one, and `status` holds that to `archive_from`.
- **Cost:** Where replicas discard, an archive with the gaps that release 0.1.0 left needs `archive_from`.
- **Test:** `an_archive_that_was_away_for_too_long_says_where_its_hole_ends`, in the executor's `epochs.rs`.
  It failed without the fix.
