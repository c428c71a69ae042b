# After a cut in leverage, one more lot liquidated an isolated position

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** The lot took it into a tier and brought 10 of margin, while its maintenance margin rose from 1,000 to
5,005.

**Cause.** A fill brings the difference between two tiers' initial margins, which the cut had made nothing. The check for
growth still counted on that difference.

**Fix.** Under rules 5 the position must already have the maintenance margin of the tier, as far as its fills bring none.

**Cost.** Such an order is rejected with `Margin` until margin is moved in.

**Test.** `fixes::money::growth_in_notice` in the engine's tests.
