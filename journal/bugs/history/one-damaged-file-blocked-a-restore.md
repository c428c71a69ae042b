# One damaged file in the store kept a lost venue from being restored

- **Found by:** a reading of the operator's tools, by a model that had not written them.
- **How it showed:** `backup --from` refused the whole store for any damaged file, even records that a replay makes again.
  With every replica lost, no node was left to repair it.
- **Cause:** It followed the rule for a replica, where the remedy is to back up another.
- **Fix:** It names the file, leaves it out, keeps the backup and exits 1, as for a gap.
- **Cost:** None.
- **Test:** `a_store_with_damaged_or_lost_files_gives_a_backup_and_never_passes_for_whole`.
