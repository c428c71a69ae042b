# With two drills in the live prefix, readers of the store took the second for the venue

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** By reading, and then in a test. `backup --from` would have copied the drill's history.
- **Cause:** Only the folder just before the newest was checked for later blocks, and that was the first drill's.
- **Fix:** The check goes on through the older folders, until one of them was inherited whole.
- **Cost:** None.
- **Test:** `a_second_drill_in_the_store_is_not_taken_for_the_venue_either`.
