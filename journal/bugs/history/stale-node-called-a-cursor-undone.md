# A node that was cut off called a good cursor undone

- **Found by:** a reading of the index, by a model that had not written it.
- **How it showed:** Only in a test of the gateway. The manual tells an operator who gets `epoch_ended` to take payments out
  of the books.
- **Cause:** An index takes a cursor that is 4,096 blocks ahead for another history's, and the gateway passed that on
  however far behind its node was.
- **Fix:** `EpochEnded` from a node that is not current becomes `Unavailable`.
- **Cost:** None.
- **Test:** `a_node_that_is_cut_off_calls_no_cursor_undone`.
