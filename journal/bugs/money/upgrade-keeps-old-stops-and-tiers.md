# Stops and tiers kept the mistakes of rules 4 after the upgrade

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A market stop that had fired and found no bid was not tried again. A tier that had been removed still set a position's
margin.

**Cause.** Both fixes acted only at the next event: a firing, or a change of the tiers.

**Fix.** Rules 5 make due the armed stops that have fired, and ease all tiers as they begin. A stop that came to rest under rules 4 still
goes with a dead-man switch. Its row is the same as a plain reduce-only order's, and sparing all of those would break the switch.

**Cost.** The switch of rules reads every position that is in a tier.

**Test.** `money::isolated` and `stops` in the engine's tests.
