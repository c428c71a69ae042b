# A backup taken during the upgrade got a snapshot of an empty venue

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** `backup`, `verify` and `restore` exited 0, and all seven primaries then exited with 78.
- **Cause:** While the last block has rules 1, the state is in the release's engine, and the snapshot was taken of the
  other.
- **Fix:** Such a state is written in the release's format, and the keys that retired meanwhile as a piece. `verify`
  compares each snapshot with its block.
- **Cost:** None.
- **Test:** `a_released_archive_is_restored_up_to_its_last_input_and_no_further`.
