# An agent's amendment revived a queued order that the owner had cancelled

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** An agent's order waited for the seal, and the owner's cancel of it succeeded. The agent amended it in
the same block, and the amendment rested and filled.

**Cause.** An owner's cancel, a cancel-all and a dead-man switch leave no mark on a queued order's key, and a replace
looked only there.

**Fix.** Under rules 3 a replace finds the queued order, and is rejected with `OrderGone` if any of those has stopped it.

**Cost.** A block's queued messages are indexed once a replace names one of them.

**Test.** "An amendment does not revive a queued order" in the engine's `examples.md`, and the reference model.
