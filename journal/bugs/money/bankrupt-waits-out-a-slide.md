# A bankrupt hedger waited for as long as a slide lasted

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Its equity was negative for 7 s, and its market rejected a bystander's 37 sales.

**Cause.** The 2 s for which it may wait counted from the newest price.

**Fix.** Under rules 5 they count from when the pool began to wait. Counting by market would let a small account use up the
wait of a later one.

**Cost.** A hedger that is bankrupt only because one mark lags is closed at that mark after 2 s, and its other market's
winners bear the difference. The state has a time for each pool that waits.

**Test.** `fixes::money::bankrupt_waits_once` in the engine's tests.
