# One damaged piece of input in the store left a lost venue with no backup

- **Found by:** an independent test of storage, by a model that had not written it.
- **How it showed:** `backup --from` left the piece out, then said that the archive lacked a block, and emptied the folder.
- **Cause:** [The earlier fix](one-damaged-file-blocked-a-restore.md) let a file be left out, but input beyond a gap was
  still refused. Its test damaged only records.
- **Fix:** A backup of the store ends before the gap, names the block, and exits 1. The store keeps what follows.
- **Cost:** None.
- **Test:** `a_store_with_damaged_or_lost_files_gives_a_backup_and_never_passes_for_whole`.
