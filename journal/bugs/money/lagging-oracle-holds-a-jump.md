# When one oracle fell silent, another's lagging clock held the mark

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A jump took 7.7 s to act, with a clock that was 7 s behind.

**Cause.** The guard's second began by one oracle's key, and had to end by another's.

**Fix.** Under rules 5, with several oracles, each key is read with its oracle's lag: the least age of its keys in the last
10 to 20 s. Keeping every oracle's time with each remembered price would be exact, but would add up to 800 bytes to each
market.

**Cost.** A delay on the way that lasts over 10 s may count as lag. The venue's own second must still pass.

**Test.** `fixes::money::oracle_clocks_align` in the engine's tests.
