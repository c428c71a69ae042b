# A cold start could rewrite blocks that clients had read, and nothing noticed

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A grant's cost depended on what no snapshot holds. After every node was killed, all seven ran that
block again with another body, and so every later block had another hash too. They agreed with each other, so nobody
was outvoted.

**Cause.** Replicas compared hashes only with each other. A node that ran a block again neither looked at its own
archive, which it simply did not write twice, nor knew what it had served since its last snapshot.

**Fix.** Each block is checked before it is stored or served: against the archive, if that has it, and against a small
ring file of the hashes since the last snapshot. On a difference the node exits with 78 and names the block. The
grant's cost has a fix of its own. This is the net under the next such mistake.

**Cost.** One synced write of 4 KiB every 100 ms on each executor, on a queue of its own. Nothing waits for it, since a
sync before each block is served would delay every feed. So the blocks of the last 100 ms before a crash are not
covered, and nor are those that 4d97630 had served but not archived.

**Tests.** `crates/core/executor/tests/executor/replays.rs`. With the check's verdict ignored, its two tests of a
changed block fail.
