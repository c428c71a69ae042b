# Restoring a backup of 0.1.0 without logs kept undone blocks, and never archived the real ones

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** 354 undone fills were listed, and keys that had run in the new epoch were said never to have run.
- **Cause:** The restore removed later pieces, but knew nothing of the release's tables, which became pieces at the
  first start.
- **Fix:** Tables are converted first, and every piece is cut at the last block. A backup of an unconverted follower now
  has its tables too.
- **Cost:** None.
- **Test:** `a_released_archive_is_restored_up_to_its_last_input_and_no_further`.
