# A damaged piece that its neighbours overlapped was never removed

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** The replica's alert never cleared, and `backup` and `verify` of it kept failing.
- **Cause:** Only the arrival of a new piece removed a damaged one, and with no gap nothing was fetched.
- **Fix:** A damaged piece that sound ones cover is removed at once.
- **Cost:** None.
- **Test:** `a_damaged_piece_that_its_neighbours_overlap_is_removed`.
