# Keeping a burst out of the executors' queue

## Problem

With admission at the edge only, quiet cancels in `signal-burst` were exactly as slow as the makers'.
Timestamps at each stage of a batch showed where: in the burst a commit waited 20 to 50 ms at the median,
and over 100 ms at p99, for the executor, which cost about 500 ns a cancel. Nothing was over capacity, so
admission rightly refused nobody. The executor was a first-in-first-out queue behind a fair gate.

## Options

| option | |
|---|---|
| Edge only (commit 96ccba8) | Everyone shares the queue |
| Answer quiet cancels out of turn in the executor | Not built. A cancel needs the previous seal, and that needs every heavy cancel before it |
| A replicated round robin with a budget per commit | Written and dropped unmeasured. The budget must come from committed data, so it follows the configured capacity, not the speed that the executors really have |
| A lane for heavy cancels, which the leader names as fast as the executors run it (03fef51) | The queue stays in the lanes. No replicated state, and the leader may use any feedback it likes |

All runs are the first 10 s of `signal-burst`, with two bursts, on one 32-core virtual machine at a pace of
2 ms. Burst cancel p99 in ms, each run listed. Other work shared the machine except in the last two rows,
so compare within a group only.

| engine | pacer: first rate, target wait | quiet | makers |
|---|---|---|---|
| 500 ns a cancel | none | 277, 298 | 283, 351 |
| the same, after the fixes below | 1.5 M/s, 5 ms | 95 | 299 |
| cheaper cancels | 1.5 M/s, 5 ms | 62, 61 | 188, 156 |
| cheaper cancels, alternating | in effect none | 61, 118, 75 | 62, 118, 81 |
| | 2.3 M/s, 8 ms | 82, 63, 115 | 91, 65, 87 |
| quiet machine, alternating | **1.7 M/s, 5 ms** | 45, 44 | 56, 78 |
| | 1.4 M/s, 3 ms | 48, 45 | 132, 116 |

The first two rows also differ in page faults (see [page-faults.md](page-faults.md)). I have no run
without the pacer on the quiet machine.

## Choice

The lane, at 1.7 M/s and 5 ms. A loose pacer is no better than none, and a tighter one only hurts the
makers: what is left for quiet cancels is the seal, which no pacer can split. When the executors keep up
the lane costs one more mark a block. When they do not, the makers pay, which is the point.

## Measured again, with a faster executor

On e21ed20, the whole of `signal-burst` on another 32-core virtual machine, alternating. Edge only is the same
build with no cancel counted as heavy. Burst cancel p50 / p99 in ms:

| design | quiet | makers |
|---|---|---|
| edge only | 31.2 / 45.0, 30.4 / 41.7 | 32.7 / 43.9, 31.6 / 43.0 |
| the lane | 29.1 / 42.0, 31.6 / 46.8 | 46.3 / 116.0, 44.4 / 76.4 |

In `signal-overload` the quiet p99 was 37.2 with edge only, and 34.8 and 40.7 with the lane, on other seeds. So
once the executors keep up with the burst, that pacer gave quiet senders nothing measurable and cost the
makers 30 to 70 ms. The lane earns its place only where the executors are slower than the admitted burst.

I then tried a first rate of 2.4 M/s against 1.7, alternating, on the first 10 s of `signal-burst`. Quiet p99 was 41.2 and 44.8
against 42.1 and 37.2, and the makers' 47.9 and 67.9 against 64.8 and 53.7: no difference through the noise. It starts at
2.0 M/s since 9c8aec9, on the reasoning alone that 1.7 leaves no room to catch up with a burst of 1.6.

## What went wrong

- At first the quiet p99 did not move at all. Workers saw their held lane as lagging and called themselves
  unhealthy, and the leader lost patience with lanes that it was holding itself.
- The pacer ignored the slowest executor, to be safe from a sick one. That executor then fell behind without
  limit, and its gateway serves a seventh of the senders.
- Others' receipts often beat the leader's own by a millisecond, and a rule meant for a dead worker let those
  batches skip the queue. Takes overtook held cancels: 122 stale fills with a 25 ms head start in one run, and
  none after the fix.
- Holding cancels makes blocks longer, since the seal waits for them. Long blocks have long seals, of 10 to
  20 ms, and those are now the largest part of the quiet tail.

## The pacer could trap itself

In `sustained` on a fast host the median block lasted 101 ms, although the executors carried half as much again in `sustained-3m`. That is the moment at which a
seal stops waiting and names heavy cancels unpaced. A long block has a long seal, the seal looks like a queue, the pacer slows down, and
the next block is long again. Nothing brought the rate back, since it only adapts while it holds cancels.

The rate now stays above one and a half times the last second's. A burst of 200 ms hardly moves that average. Quiet cancels' p99 and the makers' over the
whole run, in turn:

| `sustained` for 12 s, at | without the floor | with it |
|---|---|---|
| 1,050,000 a second, fast host | 117 and 247; 103 and 226. Both break `late` | 66 and 88; 53 and 49. Both exit 0 |
| 800,000, slow host | 215 and 362, which breaks `late`, while the host withheld cores; 42 and 45; 42 and 45 | 50 and 64; 45 and 47; 64 and 87 |
| `signal-burst`, slow host, in the bursts | 62 and 154; 38 and 53; 44 and 53 | 37 and 98; 38 and 46; 40 and 50 |

So it removes a bad state, and may cost a little in the good one; the host's noise hides that. My first try was at the full 1.5 million, when the host
had slowed and was out of CPU. There the floor did nothing (287 without; 271 and 336 with it; 367 at two and a half times), and I nearly dropped it.
