# A drill overwrote the venue's fates, and took away its only copy of blocks

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** With both running, withdrawals that had been confirmed were said never to have run, and 9 of 9 sampled
  blocks could no longer be read.
- **Cause:** They [shared a folder](drill-shared-the-venues-folder.md). Pieces of fates are named by times, so both made the
  same names. Each took the other's blocks for an abandoned upgrade's. No reader looked at a piece's tag.
- **Fix:** A node that meets a rival's file leaves it, and moves to another attempt. It reads a name before it writes to it.
  A reader takes a rival's piece for damage. What 0.4.0 moved to `abandoned-*` is read again.
- **Cost:** One more request for each upload, in an epoch that has a tag.
- **Test:** `fates_that_a_drill_of_the_last_release_wrote_over_are_not_believed_nor_written_over_in_turn`.
