# An agent that might hold 200 moved 95,000 of margin

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** It isolated one lot and moved the account's free money to it. The owner was liquidated in another market
by a dip of 3%.

**Cause.** A move of margin tested a grant's limits only for being 0.

**Fix.** Under rules 5 the move must be within the limit on an order, and the margin before and after within the limit on
the position.

**Cost.** An owner must make larger moves itself, or widen the grant.

**Test.** `fixes::money::grant_bounds_margin` in the engine's tests.
