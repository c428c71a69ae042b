# The `fills` query and `export` went on across a restore, and skipped fills

- **Found by:** two independent tests, of the connectors and of storage, by models that had not written them. A third
  found `export` by reading.
- **How it showed:** A reader kept 317 fills that had been undone and never saw 303 others, with no error.
- **Cause:** Both used a height's number and ignored its epoch.
- **Fix:** A height must be that of a block, or the one after it. Otherwise the query gives `epoch_ended`, and `export`
  fails.
- **Cost:** `export` no longer takes a bare number for a block of a later epoch.
- **Test:** `the_fills_query_ends_at_a_height_that_a_restore_undid`, and
  `a_venue_that_was_started_a_year_ahead_says_so_and_one_command_corrects_it`.
