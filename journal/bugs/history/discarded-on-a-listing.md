# A node discarded a piece whose copy in the store was damaged or gone

- **Found by:** a reading of the store's code, by a model that had not written it.
- **How it showed:** With `discard_beyond_mb`, a piece that was damaged or deleted in the store was discarded all the
  same, so that no sound copy was left. `verify` of the store then failed for good.
- **Cause:** A node went by a listing that may be an hour old. Its scrub reads one piece a minute, which is slower than
  a busy store grows, and on every node it began at the newest piece.
- **Fix:** A node reads the store's copy back before it discards its own, and uploads it again if it is not sound. Each
  node's scrub begins at a piece drawn by chance.
- **Cost:** Every node that discards downloads the whole archive once. The scrub still only samples a large store.
- **Test:** `a_piece_is_not_discarded_while_the_stores_copy_is_damaged_or_gone`.
