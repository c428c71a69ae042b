# The backup that 0.2.0 had restored did not bring back the blocks before a hole at its fork

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** With the first two blocks after such a restore lost on every disk, block 5 was too old, and nothing
  could be copied in to cure that.
- **Cause:** Only a child's header shows a block to be true, and [rules 2 record no
  fork](../upgrade/fork-under-rules-2-not-recorded.md).
- **Fix:** 0.2.0 named a restore by the start of its backup's digest, and every data folder still has that name.
  `backup.toml` gives the digest and each file's hash, and that release restored all of a backup. So a copy of that backup
  in `discarded-epoch-copy` now shows its blocks to be true. Without it nothing can. The digest also covers snapshots that
  nodes have pruned and logs that they have rewritten, so a node cannot work it out. And a restore that went back further,
  whose first blocks were lost and whose old archive was copied in, leaves the same pieces, of which some are undone.
- **Cost:** The copy is hashed once at each start while the hole lasts, and must stay there.
- **Test:** `the_backup_that_was_restored_under_rules_2_shows_its_blocks_to_be_true_across_a_hole`,
  `a_manifest_vouches_only_for_its_own_files_and_only_if_the_restore_named_it`.
