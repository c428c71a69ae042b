# One cancel-all barred its sender's orders for two hours

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** A gateway's clock was 2 h ahead, and it let in a cancel-all with a key of that time. All of the
sender's orders were then rejected with `CancelledFirst`, at every gateway.

**Cause.** A cancel-all stops smaller keys until its own deadline, and only gateways checked that its key was near. A
cancel by label, a mass quote, and dead-man and protection settings overrule smaller keys in the same way.

**Fix.** Under rules 3 the engine rejects these with `KeyInFuture` if the key is over 2 s ahead of its clock.

**Cost.** Such a message does nothing, and must be sent again with a right key.

**Test.** `a_key_far_in_the_future_bars_no_orders`, in the engine's `sweeps.rs`.
