# A node that added its pieces to a span undid another's change

- **Found by:** a reading of the code, by a model that had not written it.
- **How it showed:** Only in a test of the executor. The other node's pieces, or an index that filled a hole, dropped out of
  the manifest.
- **Cause:** The manifest was read, changed and written with no condition.
- **Fix:** It is read again, and written with `If-Match`. A store that refuses or ignores that leaves a window of one
  request.
- **Cost:** One more request for each such change.
- **Test:** `a_node_that_adds_its_pieces_to_a_span_undoes_no_others_change`,
  `a_file_is_replaced_on_the_condition_that_it_is_unchanged_where_the_store_takes_one`.
