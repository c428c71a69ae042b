# A cold start waited for a snapshot that only a seal would bring

**Found by** an independent test of replication, by a model that had not written it.

**How it showed.** Six replicas started, three of them behind and with late workers. Those three said "a snapshot to fetch" and asked
nobody, until a person restarted one.

**Cause.** Their executors had run every block from another replica's workers before their primaries skipped batches, and so needed a
newer snapshot. A snapshot is taken at a seal, and a cold start seals nothing until four have caught up. During a replay the snapshot
was taken at the first seal, however far below what was needed, and the useful seals passed while it was written.

**Fix.** It is taken at the first seal that covers what is needed. If none comes for half a second, the executor fetches a peer's, and
stores it without loading it.

**Cost.** None in trading.

**Tests.** `a_snapshot_that_is_needed_while_nothing_is_sealed_comes_from_a_peer` in the executor. The simulator's cold starts now bring
workers up late.

Seed 22655 of commit 4d97630 ends in this state too: after a cold start with two old disks, four primaries wait for a snapshot.
