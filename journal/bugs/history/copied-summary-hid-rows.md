# After a store was moved, pages lacked old rows and called themselves whole

- **Who found it:** An independent test of the operator's tools, by a model that had not written them.
- **How it showed:** A store was moved as the manual says: copy, restart, copy again. Every gateway then left out the 105 oldest
  withdrawals and 294 fills, with `incomplete` false. `status` and `verify` exited 0.
- **Cause:** The new store had made one long span over what it lacked, so its summary began earlier than the old store's of the
  same name. The second copy replaced it. Readers checked where a span begins, but not a summary. Nor did the making of a higher
  summary, for either.
- **Fix:** All check it. A summary that does not fit its own span is made again. If only later spans disagree with it, those are
  made again, and until then reads of that stretch are `unavailable`.
- **Test:** `another_stores_summary_of_the_same_name_hides_no_rows`.
- **Cost:** Reads of such a stretch are `unavailable` until its spans have been made again.
