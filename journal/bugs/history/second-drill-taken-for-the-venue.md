# With two drills in the live prefix, readers of the store took the second for the venue

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** By reading, and then in a test. `backup --from` would have copied the drill's history.
- **Cause:** Only the folder just before the newest was checked for later blocks, and that was the first drill's.
- **Fix:** At first, the check went on through the older folders. It still took a drill that had run last for the venue, so
  readers are now [told the epoch](../../rival-histories.md#the-store).
- **Cost:** After a restore, `verify s3://` needs the cluster file or the epoch's path.
- **Test:** `a_drill_in_the_store_is_not_taken_for_the_venue_whichever_ran_last`.
