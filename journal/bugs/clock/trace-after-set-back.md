# After the clock was set back, `trace` and the operator's `fate` said that keys which ran never had

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** `never_ran` for three of three keys that had run after `set-clock`.
- **Cause:** The command line bisected headers by time, and took a block that was not kept for an early one.
- **Fix:** It asks the index for all the blocks in which the key could have run.
- **Cost:** Both commands need an index that has caught up.
- **Test:** `a_key_is_sought_in_every_block_that_could_have_run_it`, and
  `a_venue_that_was_started_a_year_ahead_says_so_and_one_command_corrects_it`.
