# `backup` exited 0 on a copy that lacked fates, which `verify` then failed

- **Found by:** reading.
- **How it showed:** The quick check looked only at input and records.
- **Cause:** `verify` finds such gaps by replay, which the quick check does not do.
- **Fix:** It fails if the fates have more gaps than the records, since load leaves both out together. A gap beside an
  unrelated one in the records still passes.
- **Test:** `the_quick_check_of_a_backup_finds_missing_fates_too`.
