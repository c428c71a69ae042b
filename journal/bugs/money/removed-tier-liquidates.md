# A tier that had been removed liquidated a sound account

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** The market listed no tiers, but a position kept a maintenance margin of 12,500 where 2,500 was right, and
was liquidated with equity of 10,000.

**Cause.** A position stores its tier, so that a stricter table spares it. Only its own shrinking eased that.

**Fix.** Under rules 5 a new table eases every position at once. Taking the easier of the stored and the listed tier on each
read would not do: a tier that came back would then raise maintenance margin at once. A position that rules 4 left in a
removed tier is eased when it is reviewed, which comes before any liquidation.

**Cost.** `operator tiers` reads each position of that market that is in a tier or distressed.

**Test.** `fixes::money::tiers_ease` in the engine's tests.
