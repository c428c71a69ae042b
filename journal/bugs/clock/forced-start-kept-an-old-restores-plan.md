# A venue that had once been restored stayed shut after a forced start

- **Found by:** an independent test of the operator's tools on real processes, by a model that had not written them.
- **How it showed:** After an outage of 10 minutes, only cancels ran until `set-clock`. The clock meanwhile ran through times that undone
  blocks may have had.
- **Cause:** The cluster file keeps the time at which a restore was planned. It bounded the leap of any epoch that the replica had entered.
- **Fix:** It bounds only that of the restore's own epoch. The simulator had hidden this, since it told a primary its epoch only at a start.
  The first fix let a plan that was never carried out bound the epochs before it, which an independent test, by a model, found.
- **Cost:** None.
- **Tests:** the simulator's `a_forced_start_long_after_a_restore_is_not_held_to_the_restores_plan` and
  `nor_to_the_plan_of_a_restore_that_was_never_made`.
