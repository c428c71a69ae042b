# Some outages had no reopening, and stale quotes were hit at once

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** With workers started 8 s after their primaries, a take filled 0.17 s after blocks resumed. After four followers were frozen for
1.2 s, most runs had no reopening.

**Cause.** The engine goes by the times at which seals were written. Primaries without workers sealed empty blocks that no executor could run, and a
leader without a quorum went on writing seals that committed later.

**Fix.** The leader holds its seal back in both cases, by the block lengths that its anchors state, so no rule of a block changed. One seal can
still be written as an outage begins, and the first after it then waits until the gap is as long as the one that was seen.

**Cost.** After an outage the first new seal can come up to 200 ms later. After a cold start there are no blocks until every shard has four workers.

**Tests.** `a_venue_whose_workers_start_late_answers_nothing_from_the_past_and_sees_the_outage` and `seals_that_commit_late_do_not_hide_an_outage`.
