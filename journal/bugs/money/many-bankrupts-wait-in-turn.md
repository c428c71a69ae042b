# Thousands of bankrupt hedgers waited out a slide, a few hundred at a time

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** With 40,000 of them, equity was negative for 11 s of a slide of 12, and their market took no trade.

**Cause.** Each one's 2 s began at its own first turn, and those that were waiting used up the blocks' turns.

**Fix.** Under rules 5 the wait counts from the first such wait since their market was last settled.

**Cost.** An account that goes bankrupt late in another's wait gets only the rest of it, unless it is sound at the newest prices.

**Test.** `fixes::money::bankrupt_waits_once` in the engine's tests.
