# `backup` exited 0 on a backup that held no block

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** A replica got a new disk while the venue was down, and never caught up. `backup` copied it and exited
  0, and `restore` refused the copy.
- **Cause:** An empty archive passed, since a young venue has all its blocks in the logs. Nothing looked at the logs.
- **Fix:** A stopped replica with no archived block is refused unless its primary's log leads from the genesis to a block.
- **Cost:** None.
- **Test:** `a_replica_that_never_caught_up_makes_no_backup`, in `tests/operations/backups.rs`.
  It failed without the fix.
