# 64 gaps that nobody could fill stopped a node from fetching anything older

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** After an upgrade from a release that had left 80 gaps, a wiped replica fetched back to block 327,
  where its peers had block 1.
- **Cause:** Each round asked for the newest 64 gaps, and an empty answer counted for all.
- **Fix:** A peer is asked for the next 64 until none are left.
- **Cost:** None.
- **Test:** `what_lies_before_many_lasting_gaps_is_fetched`.
