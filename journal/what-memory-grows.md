# What grows in a primary's memory

## The problem

In [a long `peak-hour`](last-check.md#the-soak) the largest primary had 4.5, 5.9 and 6.9 GB after 30, 120 and 300 s. **At a tenth of that size,
most growth ends within three minutes. The books and the index of liquidation prices go on growing slowly.** Neither does so
[under a steady load](#a-steady-load).

## One run

It had a tenth of the accounts, senders and rate, all 1,000 markets and no store, and lasted 360 s on a busy machine. Nothing was refused.
A throw-away allocator kept the stack of one allocation in each 256 KiB. Figures are MB, and seconds from the nodes' start. The load began at 18.

| | 60 | 140 | 220 | 340 |
|---|---|---|---|---|
| Resident, in the seven primaries | 516 to 581 | 613 to 706 | 653 to 765 | 701 to 783 |
| Alive | 265 to 311 | 323 to 401 | 322 to 363 | 334 to 371 |
| In primary 0: stakes and positions | 56 | 61 | 60 | 59 |
| Keys | 51 | 49 | 49 | 49 |
| Blocks' bodies | 24 | 26 | 24 | 24 |
| The index of liquidation prices | 10 | 19 | 23 | 26 |
| The queues of price levels | 2 | 7 | 9 | 13 |

Idle stakes and positions stop at the bound in `books/idle.rs`. That is eight rows an account, or 4.8 million of each at full size.
The index of liquidation prices slows down. The queues grow by 2 MB a minute, and did not slow. The workload places more orders than it
cancels, which may be why, but I did not count those that rest.

Half of what is resident is not alive. A node [never gives memory back](page-faults.md), so it stays at its peak. Most primaries rose by
about 100 MB between 120 and 160 s, with no lasting rise in what was alive. In the run's last 40 s, up to 110 MB more were alive, in primary 0 mostly
blocks, batches and keys. I traced neither.

## A steady load

`crates/core/engine/tests/memory.rs` counts every allocation of one engine, in virtual time.

**The queues are no leak.** A queue keeps 140 bytes for each run of 32 cells that still has an order, so an old book tends to 140 bytes an
order, where a new one has 4. The worst case keeps 10,000 orders resting, each alone in its run. The engine grew by 17.6 MB in the first
turnover of 640,000 messages, with its keys, and by under 5 KB in the next five together. Packing runs would move other orders in a cancel,
for a bounded gain, so I left them.

**The index of liquidation prices kept each market's peak.** A crowd of 8,000 accounts went through 240 markets, and one in 16 left a position
in each. Over the second 120 the engine grew by 82 MB, and by 15 now that [the index shrinks](bugs/disks/liquidation-index-kept-its-peak.md).
In `peak-hour` it may also just have followed the number of open positions, which was not counted.

## Half an hour at the brief's load

`scripts/soak.py` played `soak-balanced` once, with dc56ed7f: 80,000 messages a second, 60,000 accounts and SeaweedFS as the store. The data
folders were on tmpfs, and other work kept the load average at 100 to 400. Figures are MB, of the largest in each role.

| after, minutes | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| A primary's memory, with its executor | 1,226 | 1,289 | 1,750 | 1,748 | 1,748 | 1,748 | 1,748 |
| A worker's | 136 | 152 | 151 | 147 | 147 | 147 | 147 |
| A gateway's | 389 | 389 | 403 | 400 | 400 | 400 | 400 |
| A replica's disk | 469 | 596 | 643 | 515 | 528 | 494 | 509 |
| The store | 106 | 626 | 1,567 | 2,638 | 3,533 | 4,246 | 5,168 |

**Nothing but the store grew with time.** A disk held 827 MB at most. From minute 9 to minute 28 no primary grew by 2 MB, and five
stood between 1,185 and 1,253. Memory rose only in steps, while the machine was starved. In the largest, of 460 MB, that executor was over 3,000
anchors behind. Another primary rose by 128 MB in the last minutes. A step stays, and leaves free room in which a small leak could hide.

Twenty senders found no difference between what they were told and the stored past. Their 6,798 fills could be read after 0.06 s at the median, 3.9 s
at p99 and 39 s at most. I did not trace the slow ones. Up to 16,000 messages a second were refused in three spells, so the run says nothing of latency.

## What is left, in order

1. Profile at full size, with a store. Ten times this growth is 2 GB, near the 2.4 seen, but two indexers and the making of spans did not run here.
2. Give back what has been free for minutes, beyond the reserve.
