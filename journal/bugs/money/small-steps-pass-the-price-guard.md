# Ten small prices in 5 ms moved the mark by 11%, and liquidated a sound account

**Found by** an independent test of operating a venue, by a model that had not written it.

**How it showed.** A second feeder sent ten prices at once, each 1.2% below the last. A trader's balance went from 5,080 to 0. The last price alone was held as pending.

**Cause.** Each price was measured from the mark that the one before had just set.

**Fix and cost.** See [the price guard](../../price-guard.md).

**Test.** `money::prices`, in the engine's tests. Five of its six failed before.
