# A loser's liquidation removed a winner's stop

- **Found by:** an independent reading of the fixes to the engine, by a model that had not written them.
- **How it showed:** In an unsettled market, a winner's stop that had fired and rested was removed for `Margin`.
- **Cause:** [The fix that keeps winners in their share](distressed-loser-lets-a-winner-out.md) removed every order of theirs
  that it met.
- **Fix:** The liquidation passes over such a stop, under the same switch.
- **Cost:** It may then trade at a worse price than that stop offers.
- **Test:** `a_liquidation_passes_over_a_winners_stop_that_has_fired`.
