# Gateways never followed a restore that undid a start on fast clocks

- **Found by:** an independent test of recovery, by a model that had not written it.
- **How it showed:** A restore on clocks 3 minutes ahead was made again on right ones. No gateway followed, even after a
  restart.
- **Cause:** [Their epoch's date](four-strays-took-over.md) was later than the new one's, and counted as wrong only if it
  was over 5 minutes in the future.
- **Fix:** A node without commits disregards any date that has yet to come.
- **Cost:** A gateway whose clock is slow by more than its epoch's age follows strays that trade. One that first hears the
  new epoch after the wrong date has passed still waits for a person.
- **Test:** the simulator's `gateways_follow_a_restore_from_an_epoch_that_began_on_clocks_three_minutes_ahead`.
