# Keeping the seal short

## The problem

Cancels of the next block wait while a seal runs. I laid out `perf` samples of the seven executors along the time
of a burst. Seals took 3 to 7 ms of CPU: by eye about 45% post-only orders, 35% takes, and the rest the levels'
records and a copy of the body. Hashing and encoding were already done at each commit.

## Options

| option | verdict |
|---|---|
| Give post-only orders their outcome at their commit | Breaks `revocation`: a revocation later in the block must stop them |
| Move such a revocation to the next block | Breaks `late` for it |
| Carry takes beyond some number into the next block | Breaks `late` for them |
| Run the seal in slices, and answer the cancels that it cannot affect | Not built. A wrong prediction would change an outcome, and no cheap test shows that a take will not reach an order, since orders ahead of it may be removed. A test by price alone leaves about a third of a burst's cancels waiting, by my estimate |
| Hold post-only orders from their commit, and give the outcome at the seal (4470faf) | Kept |

Holding has one rule: an order that fails a check, or that anything would remove, goes to the seal's queue and runs
as it did before. So a cancel, a revocation or a halt later in the block gives the outcome that it always gave. What
changed is that a held order's margin is checked at the marks before its block, and that queries see it sooner. The
reference model has the same rule.

In the engine's benchmark, the part of a quote that falls in the seal went from 503 to 72 ns.

## Fills

| version | ns a fill |
|---|---|
| Liquidation's positions in B-trees | 2,198 |
| In heaps that know each member's place, and the front of the book prefetched (4470faf) | 2,126, run at the same moment |
| The heaps follow 256 changes at each later commit, and fewer instructions all round (70cc251) | 1,555, on a quieter machine |

I expected the heaps to do more. They miss the cache nearly as often as the trees, and only deferring them helped.

## What is left

On the cluster the longest seals of a burst still take 3 to 5 ms, nearly all of it takes, and no part of a take is
large. A sniper's orders gather for as long as the block is stretched.

Two pauses of 15 to 27 ms at the end of each run, on one executor, were taken for a snapshot. They are the load
generator's audit query, which reads every account.
