# A payment of 4 erased 19,900 of a market's cover

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** The fund had 400 when it paid. The operator then added 1,000,000, but a winner bore nearly all of the
next deficit.

**Cause.** A payment cuts the cover to a quarter of the fund, so that the next finds no new quarter. Nothing undid the cut.

**Fix.** Under rules 5 the cut is remembered, and a quarter of whatever the fund receives gives it back. Dropping the cut
would let a run of deficits empty the fund. Cover that rules 4 erased is not known, and `operator terms --cover` puts it
back.

**Cost.** A new section of the state, with a number for each market that was cut.

**Test.** `fixes::money::cover_returns` in the engine's tests.
