# An old archive's files brought undone deposits and withdrawals back

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** After a restore, the manual's steps copied a lost archive's files into a new one. Its gateway then
  listed a deposit and payouts that the restore had undone, and `status` exited 0.
- **Cause:** Pieces are named by blocks' numbers, with no epoch, and a node trusted every piece in its folder.
- **Fix:** At its start, a node that has left epoch 0 works out where its chain forked, from the engine's record and from
  the hashes in its pieces. Pieces and snapshots beyond a fork are renamed to `undone-NAME`, with the fates that the undone
  blocks may have settled. What lies before the fork is kept, and the rest is fetched or replayed.
  Of a fork under rules 2, nothing is known once the blocks around it are gone. The older pieces then stay where they are,
  and are not served, unless a snapshot among them shows that the clock alone began the epochs since.
- **Cost:** Such a start lists the folder once more, and reads a few headers for each run of pieces. An archive that has lost
  the blocks around a restore under rules 2 reads its older fates at each start. It serves its older blocks only once it has
  fetched them again, or has restarted with the hole filled.
- **Later:** Two histories of one epoch are told apart by [their tags](../../rival-histories.md#epochs).
- **Test:** `an_old_archives_files_that_are_copied_in_bring_back_nothing_that_was_undone`,
  `nor_do_they_once_no_node_has_the_blocks_around_the_fork` and `copied_files_bring_back_nothing_long_after_a_fork_under_rules_2`,
  in the executor's `epochs.rs`. They failed without the fix.
  `blocks_before_a_hole_stay_served_if_only_the_clock_was_set_in_it_under_rules_2` failed when the snapshots were not asked.
