# The first start on a large old archive waited while its pieces moved

- **Found by:** a measurement of cold starts.
- **How it showed:** It took 29.5 s with 120,000 pieces a node.
- **Cause:** A start moved them, so that it would list few.
- **Fix:** A start reads their names alone, and they move in the background after the next snapshot.
- **Cost:** None.
- **Test:** `shelved_pieces_are_listed_read_replaced_and_removed_under_their_names`.
