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
- **No rule of the engine alone can spare one that came to rest under rules 4.** Two pasts end in the same state hash: in one the order was a
  stop, and in the other a plain reduce-only order (`rules_4_keep_nothing_that_tells_a_stop_at_rest_from_a_plain_order`).
  A switch must spare the first and remove the second, and a replica that starts from a snapshot has only that state.
  Sparing both would let a dead maker's quotes fill after its switch. A mark that new nodes kept before `finalize` would fork
  them from 0.4.0's, or be lost at a restore. Such an order is treated as 0.4.0 treated it, until it is cancelled or
  fills (`known_issue_a_stop_that_came_to_rest…`).
- **A fix is left to try.** The old blocks know, and by default all are kept. `finalize` could read them, and name the stops
  that wait or rest in a new message. It would miss only one that was both placed and fired in the last moments. It was not built.
- **Test:** The engine's `fixes/orders/resting_stop_outlives_sweep.rs`.
