# A stop that fired behind other reduce-only orders was dropped

- **Who found it:** an independent test of the core, by a model that had not written it, as a lead.
- **How it showed:** A reduce-only stop-limit fired while a nearer reduce-only order covered the whole position, and got
  `WouldNotReduce`. A dead-man switch then removed that order, and the position had no exit.
- **Cause:** That rejection was taken for final, as it is when no position is left.
- **Fix:** Under rules 5 the stop is tried again for as long as it has a position to close.
- **What is left:** A stop that rests is cut like any reduce-only order, if nearer ones cover a part of its position or come
  later. The manual says so, and a `Reduced` or `Removed` record tells of it. No change to that was tried.
- **Cost:** Such a stop uses a firing every 1.6 s.
- **Test:** `so_does_one_that_cannot_rest_since_nearer_orders_cover_its_position` in the engine's tests.
