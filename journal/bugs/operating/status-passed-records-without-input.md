# `status` exited 0 while the only archive lacked some blocks' input

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** An archive was replaced by the manual, and two `input-*` files were not copied. Their blocks were `too_old`
  and a ledger was incomplete, while `status` told the operator to give the old disk up.
- **Cause:** A block counted as held if its input or its records were. Most records point into the input.
- **Fix:** A block counts only with its input.
- **Cost:** Release 0.1.0 kept little input, so where replicas discard, an archive that has its blocks needs `archive_from`,
  though it can serve them.
- **Test:** `an_archive_that_has_records_without_their_input_is_not_whole`, in the executor's `epochs.rs`. It failed without
  the fix.
