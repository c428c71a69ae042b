# With a store, `verify` failed a sound new disk

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** It said that a block was not in the archive, until the node's third snapshot.
- **Cause:** The genesis snapshot was taken to mean that every block was due, whatever the mark said.
- **Fix:** Blocks up to the mark are not missed.
- **Cost:** None.
- **Test:** `a_new_disk_verifies_while_it_still_has_its_genesis`.
