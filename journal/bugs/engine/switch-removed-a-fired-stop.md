# A dead-man switch removed a reduce-only stop that had fired and rested

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** A stop-limit fired into an empty book. The switch, or protection, then removed it, and the position
  stayed open when a bid came.
- **Cause:** A resting order kept no sign that it had been a stop.
- **Fix:** Such orders are listed by stake, and the sweeps that only cut risk leave them, as do timers that are overdue.
  A large sweep moves them to a new stake, and a restore knows them from the list. Sweeping their scope at once would
  have been simpler, but one stop could then make a seal remove 100,000 orders.
- **Cost:** One new section of state, under rules 5. A stop that fired under rules 4 is not listed. The past cannot tell
  the rules apart, so under rules 4 it shows such an order as open until its own record, at most 2 s after a large
  sweep.
- **Test:** The engine's `fixes/orders/resting_stop_outlives_sweep.rs`.
