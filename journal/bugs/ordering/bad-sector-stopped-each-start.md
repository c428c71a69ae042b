# A bad sector in a log stopped its node at each start

- **Found by:** an independent test of disks and libraries, by a model that had not written them, from reading. A test of
  the core then showed that the first fix missed a file's first sector.
- **How it showed:** The node named the file and exited, until it was given an empty folder. The contract has a node with
  a damaged disk catch up.
- **Cause:** No failed read counted as damage. A damaged log is cut short for good, and an error that passes could do that
  to all seven. The first fix counted only failures of the log's own opening, but the upgrade reads every header before that.
- **Fix:** A start that fails with `EIO`, in either place, leaves a mark beside the file if
  [four other replicas are ready](passing-read-errors-deleted-every-log.md). After three marks, a file that still cannot
  be read counts as lost, and the log as damaged. A disk that is away takes no mark, and a start that succeeds clears them.
- **Cost:** Three failed starts.
- **Test:** `a_header_that_stays_unreadable_costs_only_time`, which was expected to fail before, and
  `failures_that_pass_do_not_add_up_to_damage`, of the store.
  The second failed when marks alone condemned a file. `a_bad_sector_that_the_upgrade_meets_is_given_up_like_any_other`.
