# A cancel-all stopped orders that were sent after its outcome

**Found by** an independent test of the core, by a model that had not written it. No release had it.

**How it showed.** The links to one follower were 120 ms slow. Orders sent there after a cancel-all's outcome were
rejected with `CancelledFirst`, 30 of 30. A cancel-all sent there spared orders that had been acknowledged, 30 of 30.

**Cause.** The first fix of [another bug](acknowledged-order-survives-cancel-all.md) compared the stamps of different
workers as exact. A link that is slower one way shifts a replica's stamps by half the difference.

**Fix.** The order of commits decides, and no clock. An ack and an outcome both follow their message's commit, so
whatever is sent after either is committed later. A cancel-all stops the queued orders in its scope, and of later commits
only smaller keys.

**Cost.** A row for each cancel-all until the seal. An order that was committed before some cancel-all of its block, and
is still queued, pays up to six look-ups. The state that the stamps needed is gone.

**Test.** `a_cancel_all_stops_what_was_committed_before_it_and_no_greater_key_after_it_whatever_the_stamps`, in the
engine's `sweeps.rs`.
