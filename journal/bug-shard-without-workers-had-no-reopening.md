# While a shard had no quorum of workers its makers' quotes were hit, and no reopening followed

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** With one shard's workers down for 8 s, a maker's cancels got `Unavailable` while a holder of another
shard took its quote. Blocks went on, so there was no outage to reopen after.

**Cause.** The leader asked for four workers of each shard only until the venue had started.

**Fix.** A primary counts as starting again once any shard has lacked them for a long block's time, and the leader seals
nothing while all that it hears do. Its own view is not enough: it may be cut off from workers that a successor would reach.

**Cost.** The other shards then get no blocks either. There are not four whole replicas, so the contract owes none.

**Test.** `a_venue_whose_workers_start_late_answers_nothing_from_the_past_and_sees_the_outage` of the simulator.
