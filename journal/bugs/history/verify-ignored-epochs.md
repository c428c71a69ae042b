# `verify` passed for a height that a restore had undone

- **Found by:** a reading of the operator's tools, by a model that had not written them.
- **How it showed:** `verify --to HEIGHT` exited 0 on an archive that had another block of that number, in a new epoch.
- **Cause:** An archive finds blocks by their numbers. Only `export` compared the epochs.
- **Fix:** Both commands open the archive through one check, which names the height that is there.
- **Cost:** After a new epoch, a bare block number is refused.
- **Test:** `a_venue_that_was_started_a_year_ahead_says_so_and_one_command_corrects_it`.
