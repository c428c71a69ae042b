# A cancel that named a queued withdrawal succeeded, and the withdrawal ran

**Found by** a reading of the engine, by a model that had not written it.

**How it showed.** The cancel's outcome was `Cancelled`, with a size of 0. A grant or a transfer did the same.

**Cause.** Any queued key was taken for an order's.

**Fix.** Under rules 3 such a cancel is rejected with `UnknownOrder`. One that overtakes the withdrawal can't know what the
key will be, and promises only that no order runs under it.

**Cost.** A look-up for a cancel of a queued key, in a block that has queued something other than orders.

**Test.** "A cancel is not told that it stopped a withdrawal" in the engine's `examples.md`.
