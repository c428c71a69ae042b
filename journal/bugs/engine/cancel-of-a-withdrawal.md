# A cancel was told that a key would never run, and the key withdrew money

**Found by** a reading of the engine and an independent test of the core, by models that had not written it.

**How it showed.** A cancel that overtook a withdrawal, or named a queued one, got `Cancelled` with a size of 0. The
withdrawal then ran. A grant or a transfer did the same.

**Cause.** Only orders and mass quotes looked for a cancel of their key.

**Fix.** Under rules 3 any message whose key was cancelled first is rejected with `CancelledFirst`.

**Cost.** One more read of its key's row for each message that is neither an order nor the cancel of one that rests.

**Test.** "A cancel that succeeds stops its key" in the engine's `examples.md`, and the reference model.
