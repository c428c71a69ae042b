# An order needed margin for a fee that its holder does not pay

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A holder with no fees had exactly the initial margin of its order, and got `Margin`.

**Cause.** The check used the market's taker fee, which is never lower.

**Fix.** Under rules 5 it uses the holder's.

**Cost.** A look-up for each take, while any holder has its own fees.

**Test.** `fixes::money::margin_counts_own_fee` in the engine's tests.
