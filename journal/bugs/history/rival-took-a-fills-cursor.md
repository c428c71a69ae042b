# A second restore with the same epoch took the first one's cursors

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** A page after an undone fill passed over 84 fills of the new history.
- **Cause:** Only the cursor's height was compared, and both histories have that height.
- **Fix:** After a restore or forced start, a cursor must name a row of that account or market, or an end of its block. That
  leaves a rival which has a row of the same account at the same block and place. Both have then given out the same text, so
  no venue can tell whose it is. Only a longer cursor could, and that was not done: a cursor is a trade id, which is
  promised to stay the same for ever. Venues that were restored before would change their ids in an upgrade, and old and new
  SDKs would name one fill differently.
- **Cost:** In later epochs a page with a cursor looks up one row, and a page of orders or transfers reads that block.
- **Test:** `a_cursor_at_which_this_history_has_no_such_row_is_a_rivals`. What is left is
  `known_issue_a_fills_cursor_is_taken_by_a_rival_that_has_given_the_same_one`.
