# An archive with a hole just after a restore under rules 2 stops serving its older history

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** An archive was restored under commit 4d97630, and started too late to get the first new blocks. After the
  upgrade it said that all older blocks and keys were too old. Another archive's files, copied in by the manual, filled the
  hole, but the older ones were served only after a second restart. Until then `status` advised giving them up.
- **Cause:** A node does not count files that a restore [may have undone](copied-pieces-of-an-undone-chain.md). From a copy
  it counted only the files that it lacked, and these had the same names as its own.
- **Fix:** An uncounted file is counted once a folder shows its own file of that name to be true, and the two begin alike.
  A piece begins with the checksums of all its parts.
- **Cost:** Up to 1 MiB of each such file and of its copy is read.
- **A limit:** Without a copy, those blocks are not served. By what the folder holds, they cannot be told from undone ones
  that were copied into it, for [the same reasons](../upgrade/fork-under-rules-2-not-recorded.md) as in a folder that was set aside.
  Serving an undone payout is worse than serving none. The files are kept. If the hole is filled by anything that lacks the
  older blocks, they are served after the next restart.
- **Why no rule can serve one:** Take any block B of the old epoch, and two venues. One was restored to B or later. The other was restored to
  just before B, and its clients sent the undone messages again, with their keys. Both lose the blocks up to the same height. Both folders then
  hold the same old files, and later blocks with the same heights, times, messages and balances. B is true in one and undone in the
  other. Once those keys are retired, only hashes tell the two apart. Each rests on the lost headers, and so on their lost input.
  An independent reader agreed, with two notes. The second venue needs clocks that were set back, which the fault model allows. And a
  snapshot from the fork's first 10 s could still hold a key that proves the blocks up to its own. That is not built.
- **Test:** `a_copy_that_fills_the_hole_at_a_fork_under_rules_2_shows_the_older_files_to_be_true`, which failed without the fix,
  and `an_archive_with_a_hole_at_a_fork_under_rules_2_keeps_what_lies_before_and_serves_none_of_it`, in the executor's `epochs.rs`.
