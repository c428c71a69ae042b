# Timers that fell due together removed all their stops in one block

- **Found by:** a reading of the executor's long steps, by a model that had not written them.
- **How it showed:** Sixteen holders' dead-man switches removed 16,000 stops in one seal. Nothing but the number of timers bounded that.
- **Cause:** A timer counted as at most a small sweep, since a large one leaves its orders for later. But it reads every stop at once.
- **Fix:** Under rules 5 each stop that a timer reads counts against the block's budget (`TimersCountStops`). Those of the timers that
  wait have ended already, and cannot fire.
- **Cost:** Their records come some blocks later.
- **Left:** One holder's stops still go at once: 0.8 ms for each unit of its weight, up to 80 ms
  (`known_issue_a_large_sweep_removes_its_stops_in_slices`). Slices were not tried. They need a stored mark of which stops are dead, which
  firing, links, labels, liquidation, the limits and every query must then respect.
- **Test:** `switches_that_fall_due_together_remove_a_blocks_worth_of_stops_at_a_time`.
