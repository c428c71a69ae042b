# Damaged records in the store were not made again

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** A block could not be read, though the store had its input and an earlier snapshot.
- **Cause:** Only peers were asked, and a replay read only the node's own disk.
- **Fix:** Records and fates are replayed from the store.
- **Cost:** Up to 100,000 blocks run again, on a second engine, and the next span waits for that.
- **Test:** `damaged_records_and_fates_are_made_again_from_the_stores_own_input`.
