# The pause of an upgrade grew with the number of accounts

- **Found by:** the engine's benchmark `upgrade`.
- **How it showed:** The switch took 444 ms at 600,000 accounts, where `stalled` allows 250. For seconds before it, an executor had twice
  the memory and under half its speed.
- **Cause:** Every change of rules copied the state into a new engine, which then derived its tables again. Rules 5 run on the engine of
  rules 4, and need neither.
- **Fix:** They take over in place, by `Engine::adopt`. That reads only markets, and the positions that may be in a tier.
  In one run of that benchmark, in the dev profile, it took 0.05 ms at 600,000 accounts, where the copy's switch took 392. That has no tiers.
- **Cost:** A fix that changes a derived table must be added there. Rules that change a layout still need [the copy](../../live-upgrade.md).
- **Test:** `rules_5_take_over_with_no_copy_of_the_state`, and `a_change_of_rules` for the rows that it reads.
  `an_engine_that_changes_its_rules_in_place_carries_on_like_a_copy` and `a_crash_ends_alike_whether_the_rules_change_in_place_or_by_a_copy`
  hold it to the copy's blocks.
