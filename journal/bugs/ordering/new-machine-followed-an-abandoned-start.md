# A new machine followed a start that 0.5.0 had forced, even one that was given up

- **Found by:** reading. It was what was left of [the strays that took in an empty replica](strays-took-in-an-empty-replica.md).
- **How it showed:** Until `finalize`, a node with no past entered any later epoch with its cluster file's id, if that traded or had four primaries. A new gateway could
  so acknowledge orders in a history that was not the venue's.
- **Cause:** Release 0.5.0 recorded no forced start, so the node guessed. Nothing that machines say tells the venue from a start that was given up.
- **Fix:** The guess is deleted. A node enters only the epoch that its cluster file names. `status` warns while four replicas are caught up in one that it does not name.
- **Cost:** In such a venue no new machine joins between the roll and `finalize` or `keep-epoch`. If it also needs new machines for a cold start in that time, it takes a forced
  start, which [the guess had been added to avoid](empty-replica-missed-an-unplanned-epoch.md). The test of that upgrade now replaces its machines after `finalize`.
- **Test:** `a_new_machine_joins_a_start_that_no_cluster_file_names_only_after_keep_epoch`.
