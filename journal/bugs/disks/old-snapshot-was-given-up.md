# An old snapshot that failed one read was given up

- **Found by:** a reading of every place that takes a disk's error for permanent, by a model that had not written them.
- **How it showed:** With no peer's copy to be had, damaged records were never made again, since no replay could start.
- **Cause:** The node asked its peers for another until its next restart, and never read its own again.
- **Fix:** It also reads its own again, every 10 s.
- **Cost:** None.
- **Test:** `the_only_copy_of_an_old_snapshot_counts_again_once_it_can_be_read`.
