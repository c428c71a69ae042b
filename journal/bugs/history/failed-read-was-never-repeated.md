# One failed read of each newest snapshot stopped a cold start for good

- **Found by:** an independent test of full and failing disks, by a model that had not written the code.
- **How it showed:** All seven waited for a peer's snapshot, though every file was sound.
- **Cause:** A snapshot that gave EIO once was forgotten. So was a piece, until the next restart.
- **Fix:** A node that needs a snapshot tries its own again each second. The scrub tries such pieces again.
- **Cost:** None.
- **Test:** `a_snapshot_that_could_not_be_read_at_the_start_is_loaded_once_it_can_be` and
  `the_only_copy_of_a_piece_counts_again_once_it_can_be_read`.
