# After a restart, nodes uploaded to an abandoned attempt's files

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** Once the abandoned numbers were discarded, a rolling restart ended the uploads to `attempt-1-`.
  Backups from the store ended there, and a new archive took the abandoned blocks.
- **Cause:** Each process began with the first attempt, and with no block in common took it for its own.
- **Fix:** It begins with the latest attempt that agrees with its blocks, or else with the latest of all.
- **Cost:** One more listing at each start.
- **Test:** `a_restart_does_not_return_to_an_abandoned_attempt_whose_numbers_are_discarded`.
