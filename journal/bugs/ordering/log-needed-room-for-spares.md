# A worker that restarted with under 8 MB free exited

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** Workers that were restarted on nearly full disks exited with ENOSPC, so nobody could cancel.
- **Cause:** A log removed its blank spare files at each start, made new ones of 8 MiB, and stopped if one did not fit.
- **Fix:** With under eight segments free, a log makes no spare, and a start blanks up to three of its old ones in
  place. A file whose zeros do not fit after all is left empty, and grows as it is written.
- **Cost:** On such a disk a start writes up to 24 MiB first, and syncs are slower once the spares are used. Each start
  uses one until the log is next trimmed. A log with no spare and no byte free still stops, as any failed write does.
- **Test:** `a_log_restarts_with_less_room_than_a_segment`, `a_log_with_no_room_for_spares_lives_on_its_own_files` and
  `a_file_whose_zeros_do_not_fit_can_still_be_written`, of the store. They failed without the fix.
  `a_restart_on_a_full_disk_neither_takes_room_nor_gives_any_up` covers the old spares.
