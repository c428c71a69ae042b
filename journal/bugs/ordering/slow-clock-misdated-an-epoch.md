# One slow clock in a forced start shut the absent replicas out

- **Found by:** an independent test of recovery, by a model that had not written it.
- **How it showed:** One of four clocks was an hour slow. Replicas that came back later never entered the new epoch.
- **Cause:** [The epoch's date](four-strays-took-over.md) was the earliest that four clocks allow, which is the slowest of
  four. So it seemed to have begun before the old history's last commit.
- **Fix:** The date is the median of the clocks in reach, or the earlier of the middle two.
- **Cost:** None. Two slow clocks of four still make those replicas wait for a person.
- **Left:** Two clocks that are slow and two that are fast give the same four readings. The later of the middle two would date a start on two
  fast clocks in the future, and if that start were given up, its machines could have the venue set its data aside. The earlier costs only a wait.
- **Tests:** the simulator's `absent_replicas_follow_a_forced_start_in_which_one_clock_was_slow`. What is left is
  `known_issue_absent_replicas_follow_a_forced_start_in_which_two_of_four_clocks_were_slow`.
