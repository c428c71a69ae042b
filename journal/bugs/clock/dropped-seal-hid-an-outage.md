# An outage had no reopening if a takeover dropped the seal that said it

- **Found by:** the simulator, once a change in the logs had moved its draws.
- **How it showed:** Four followers were frozen for 1,062 ms. The leader said so in a seal as they woke, and they
  replaced it at once. No block came for 1,064 ms, the chain showed 930, and takes ran.
- **Cause:** Each replica that had seen that seal took the outage for said, and the new leader went by their word.
- **Fix:** A seal has spoken only once it has committed, or while its term lasts. Only witnesses that have entered the
  present term are asked.
- **Cost:** After a takeover an outage may be said twice, which lengthens its reopening by a block.
- **Tests:** seed 8 of `seals_that_commit_late_do_not_hide_an_outage`.
