# One replica's clock, while it was being put right, put the venue ahead

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** The leader's clock was a minute behind, and was slewed by a twelfth. The venue gained 1.13 s in 40
  on six right clocks.
- **Cause:** A slew speeds the monotonic clock up too, and steering took back only a twentieth.
- **Fix:** A lead must now shrink by a twentieth whatever the machine's own clock adds, up to the tenth that Linux
  allows. Steering harder at all times would have broken what gateways count on.
- **Cost:** None.
- **Tests:** the clock's `a_slew_of_its_own_machines_clock_gives_it_no_lead` and
  `any_other_lead_shrinks_by_a_twentieth`.
