# An order that was made smaller twice in one block lost its place in the queue

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Ann amended a bid from 10 to 8, and at once to 6. Bob's later bid was filled first.

**Cause.** Only an order that rested handed its place on, and a good-till-cancelled amendment is queued until the seal.

**Fix.** Under rules 3 a queued order hands its place on too (`kept_places.rs`). It hands on its turn to take only if its
chain goes back to an order that rested, or an order that is bound to fail could hold a turn ahead of later cancels.

**Cost.** A row of state for each such amendment while it is queued.

**Test.** "An order keeps its place however often it is made smaller" in the engine's `examples.md`, and the reference model.
