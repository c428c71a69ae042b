# A removed oracle's key still logged in and minted keys

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** After `remove-oracle` the key's prices were rejected, but they still skipped admission, and the first
oracle could mint.

**Cause.** The engine took the sender off the list of oracles, and did not end its key.

**Fix.** Under rules 5 the removal ends the key. It also works on any other live key of the oracles' holder, so it ends
one that was removed under rules 4, or that the first oracle minted.

The first fix left the orders that such a key had placed as somebody's agent. Those that rested still traded, and its stops
were listed but were rejected as they fired. Seed 1,008,960 of the reference model found that. They are now removed, as a
retired key's are.

**Cost.** None.

**Test.** `fixes::authority::removal_ends_oracles_key` in the engine's tests.
