# An unrelated gap in the records made `backup` pass missing fates

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** `backup` exited 0, and `verify` then failed the copy.
- **Cause:** The check compared only how many gaps each kind had.
- **Fix:** The blocks around a gap in the fates are verified, which shows whether they have records.
- **Cost:** That replay, only for a copy with such a gap.
- **Test:** `the_quick_check_of_a_backup_finds_missing_fates_too`.
