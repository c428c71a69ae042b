# Two wrong oracles of five set a new market's mark

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** The first three prices were 200, 200 and 100. The mark doubled, and a stop bought at twice the true
price.

**Cause.** The median was of the fresh prices, as soon as those were a majority. Most of a majority can be a minority.

**Fix.** Under rules 5 a price counts only as far as most of all oracles have reached it. See [one rule for the
mark](../../one-rule-for-the-mark.md).

**Cost.** With two of five silent and a third far wrong, the market goes stale. It used to stay open.

**Test.** `fixes::money::mark_by_majority` in the engine's tests.
