# The manual's loop for paying withdrawals skipped some after a restore

- **Found by:** a reading of the manual's own limits.
- **How it showed:** A restore reuses the numbers of the withdrawals that it undoes, so a reader that asked from its
  next number never saw their successors.
- **Cause:** The loop went by number, and a sentence below it advised adding the cursor.
- **Fix:** The loop goes by cursor, which fails with `epoch_ended` on an undone payment, and checks that no number is
  missing.
  Asking by number stayed possible, and skipped just as before, so it was [taken away](../../rival-histories.md#withdrawals).
- **Cost:** A program that asked by number must find its last payment's cursor once.
- **Test:** `the_manuals_loop_pays_each_withdrawal_once_and_stops_at_one_that_was_undone`, and
  `a_withdrawals_cursor_of_another_history_of_the_same_epoch_is_refused`.
