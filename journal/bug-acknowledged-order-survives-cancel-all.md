# An acknowledged order survived a cancel-all that was sent after its ack

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** An agent's clock was 200 ms ahead of its owner's. Its order was acknowledged, the owner then cancelled
all, and the order came to rest in 24 of 30 tries.

**Cause.** A cancel-all stopped orders that had not run only by their keys, which come from clients' clocks.

**Fix.** Under rules 3 it also stops those with an earlier stamp, which comes from the venue's clock. Stamps have steps of
2 ms, and within one step the keys still decide, so that an order sent right after a cancel-all is not stopped.

**Cost.** A second row of state for each cancel-all, and 8 bytes for each take that waits. An order that is sent after a
cancel-all without waiting for its outcome, and reaches the venue first, is now stopped even if it may take.

**Test.** `a_cancel_all_stops_the_orders_that_arrived_before_it_whatever_their_keys`, in the engine's `sweeps.rs`.
