# Machines of an abandoned forced start traded beside the venue

- **Found by:** reasoning about the fix for [four strays](four-strays-took-over.md), and then shown in the simulator. Release 0.5.0 listed it as its worst
  known issue.
- **How it showed:** Three machines of a forced start that had been given up ran on. An emptied replica heard them first, and made them four. They traded,
  new gateways followed them, and the orders that those acknowledged were lost.
- **Cause:** Nothing recorded which forced start the operator meant, so nodes guessed. The same cause lost the blocks of a survivor that was switched off, let
  `status` and `finalize` believe a stray, let two forced starts share an epoch and its cursors, and let wrong clocks move a forced start's time or keep absent
  replicas out.
- **Fix:** [A forced start is planned](../../planned-forced-starts.md) in the cluster file, and a node enters only the history that its file names.
- **Cost:** `node --force-start` is gone. A host that missed a restore or forced start needs the new cluster file.
- **Tests:** the simulator's `an_empty_replica_returns_to_the_venue_past_three_strays_that_have_run_on_and_never_heard_it`,
  `a_forced_start_waits_for_a_survivor_that_has_not_run_since_the_venue_stopped`, `a_forced_start_follows_no_far_leap_of_the_clocks_unasked` and
  `absent_replicas_follow_a_forced_start_in_which_two_of_four_clocks_were_slow`; the monitor's `a_stray_says_nothing_of_a_stopped_venues_rules`; and on real
  processes `machines_of_a_forced_start_that_was_given_up_take_in_no_empty_replica_and_no_gateway`.
