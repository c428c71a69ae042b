# After a new epoch, the store's backup lacked most of the history, and verified

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** The store held blocks 1 to 2108 under one epoch and 1755 to 2290 under the next. `backup --from`
  copied only the second. While a new folder was being filled, it gave a backup of a far older state.
- **Cause:** Readers took only the highest epoch's folder, which nodes fill from their own pieces, oldest first.
- **Fix:** Readers join the folders at their forks, and refuse one that has no block of its own epoch yet. Nodes upload
  outward from the epoch's first block.
- **Cost:** Such a command lists every epoch's folder.
- **Test:** `the_stores_folders_are_read_as_one_archive_without_what_was_undone`.
