# A snapshot that could not be opened was deleted as damaged

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** After a forced start by root, the units' restart loop got `Permission denied` and deleted every
  snapshot but the first. The logs had been pruned, so the venue never started again.
- **Cause:** `snapshot::load` called every failure of `open` or `read` damage, and `Snapshots::open` removed the file.
  The checks of pieces and of old snapshots made the same mistake.
- **Fix:** `Fault::of` tells wrong bytes from a failure to read. A snapshot that may not be opened stops the process.
  One that the device cannot read is passed over and kept. A damaged one goes only once a newer one is stored.
- **Cost:** None.
- **Test:** `a_snapshot_that_cannot_be_opened_is_kept` and `a_damaged_snapshot_goes_only_once_a_newer_one_is_stored`, in
  the executor's `failed_reads.rs`.
