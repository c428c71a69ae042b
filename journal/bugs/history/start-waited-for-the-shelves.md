# The first start on a large old archive waited while its pieces moved

- **Found by:** a measurement of cold starts.
- **How it showed:** It took 29.5 s with 120,000 pieces a node.
- **Cause:** A start moved them, so that it would list few.
- **Fix:** A start reads their names alone, and they move in the background after the next snapshot.
- **Cost:** Until they have moved, each start lists them. With 120,000, three starts in a row took 1.2 to 1.5 s, where 0.4.0 took 6.9 and
  then 0.2. So the script that first showed [slow starts](start-grew-with-the-archive.md) fails again, as it waits for no snapshot.
- **Test:** `shelved_pieces_are_listed_read_replaced_and_removed_under_their_names`.
