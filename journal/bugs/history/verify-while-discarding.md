# `verify` failed on a sound node that had reached `discard_beyond_mb`

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** Of 828 runs, 712 exited 2 and 4 reported damage.
- **Cause:** It began at blocks that had only their input left, and took a piece that had just been discarded for a
  damaged one.
- **Fix:** It begins at the first block that it can run or hash, and lists again if a file has gone. `backup` drops its
  copies of what was discarded meanwhile.
- **Cost:** None.
- **Test:** `an_archive_that_discards_verifies_at_any_time`.
