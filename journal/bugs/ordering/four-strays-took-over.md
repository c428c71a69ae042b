# Four stray machines made the venue set all its data aside

- **Found by:** reasoning about the fix for three, and then shown in the simulator and on real processes.
- **How it showed:** Four machines of a forced start that had been given up booted with a higher epoch, and every node
  followed them. Three that had never restarted did the same, once an empty replica had joined them.
- **Cause:** A higher number was taken for a later history.
- **Fix:** [An epoch has a date](../../rival-histories.md#which-of-two-histories-was-given-up), and no node leaves a
  history that went on after the other began. A stray that hears the venue trade stops counting as caught up.
- **Cost:** Eight bytes in a greeting. After a restore on clocks that are behind, a host that missed it waits for a
  person. A gateway enters a new epoch only once that trades.
- **Tests:** the simulator's `four_machines_of_a_history_that_was_given_up_take_nobody_with_them` and
  `three_of_a_history_that_was_given_up_take_nobody_with_them_though_they_never_restarted`.
