# Two restarts at once among the last four stopped the venue until six were in reach

- **Found by:** the model check, which listed it as a price of striking out.
- **How it showed:** With one region lost, a power cut in a second left four sound replicas without a leader.
- **Cause:** Readmission took three that were caught up, though any two of four know every commit.
- **Fix:** [Two suffice, together with the other
  two](../../striking-out.md#two-restarts-at-once-and-the-waits-that-remain), from rules 5 on. A strike takes all three
  lost replicas at once.
- **Cost:** One more test in the commit rule.
- **Tests:** `any_two_of_the_four_restart_at_once`, the model's table, and the simulator's
  `two_of_the_last_four_lose_power_together_and_the_venue_trades_again_even_if_their_disks_are_old`.
