# A DAG with no leader

## Problem

One leader writes every anchor, so when it freezes every cancel waits out the others' patience. The alternative makes every vertex an anchor, as Mencius
does for a log. Each primary proposes its own workers' batches in every beat of 2 ms. Each such slot is kept or skipped by Paxos with no coordinator, and a
round runs once its seven slots are decided. A slot that is 12 ms overdue is refused, and a silent author's are refused two round trips ahead.

I built it far enough to measure (b796173, which is in the history and not in the tree). A venue starts under a leader and drops it after 30 blocks, if
`TIDEWATER_LEADERLESS` is set. Votes are synced, and every ballot is there. Nothing recovers from a restart or a lost link, heavy cancels are not paced, a skipped author does
not fall back to certified tips, and `verify` does not know its anchors.

## Figures

Both ran from that one binary, in turn, three times, on one 32-core machine. All twelve runs exit 0. Times are p99 in ms.

| | one leader | no leader |
|---|---|---|
| `calm`: cancel | 38.8, 30.8, 30.4 | 31.9, 32.7, 30.5 |
| Post-only order | 49.0, 45.1, 44.8 | 32.3, 33.0, 30.9 |
| Take | 81.3, 74.0, 73.0 | 64.5, 65.0, 63.2 |
| Stolen, % | 0.5, 0.1, 0.0 | 0.9, 1.3, 0.1 |
| `freeze`: cancels in the second after a far replica freezes | 38.2, 34.6, 38.5 | 74.8, 46.0, 46.6 |
| After replica 0 does, which led | 71.6, 69.0, 73.6 | 49.5, 42.6, 42.8 |
| Stolen, % | 2.7, 0.2, 0.0 | 2.0, 0.1, 0.1 |

In the first run with a leader, that leader was outside the largest region. I did not find out why it stayed there.

## What they show

- Cancels tie while all is well. Both designs pay one round trip.
- Orders gain 13 ms and takes 10, but not from having no leader: here an order's proof overlaps its vote, as only a cancel's does in the design that I kept.
- The worst freeze costs about 28 ms less. Every other freeze costs about 10 more, since all seven replicas are now in each round's way.
- The burst was not run. There a round would wait for the slowest of seven crowded hosts.

I kept the leader. The gain is in one rare second, and recovery with lost and old disks would have to be proved afresh.
