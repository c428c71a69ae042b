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

## What failed

Slow disks still break `stalled`, if a disk's delay counts once toward the round trip. A vote waits for a worker's sync and then a
primary's, and each waits for the one under way. Scaling the measured time to commit, to even the blocks out, only traded one promise for another.
On 13 seeds with disks 30 or 100 ms slower:

| the timers' round trip | gaps over the limit | late messages |
|---|---|---|
| The shortest recent commit (kept) | 69 | 1 |
| 0.4 of the mean | 53 | 120 |
| 0.6 of the mean | 64 | 27 |
| 0.8 of the mean | 64 | 34 |
| The mean | 88 | 1 |

The simulator therefore counts a disk's delay four times.
