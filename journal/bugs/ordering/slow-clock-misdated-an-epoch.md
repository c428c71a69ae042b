# One slow clock in a forced start shut the absent replicas out

- **Found by:** an independent test of recovery, by a model that had not written it.
- **How it showed:** One of four clocks was an hour slow. Replicas that came back later never entered the new epoch.
- **Cause:** [The epoch's date](four-strays-took-over.md) was the earliest that four clocks allow, which is the slowest of
  four. So it seemed to have begun before the old history's last commit.
- **Fix:** The date is the median of the clocks in reach, or the earlier of the middle two.
- **Cost:** None. Two slow clocks of four still make those replicas wait for a person.
- **Test:** the simulator's `absent_replicas_follow_a_forced_start_in_which_one_clock_was_slow`.
