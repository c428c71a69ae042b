# A store that lost its newest spans hid all older pages

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** After a failover to a copy that lagged, no page was served and no block left a disk.
- **Cause:** Every way into the spans began at the mark's manifest, and a mark never went back.
- **Fix:** A node goes back to the newest span that is left, and fetches the rest again. What every peer denies is gone
  [until it turns up](late-blocks-stayed-gone.md). A store with no span at all may be the wrong one, so that still waits for
  the operator.
- **Cost:** None.
- **Test:** `the_spans_that_a_store_has_gone_back_on_are_made_again_from_a_follower`.
