# After a restart, `stalled` excused the election and the wait for workers

**Found by** an independent review of changed tests, by a model that had not written them.

**Cause.** `bench` and the simulator took a primary for caught up once it waited for nothing. One that has caught up may still
wait for a leader or for workers, and the contract gives those no time. So only the limit of 1 s on the whole start bound.

**Fix.** Both now use one rule, `CatchingUp`: the votes of four replicas count, and one executor has replayed. The contract would
allow waiting for four executors. Primaries show the second fact as the metric `replayed`. The limit of 1 s stays.

The expected failure between continents ignored every failure but `stalled`, and relied on seeds that happened to draw `global`. It now
fixes the topology. The same runs must keep every promise when only the limit on the whole start is lifted, which they do.

**A limit.** A restarted primary is caught up only once a committed anchor names it. So a cold start's first election is
still bound only by the 1 s. On `global` a cold start needs five or six round trips of 220 ms: links, suspicions, promises, the anchor that readmits
the replicas, and the first seal. That is within the contract, and over 1 s, so the manual [allows ten](../ordering/restart-had-750-ms-more.md).

That limit has since [been closed](stalled-excused-a-cold-start.md), and that entry has the tests.
