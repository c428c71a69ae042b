# While a shard had no quorum of workers its makers' quotes were hit, and no reopening followed

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** With one shard's workers down for 8 s, a maker's cancels got `Unavailable` while a holder of another
shard took its quote. Blocks went on, so there was no outage to reopen after.

**Cause.** The leader asked for four workers of each shard only until the venue had started.

**Fix.** A primary counts as starting again once any shard has lacked them for a long block's time, and the leader seals
nothing while all that it hears do. Its own view is not enough: it may be cut off from workers that a successor would reach.

That also stopped the other shards' cancels, the oracle and the operator, and the open block grew without bound. So, but
in a cold start, the leader now seals about every 3 s. Each gap is an outage, and so renews the reopening.

**Cost.** The other shards are served slowly. The reopening after such a fault lasts 2 to 3 s, however long the fault was.

**Tests.** `a_shard_without_workers_stops_takes_and_nothing_else_until_its_makers_have_had_time`, which failed without the
slow blocks, and `a_venue_whose_workers_start_late_answers_nothing_from_the_past_and_sees_the_outage` of the simulator.

**Since.** [A seal says the outage](../../outage-in-the-seal.md), so blocks keep their pace, and the reopening is as long as the fault.
