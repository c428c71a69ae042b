# A crash in two markets closed a third that had moved by a tick

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** With 10,000 sound hedgers and one bankrupt account in two resumed markets, takes in an unrelated one got `OpenInterest`
for 2 s.

**Cause.** After a long search for the markets that can be settled, the next blocks allowed only quick ones. One that runs out of steps
holds every market that has moved.

**Fix.** Under rules 5 every block has the whole budget, which its searches share. The rest was meant for long halts, which have needed no
search since markets are frozen.

**Cost.** While an open market is unsettled, each block may read up to 262,144 positions. Beyond that, calm markets are still held.

**Test.** `fixes::money::settling_never_rests` in the engine's tests.
