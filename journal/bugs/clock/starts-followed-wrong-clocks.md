# A restore, a forced start and `up` followed wrong clocks however far

- **Found by:** a reading of the rule, and then shown in the simulator.
- **How it showed:** On clocks that were a year ahead, the first block of the new epoch was a year on, so every timer
  was due.
- **Cause:** An operator's being at hand was taken for a confirmation of the clocks.
- **Fix:** They [leap by 5 minutes at most](../../clock-never-goes-back.md#options), as a cold start does. A restore
  counts those from the operator's own clock at its planning. For a start that has no such clock, the fix was
  [undone](expired-cancel-ran-after-a-forced-start.md). So it was for `up`, where waiting for a person broke every script
  that starts a local venue again on another day.
- **Cost:** One command after a longer restore.
- **Tests:** the simulator's `known_issue_a_forced_start_follows_no_far_leap_of_the_clocks_unasked`,
  `a_restore_follows_no_far_leap_of_the_clocks_unasked` and `a_restore_leaps_as_far_as_the_operators_clock_agrees`.
