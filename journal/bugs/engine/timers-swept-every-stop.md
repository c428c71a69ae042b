# Timers that fell due together removed all their stops in one block

- **Found by:** a reading of the executor's long steps, by a model that had not written them.
- **How it showed:** Sixteen holders' dead-man switches removed 16,000 stops in one seal. Nothing but the number of timers bounded that.
- **Cause:** A timer counted as at most a small sweep, since a large one leaves its orders for later. But it reads every stop at once.
- **Tried:** Each stop that a timer reads counted against the block's budget. An independent test then let the switches of 400 holders with
  1,000 stops each fall due together. The public book counted their asks for 3.6 to 4 s, where it had been 1.3 to 1.6 and the manual says 2.
  No broken promise had been shown of the long seal, so the change was taken back.
- **Also open:** One holder's stops go at once: 0.8 ms for each unit of its weight, up to 80 ms
  (`known_issue_a_large_sweep_removes_its_stops_in_slices`). Slices were not tried. They need a stored mark of which stops are dead, which
  firing, links, labels, liquidation, the limits and every query must then respect.
- **Test:** `known_issue_switches_that_fall_due_together_remove_a_blocks_worth_of_stops_at_a_time`.
