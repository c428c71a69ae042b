# An acknowledged order survived a cancel-all that was sent after its ack

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** An agent's clock was 200 ms ahead of its owner's. Its order was acknowledged, the owner then cancelled
all, and the order came to rest in 24 of 30 tries.

**Cause.** A cancel-all stopped orders that had not run only by their keys, which come from clients' clocks.

**Fix.** Under rules 3 it also stops all that were committed before it, and an ack is given only for a commit. A
[first fix](cancel-all-trusted-stamps.md) went by stamps, and was wrong.

**Cost.** An order that is sent after a cancel-all without waiting for its outcome, and is committed first, is now
stopped even if it may take.

**Test.** `a_cancel_all_stops_what_was_committed_before_it_and_no_greater_key_after_it_whatever_the_stamps`, in the
engine's `sweeps.rs`.
