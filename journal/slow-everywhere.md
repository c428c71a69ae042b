# A venue that is slow everywhere

## The problem

The simulator gained a fault that delays every replica's links, or disks, by 30 to 300 ms. Of the first 100 sick seeds, 23 failed,
and 19 of those were of this kind. Timers learned of slowness only from commits, so each new leader was deposed before its first one:
with 300 ms added, four terms passed and no block came for 3.4 s, against a limit of 2.4.

## What was kept

| cause | rule |
|---|---|
| No commit, so no measurement | Timers also follow the last round trip to the three quickest peers |
| When all links stand still at once, everybody suspects the leader, and the suspicions arrive after it is heard again | A replica promises only while it suspects the leader itself. Four that do will promise without it |
| The leader resigned for good after 80 ms without a quorum | It says that it is deaf, and resigns only after a longer wait. Replicas that were just deaf themselves ignore that for two round trips |
| A dead replica was priced by each replica's own timers, which are longer at a leader. Two leaders handed over to each other every 0.8 s | The price comes from the cluster file, and from the delay that all links share |
| The leader's cost showed the slowness before the others' did | A handover waits two round trips longer |

In 60 runs with slow links the leader then never lost its term.

## Slow disks

They still broke `stalled`, if a disk's delay counts once toward the round trip. A vote waits for a worker's sync and then a
primary's, and each waits for the one under way. Scaling the measured time to commit, to even the blocks out, only traded one promise for another.
On 13 seeds with disks 30 or 100 ms slower:

| the timers' round trip | gaps over the limit | late messages |
|---|---|---|
| The shortest recent commit (kept) | 69 | 1 |
| 0.4 of the mean | 53 | 120 |
| 0.6 of the mean | 64 | 27 |
| 0.8 of the mean | 64 | 34 |
| The mean | 88 | 1 |

The fault was not in that figure. With the delay counted once, up to 300 ms, and the leader killed in half the seeds:

| change | seeds that failed |
|---|---|
| Primaries gossip their sync time, timers follow a quorum's, and nothing overlaps meanwhile | 21 of 30 |
| A log begins a segment in one write, not three | 22 of 30 |
| Workers' syncs count too; blocks last two syncs; a worker's watermark outlives its gateways' leaving | 12 of 40 |
| A new leader brings older vertices; promises are gossiped before their sync; a block that began before the slowness ends sooner | 5 of 60 |
| A gateway that joins a spare does not move the time that takes must be complete to | 9 of 120, with the worst gap down from six syncs to five |

Eight of those nine are takeovers, which take three syncs. Forcing each seal early enough to leave room for one made 27 of 120 fail, mostly by
`late`. Holding a promise back until the last seal's vote was synced gave 14 of 80, and blocks of one and a half syncs 12 of 120.

On real processes `sick-slow` then had 17,893 late messages: the first slow commit took four syncs, and a seal was forced meanwhile, whose
watermarks could not exist yet. A block's deadline now runs from the commit of the block that it needs, and three runs had none.
