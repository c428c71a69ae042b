# Prefetches that the processor drops

## The problem

In a profile of a live `big-burst`, claiming keys took 21% of an executor's thread. Three quarters of that were two instructions: the loads of
the key's cell in its bucket's two tables. Both had been prefetched microseconds before, so they should have cost nothing.
[An earlier entry](bursts-in-short-loops.md) had seen claims take longer live, and had not traced it.

## The cause

A small program asked for 256 random lines of 32 MB in one loop, and then read them one after another, each read waiting for the last.
These are ns a line on a virtual Zen 4, for the asking and then for the reading. Five runs were within a tenth of one another, but for one that had 14 for `prefetcht1`'s reading.

| the first loop | asking | reading |
|---|---|---|
| None | 0 | 190 |
| `prefetcht0`, which the engine uses | 7 | **71** |
| `prefetcht1` | 4 | 8 |
| A plain load | 14 | 6 |
| `prefetcht0`, and then a loop of plain loads | 15 | 5 |
| `prefetcht1` and `prefetcht0` for each line | 6 | 36 |

So a third of the `prefetcht0`s do nothing. My guess is that one is dropped when the first cache has no room for another miss. Where a later stage reads the line in a short loop,
as with an order's cell and row, the dropped ones still overlap. A claim depends on the one before it, so it paid for each in full.

## The options

The executor's benchmark played the same commits through each build, in turn on one core of that machine, which had a load of 150 to 400. Figures are CPU time over that
of bfccfa7f, one for each run, in the `quick` profile. The last column is from live runs on an idle Zen 3: the ms that the median executor ran a burst's commits, one for each burst.

| | a cancel of `big-burst` | `sustained:4` | calm commits between the bursts | live |
|---|---|---|---|---|
| As it was | 1 | 1 | 1 | 398, 296, 355, 317, 366, 349 |
| `prefetcht1` everywhere | 0.80, 0.71, 1.08, 0.81, 0.68 | 0.72, 0.88, 0.79 | 1.10 to 1.34 | |
| That, and the key's cell is read in a loop of its own | 0.71, 0.67, 0.85, 0.83 | 0.76, 0.72, 0.83, 0.84 | 1.02 to 1.36 | 311, 293, 324, 284, 330, 292 |
| **Only that loop** | **0.89, 0.86** | **0.92, 0.93** | **0.86, 0.88** | **290, 281, 387, 317** |

**`prefetcht1` wins while a core stays busy, and I did not keep it.** In the small program it sometimes did nothing at all, for whole runs: reading then took 170 ns, as with no prefetch.
It always did so after a sleep. In the engine, calm commits got dearer, and on the Zen 3 it gained nothing that showed. With `perf` attached it took 1.4 times as long in three runs of three,
though the other builds were not measured so. A live executor sleeps between commits at any load that it can carry. I did not find what switches it off. [The patch](second-cache-hints.patch) is on bfccfa7f.

A new order's cell in the index is read ahead in the same way, and that added nothing that showed. With it, a cancel took 0.89 and 0.88 of the time, `peak-hour:3` 0.99, and
`sustained:4` 0.93 and 1.08. That last run had one commit of 236 ms, which I did not trace. No other run of the build had one.

## What is left

With 1 GB in place of 32 MB, every way of asking took 35 ns a line or more, which is the rate at which this virtual machine translates addresses. A cancel's order has
two such lines, in 80 MB. So about 70 of the 85 ns that a live cancel spends in loading are the machine's, and only a layout with one miss would lower them.
