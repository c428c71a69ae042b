# `restore` counted blocks that it did not put in place

- **Found by:** a reading of the code, by a model that had not written it.
- **How it showed:** A backup that was copied over a later one promised that one's blocks too.
- **Cause:** It replayed every file in the folder, and copied those of `backup.toml`.
- **Fix:** It replays only those. `export` now also syncs its files.
- **Cost:** None.
- **Test:** `a_backup_that_was_copied_over_a_later_one_restores_only_its_own_blocks`.
