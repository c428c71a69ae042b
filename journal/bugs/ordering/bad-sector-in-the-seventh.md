# Six replicas waited for a seventh that had a bad sector, and it waited for them

- **Found by:** an independent test of the core, by a model that had not written it.
- **How it showed:** Four replicas restarted while three ran on, and one of the four had a bad sector in its primary's log.
  The venue waited for "the seventh replica". No data was lost.
- **Cause:** Six replicas of which three are caught up wait for the seventh, as they do when it is down. It
  [gives up a file only while four others are ready](passing-read-errors-deleted-every-log.md).
- **Fix:** Five peers whose logs are whole will also do. That leaves at most two logs given up, which the fault model allows at a cold start.
  Asking for all six would still have needed a person when two primaries have bad sectors, or one has and another is wiped. Four would let an error that
  passes take a region's three logs, and leave no slack for an old disk. In case the error does pass, the file is moved to `given-up/` and not deleted. So are the segments that it cuts off,
  which used to be written over.
- **Tests:** `a_bad_sector_is_given_up_when_five_with_whole_logs_wait_for_it`, of the node, and `what_a_bad_sector_cuts_off_is_kept_though_the_log_goes_on`, of the store.
